package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// slowLink is a transport whose requests and replies all share one link of 2 Mbit/s, a packet at a time.
type slowLink struct {
	serve http.Handler
	frame func(io.Reader) io.Reader
	mu    sync.Mutex
	free  time.Time
}

type linkReader struct {
	*slowLink
	io.Reader
	ctx context.Context
}

func (r linkReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p[:min(len(p), 1500)])
	r.mu.Lock()
	wait := max(time.Until(r.free), 0) + time.Duration(n)*4*time.Microsecond
	r.free = time.Now().Add(wait)
	r.mu.Unlock()
	if time.Sleep(wait); r.ctx.Err() != nil {
		return 0, r.ctx.Err()
	}
	return n, err
}

func (l *slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	// As with a socket's buffer, the sender cannot see how far its bytes have come.
	body, _ := io.ReadAll(r.Body)
	if _, err := io.Copy(io.Discard, linkReader{l, strings.NewReader(string(body)), r.Context()}); err != nil {
		return nil, err
	}
	reply := httptest.NewRecorder()
	l.serve.ServeHTTP(reply, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), strings.NewReader(string(body))))
	return &http.Response{StatusCode: reply.Code, Body: io.NopCloser(l.frame(linkReader{l, reply.Body, r.Context()}))}, nil
}

func plain(r io.Reader) io.Reader   { return r }
func chunked(r io.Reader) io.Reader { return filling{r} }

// filling is a body that returns only once the buffer is full, as a chunked one does.
type filling struct{ io.Reader }

func (f filling) Read(p []byte) (n int, err error) {
	if n, err = io.ReadFull(f.Reader, p); errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	return n, err
}

func overSlowLink(t *testing.T, frame func(io.Reader) io.Reader, serve http.HandlerFunc, use func(context.Context, *client.Client) error) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := client.New(client.Config{URLs: []string{"http://a", "http://b", "http://c"}, Transport: &slowLink{serve: serve, frame: frame}})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if err := use(ctx, c); err != nil {
			t.Error(err)
		}
	})
}

func TestABatchFinishesOnASlowLink(t *testing.T) {
	orders := make([]client.Request, client.MaxBatch)
	for i := range orders {
		orders[i] = client.Request{Key: fmt.Sprint(i), Data: make([]byte, 1000)}
	}
	overSlowLink(t, plain, answerBatch(), func(ctx context.Context, c *client.Client) error {
		_, err := c.SubmitBatch(ctx, orders)
		return err
	})
}

func TestAPageFinishesOnASlowLink(t *testing.T) { readPage(t, plain) }

func TestAChunkedPageFinishesOnASlowLink(t *testing.T) { readPage(t, chunked) }

func readPage(t *testing.T, frame func(io.Reader) io.Reader) {
	overSlowLink(t, frame, page(200, "application/json", `{"orders":[]`+strings.Repeat(" ", 3<<20)+`}`), func(ctx context.Context, c *client.Client) (err error) {
		for _, err = range c.Orders(ctx, "") {
			break
		}
		return err
	})
}
