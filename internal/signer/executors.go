package signer

import (
	"maps"
	"slices"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// executors keeps every connected executor told of the shards that this signer reaches. It sends
// under its lock, so the last message on a connection is always the current one.
type executors struct {
	mu      sync.Mutex
	conns   map[*link.Conn]struct{}
	reached map[int]struct{}
	// withdrawn means that it serves no shard, whichever it reaches.
	withdrawn bool
}

func newExecutors() *executors {
	return &executors{conns: map[*link.Conn]struct{}{}, reached: map[int]struct{}{}}
}

// add tells an executor of the reach, now and at each change.
func (e *executors) add(conn *link.Conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.conns[conn] = struct{}{}
	e.tell(conn)
}

func (e *executors) remove(conn *link.Conn) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.conns, conn)
}

func (e *executors) count() float64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return float64(len(e.conns))
}

func (e *executors) setReach(shard int, reached bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, was := e.reached[shard]; was == reached {
		return
	}
	if reached {
		e.reached[shard] = struct{}{}
	} else {
		delete(e.reached, shard)
	}
	e.tellAll()
}

// withdraw asks whether to under its lock, so that the last answer is the one that stands.
func (e *executors) withdraw(should func() bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if withdrawn := should(); withdrawn != e.withdrawn {
		e.withdrawn = withdrawn
		e.tellAll()
	}
}

func (e *executors) tellAll() {
	for conn := range e.conns {
		e.tell(conn)
	}
}

func (e *executors) tell(conn *link.Conn) {
	reach := new(wire.Reach)
	if !e.withdrawn {
		reach.Shards = slices.Sorted(maps.Keys(e.reached))
	}
	_ = conn.SendMessage(&wire.Message{Reach: reach}) // It is told again when it reconnects.
}
