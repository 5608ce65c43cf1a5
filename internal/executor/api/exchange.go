package api

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Header values are shared between replies, which saves allocating them for each.
var (
	jsonType    = []string{"application/json"}
	problemType = []string{"application/problem+json"}
	streamType  = []string{"text/event-stream"}
	noStore     = []string{"no-store"}
)

// flushAt is how much of a long reply is held in memory.
const flushAt = 64 << 10

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// exchange is one request and its reply.
type exchange struct {
	writer  http.ResponseWriter
	request *http.Request
	token   tokens.Token
	// lapsed, once the request is authorized, returns why its token no longer has the rights that it had then.
	lapsed func() *client.Problem
	query  url.Values
	body   []byte
	// generations, unless nil, has for each shard the only one in which the request's submissions count. position is the same for its step.
	generations, position cursor
	// charged is what the body has taken of limits.bodyBytes.
	charged int
	status  int
}

func (x *exchange) readQuery(known []string) *client.Problem {
	if x.request.URL.RawQuery == "" {
		return nil
	}
	var err error
	if x.query, err = url.ParseQuery(x.request.URL.RawQuery); err != nil {
		return problem(client.CodeInvalidField, "the query must be percent-encoded: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(x.query)) {
		if !slices.Contains(known, name) {
			name = excerpt(name)
			return fieldProblem(client.CodeUnknownField, name, "unknown parameter; %s", hint(name, known))
		}
		if len(x.query[name]) > 1 {
			return fieldProblem(client.CodeRepeatedField, name, "given more than once")
		}
	}
	return nil
}

// readBody charges budget as bytes arrive, so a length that is only promised costs nothing.
func (x *exchange) readBody(limit int, budget *quota) *client.Problem {
	length := x.request.ContentLength
	if length < 0 {
		length = int64(limit)
	}
	// One byte more than the length lets the last read see the end, or the excess.
	x.body = make([]byte, 0, min(length, freeBody)+1)
	for length <= int64(limit) {
		n, err := x.request.Body.Read(x.body[len(x.body):cap(x.body)])
		x.body = x.body[:len(x.body)+n]
		switch {
		case len(x.body) > limit:
			length = int64(len(x.body))
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return problem(client.CodeRequestTimeout, "the request did not arrive within %s", readTimeout)
		case err != nil:
			return problem(client.CodeInvalidJSON, "the body was cut short")
		case len(x.body) == cap(x.body):
			more := min(len(x.body), int(length)+1-len(x.body))
			var reserve int64
			if len(x.body) > maxOrderBody { // A few huge uploads that stall must leave room for ordinary batches.
				reserve = budget.max / 4
			}
			if refusal := budget.takeLeaving(more, reserve); refusal != nil {
				return refusal
			}
			x.charged += more
			x.body = append(make([]byte, 0, len(x.body)+more), x.body...)
		}
	}
	return problem(client.CodeTooLarge, "the body is over this call's limit of %d bytes", limit)
}

// number reads a decimal or 0x integer from a path or a query. An empty one is absent.
func number(name, text string, absent uint64) (uint64, *client.Problem) {
	if text == "" {
		return absent, nil
	}
	n, ok := parseMagnitude([]byte(text))
	if !ok || !n.IsUint64() {
		return 0, fieldProblem(client.CodeInvalidField, name, "%q is not a whole number below 2^64", excerpt(text))
	}
	return n.Uint64(), nil
}

func (x *exchange) pageSize() (int, *client.Problem) {
	n, refusal := number("limit", x.query.Get("limit"), defaultPage)
	if refusal == nil && n == 0 {
		refusal = fieldProblem(client.CodeInvalidField, "limit", "must be at least 1")
	}
	return int(min(n, maxPage)), refusal
}

// partial reports whether the client would rather have some shards' answer than none.
func (x *exchange) partial() (bool, *client.Problem) { return x.flag("partial") }

func (x *exchange) flag(name string) (bool, *client.Problem) {
	set, err := strconv.ParseBool(cmp.Or(x.query.Get(name), "false"))
	if err != nil {
		return false, fieldProblem(client.CodeInvalidField, name, "must be true or false")
	}
	return set, nil
}

func (x *exchange) key() (string, *client.Problem) {
	key := x.request.PathValue("key")
	if fault := keyFault(key); fault != "" {
		return "", fieldProblem(client.CodeInvalidField, "key", "%s", fault)
	}
	if !x.mayUse(key) {
		return "", x.confined("key")
	}
	return key, nil
}

// bracesHint is for a key that names no order. curl reads {tag} as a list of one and drops the braces.
func (x *exchange) bracesHint(key string) string {
	if !strings.HasPrefix(x.request.UserAgent(), "curl/") || strings.Contains(key, "{") {
		return ""
	}
	return "; if you typed a {tag}, curl dropped its braces and this is another key: give curl -g"
}

// begin starts the reply, and the time that the client has to read it.
func (x *exchange) begin(status int, contentType []string) {
	header := x.writer.Header()
	header["Content-Type"], header["Cache-Control"] = contentType, noStore
	if status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	if mustWait(status) {
		x.askToRetry()
	}
	if status >= http.StatusBadRequest {
		x.namePeer()
	}
	x.extendDeadline()
	x.status = status
	x.writer.WriteHeader(status)
}

// namePeer lets a client tell that a refusal answers its own try, and not a gateway's second.
func (x *exchange) namePeer() { x.writer.Header().Set(client.PeerHeader, x.request.RemoteAddr) }

func (x *exchange) askToRetry() { x.writer.Header().Set("Retry-After", retryAfter) }

func (x *exchange) extendDeadline() {
	_ = http.NewResponseController(x.writer).SetWriteDeadline(time.Now().Add(writeTimeout)) // A closed connection fails the write too.
}

func (x *exchange) write(b []byte) {
	_, _ = x.writer.Write(b) // A client that has gone will ask again.
}

// send answers with what render appends to a buffer.
func (x *exchange) send(status int, contentType []string, render func([]byte) []byte) {
	buffer := buffers.Get().(*[]byte)
	x.begin(status, contentType)
	*buffer = append(render((*buffer)[:0]), '\n')
	x.write(*buffer)
	if cap(*buffer) <= 2*flushAt {
		buffers.Put(buffer)
	}
}

func (x *exchange) sendOrder(status int, o *order.Order) {
	x.send(status, jsonType, func(b []byte) []byte { return appendOrder(b, o) })
}

func (x *exchange) sendValue(value any) {
	x.send(http.StatusOK, jsonType, func(b []byte) []byte { return appendValue(b, value) })
}

// sendList answers {"name": [items…]} with tail before the closing brace, a part at a time.
func sendList[T any](x *exchange, name string, items []T, render func([]byte, T) []byte, tail string) {
	x.send(http.StatusOK, jsonType, func(b []byte) []byte {
		b = append(strconv.AppendQuote(append(b, '{'), name), ":["...)
		for i, item := range items {
			if b = render(separate(b, i), item); len(b) > flushAt {
				x.write(b)
				b = b[:0]
			}
		}
		return append(append(append(b, ']'), tail...), '}')
	})
}

// refuse answers with a problem, and the saved order if there is one.
func (x *exchange) refuse(refusal *client.Problem, saved *order.Order) {
	x.writer.Header().Set(client.ProblemHeader, refusal.Code)
	if refusal.Code == client.CodeRecovering {
		x.askToRetry()
	}
	x.send(refusal.Status, problemType, func(b []byte) []byte {
		b = appendValue(b, refusal)
		if saved != nil {
			b = append(appendOrder(append(b[:len(b)-1], `,"order":`...), saved), '}')
		}
		return b
	})
}

// appendValue is for replies that are too rare to be worth rendering by hand.
func appendValue(b []byte, value any) []byte {
	text, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(err) // The API's own types always encode.
	}
	return append(b, text...)
}
