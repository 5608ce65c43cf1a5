package dispatch

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// screen returns as much of a message as its sender's configuration lets count, which may be nothing.
func (l *Leader) screen(s *session, m *wire.Message) *wire.Message {
	node := l.files.byName[s.Name]
	if node == nil && l.cfg.Shards > 1 && s.Role == pki.Executor && m.Request != nil {
		// It was sent in an earlier term, before its sender knew of this one.
		s.reply(m.Request, &wire.Reply{Problem: wire.NotLeader})
		return &wire.Message{}
	}
	if node == nil || m.Report != nil {
		return m
	}
	l.files.tell(s)
	switch {
	case node.misplaced != nil && m.Heartbeat != nil:
		return &wire.Message{Heartbeat: &wire.Heartbeat{Leaving: true}}
	case node.misplaced != nil:
		if m.Request != nil {
			s.reply(m.Request, &wire.Reply{Problem: wire.Denied, Detail: s.Name + " serves nothing, because " + node.misplaced.Error()})
		}
		return &wire.Message{}
	case m.Heartbeat != nil && len(node.odd) > 0:
		m.Heartbeat.Chains = slices.DeleteFunc(m.Heartbeat.Chains, func(id uint64) bool { return node.oddOn(id) && l.hasUsualExecutor(id) })
	case m.Request != nil:
		for i := range m.Request.Submit {
			if submission := &m.Request.Submit[i]; submission.Spec != nil && !l.mayWork(submission.Spec.ChainID) {
				submission.Refused = true // Nobody would work it.
			}
		}
	}
	return m
}

func (f *file) oddOn(chainID uint64) bool {
	return slices.ContainsFunc(f.odd, func(part wire.Part) bool { return part.ChainID == chainID })
}

// hasUsualExecutor reports whether an executor with most nodes' settings for a chain can take its leases.
// An odd one is better than none.
func (l *Leader) hasUsualExecutor(chainID uint64) bool {
	return slices.ContainsFunc(l.sessions, func(s *session) bool {
		node := l.files.byName[s.Name]
		return node != nil && !node.oddOn(chainID) && l.alive(s) && s.beat.CanSign && slices.Contains(s.beat.Chains, chainID)
	})
}
