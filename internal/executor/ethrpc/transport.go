package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/tcp"
)

const (
	// maxReply bounds a reply's bytes. The receipts of a block of 20,000 calls take about half of it.
	maxReply = 64 << 20
	// maxIdleConns bounds the connections to one endpoint that are kept between requests.
	maxIdleConns = 1024
	dialTimeout  = 5 * time.Second
	// idleTimeout closes what a burst has opened, since a node takes only so many connections.
	idleTimeout = 30 * time.Second
)

// transport carries requests to one URL. Each has a connection to itself, never an HTTP/2 stream,
// so that one that hangs holds up no other.
type transport struct {
	// httpURL is empty for a ws or wss URL, whose requests travel over WebSocket.
	httpURL, socketURL string
	header             http.Header
	http               *http.Transport
	sockets            *idleSockets
	ids                atomic.Uint64
	arrays             arrayProof
	// sounding is that of its batches, and gasSounding that of a call's gas.
	sounding, gasSounding sounding
	// large holds a token for each large reply to queries that is being read.
	large chan struct{}
	// redact removes the URL's parts from text, since dial errors and providers both quote them.
	redact *redactor
	hearing
}

// retryAfter is a rate limit that says how long to stay away.
type retryAfter time.Duration

func (retryAfter) Error() string { return errRateLimited.Error() }
func (retryAfter) Unwrap() error { return errRateLimited }

func newTransport(rawURL string) (*transport, error) {
	u, err := url.Parse(strings.TrimSpace(rawURL))
	if err != nil || u.Host == "" || !slices.Contains([]string{"http", "https", "ws", "wss"}, u.Scheme) {
		return nil, errors.New("not an http, https, ws or wss URL")
	}
	t := &transport{
		header:  http.Header{"Content-Type": {"application/json"}, "User-Agent": {"kestrel"}},
		sockets: &idleSockets{timeout: idleTimeout},
		large:   make(chan struct{}, maxLarge),
		redact:  newRedactor(u),
		http: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         dialTCP,
			TLSHandshakeTimeout: dialTimeout,
			MaxIdleConnsPerHost: maxIdleConns,
			IdleConnTimeout:     idleTimeout,
			WriteBufferSize:     64 << 10,
			// Only a distant provider is worth the time that gzip takes at both ends.
			DisableCompression: u.Scheme != "https",
		},
	}
	if u.User != nil {
		t.header.Set("Authorization", "Basic "+basicCredentials(u.User))
		u.User = nil
	}
	if secure, isHTTP := strings.CutPrefix(u.Scheme, "http"); isHTTP {
		t.httpURL = u.String()
		u.Scheme = "ws" + secure
	}
	t.socketURL = u.String()
	t.beginEra()
	return t, nil
}

func dialTCP(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return tcp.Dial(ctx, address)
}

// networkError is a connection that could not be made, or broke.
type networkError string

func (e networkError) Error() string { return string(e) }

// hide returns a network error without the URL's parts.
func (t *transport) hide(err error) error {
	if err == nil {
		return nil
	}
	return networkError(chain.Printable(t.redact.Replace(err.Error())))
}

// carry sends body and appends the answer to reply, unless it has over most bytes. After an error, body may still be in use.
func (t *transport) carry(ctx context.Context, body []byte, reply *bytes.Buffer, most int64) error {
	if t.httpURL == "" {
		return t.overSocket(ctx, body, reply, most)
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, t.httpURL, bytes.NewReader(body))
	if err != nil {
		return t.hide(err)
	}
	req.Header = t.header.Clone()
	// Every call may be repeated, so net/http may retry one that met a closed idle connection.
	req.Header["Idempotency-Key"] = nil
	resp, err := t.http.RoundTrip(req)
	if err != nil {
		return t.hide(err)
	}
	defer func() { _ = resp.Body.Close() }()
	reply.Grow(int(min(resp.ContentLength, most)) + bytes.MinRead)
	err = t.readAll(resp.Body, reply, most)
	switch resp.StatusCode {
	case http.StatusOK:
		return err
	case http.StatusRequestEntityTooLarge:
		return errBatchLimit
	case http.StatusTooManyRequests, http.StatusPaymentRequired:
		seconds, _ := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 16) // Zero leaves it to our back-off.
		return retryAfter(time.Duration(seconds) * time.Second)
	}
	return statusError(resp.StatusCode)
}

// statusError is an HTTP status other than 200. The body may still hold JSON-RPC errors.
type statusError int

func (s statusError) Error() string {
	return fmt.Sprintf("HTTP %d %s", int(s), http.StatusText(int(s)))
}

// forbidden reports whether an endpoint has refused a request for what it asks.
func forbidden(err error) bool {
	status, _ := errors.AsType[statusError](err)
	return status == http.StatusBadRequest || status == http.StatusForbidden || status == http.StatusMethodNotAllowed
}

func (t *transport) readAll(from io.Reader, reply *bytes.Buffer, most int64) error {
	size, err := reply.ReadFrom(io.LimitReader(from, most+1))
	if size > most {
		return errReplyLimit
	}
	return t.hide(err)
}

func (t *transport) dial(ctx context.Context) (*websocket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	// The dialer obeys a context's deadline during the handshake, but not its cancellation.
	release := func() bool { return true }
	dialer := websocket.Dialer{Proxy: http.ProxyFromEnvironment}
	dialer.NetDialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := t.http.DialContext(ctx, network, address)
		if err == nil {
			release = context.AfterFunc(ctx, func() { _ = conn.Close() })
		}
		return conn, err
	}
	conn, _, err := dialer.DialContext(ctx, t.socketURL, t.header) //nolint:bodyclose // The dialer owns the body.
	release()
	return conn, t.hide(err)
}

// takeIDs returns the number that the IDs of a request's calls follow. On a socket only those tie a reply to its request.
func (t *transport) takeIDs(calls int) int {
	const most = 1 << 30 // Some nodes keep an ID in 32 bits.
	if t.httpURL != "" {
		return 0
	}
	return int((t.ids.Add(uint64(calls)) - uint64(calls)) % most)
}

func (t *transport) overSocket(ctx context.Context, body []byte, reply *bytes.Buffer, most int64) (err error) {
	conn := t.sockets.take()
	if conn == nil {
		if conn, err = t.dial(ctx); err != nil {
			return err
		}
	}
	release := context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err = t.hide(conn.WriteMessage(websocket.TextMessage, body)); err == nil {
		err = t.readMessage(conn, reply, most)
	}
	if release() && err == nil {
		t.sockets.put(conn)
		return nil
	}
	_ = conn.Close()
	if err != nil && ctx.Err() == nil && !errors.Is(err, errTooLarge) {
		t.closeIdle() // Nothing watches idle sockets, and what closed this one has probably closed them.
	}
	return err
}

func (t *transport) readMessage(conn *websocket.Conn, into *bytes.Buffer, most int64) error {
	_, message, err := conn.NextReader()
	if websocket.IsCloseError(err, websocket.CloseMessageTooBig) {
		return errBatchLimit
	}
	if err != nil {
		return t.hide(err)
	}
	return t.readAll(message, into, most)
}

func (t *transport) closeIdle() {
	t.http.CloseIdleConnections()
	for conn := t.sockets.take(); conn != nil; conn = t.sockets.take() {
		_ = conn.Close()
	}
}
