package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A suspended order sleeps until a suspension changes. Meanwhile a lane checks it, on two endpoints, until it passes.
// What is found only goes on record.

const (
	// One lane at a time checks up to mostRehearsed orders, or rehearsedBytes of them. That takes one part in rehearsalPart of the quotas.
	mostRehearsed, rehearsedBytes, rehearsalPart = 64, 1 << 20, 8
	// rehearsalCalls is about how many calls those checks take together. Each takes two more for its call, and for each condition.
	rehearsalCalls = 8
	// They are at least rehearsalGap apart, and repeatGap if some of them are repeats. A small quota pays for each within rehearsalRetry.
	rehearsalGap, repeatGap = 20 * time.Millisecond, 250 * time.Millisecond
	// rehearsalRetry is the least time between two checks of an order, and how long one is waited for.
	rehearsalRetry = 2 * time.Second
)

// rehearsals holds a chain's suspended tickets that have not passed. Its lists may name some that have left the queue.
type rehearsals struct {
	// soon have had a check that is worth repeating in a moment.
	soon, fresh, again []rehearsal
	// out are those of the last checks, until their findings come or givenUpAt does.
	out                         map[order.ID]rehearsal
	givenUpAt, nextAt, repeatAt time.Duration
	rounds                      int
	// beforePass is the turn before that of the last pass, so that a fresh order begins with that sender.
	beforePass int
	// found is what the ledger has yet to hear.
	found []ledger.Rehearsed
}

type rehearsal struct {
	ticket *Ticket
	dueAt  time.Duration
	// turn, unless zero, chose the sender of its last check. The next has another, since some may lack a role.
	turn int
}

