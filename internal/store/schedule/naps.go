package schedule

import (
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// An order without a verdict is tried again after firstNap, then twice as long each time.
	firstNap    = 5 * time.Millisecond
	maxDoubling = 8
	// After napsUntilShown, the cause is shown, and the order's tries are rationed.
	napsUntilShown = 5
	// retryShare is how many times longer orders sleep than their rationed tries take.
	retryShare = 2
	// An order whose condition has no value sleeps noValueEach for every order that is ready or rationed, but at most noValueGrowth times as long as it has waited.
	noValueEach, noValueGrowth = 500 * time.Millisecond, 3
	// One of them sleeps no longer than noValueWatch, which keeps their warning up and shows when their cause ends.
	noValueWatch = 2 * time.Second
)

// napUndecided delays an order whose check gave no verdict, and reports whether it is time to show why.
func (s *Scheduler) napUndecided(t *Ticket, why string) (shown bool) {
	t.valueless = strings.HasSuffix(why, endpoint.BaseFeeUnread)
	s.nap(t, true)
	return t.naps > napsUntilShown || t.nap.until-s.now.Monotonic >= firstNap<<napsUntilShown
}

// noValueNap keeps the tries of such orders few. Each takes several calls, and behind a rate limit they would take all.
func (t *Ticket) noValueNap(now time.Duration) time.Duration {
	c := t.chain
	span := min(noValueEach*time.Duration(c.rationed+c.ready()), noValueGrowth*(now-t.checkableSince), setAsideFor)
	if span > noValueWatch && now >= c.noValueWatchAt {
		span, c.noValueWatchAt = noValueWatch, now+noValueWatch
	}
	return span
}

// nap delays an order's next try. shared means that the cause may be one that the rest of its tag has too.
func (s *Scheduler) nap(t *Ticket, shared bool) {
	span := firstNap << min(t.naps, maxDoubling)
	n := nap{reason: wire.ForCheck, keepsTurn: shared && t.mayKeepTurn(span)}
	if n.rationed = t.naps > napsUntilShown && !n.keepsTurn; n.rationed {
		span = max(span, t.chain.rationedNap(), t.tagNap())
	}
	if t.valueless && !n.keepsTurn {
		n.rationed, span = true, max(span, t.noValueNap(s.now.Monotonic))
	}
	n.until = s.now.Monotonic + span
	s.sleep(t, n)
	t.naps++
}

// rationedNap keeps the tries of all such orders to a part of one lane's time. They keep their ages, and so would starve all later ones.
func (c *Chain) rationedNap() time.Duration {
	return min(retryShare*c.cycle*time.Duration(c.rationed)/cheapBatch, setAsideFor)
}

// tagNap does the same for the turns of an exclusive order's tag, whose orders are checked one at a time.
func (t *Ticket) tagNap() time.Duration {
	if !t.order.Spec.Exclusive {
		return 0
	}
	return min(retryShare*t.chain.cycle*time.Duration(t.tagSeat().tickets), setAsideFor)
}

// checksMended wakes the rationed orders once one of them has gone through, since they may have shared its cause.
func (s *Scheduler) checksMended(c *Chain) {
	if c.rationed == 0 || s.now.Monotonic < c.wakeRationedAt {
		return
	}
	c.wakeRationedAt = s.now.Monotonic + c.rationedNap()
	for _, t := range s.asleep.Items() {
		if t.nap.rationed && t.chain == c {
			s.enter(t, ready)
		}
	}
}
