package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// peer is a connected executor, signer or operator.
type peer struct {
	*link.Conn
	paces   *paces
	commits *commitSigner
	// pulsed is when it last sent a pulse or a heartbeat. It is nil until its first pulse, since builds of version 4 send none.
	pulsed atomic.Pointer[time.Time]
}

func (p *peer) notePulse(m *wire.Message) {
	if m.Ask || m.Heartbeat != nil && p.pulsed.Load() != nil {
		p.pulsed.Store(new(time.Now()))
	}
}

func (p *peer) silentFor(d time.Duration) bool {
	pulsed := p.pulsed.Load()
	return pulsed != nil && time.Since(*pulsed) > d
}

// Send encodes nothing, since the store's lock is what limits a shard's rate. It loses a message
// only by closing the connection, which its reader reports.
func (p *peer) Send(m *wire.Message) {
	if m.Commit != nil {
		_ = p.Defer(wire.FrameKind, p.commits.signed(m.Commit))
		return
	}
	if m.Reply != nil {
		reply, delay := p.paces.paced(m.Reply, time.Now())
		if delay > 0 {
			time.AfterFunc(delay, func() { _ = p.DeferMessage(m) })
			return
		}
		if reply != m.Reply {
			m = &wire.Message{Reply: reply}
		}
	}
	_ = p.DeferMessage(m)
}

func (p *peer) refuse(request *wire.Request, problem wire.Problem, detail string) {
	p.Send(&wire.Message{Reply: &wire.Reply{ID: request.ID, Problem: problem, Detail: detail}})
}

func (s *store) serve(ctx context.Context, conn *link.Conn) {
	if conn.Peer.Role == pki.Store {
		s.replica.Accept(conn)
		return
	}
	if s.refuseOutdated(ctx, conn) {
		return
	}
	if conn.Peer.Role == pki.Backup {
		s.serveBackup(ctx, conn)
		return
	}
	p := &peer{Conn: conn, paces: &s.paces, commits: &s.commits}
	s.join(p)
	defer s.part(p)
	var replacing sync.WaitGroup
	defer replacing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn.ReceiveMessages(func(m *wire.Message) {
		switch p.notePulse(m); {
		case m.Ask:
		case m.Request != nil && m.Request.Replace != nil && conn.Peer.Role == pki.Operator:
			replacing.Go(func() { s.replace(ctx, p, m.Request) })
		case m.Request != nil && m.Request.Upgrade != nil && conn.Peer.Role == pki.Operator:
			if why := s.lastBackup.Load().barsUpgrade(m.Request.Upgrade.To, time.Now()); why != "" {
				p.refuse(m.Request, wire.Denied, why)
			} else {
				s.receive(ctx, inbound{p, m})
			}
		case m.Commit != nil:
			s.hear(p, *m.Commit)
		default:
			s.receive(ctx, inbound{p, m})
		}
	})
}

func (s *store) join(p *peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.peers[p] = struct{}{}
	s.dropOutdated()
	s.tell(func(dispatch.Clock) {
		s.leader.Connect(p, p.Peer)
		p.Send(s.announcement())
	})
}

func (s *store) part(p *peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.readInbox()
	delete(s.peers, p)
	if !slices.ContainsFunc(slices.Collect(maps.Keys(s.peers)), func(other *peer) bool { return other.Peer == p.Peer }) {
		s.witnesses.Left(p.Peer.Name)
	}
	s.tell(func(now dispatch.Clock) { s.leader.Disconnect(p, now) })
}

func (s *store) announcement() *wire.Message {
	announcement := &wire.Leader{Term: s.term}
	for _, view := range s.Stores() {
		announcement.Members = append(announcement.Members, view.Member)
	}
	return &wire.Message{Leader: announcement}
}

// announce tells every peer whether this node leads, and who the voters are.
func (s *store) announce() {
	announcement := s.announcement()
	for p := range s.peers {
		p.Send(announcement)
	}
}

func (s *store) replace(ctx context.Context, p *peer, request *wire.Request) {
	switch err := s.replica.Replace(ctx, request.Replace.Old, replica.Member(request.Replace.Fresh)); {
	case errors.Is(err, replica.ErrNotLeader):
		p.refuse(request, wire.Indeterminate, "")
	case err != nil:
		p.refuse(request, wire.Denied, err.Error())
	default:
		s.lead(func(dispatch.Clock) { s.announce() })
		p.Send(&wire.Message{Reply: &wire.Reply{ID: request.ID}})
	}
}
