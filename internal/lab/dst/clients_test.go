package dst

import (
	"fmt"
	"slices"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	clientTimeout = 1500 * time.Millisecond
	retryDelay    = 200 * time.Millisecond
)

// clients are the traders, the operator and a subscriber to events.
type clients struct {
	// unanswered counts the requests that are still being retried.
	unanswered int
	specs      []*order.Spec
	events     []order.Event
	// cursor is where the subscriber stands.
	cursor uint64
}

// try sends a request to any executor, once. A reply may come after a retry's, or never.
func (w *world) try(request wire.Request, answer func(*wire.Reply)) {
	if e := pick(w, w.executors...); e.process != nil {
		running, rollbacks := e.running, w.checker.rollbacks
		running.after(w.latency(), func() {
			running.store.ask(request, func(reply *wire.Reply) {
				if rollbacks == w.checker.rollbacks { // The checker cannot judge a reply from a history that it has forgotten.
					answer(reply)
				}
			})
		})
	}
}

// ask repeats a request until accept takes a reply. It shows accept every reply that comes.
func (w *world) ask(request wire.Request, accept func(*wire.Reply) bool) {
	w.clients.unanswered++
	done, tries := false, 0
	var again func()
	retry := func(delay time.Duration, try int) {
		w.after(delay, func() {
			if !done && tries == try {
				again()
			}
		})
	}
	again = func() {
		tries++
		try := tries
		retry(clientTimeout, try)
		w.try(request, func(reply *wire.Reply) {
			if reply.Problem != 0 || !accept(reply) {
				retry(retryDelay, try)
			} else if !done {
				done = true
				w.clients.unanswered--
			}
		})
	}
	again()
}

func (w *world) submit(specs ...*order.Spec) {
	var request wire.Request
	for _, spec := range specs {
		request.Submit = append(request.Submit, wire.Submission{Spec: spec})
		w.checker.submitting(spec)
	}
	w.ask(request, func(reply *wire.Reply) bool {
		for i, result := range reply.Results {
			w.checker.submitted(specs[i], result)
		}
		return !slices.ContainsFunc(reply.Results, func(r wire.Result) bool {
			return r.Status == wire.Overloaded || r.Status == wire.DiskFull || r.Status == wire.Recovering || r.Status == wire.Forbidden || r.Status == wire.Firing
		})
	})
}

func (w *world) cancel(key string) {
	w.checker.first(w.checker.record(key)).cancelling = true
	w.ask(wire.Request{Cancel: []string{key}}, func(reply *wire.Reply) bool {
		if reply.Results[0].Status == wire.DiskFull {
			return false
		}
		w.checker.cancelled(key, reply.Results[0])
		return true
	})
}

func (w *world) get(key string, wait order.State) {
	since, rollbacks := len(w.checker.record(key).versions), w.checker.rollbacks
	w.ask(wire.Request{Get: &wire.Get{Key: key, Wait: wait, Timeout: time.Second}}, func(reply *wire.Reply) bool {
		if rollbacks != w.checker.rollbacks {
			since = 0
		}
		w.checker.got(key, since, reply.Page())
		return true
	})
}

func (w *world) configure(change wire.Configure) {
	if w.checker.awaitsReplay && change.Lane.IsWholeChain() && change.Mode == order.Active && !w.checker.doubting() {
		return
	}
	w.logf("the operator configures %s: %s", change.Lane, change.Mode)
	w.ask(wire.Request{Configure: &change}, func(*wire.Reply) bool { return true })
}

// subscribe reads every event from the first, across failovers.
func (w *world) subscribe() {
	var next func()
	rounds := 0
	next = func() {
		rounds++
		round, after := rounds, w.clients.cursor
		again := func() {
			if rounds == round {
				next()
			}
		}
		w.after(clientTimeout, again)
		w.try(wire.Request{Events: &wire.Events{After: after, Limit: 1 + w.rand.IntN(2*max(w.checker.events-len(w.clients.events), 50)), Timeout: time.Second}}, func(reply *wire.Reply) {
			if reply.Problem == wire.Gone {
				require(w.checker.void(after), "the events after %d are gone", after)
			}
			if rounds == round && reply.Problem == wire.Gone {
				w.clients.events, w.clients.cursor = nil, wire.Oldest
			} else if rounds == round && reply.Problem == 0 {
				require(after == wire.Oldest || reply.Cursor == after+uint64(len(reply.Events)), "%d events after %d end at %d", len(reply.Events), after, reply.Cursor)
				w.clients.events, w.clients.cursor = append(w.clients.events, reply.Events...), reply.Cursor
			}
			w.after(2*retryDelay, again)
		})
	}
	next()
}

// call returns a call whose label no other has, nor begins with.
func (w *world) call(function, position byte, floor int8) order.Call {
	w.labels++
	call := order.Call{To: exchange, Data: fmt.Appendf(callData(function, position, floor), "%d.", w.labels)}
	if w.chance(w.plainShare) {
		call.Data[1] = bypass
	}
	return call
}

// newOrder returns a plain trade under a new key, whose tag names its position.
func (w *world) newOrder(c *modelChain, position byte) *order.Spec {
	spec := &order.Spec{Key: fmt.Sprintf("{%s}%d", w.ownTag(fmt.Sprint("p", position)), len(w.clients.specs)), ChainID: c.ID, Call: w.call(trade, position, anyPrice), Once: w.once}
	w.clients.specs = append(w.clients.specs, spec)
	return spec
}

