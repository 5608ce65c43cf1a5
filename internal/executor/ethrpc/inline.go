package ethrpc

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
)

// A prototype: plain HTTP on the caller's goroutine. It lacks TLS, proxies, gzip, idle timeouts and the retry after a closed connection.

type inlineConn struct {
	net.Conn
	reader *bufio.Reader
	writer *bufio.Writer
}

type inlinePool struct {
	mu   sync.Mutex
	idle []*inlineConn
}

type inlineBody struct {
	io.Reader
	done func()
}

func (b inlineBody) Close() error { b.done(); return nil }

func (p *inlinePool) RoundTrip(req *http.Request) (*http.Response, error) {
	var c *inlineConn
	p.mu.Lock()
	if n := len(p.idle); n > 0 {
		c, p.idle = p.idle[n-1], p.idle[:n-1]
	}
	p.mu.Unlock()
	if c == nil {
		conn, err := dialTCP(req.Context(), "", req.URL.Host)
		if err != nil {
			return nil, err
		}
		c = &inlineConn{conn, bufio.NewReader(conn), bufio.NewWriterSize(struct{ io.Writer }{conn}, 64<<10)}
	}
	release := context.AfterFunc(req.Context(), func() { _ = c.Close() })
	_ = req.Write(c.writer) // The read fails too.
	_ = c.writer.Flush()
	resp, err := http.ReadResponse(c.reader, req)
	if err != nil {
		_ = c.Close()
		return nil, err
	}
	resp.Body = inlineBody{resp.Body, func() {
		if release() {
			p.mu.Lock()
			p.idle = append(p.idle, c)
			p.mu.Unlock()
		}
	}}
	return resp, nil
}
