package ethrpc

import (
	"slices"
	"sync"
	"time"

	"github.com/gorilla/websocket"
)

// idleSockets keeps sockets between requests. The newest is used first, so that those which are not needed time out.
type idleSockets struct {
	timeout time.Duration
	mu      sync.Mutex
	idle    []*idleSocket
}

type idleSocket struct {
	conn  *websocket.Conn
	timer *time.Timer
}

func (s *idleSockets) put(conn *websocket.Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := &idleSocket{conn: conn}
	kept.timer, s.idle = time.AfterFunc(s.timeout, func() { s.expire(kept) }), append(s.idle, kept)
}

func (s *idleSockets) expire(kept *idleSocket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.idle, kept); i >= 0 {
		s.idle = slices.Delete(s.idle, i, i+1)
		_ = kept.conn.Close()
	}
}

// take returns nil if there is none.
func (s *idleSockets) take() *websocket.Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) == 0 {
		return nil
	}
	newest := s.idle[len(s.idle)-1]
	s.idle = slices.Delete(s.idle, len(s.idle)-1, len(s.idle))
	newest.timer.Stop()
	return newest.conn
}
