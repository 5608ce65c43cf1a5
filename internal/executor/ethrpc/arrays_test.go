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
	"testing"

	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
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

func TestOpenBug268ASendReachesASocketThatIgnoresArrays(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, 268, `the send is not answered`)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.Close() }()
		for message := new(json.RawMessage); conn.ReadJSON(message) == nil; {
			if call := new(scriptedCall); json.Unmarshal(*message, call) == nil {
				_ = conn.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, `{"id":%d,"result":"0x"}`, call.ID))
			}
		}
	}))
	defer server.Close()
	if sendOnce(t.Context(), strings.Replace(server.URL, "http", "ws", 1)) != nil {
		t.Error("the send is not answered")
	}
}
