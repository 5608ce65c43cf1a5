package client

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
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

	executor   *executor
	problem    *Problem
	retryAfter time.Duration
}

// Unknown reports whether the try may have changed something without saying so.
func (t *Try) Unknown() bool {
	if t.Err != nil {
		failure, ok := errors.AsType[*net.OpError](t.Err)
		return !ok || failure.Op != "dial"
	}
	return t.problem != nil && t.problem.unknown()
}

// unknown does not believe a 503 without a code: a proxy sends one when it loses its backend
// in the middle of a request.
func (p *Problem) unknown() bool {
	return p.Status >= http.StatusInternalServerError && (p.Status != http.StatusServiceUnavailable || p.Code == "")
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

func (c *Client) send(ctx context.Context, t *Try, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response, err := c.open(ctx, t)
	if t.Err = err; err == nil {
		t.read(response)
		_ = response.Body.Close() // The reply is whole, or t.Err says that it is not.
	}
	t.End = time.Now()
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
		t.problem = &Problem{Title: http.StatusText(t.Status)}
		_ = json.Unmarshal(t.Reply, t.problem) // A proxy's page leaves the code empty.
		t.problem.Status = t.Status
	}
}
