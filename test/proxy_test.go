package test_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// proxy is an RPC endpoint in front of a node. It serves plain HTTP, and no WebSocket.
type proxy struct {
	*httptest.Server
	// down makes it drop every connection.
	down atomic.Bool
	// otherChain makes it report another chain ID.
	otherChain atomic.Bool
	// loseEvery, if set, loses the reply to one send in so many, after the node has taken it.
	loseEvery atomic.Int64
	// checkTime is added for each call and each gas estimate, as by a node that works through a batch in turn.
	checkTime atomic.Int64
	// sends, calls and suggestions count what it forwarded, and lost the replies that it kept back.
	sends, calls, suggestions, lost atomic.Int64
}

func (n *node) proxy() *proxy {
	forward := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(n.url)))
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	chainID := fmt.Appendf(nil, `"result":"%#x"`, must.Get(n.ChainID(n.t.Context())))
	p := &proxy{}
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil || p.down.Load() {
			panic(http.ErrAbortHandler)
		}
		if r.Method != http.MethodPost {
			w.WriteHeader(http.StatusMethodNotAllowed)
			return
		}
		checks := bytes.Count(body, []byte("eth_estimateGas")) + bytes.Count(body, []byte("eth_call"))
		time.Sleep(time.Duration(p.checkTime.Load() * int64(checks)))
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Del("Accept-Encoding")
		recorded := httptest.NewRecorder()
		forward.ServeHTTP(recorded, r)
		if p.count(body) {
			// Every other lost reply hangs, and the rest break the connection.
			if p.lost.Add(1)%2 == 0 {
				<-r.Context().Done()
			}
			panic(http.ErrAbortHandler)
		}
		reply := recorded.Body.Bytes()
		if p.otherChain.Load() {
			reply = bytes.ReplaceAll(reply, chainID, []byte(`"result":"0xbad"`))
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(recorded.Code)
		_, _ = w.Write(reply) // The caller may have gone.
	}))
	n.t.Cleanup(p.Close)
	return p
}

// count notes a request, and reports whether its reply is to be lost.
func (p *proxy) count(body []byte) (lose bool) {
	p.calls.Add(int64(bytes.Count(body, []byte("eth_call"))))
	p.suggestions.Add(int64(bytes.Count(body, []byte("eth_maxPriorityFeePerGas"))))
	sends := int64(bytes.Count(body, []byte("eth_sendRawTransaction")))
	total, every := p.sends.Add(sends), p.loseEvery.Load()
	return every > 0 && total/every != (total-sends)/every
}
