package ethrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// sendOnce makes a send the first request that an endpoint gets.
func sendOnce(ctx context.Context, url string) error {
	c := New(profileOf(scriptedID), []string{url}, slog.New(slog.DiscardHandler), prometheus.NewRegistry(), func() {})
	defer c.remotes[0].closeIdle()
	return c.exchange(ctx, c.remotes[0], batch{
		size: 1, sends: true,
		write: func(r *request, _ int) { r.method("eth_sendRawTransaction").text(`"0x01"`) },
		read:  decoding(func(*decoder, int, *fastjson.Value) {}),
	})
}

// Bug 268.
func TestASendReachesARelayThatRefusesArrays(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.HasPrefix(body, []byte("[")) {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		_, _ = io.WriteString(w, `{"id":1,"result":"0x"}`)
	}))
	defer server.Close()
	if err := sendOnce(t.Context(), server.URL); err != nil {
		t.Error(err)
	}
}

// socketEndpoint serves a script over WebSocket, and answers no array while it is deaf to them. longest is the longest that it has answered.
func socketEndpoint(t *testing.T, deaf *atomic.Bool, longest *atomic.Int64) string {
	reply := func(call scriptedCall) string { return fmt.Sprintf(`{%s,"id":%d}`, new(script).member(call), call.ID) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.Close() }()
		for message := new(json.RawMessage); conn.ReadJSON(message) == nil; {
			var one scriptedCall
			var calls []scriptedCall
			if json.Unmarshal(*message, &one) == nil {
				_ = conn.WriteMessage(websocket.TextMessage, []byte(reply(one)))
			} else if !deaf.Load() && json.Unmarshal(*message, &calls) == nil {
				longest.Store(max(longest.Load(), int64(len(calls))))
				var replies []string
				for _, call := range calls {
					replies = append(replies, reply(call))
				}
				_ = conn.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, "[%s]", strings.Join(replies, ",")))
			}
		}
	}))
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "http", "ws", 1)
}

// Bug 268.
func TestASocketThatIgnoresArraysServesSingleCalls(t *testing.T) {
	t.Parallel()
	var deaf atomic.Bool
	var longest atomic.Int64
	deaf.Store(true)
	url := socketEndpoint(t, &deaf, &longest)
	if sendOnce(t.Context(), url) != nil {
		t.Fatal("the send is not answered")
	}
	c := start(t, profileOf(scriptedID), url)
	c.headAt(t, 0)
	requireAnswered(t, c.Read(t.Context(), genesis, nonceQueries(20)))

	deaf.Store(false)
	eventually(t, "it gets batches once it answers them", func() bool {
		c.Read(t.Context(), genesis, nonceQueries(20))
		return longest.Load() >= 20
	})
	deaf.Store(true)
	eventually(t, "it gets single calls again", c.holds(0, func(e *remote) bool { return !e.answersArrays() }))
	eventually(t, "it serves them", func() bool { return c.Read(t.Context(), genesis, nonceQueries(20))[19].Status == chain.Answered })
}
