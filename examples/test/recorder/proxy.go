package main

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// loseEvery is how often a write's reply is thrown away. Kills alone seldom fall inside one of the
// examples' few writes, so without it their retries would go unjudged.
const loseEvery = 3

var writes atomic.Uint64

// upstream reuses no connection, since Go would then repeat some failed requests unrecorded.
var upstream = &http.Transport{DisableKeepAlives: true}

// proxy passes each request to one executor, once, and reports what came of it. It holds a reply
// until it is whole, so it cannot carry the event stream.
type proxy struct {
	executor string
	observe  func(*client.Try)
}

func (p proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return // The client has gone, and the executor was sent nothing.
	}
	try := &client.Try{Executor: p.executor, Method: r.Method, Path: r.RequestURI, Keys: keysOf(r, body), Body: body, Start: time.Now()}
	try.Err = forward(r, try, w.Header())
	try.End = time.Now()
	if try.Err == nil && r.Method == http.MethodPost && writes.Add(1)%loseEvery == 0 {
		try.Status, try.Reply, try.Err = 0, nil, io.ErrUnexpectedEOF
	}
	p.observe(try)
	if try.Err != nil {
		// The client meets a dead executor as it would without a proxy: as a broken connection.
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(try.Status)
	_, _ = w.Write(try.Reply) // A client that has gone tries again.
}

func forward(r *http.Request, try *client.Try, replyHeader http.Header) error {
	request, err := http.NewRequestWithContext(r.Context(), try.Method, try.Executor+try.Path, bytes.NewReader(try.Body))
	if err != nil {
		return err
	}
	request.Header = r.Header.Clone()
	// The audit reads the reply, so it must not come compressed.
	request.Header.Del("Accept-Encoding")
	response, err := upstream.RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }() // The reply is whole, or the error says that it is not.
	reply, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	try.Status, try.Reply = response.StatusCode, reply
	maps.Copy(replyHeader, response.Header)
	return nil
}

// keysOf returns the orders that a request names, in order.
func keysOf(r *http.Request, body []byte) (keys []string) {
	var sent struct {
		Key    string
		Orders []struct{ Key string }
	}
	_ = json.Unmarshal(body, &sent) // A body that names no order saves none.
	rest, underOrders := strings.CutPrefix(r.URL.Path, "/v1/orders/")
	switch post := r.Method == http.MethodPost; {
	case post && r.URL.Path == "/v1/orders":
		keys = []string{sent.Key}
	case post && rest == "batch":
		for _, order := range sent.Orders {
			keys = append(keys, order.Key)
		}
	case underOrders && (!post || rest != "cancel"):
		keys = []string{strings.TrimSuffix(rest, "/cancel")}
	}
	return keys
}
