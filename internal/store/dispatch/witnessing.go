package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// requestPatience is how long a request waits for the witnesses before it is refused.
const requestPatience = 2 * time.Second

// witnessing is a leader's dealings with the witnesses of its shard.
type witnessing struct {
	// judged is the panel's count of changes when its attestations were last held against the ledger.
	judged uint64
	// accused means that a witness knows of a commit that the ledger lacks. Either the shard has gone
	// back in time, or this leader has been deposed.
	accused bool
	// shown is the commit that was last shown.
	shown   *wire.Commit
	shownAt time.Duration
	// waiting are the requests that came before the witnesses had been heard.
	waiting []waitingRequest
}

type waitingRequest struct {
	from *session
	*wire.Request
	at time.Duration
}

// termID is never zero, which in an Op means none.
func (l *Leader) termID() uint64 { return (l.cfg.Witnesses.Nonce + l.term) | 1<<63 }

// beginWitnessing must come before the term's first entry is proposed.
func (l *Leader) beginWitnessing() {
	if l.cfg.Witnesses != nil {
		l.propose(ledger.Op{Term: l.termID()}, func(ledger.Outcome) {})
		l.hearWitnesses()
	}
}

// hearWitnesses proposes a recovery if the ledger lacks a commit that a witness has seen. A deposed
// leader lacks its successor's too, but then this proposal never commits.
func (l *Leader) hearWitnesses() {
	w := &l.witnessing
	if l.cfg.Witnesses == nil || w.accused {
		return
	}
	attestations, changes := l.cfg.Witnesses.Attestations()
	if w.judged == changes {
		return
	}
	for _, t := range attestations {
		if c := &t.Commit; l.lacks(c) {
			w.accused = true
			cause := fmt.Sprintf("the stores have gone back in time: %s saw entry %d of term %d committed, and they lack it", t.Name, c.Index, c.Term)
			l.beginRecovery(c, cause, func() { w.accused = false })
			return
		}
	}
	newest := l.newerLost(attestations)
	if newest == nil {
		w.judged = changes
		return
	}
	w.accused = true // The witnesses must not be shown another commit yet.
	l.propose(ledger.Op{Recover: &wire.Recover{Lost: new(*newest)}}, func(ledger.Outcome) { w.accused = false })
}

// lacks is false for a commit of an earlier generation, whose loss a recovery has dealt with.
func (l *Leader) lacks(c *wire.Commit) bool {
	generation := l.ledger.Generation()
	return c.Index != 0 && (c.Generation > generation || c.Generation == generation && l.ledger.Lacks(c.TermID, c.Index))
}

// witnessesAgree reports whether the ledger is known not to have gone back in time.
func (l *Leader) witnessesAgree() bool {
	panel := l.cfg.Witnesses
	return panel == nil || !l.witnessing.accused && panel.Complete(l.now.Monotonic)
}

// requestOnceHeard holds a request back until the witnesses have been heard. Before that, its answer
// might be from a state that has gone back, and what it wrote would have no witness.
func (l *Leader) requestOnceHeard(s *session, r *wire.Request) {
	if w := &l.witnessing; !r.Overview && (len(w.waiting) > 0 || !l.trusted()) {
		w.waiting = append(w.waiting, waitingRequest{s, r, l.now.Monotonic})
	} else {
		l.request(s, r)
	}
}

// stepWitnessing must come before a step proposes anything.
func (l *Leader) stepWitnessing() {
	l.hearWitnesses()
	l.reviewLostHistory()
	for w := &l.witnessing; len(w.waiting) > 0; w.waiting = w.waiting[1:] {
		switch first := w.waiting[0]; {
		case l.trusted():
			l.request(first.from, first.Request)
		case l.now.Monotonic-first.at >= requestPatience:
			first.from.reply(first.Request, &wire.Reply{Problem: wire.NotLeader})
		default:
			return
		}
		w.waiting[0] = waitingRequest{}
	}
}

// timerMargin is the margin of an entry's time. It keeps the ledger's timers still until it is trusted.
func (l *Leader) timerMargin() order.Margin {
	if !l.trusted() {
		return order.Margin{Disputed: true}
	}
	return l.now.Margin
}

func (l *Leader) reviewWitnesses() {
	var warnings []wire.Warning
	if !l.witnessesAgree() && l.now.Monotonic-l.began.Monotonic >= requestPatience {
		warnings = []wire.Warning{{Kind: wire.AwaitingWitness, Detail: fmt.Sprintf(
			"shard %d has restarted, and serves nothing until a signer confirms that it has not gone back in time", l.cfg.Shard)}}
	}
	l.warnings.Set("witnesses", warnings...)
}

// showBeforeReplies shows an entry before anyone is told of it, if it cancels, changes a setting or comes after a lull.
// Others wait for the next tick, since each showing takes a signature.
func (l *Leader) showBeforeReplies(applied []proposal) {
	stops := slices.ContainsFunc(applied, func(p proposal) bool { return p.op.Cancel != nil || p.op.Configure != nil })
	if stops || l.now.Monotonic-l.witnessing.shownAt >= tickPeriod {
		l.showCommit(stops)
	}
}

// showCommit tells witnesses of the newest commit. It replaces what they knew, so it waits until that has been judged.
// Unless toAll is set, an executor that sends heartbeats is told only with its next message, since waking them all would be a fifth of the leader's writes.
func (l *Leader) showCommit(toAll bool) {
	w, panel := &l.witnessing, l.cfg.Witnesses
	l.hearWitnesses()
	if panel == nil || !l.witnessesAgree() {
		return
	}
	termID, index := l.ledger.LastCommand()
	if termID != l.termID() {
		return
	}
	if w.shown == nil || w.shown.Index != index {
		w.shown = &wire.Commit{Generation: l.ledger.Generation(), Term: l.term, TermID: termID, Index: index, At: l.ledger.LastCommandAt()}
		w.shown.Widest, w.shown.Starts = l.widestWindows(), l.starts()
		w.shown.Reached, w.shown.MarkSecret, w.shownAt = l.reached(), l.witnessedSecret(), l.now.Monotonic
		panel.Finish(w.shown)
	}
	for _, s := range l.sessions {
		if s.commit != w.shown && panel.Heard(s.Name) {
			s.commit, s.unshown = w.shown, true
		}
		if toAll || s.beat == nil {
			s.show()
		}
	}
}

func (s *session) show() {
	if s.unshown {
		s.unshown = false
		s.Peer.Send(&wire.Message{Commit: s.commit})
	}
}

// Send sends a message, behind the newest commit that the node has yet to be shown.
func (s *session) Send(m *wire.Message) {
	s.show()
	s.Peer.Send(m)
}
