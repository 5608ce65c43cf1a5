package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// echoing returns a transport to a server that sends back messages of up to 1 KiB, and counts its open sockets.
func echoing(t *testing.T) (*transport, *atomic.Int64) {
	open := new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		open.Add(1)
		defer open.Add(-1)
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.Close() }()
		conn.SetReadLimit(1 << 10)
		for {
			kind, message, err := conn.ReadMessage()
			if err != nil || conn.WriteMessage(kind, message) != nil {
				return
			}
		}
	}))
	t.Cleanup(server.Close)
	return must.Get(newTransport(strings.Replace(server.URL, "http", "ws", 1))), open
}

func TestASocketThatClosesOnALargeMessageShowsALimitOnBatches(t *testing.T) {
	sockets, _ := echoing(t)
	if err := sockets.carry(t.Context(), make([]byte, 2<<10), new(bytes.Buffer), maxReply); !errors.Is(err, errBatchLimit) {
		t.Error(err)
	}
}

func TestIdleSocketsAreClosed(t *testing.T) {
	sockets, open := echoing(t)
	sockets.sockets.timeout = 50 * time.Millisecond
	var burst sync.WaitGroup
	for range 8 {
		burst.Go(func() {
			if err := sockets.carry(t.Context(), []byte("{}"), new(bytes.Buffer), maxReply); err != nil {
				t.Error(err)
			}
		})
	}
	burst.Wait()
	eventually(t, "every socket is closed", func() bool { return open.Load() == 0 })
}

func TestConnectionsAreMadeAnewOnceAPollHangs(t *testing.T) {
	var mu sync.Mutex
	var gone bool
	forgotten, release := map[string]bool{}, make(chan struct{})
	defer close(release)
	s := &script{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		forgotten[r.RemoteAddr] = forgotten[r.RemoteAddr] || !gone
		deaf := gone && forgotten[r.RemoteAddr]
		mu.Unlock()
		if deaf {
			<-release
			return
		}
		time.Sleep(20 * time.Millisecond) // Requests overlap, and so open many connections.
		s.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	c := start(t, profileOf(scriptedID), server.URL)
	var burst sync.WaitGroup
	for range 300 {
		burst.Go(func() { _, _ = c.askHead(t.Context(), c.remotes[0], false) })
	}
	burst.Wait()
	mu.Lock()
	gone = true
	mu.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout*9/10)
	defer cancel()
	if _, _ = c.askHead(ctx, c.remotes[0], false); ctx.Err() != nil {
		t.Error("a read on a dead connection was left to time out")
	}
	c.headAt(t, s.head.Add(1))
}

// Bug 287.
func TestARepeatedReplyIsNoAnswerToTheNextRequest(t *testing.T) {
	s := &script{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.Close() }()
		for calls := new([]scriptedCall); conn.ReadJSON(calls) == nil; {
			call := (*calls)[0]
			reply := fmt.Appendf(nil, `[{"id":%d,"result":%s}]`, call.ID, call.Params[0])
			_ = conn.WriteMessage(websocket.TextMessage, reply)
			if string(call.Params[0]) == "0" {
				_ = conn.WriteMessage(websocket.TextMessage, reply)
			}
		}
	}))
	defer server.Close()
	c := New(profileOf(scriptedID), []string{strings.Replace(server.URL, "http", "ws", 1), s.serve(t).URL}, slog.New(slog.DiscardHandler), prometheus.NewRegistry(), func() {})
	defer c.remotes[0].closeIdle()
	c.remotes[0].arrays.answered.Store(true)
	for asked := range 4 {
		got := -1
		err := c.exchange(t.Context(), c.remotes[0], batch{
			size:  1,
			write: func(r *request, _ int) { r.method("eth_call").text(fmt.Sprint(asked)) },
			read:  decoding(func(_ *decoder, _ int, result *fastjson.Value) { got = result.GetInt() }),
		})
		if err == nil && got != asked || err != nil && asked != 1 {
			t.Errorf("request %d got the answer to %d, and %v", asked, got, err)
		}
	}
}

// Bug 450.
func TestARepeatedErrorIsNoAnswerToTheNextRequest(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
		if err != nil {
			return
		}
		defer func() { _ = conn.Close() }()
		for calls := new([]scriptedCall); conn.ReadJSON(calls) == nil; {
			call := (*calls)[0]
			reply := fmt.Appendf(nil, `[{"id":%d,"result":1}]`, call.ID)
			if string(call.Params[0]) == "0" {
				reply = fmt.Appendf(nil, `[{"id":%d,"error":{"code":-32000,"message":"insufficient funds"}}]`, call.ID)
				_ = conn.WriteMessage(websocket.TextMessage, reply)
			}
			_ = conn.WriteMessage(websocket.TextMessage, reply)
		}
	}))
	defer server.Close()
	c := New(profileOf(scriptedID), []string{strings.Replace(server.URL, "http", "ws", 1), new(script).serve(t).URL}, slog.New(slog.DiscardHandler), prometheus.NewRegistry(), func() {})
	defer c.remotes[0].closeIdle()
	c.remotes[0].arrays.answered.Store(true)
	for asked := range 4 {
		err := c.exchange(t.Context(), c.remotes[0], batch{
			size:  1,
			write: func(r *request, _ int) { r.method("eth_call").text(fmt.Sprint(asked)) },
			read: func(_ int, _ *fastjson.Value, refused *refusal) error {
				if (refused != nil) != (asked == 0) {
					t.Errorf("request %d got the refusal %v", asked, refused)
				}
				return nil
			},
		})
		if err != nil && asked != 1 {
			t.Errorf("request %d got %v", asked, err)
		}
	}
}
