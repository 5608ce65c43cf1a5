package ops

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// Descriptors returns how many files and connections the process may have open at once.
func Descriptors() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, 1<<30))
}

// Connections bounds an HTTP server's connections, so that they cannot take the descriptors that the
// node needs for its disk and its peers. At the limit, the one that has been idle longest makes room,
// so idle connections shut nobody out. If all are busy, the newcomer is closed.
type Connections struct {
	max int

	mu sync.Mutex
	// open holds each connection's place in idle, which is nil while it serves a request.
	open map[net.Conn]*list.Element
	idle list.List
}

// NewConnections returns a limit of most connections.
func NewConnections(most int) *Connections {
	return &Connections{max: most, open: map[net.Conn]*list.Element{}}
}

// Track is an http.Server's ConnState.
func (c *Connections) Track(conn net.Conn, state http.ConnState) {
	if surplus := c.note(conn, state); surplus != nil {
		drop(surplus)
	}
}

// note returns the connection to close, if there is one too many.
func (c *Connections) note(conn net.Conn, state http.ConnState) (surplus net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, known := c.open[conn]
	if !known && state != http.StateNew {
		return nil // It has been dropped.
	}
	if place != nil {
		c.idle.Remove(place)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		c.open[conn] = c.idle.PushBack(conn)
	case http.StateActive:
		c.open[conn] = nil
	default:
		delete(c.open, conn)
	}
	if len(c.open) > c.max {
		surplus = c.idle.Remove(c.idle.Front()).(net.Conn)
		delete(c.open, surplus)
	}
	return surplus
}

// CloseIdle spares a shutdown from waiting on connections that clients dialed in reserve.
func (c *Connections) CloseIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for place := c.idle.Front(); place != nil; place = place.Next() {
		drop(place.Value.(net.Conn))
	}
}

// drop closes the socket beneath TLS, whose farewell could wait for the peer.
func drop(conn net.Conn) {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	_ = conn.Close() // The server sees the failure on its next read.
}
