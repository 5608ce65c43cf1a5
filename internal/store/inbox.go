package store

import (
	"context"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxInbound bounds the inbox. While it is full, peers' sockets are not read.
const maxInbound = 1024

// inbox holds the messages that came while the store's lock was taken. If each reader waited for
// the lock itself, a busy leader would take one message a peer between two log entries: accepted
// orders would wait in the sockets behind new ones, and so would refusals.
type inbox struct {
	// messages is read only under the store's lock, which keeps each peer's in order.
	messages chan inbound
	posted   chan struct{}
}

type inbound struct {
	from *peer
	*wire.Message
}

func newInbox() inbox {
	return inbox{messages: make(chan inbound, maxInbound), posted: make(chan struct{}, 1)}
}

func (s *store) receive(ctx context.Context, l inbound) {
	if s.mu.TryLock() {
		defer s.mu.Unlock()
		s.readInbox()
		s.read(l)
		if !l.from.HasMore() { // Or a bunch's first order would take an entry and a lane to itself.
			s.step()
		}
		return
	}
	select {
	case s.inbox.messages <- l:
	case <-ctx.Done():
	}
	s.inbox.post()
}

// tell is leadLocked for what many peers may do at once, as after an election. It leaves the step to keepReading. Beside a
// large book each step does a part of some walk, and an entry would wait in line behind one for each peer.
func (s *store) tell(event func(now dispatch.Clock)) {
	if s.leader != nil {
		event(s.clock())
		s.inbox.post()
	}
}

func (in inbox) post() {
	select {
	case in.posted <- struct{}{}:
	default:
	}
}

// keepReading also makes the steps that the dispatcher has asked for. While it asks for one after another, a goroutine
// for each would leave ever more of them in line for the lock.
func (s *store) keepReading(ctx context.Context) {
	for {
		select {
		case <-s.inbox.posted:
			s.mu.Lock()
			s.readReports(false)
			s.readInbox()
			s.step()
			s.mu.Unlock()
		case <-s.timer.C:
			s.lead(func(dispatch.Clock) { s.wakeAt = 0 })
		case <-ctx.Done():
			return
		}
	}
}

// readInbox and read need the store's lock. The dispatcher must be stepped after them.
func (s *store) readInbox() {
	for range len(s.inbox.messages) {
		s.read(<-s.inbox.messages)
	}
}

func (s *store) read(l inbound) {
	if s.leader != nil {
		s.leader.Receive(l.from, l.Message, s.clock())
	} else if l.Request != nil {
		l.from.refuse(l.Request, wire.NotLeader, "")
	}
}
