package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// scheduleHost is the leader as its scheduler sees it.
type scheduleHost struct{ *Leader }

func (l scheduleHost) Hand(work *wire.Work) {
	work.Stamp = l.stamp()
	l.lanes[work.Lane].holder.Send(&wire.Message{Work: work})
}

func (l scheduleHost) Rule(rulings []ledger.Ruling, applied func()) {
	l.propose(ledger.Op{Rulings: rulings, Holdups: l.holdupsOfRulings(rulings)}, func(ledger.Outcome) { applied() })
}

func (l scheduleHost) Waited(wait time.Duration) {
	l.history.waited(wait)
	l.host.Waited(wait)
}

// Shuffled measures the scheduler's work so far, apart from what follows from an entry or a batch.
func (l *Leader) Shuffled() int { return l.schedule.Shuffled() }

func (ln *laneState) busy() bool { return ln.queue.Busy() }

// open reports whether a lane may be given new orders, once its next nonce is free.
func (ln *laneState) open() bool {
	return ln.holder != nil && !ln.granting && ln.configured && ln.state.Started && ln.state.Key == order.Usable && ln.state.ModeOn(ln.chain.state) == order.Active
}

// noteUnfedSlots takes a holder's word that the checks of signed calls get no bytes.
func (l *Leader) noteUnfedSlots(ln *laneState, findings []wire.Verdict) {
	if len(findings) == 0 {
		return
	}
	for o := range l.unmined(ln) {
		if slices.ContainsFunc(findings, func(v wire.Verdict) bool { return v.Unfed && v.Order == o.ID }) {
			ln.queue.Starve(o.Spec, l.now.Monotonic)
			return
		}
	}
}

func (l *Leader) ready(s *session, r *wire.Ready) {
	if ln := l.lanes[r.Lane]; ln != nil && ln.holder == s && ln.state.Epoch == r.Epoch {
		l.schedule.Ready(ln.queue, r, l.now)
		l.noteUnfedSlots(ln, r.Findings)
		ln.chain.hearChecksAside(r.Findings)
		if swamped := l.swamped(s, &ln.lease); ln.unread > 0 && !ln.granting {
			ln.settleUnread()
			if swamped {
				l.reviewLeases()
			}
		}
		if r.Stall != nil {
			l.propose(ledger.Op{Stall: &ledger.Stall{Lane: r.Lane, Count: *r.Stall}}, func(ledger.Outcome) {})
		}
	}
}

func (l *Leader) reviewQueues() {
	var warnings []wire.Warning
	for _, c := range l.chains {
		if rules := l.ownRules(c); rules != nil {
			c.queue.Ceiling = rules.Ceilings.Call
		}
		c.queue.OneCredit = l.quotas[c.state.ID].ShareCredit()
		c.sifting.callTime = l.quotas[c.state.ID].CallTime(l.quotaClock())
		if l.schedule.Tick(c.queue, l.now) {
			for _, ln := range c.lanes {
				l.touch(ln)
			}
		}
		if from, due := l.schedule.TryLowerTip(c.queue, l.now); due {
			l.lanes[order.LaneID{ChainID: c.state.ID, Signer: from}].askForProbe()
		}
		warnings = append(warnings, c.queue.LackingRights(l.now.Monotonic)...)
	}
	l.warnings.Set("rights", warnings...)
}
