package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
)

// maxPresize bounds the memory that a reply's Content-Length alone can claim.
const maxPresize = 4 << 20

// Try is one HTTP request and what came of it.
type Try struct {
	// Executor is the URL that was asked.
	Executor string
	Method   string
	// Path includes the query.
	Path string
	// Keys are the orders that the request names, in order.
	Keys       []string
	Body       []byte
	Start, End time.Time
	// Status is zero, and Err says why, if no whole reply arrived.
	Status int
	Reply  []byte
	Err    error

	executor *executor
	items    []*item
	problem  *Problem
	// direct means that the executor named this try's own socket as its peer, so no gateway has repeated the try.
	direct     bool
	retryAfter time.Duration
}

// Unknown reports whether the try may have changed something without saying so.
func (t *Try) Unknown() bool {
	if t.Err != nil {
		failure, ok := errors.AsType[*net.OpError](t.Err)
		return !ok || failure.Op != "dial"
	}
	return t.problem != nil && t.leavesOpen(t.problem)
}

// leavesOpen reports whether a problem in this try's reply leaves the outcome open. Through a gateway any does: that may
// have made an earlier try by itself, which met a leader, a valid token or another policy.
func (t *Try) leavesOpen(p *Problem) bool {
	undecided := p.Status >= http.StatusInternalServerError && p.Status != http.StatusServiceUnavailable
	return undecided || p.Code == "" || !t.direct
}

// settles reports whether asking again would be pointless.
func settles(status int) bool {
	return status != 0 && status < http.StatusInternalServerError &&
		status != http.StatusTooManyRequests && status != http.StatusRequestTimeout
}

// failure returns why the try did not succeed, or nil.
func (t *Try) failure() error {
	if t.problem != nil {
		return t.problem
	}
	return t.Err
}

// open sends the try's request. It follows no redirect, which could turn a write into a read.
func (c *Client) open(ctx context.Context, t *Try) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, t.Method, t.Executor+t.Path, bytes.NewReader(t.Body))
	if err != nil {
		return nil, err
	}
	request.Header = c.header
	return c.config.Transport.RoundTrip(request)
}

// send gives up on a try whose reply has not begun after timeout, or has stood still for tryTimeout.
func (c *Client) send(ctx context.Context, t *Try, timeout time.Duration, replies *flow) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	var local atomic.Pointer[net.Addr]
	trace := httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { local.Store(new(got.Conn.LocalAddr())) }}
	response, err := c.open(httptrace.WithClientTrace(ctx, &trace), t)
	t.Err = err
	if err == nil {
		peer, own := response.Header.Get(PeerHeader), local.Load()
		t.direct = peer != "" && own != nil && peer == fmt.Sprint(*own)
		response.Body = watchedBody{response.Body, func(bytes int) { silence.Reset(tryTimeout); replies.moved(bytes) }}
		t.read(response)
		_ = response.Body.Close() // The reply is whole, or t.Err says that it is not.
	}
	t.End = time.Now()
}

type watchedBody struct {
	io.ReadCloser
	moved func(bytes int)
}

// Read takes little at a time. A chunked body returns only once the buffer is full, so with a large one it would look silent.
func (b watchedBody) Read(p []byte) (int, error) {
	const most = 4 << 10
	n, err := b.ReadCloser.Read(p[:min(len(p), most)])
	b.moved(n)
	return n, err
}

func (t *Try) read(response *http.Response) {
	reply := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, maxPresize)+bytes.MinRead))
	if _, t.Err = reply.ReadFrom(response.Body); t.Err != nil {
		return
	}
	t.Status, t.Reply = response.StatusCode, reply.Bytes()
	if after := response.Header.Get("Retry-After"); after != "" {
		seconds, _ := strconv.ParseUint(after, 10, 16) // Kestrel sends no dates.
		t.retryAfter = time.Duration(seconds) * time.Second
	}
	if t.Status >= http.StatusMultipleChoices {
		t.readProblem(response.Header)
	}
}

// readProblem leaves the code empty unless the reply has Kestrel's header.
func (t *Try) readProblem(header http.Header) {
	var said Problem
	if json.Unmarshal(t.Reply, &said) != nil || said.Code == "" || header.Get(ProblemHeader) != said.Code {
		said = Problem{Title: http.StatusText(t.Status)}
	}
	said.Status = t.Status
	t.problem = &said
}
