package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A suspended order sleeps from its first turn until a suspension changes. Meanwhile it is sifted until it passes, which only goes on record.

const (
	// One sift is out at a time. They take one part in rehearsalPart of the quotas, and are at least rehearsalGap apart.
	rehearsalPart, rehearsalGap = 8, 50 * time.Millisecond
	// rehearsalRetry is the least time between two sifts of an order.
	rehearsalRetry = 2 * time.Second
)

// rehearsals holds a chain's suspended tickets that have not passed. Its lists may name some that have left the queue.
type rehearsals struct {
	fresh, again []rehearsal
	out          *Sift
	nextAt       time.Duration
	turn         int
}

type rehearsal struct {
	ticket *Ticket
	dueAt  time.Duration
}

// Suspend takes the suspensions that are in force now, and has every suspended order look again.
func (s *Scheduler) Suspend(suspensions []*order.Suspension, now Clock) {
	s.now, s.suspensions = now, suspensions
	for _, c := range s.chains {
		c.rehearsals = rehearsals{}
	}
	for _, t := range s.asleep.Items() {
		if t.isSuspended() {
			s.enter(t, ready)
		}
	}
}

func (t *Ticket) isSuspended() bool { return t.state == asleep && t.nap.reason == wire.ForSuspension }

// sleepsSuspended reports whether it has put a ticket to sleep for that.
func (s *Scheduler) sleepsSuspended(t *Ticket) bool {
	suspension := ledger.NewestCovering(s.suspensions, t.order.Spec)
	if suspension == nil {
		return false
	}
	s.sleep(t, nap{reason: wire.ForSuspension, until: never})
	if k := &t.chain.rehearsals; !suspension.Passed(t.order) {
		k.fresh = append(k.fresh, rehearsal{ticket: t})
	}
	return true
}

// NextRehearsal returns a sift to ask for now, or nil. Its answer goes to Rehearsed. callTime is as for NextSift.
func (s *Scheduler) NextRehearsal(c *Chain, callTime time.Duration, now Clock) *Sift {
	k := &c.rehearsals
	if k.out != nil && now.Monotonic-k.out.askedAt > siftPatience {
		s.Rehearsed(c, k.out, &wire.Sifted{}, now)
	}
	if len(k.fresh)+len(k.again) == 0 || k.out != nil || now.Monotonic < k.nextAt {
		return nil
	}
	f, size := &Sift{askedAt: now.Monotonic}, 0
	for _, list := range []*[]rehearsal{&k.fresh, &k.again} {
		for ; len(*list) > 0 && (*list)[0].dueAt <= now.Monotonic && len(f.tickets) < crowdStops && size < crowdBytes; *list = (*list)[1:] {
			if t := (*list)[0].ticket; t.isSuspended() {
				f.tickets, f.Orders, size = append(f.tickets, t), append(f.Orders, t.order.Spec), size+t.size
			}
			(*list)[0] = rehearsal{}
		}
	}
	if k.nextAt = now.Monotonic + rehearsalGap; len(f.tickets) == 0 {
		return nil
	}
	k.turn++
	f.Turn, k.out, k.nextAt = k.turn, f, k.nextAt+rehearsalPart*time.Duration(wire.SiftCalls(len(f.tickets)))*callTime
	return f
}

// Rehearsed takes a sift's answer, and returns what the ledger has yet to hear of it.
func (s *Scheduler) Rehearsed(c *Chain, f *Sift, answer *wire.Sifted, now Clock) (findings []ledger.Rehearsed) {
	k := &c.rehearsals
	if k.out != f {
		return nil
	}
	k.out = nil
	for i, t := range f.tickets {
		if !t.isSuspended() {
			continue
		}
		var found wire.Sifting
		// An order that was signed before the suspension may still go, and is judged only once that try has closed.
		if len(answer.Orders) == len(f.tickets) && !t.unsaved() && !t.order.HasOpenTry() && answer.Block >= t.order.MinBlock && !answer.Orders[i].Glimpse.Behind {
			found = answer.Orders[i]
		}
		passed, failed := found.Outcome == wire.SiftPasses, found.Outcome == wire.SiftUntrue || found.Outcome == wire.SiftReverts
		if passed || failed && !ledger.NewestCovering(s.suspensions, t.order.Spec).Failed(t.order) {
			findings = append(findings, ledger.Rehearsed{Order: t.order.ID, Revision: t.order.Spec.Revision, Block: answer.Block, Passed: passed})
		}
		if !passed && found.Outcome != wire.SiftUnfit {
			k.again = append(k.again, rehearsal{t, now.Monotonic + rehearsalRetry})
		}
	}
	return findings
}
