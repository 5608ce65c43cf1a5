package ethrpc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

const (
	// maxRequest is the size at which a request takes no more calls. geth refuses 5 MiB.
	maxRequest = 2 << 20
	// maxValues bounds the JSON values in a reply, each of which takes memory to parse.
	maxValues = 4 << 20
	// requestTimeout outlasts the 12 s for which Arbitrum's sequencer may hold a send.
	requestTimeout = 15 * time.Second
)

// batch is a list of calls.
type batch struct {
	// bulky means that the reply may be very large.
	bulky bool
	size  int
	// write appends the method and parameters of call i.
	write func(r *request, i int)
	// read is given each call's result, which it must not keep, or its refusal. It may be given
	// one twice. An error makes the whole exchange an error, after the other calls have been read.
	read func(i int, result *fastjson.Value, refused *refusal) error
}

// scratch is the memory of one request, which is reused.
type scratch struct {
	request request
	reply   bytes.Buffer
	parser  fastjson.Parser
	seen    []bool
}

// A block's receipts take a huge scratch. In one pool with the many small requests,
// every scratch would in time grow to that size.
var bulkyScratches, batchScratches = sync.Pool{New: newScratch}, sync.Pool{New: newScratch}

func newScratch() any { return new(scratch) }

func (s *scratch) parse() (*fastjson.Value, error) {
	text := s.reply.Bytes()
	if len(text) > maxValues && bytes.Count(text, []byte(","))+bytes.Count(text, []byte("[")) > maxValues {
		return nil, errReplyLimit
	}
	v, err := s.parser.ParseBytes(text)
	if err != nil {
		return nil, errMalformed // The parser's error quotes the reply, which may quote the URL.
	}
	return v, nil
}

// exchange makes a batch's calls on one endpoint, in order. That is one request, unless the
// endpoint's limits call for several.
func (c *Client) exchange(ctx context.Context, e *endpoint, b batch) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	limit := c.batchLimit(e)
	var failure error
	for from := 0; from < b.size; {
		began := time.Now()
		count, err := e.post(ctx, b, from, min(b.size, from+limit))
		e.metrics.observe(ctx, count, time.Since(began), err)
		if errors.Is(err, errTooLarge) && count > 1 {
			// A large reply is the fault of its calls, and says nothing of the next batch.
			if limit = count / 2; errors.Is(err, errBatchLimit) {
				c.learnBatchLimit(e, limit)
			}
			continue
		}
		if !responded(err) && !errors.Is(err, errMalformed) {
			return err
		}
		failure = cmp.Or(failure, err)
		from += count
	}
	return failure
}

// post sends calls from up to end, or as many as fit one request, and returns how many it sent.
func (e *endpoint) post(ctx context.Context, b batch, from, end int) (int, error) {
	scratches := &batchScratches
	if b.bulky {
		scratches = &bulkyScratches
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	count := s.request.encode(b, from, end)
	s.reply.Reset()
	err := e.carry(ctx, s.request.buf, &s.reply)
	if err == nil {
		return count, e.deliver(s, b, from, count)
	}
	s.request.buf = nil // net/http may still be writing it.
	if _, isStatus := errors.AsType[statusError](err); isStatus {
		// Some nodes send a limit, or even a revert, with an error status.
		if inner := e.deliver(s, b, from, count); inner == nil || errors.Is(inner, errTooLarge) || errors.Is(inner, errRateLimited) {
			return count, inner
		}
	}
	return count, err
}

// encode replaces the request's text. Each call's id is its place in the request, from 1.
func (r *request) encode(b batch, from, end int) (count int) {
	r.buf = append(r.buf[:0], '[')
	for ; from+count < end && len(r.buf) < maxRequest; count++ {
		r.buf = strconv.AppendInt(r.text(`{"jsonrpc":"2.0","id":`).buf, int64(count+1), 10)
		b.write(r.text(`,"method":"`), from+count)
		r.text(`]},`)
	}
	r.buf[len(r.buf)-1] = ']'
	return count
}

// deliver matches replies to calls by id, since they may come in any order or not at all.
func (e *endpoint) deliver(s *scratch, b batch, from, count int) error {
	root, err := s.parse()
	if err != nil {
		return err
	}
	replies := root.GetArray()
	if root.Type() == fastjson.TypeObject {
		replies = []*fastjson.Value{root}
	}
	s.seen = append(s.seen[:0], make([]bool, count)...)
	var limit, failure error
	missing := count
	for _, reply := range replies {
		var refused *refusal
		if field := reply.Get("error"); !isNull(field) {
			refused = newRefusal(field, e.redact)
			limit = cmp.Or(limit, refused.limit())
		}
		i, result := reply.GetInt("id")-1, reply.Get("result")
		switch {
		case i >= 0 && i < count && !s.seen[i] && (result != nil || refused != nil):
			s.seen[i] = true
			missing--
			failure = cmp.Or(failure, b.read(from+i, result, refused))
		case refused != nil:
			failure = fmt.Errorf("%w: %s", errMalformed, refused.Error())
		}
	}
	if missing > 0 && !errors.Is(failure, errMalformed) {
		failure = errMalformed
	}
	return cmp.Or(limit, failure)
}

// decoding adapts a function that wants only results. A refusal is an error, and null is ErrNotFound.
func decoding(read func(d *decoder, i int, result *fastjson.Value)) func(int, *fastjson.Value, *refusal) error {
	return func(i int, result *fastjson.Value, refused *refusal) error {
		if refused != nil {
			return refused
		}
		if isNull(result) {
			return chain.ErrNotFound
		}
		var d decoder
		read(&d, i, result)
		return d.err
	}
}

// responded reports whether an exchange that ended with err shows an endpoint that works.
func responded(err error) bool {
	_, refused := errors.AsType[*refusal](err)
	return err == nil || refused || errors.Is(err, chain.ErrNotFound) || errors.Is(err, errTooLarge)
}
