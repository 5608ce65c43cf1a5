package chaos

import (
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// pool reports a request that never got one of the bounded connections as a failed dial. Otherwise
// its fate would count as unknown, and the audit would excuse whatever it might have done.
type pool struct{ http.RoundTripper }

func (p pool) RoundTrip(request *http.Request) (*http.Response, error) {
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	response, err := p.RoundTripper.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if err != nil && !connected.Load() {
		err = &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return response, err
}

func (p pool) CloseIdleConnections() {
	(&http.Client{Transport: p.RoundTripper}).CloseIdleConnections()
}