// Suspend takes the suspensions that are in force now, and has every suspended order look again.
func (s *Scheduler) Suspend(suspensions []*order.Suspension, now Clock) {
	s.now, s.suspensions = now, suspensions
	for _, c := range s.chains {
		k := &c.rehearsals
		k.soon, k.fresh, k.again = nil, nil, nil
		for id := range k.out { // Their findings must still end no order.
			k.out[id] = rehearsal{}
		}
	}
	s.eras.now++
	s.eras.ofSuspensions = s.eras.now
	s.reviewEach(func(c *Chain) bool { return c.sleeping[wire.ForSuspension] > 0 })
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

// Rehearse has more of a chain's suspended orders checked, if it is time, and returns what has been found since it was last called.
// callTime is as for NextSift.
func (s *Scheduler) Rehearse(c *Chain, callTime time.Duration, now Clock) (found []ledger.Rehearsed) {
	k := &c.rehearsals
	if s.now = now; len(k.out) > 0 && now.Monotonic > k.givenUpAt {
		k.takeBack(now.Monotonic)
	}
	if len(k.out) == 0 && len(k.soon)+len(k.fresh)+len(k.again) > 0 && now.Monotonic >= k.nextAt {
		s.handRehearsals(c, callTime)
	}
	found, k.found = k.found, nil
	return found
}

// takeBack lists again the tickets that got no verdict.
func (k *rehearsals) takeBack(now time.Duration) {
	for _, id := range slices.Sorted(maps.Keys(k.out)) {
		if r := k.out[id]; r.ticket != nil {
			k.again = append(k.again, r.at(now+rehearsalRetry))
		}
	}
	k.out = nil
}

func (r rehearsal) at(dueAt time.Duration) rehearsal {
	r.dueAt = dueAt
	return r
}

func (s *Scheduler) handRehearsals(c *Chain, callTime time.Duration) {
	k, now := &c.rehearsals, s.now.Monotonic
	lists := []*[]rehearsal{&k.soon, &k.fresh}
	if now >= k.repeatAt {
		lists = append(lists, &k.again)
	}
	k.rounds++ // Each list is first in its turn, so that none starves the others.
	lists = slices.Concat(lists[k.rounds%len(lists):], lists[:k.rounds%len(lists)])
	k.out = map[order.ID]rehearsal{}
	var works []*wire.Work
	calls, size, tried := 0, 0, 0
	hasRoom := func() bool {
		affordable := calls == 0 || rehearsalPart*time.Duration(calls)*callTime < rehearsalRetry
		return affordable && len(k.out) < mostRehearsed && size < rehearsedBytes && tried < maxTicketsPerBatch
	}
	for _, list := range lists {
		for ; len(*list) > 0 && (*list)[0].dueAt <= now && hasRoom(); tried++ {
			r := (*list)[0]
			(*list)[0], *list = rehearsal{}, (*list)[1:]
			t := r.ticket
			if !t.isSuspended() || ledger.NewestCovering(s.suspensions, t.order.Spec).Passed(t.order) {
				continue
			}
			if list != &k.soon {
				r.turn = cmp.Or(r.turn, k.beforePass) + 1
			}
			from, guard := c.Sender(t.order.Spec, r.turn)
			if from == (common.Address{}) || !s.mayRehearse(t, guard) {
				k.again = append(k.again, r.at(now+rehearsalRetry))
				continue
			}
			ln := c.lane(from).state
			at := slices.IndexFunc(works, func(w *wire.Work) bool { return w.Lane == ln.ID && w.Guard == guard })
			if at < 0 {
				at, works, calls = len(works), append(works, &wire.Work{Lane: ln.ID, Epoch: ln.Epoch, CrossCheck: true, Guard: guard}), calls+rehearsalCalls
			}
			o := t.order
			works[at].Items = append(works[at].Items, wire.Item{Order: o.ID, Spec: o.Spec, Blocked: true, OtherSender: from, LeftGuard: o.LeftGuard})
			k.out[o.ID], size, calls = r, size+t.size, calls+2*(2+len(o.Spec.Preconditions))
			if list == &k.again {
				k.repeatAt = now + repeatGap
			}
		}
	}
	for _, work := range works {
		s.host.Hand(work)
	}
	k.givenUpAt, k.nextAt = now+rehearsalRetry, now+max(rehearsalGap, rehearsalPart*time.Duration(calls)*callTime)
}

// mayRehearse is false for an order that would get no check if it were released. One that was signed before the suspension may still go.
func (s *Scheduler) mayRehearse(t *Ticket, guard common.Address) bool {
	routed := guard != (common.Address{}) || !t.order.Spec.NeedsGuard()
	return routed && !t.unsaved() && !t.order.HasOpenTry() && t.order.MinBlock <= t.chain.state.Cursor.Number && s.standingOf(t) != Unarmed
}

func (s *Scheduler) standingOf(t *Ticket) Standing {
	if !order.IsRunKey(t.order.Spec.Key) {
		return Cleared
	}
	_, standing := s.answers.Standing(t.order)
	return standing
}

// rehearsed takes a finding if it is a rehearsal's, or on a suspended order, and reports whether it was. Nothing else may then judge by it.
func (s *Scheduler) rehearsed(c *Chain, finding *wire.Verdict) bool {
	k, now, t := &c.rehearsals, s.now.Monotonic, s.tickets[finding.Order]
	r, asked := k.out[finding.Order]
	delete(k.out, finding.Order)
	if t != nil {
		s.renewNap(t) // The review may have yet to find that its suspension has gone.
	}
	if t == nil || !t.isSuspended() {
		return asked
	}
	passed, list, delay := finding.Failure == order.Failure{}, &k.again, rehearsalRetry
	switch standing := s.standingOf(t); {
	case finding.Revision != t.order.Spec.Revision, standing == Unarmed, !passed && finding.Failure.Reason == order.Undecided:
	case finding.Block < t.order.MinBlock:
		list, delay = &k.soon, max(c.profile.BlockTime/2, repeatGap)
	case passed && standing == Stale: // A run goes only on a fresh answer.
		s.answers.Ask(t.order)
		list, delay = &k.soon, answerRetry
	case passed, !ledger.NewestCovering(s.suspensions, t.order.Spec).Failed(t.order):
		k.found = append(k.found, ledger.Rehearsed{Order: t.order.ID, Revision: finding.Revision, Block: finding.Block, Passed: passed})
	}
	if r.ticket == t && passed {
		k.beforePass = r.turn - 1
	}
	if r.ticket == t {
		*list = append(*list, r.at(now+delay))
	}
	return true
}