// randomOrder mixes every feature that an order has.
func (w *world) randomOrder() *order.Spec {
	position := byte(w.rand.IntN(positions))
	c := w.chains[int(position)%len(w.chains)]
	if w.chance(0.1) {
		c = pick(w, w.chains...)
	}
	spec, seen := w.newOrder(c, position), c.anyNode().head
	if w.chance(0.25) {
		spec.Call = w.call(pick(w, trade, trade, trade, broken, trap, forbidden), position, int8(seen.market.price)-int8(w.rand.IntN(3)))
	}
	if w.chance(0.3) {
		spec.GasLimit, spec.SkipSimulate = pick[uint64](w, tradeGas-1, tradeGas, 100_000, min(2_000_000, c.capacity/2)), w.chance(0.3)
	}
	if w.chance(0.1) {
		spec.Call.Value = uint256.Int{pick[uint64](w, 1, 1e16)}
	}
	if w.chance(0.3) {
		spec.MinBlock = seen.Number
	}
	spec.Priority = pick(w, order.Normal, order.Normal, order.Normal, order.Urgent, order.Low)
	spec.Rearm = pick[uint8](w, 0, 0, 1, 3)
	// These draw nothing, so that the seeds which found earlier faults still play the same.
	switch count := len(w.clients.specs); {
	case count%5 == 0 && spec.Rearm == 0:
		spec.Once = true
	case count%5 == 1:
		spec.RetryReverts = 1
	}
	w.addConditions(spec, position, seen.market)
	w.sometimesFollow(spec)
	w.sometimesAppend(spec)
	w.addLimits(spec)
	return w.route(spec)
}

func (w *world) addConditions(spec *order.Spec, position byte, seen market) {
	nearPrice := func() *order.Condition {
		return priceIs(order.Eq+order.Op(w.rand.IntN(int(order.Gte))), seen.price+w.rand.Int64N(5)-2)
	}
	if w.chance(0.3) {
		spec.Preconditions = append(spec.Preconditions, *nearPrice())
	}
	if w.chance(0.15) {
		spec.Trigger = nearPrice()
	}
	if spec.Exclusive = w.chance(0.2); spec.Exclusive && w.chance(0.7) {
		spec.Preconditions = append(spec.Preconditions, *condition(readPosition, position, order.Lte, seen.positions[position]+w.rand.Int64N(3)))
	}
	if w.chance(0.15) {
		spec.OCO = fmt.Sprint("set", len(w.clients.specs)/20)
	}
	spec.RetriesByDefault = spec.Trigger != nil && spec.RetryReverts == 0 && !spec.Once && w.foundedAt == 0 && len(w.clients.specs)%5 != 2
}

func (w *world) addLimits(spec *order.Spec) {
	if w.chance(0.1) {
		spec.NotBefore = w.wall().Add(w.upTo(3 * time.Second))
	}
	if w.chance(0.1) {
		spec.MaxFee = uint256.Int{pick[uint64](w, 1, 3, 30) * usualBaseFee * 120_000}
	}
	if spec.NotBefore != 0 || !spec.MaxFee.IsZero() && w.chance(0.5) || w.chance(0.2) {
		spec.ExpiresAt = max(w.wall(), spec.NotBefore).Add(w.upTo(w.paced(300*time.Millisecond, 5*time.Second)))
	}
}

// act is one thing that a trader does.
func (w *world) act() {
	specs := w.clients.specs
	if len(specs) == 0 || w.chance(0.55) {
		w.submitSome()
		return
	}
	recent := pick(w, specs[max(len(specs)-pick(w, 3, 10, 100), 0):]...)
	switch w.rand.IntN(7) {
	case 0, 1:
		w.cancel(recent.Key)
	case 2:
		w.submit(recent)
	case 3, 4:
		w.revise(recent)
	default:
		w.get(recent.Key, pick(w, 0, order.Sent, order.Included, order.Confirmed))
	}
}

// revise changes an order's call, its conditions or both. One in four keeps its revision, and so conflicts.
func (w *world) revise(spec *order.Spec) {
	changed, position := *spec, positionOf(spec.Call)
	changed.Revision += min(w.rand.Uint64N(4), 1)
	if w.chance(0.5) {
		changed.Call = w.call(trade, position, anyPrice)
	}
	if w.chance(0.2) {
		changed.Priority = pick(w, order.Normal, order.Urgent, order.Low)
	}
	if w.chance(0.7) {
		changed.Trigger, changed.Exclusive, changed.OCO, changed.Preconditions = nil, false, "", nil
		w.addConditions(&changed, position, w.chain(spec.ChainID).head.market)
	}
	w.clients.specs = append(w.clients.specs, w.route(&changed))
	w.submit(&changed)
}

func (w *world) submitSome() {
	specs := make([]*order.Spec, pick(w, 1, 1, 1, 2, 3, 8))
	for i := range specs {
		specs[i] = w.randomOrder()
	}
	w.submit(specs...)
	if w.chance(0.1) {
		w.submit(specs...)
	}
	if w.chance(0.25) {
		w.after(w.upTo(pick(w, 0, 20*time.Millisecond)), pick(w, func() { w.cancel(specs[0].Key) }, func() { w.revise(specs[0]) }))
	}
}

// cascade submits more orders at once than one batch or one send holds.
func (w *world) cascade() {
	if c := pick(w, w.chains...); w.inFlight > 100 && w.tuning.MaxQueued > 100 {
		w.submitPlain(c, min(600, 6*int(c.capacity/tradeGas)))
	}
}

func (w *world) submitPlain(c *modelChain, count int) []*order.Spec {
	specs := make([]*order.Spec, count)
	for i := range specs {
		specs[i] = w.newOrder(c, 0)
	}
	w.submit(specs...)
	return specs
}
