package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

type following struct {
	// compared means that every lane has been held against the chain's nonces in this term.
	// Nothing is signed before that, in case the journal has lost data since the last.
	compared bool
	// toldProbes is the version of the trigger calls that the follower has.
	toldProbes uint64
}

func (c *chainState) busy() bool { return false }

func (c *chainState) attach(l *Leader) {
	c.toldProbes = 0
	l.tellFollower(c, ledger.Followed{Next: c.state.Cursor.Number + 1})
}

func (c *chainState) detach(*Leader) {
	c.holder.Send(&wire.Message{ChainState: &wire.ChainState{Chain: *c.state}})
}

func (l *Leader) observation(s *session, seen *wire.Observation) {
	c := l.chain(seen.ChainID)
	if c == nil || c.holder != s || c.state.Epoch != seen.Epoch {
		return
	}
	l.propose(ledger.Op{Observation: seen}, func(out ledger.Outcome) {
		if out.Followed == nil {
			return
		}
		c.compared = c.compared || out.Followed.Compared
		l.streamChain(c)
		l.queue.reached(c.state.ID, c.state.Cursor.Number)
		if c.holder == s {
			l.tellFollower(c, *out.Followed)
		}
	})
}

func (l *Leader) tellFollower(c *chainState, followed ledger.Followed) {
	m := &wire.ChainState{Chain: *c.state, Next: followed.Next, Explain: followed.Explain, Compare: !c.compared}
	for _, ln := range c.lanes {
		m.Signers = append(m.Signers, ln.id.Signer)
		if !ln.state.Started {
			m.Unstarted = append(m.Unstarted, ln.id.Signer)
		}
	}
	if version := l.ledger.ProbesVersion(c.state.ID); version != c.toldProbes {
		m.NewProbes, m.Probes, c.toldProbes = true, l.ledger.ListProbes(c.state.ID), version
	}
	c.holder.Send(&wire.Message{ChainState: m})
}
