package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/clock"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxSkew bounds a jump, which any number of clocks may make.
const maxSkew = 2 * time.Second

// jumpClock sets any host's clock a little wrong. The stores may then agree on a wrong time, or on none.
func (w *world) jumpClock() {
	h := w.anyHost()
	if h.skew = w.upTo(2*maxSkew) - maxSkew; h.Role == pki.Store {
		w.timeError = max(w.timeError, h.skew.Abs())
	}
	h.slowest = max(h.slowest, -h.skew)
	w.logf("the clock of %s is off by %s", h.Name, h.skew)
}

// breakClock sets a clock wrong by hours or days, for a while or for good. Of the stores, only the
// last few ever get such a clock, so that they stay a minority. Any of them may lead.
func (w *world) breakClock() {
	h := pick(w, pick(w, w.stores[len(w.stores)/2+1:]...).host, pick(w, w.executors...).host, pick(w, w.signers...))
	if leader := w.leader(); leader != nil && slices.Index(w.stores, leader) > len(w.stores)/2 {
		h = leader.host
	}
	by := pick(w, 2*time.Hour, -2*time.Hour, 240*time.Hour, -240*time.Hour, 20*time.Second, -20*time.Second)
	w.logf("the clock of %s is off by %s", h.Name, by)
	change(w, &h.skew, by, pick(w, 0, by))
	h.slowest = max(h.slowest, -by)
}

// mendClocks leaves all but a bare majority of the stores' clocks as wrong as they are.
func (w *world) mendClocks() {
	for _, s := range w.stores[:len(w.stores)/2+1] {
		s.skew = 0
	}
}

// surelyPast reports whether the true time is past t, even by a majority of clocks that have jumped.
func (w *world) surelyPast(now, t order.Time) bool { return now.Add(-w.timeError) > t }

// maybePast reports whether such a majority could say that t has come.
func (w *world) maybePast(t order.Time) bool { return w.wall().Add(w.timeError) >= t }

// majorityBehind is the most by which a majority of the stores' clocks have each been behind.
// It is zero inside the fault model.
func (w *world) majorityBehind() time.Duration {
	var behind []time.Duration
	for _, s := range w.stores {
		behind = append(behind, s.slowest)
	}
	slices.Sort(behind)
	return behind[(len(behind)-1)/2]
}

func (w *world) warned(kind wire.WarningKind, node string) bool {
	leader := w.leader()
	return leader != nil && slices.ContainsFunc(leader.running.leader.Warnings(), func(warning wire.Warning) bool {
		return warning.Kind == kind && warning.Node == node
	})
}

func (w *world) submitTimed(c *modelChain, notBefore, expiresAt time.Duration) *order.Spec {
	spec := w.newOrder(c, 0)
	if notBefore != 0 {
		spec.NotBefore = w.wall().Add(notBefore)
	}
	if expiresAt != 0 {
		spec.ExpiresAt = w.wall().Add(expiresAt)
	}
	w.submit(spec)
	return spec
}

func TestALeadersWrongClockChangesNoOrdersFate(t *testing.T) {
	for _, by := range []time.Duration{2 * time.Hour, -2 * time.Hour, 240 * time.Hour, -240 * time.Hour} {
		variant(t, by.String(), func(w *world, c *modelChain) {
			slice, plain := w.submitTimed(c, 8*time.Second, 30*time.Second), w.submitTimed(c, 0, 0)
			w.configure(wire.Configure{Lane: w.lanes[0], Mode: order.Paused})
			w.run(time.Second)
			leader := w.leader()
			leader.skew = by
			later, doomed := w.submitTimed(c, 7*time.Second, 0), w.submitTimed(c, 0, 2*time.Second)
			w.await("a warning", func() bool { return w.warned(wire.ClockWrong, leader.Name) })
			w.fails(order.Expired, doomed)
			w.resume(c)
			w.confirms(plain, slice, later) // The checker holds each against the true time.
			require(w.leader() == leader && w.order(plain).Deadline.Sub(w.wall()).Round(10*time.Minute) == time.Hour, "the default deadline is %s", w.order(plain).Deadline.Std())
			leader.skew = 0
			w.await("the end of the warning", func() bool { return !w.warned(wire.ClockWrong, leader.Name) })
		})
	}
}

func TestWhileTheTimeIsDisputedOnlyTimedOrdersWait(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.stores[1].skew, w.stores[2].skew = 2*time.Hour, -2*time.Hour
		w.await("a warning", func() bool { return w.warned(wire.ClocksDisagree, "") })
		expiring, due, past := w.submitTimed(c, 0, time.Minute), w.submitTimed(c, -time.Second, 0), w.submitTimed(c, 0, time.Second)
		plain := w.submitTimed(c, 0, 0)
		w.confirms(plain)
		w.run(clock.Lifetime)
		for _, spec := range []*order.Spec{expiring, due, past} {
			require(w.order(spec).State <= order.Queued, "%s is %s without an agreed time", spec.Key, w.order(spec).State)
		}
		w.stores[1].skew = 0
		w.confirms(expiring, due)
		w.fails(order.Expired, past)
		require(w.order(due).Deadline.Sub(w.wall()).Round(10*time.Minute) == time.Hour, "the default deadline is %s", w.order(due).Deadline.Std())
		require(!w.warned(wire.ClocksDisagree, ""), "the warning outlasts the dispute")
	})
}
