package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// auditTerms takes each change of a client's order. All that it shows must be of the one revision that it names.
func (k *checker) auditTerms(r *record, old *order.Order) {
	o := r.order()
	switch spec := o.Spec; {
	case o.Adoption != nil: // It shows no deadline.
	case spec.ExpiresAt != 0:
		require(o.Deadline == spec.ExpiresAt || o.Amends != nil && o.Amends.Deadline == spec.ExpiresAt, "%s shows another deadline than its expiry", r.key)
	case spec.Trigger != nil:
		require(o.Deadline == 0, "%s shows a deadline, and has none", r.key)
	}
	if o.Spec.Revision == old.Spec.Revision || o.Adoption != nil {
		return
	}
	ofItsRevision := slices.DeleteFunc(slices.Clone(r.versions[:len(r.versions)-1]), func(was *order.Order) bool { return !was.Spec.Equal(o.Spec) })
	if len(ofItsRevision) == 0 || !old.IsMember() && !o.IsMember() {
		return
	}
	k.w.counts["returns to a revision"]++
	last := ofItsRevision[len(ofItsRevision)-1]
	require(o.SubmittedBy == last.SubmittedBy, "%s shows the token of another revision", r.key)
	require(o.Deadline == last.Deadline || o.Deadline == 0 && o.Dependency == order.Settling, "%s shows the deadline of another revision", r.key)
	require(o.LastCheck == nil || o.LastCheck != old.LastCheck, "%s shows the check of another revision", r.key)
	require(o.Spec.After != "" || o.Dependency == order.Met, "%s waits for the prerequisite of another revision", r.key)
	stoppedForAnother := o.Spec.Revision < old.Spec.Revision && o.Failure != nil && o.Failure.Reason != order.Cancelled
	require(!stoppedForAnother, "%s shows what stopped another revision: %v", r.key, o.Failure)
}

func TestAnOrderShowsOnlyTheRevisionThatItNames(t *testing.T) {
	for name, revise := range map[string]func(*world, *order.Spec){
		"expires later":  func(w *world, s *order.Spec) { s.ExpiresAt = w.wall().Add(time.Minute) },
		"has expired":    func(w *world, s *order.Spec) { s.ExpiresAt = w.wall().Add(time.Second) },
		"has no trigger": func(w *world, s *order.Spec) { s.Trigger, s.NotBefore = nil, w.wall().Add(time.Minute) },
		"has failed its check": func(_ *world, s *order.Spec) {
			s.Trigger, s.Preconditions = priceIs(order.Lt, 5), []order.Condition{*priceIs(order.Lt, -5)}
		},
	} {
		runsFirst := func(w *world, c *modelChain) *order.Spec {
			stop := w.skipped(c)
			moved := *stop
			moved.Revision, moved.Trigger = 1, priceIs(order.Lt, -5)
			revise(w, &moved)
			w.submit(&moved)
			w.run(4 * time.Second)
			c.price = -1
			c.revive()
			w.awaitState(order.Included, stop)
			require(w.order(stop).Spec.Revision == 0, "it shows revision %d", w.order(stop).Spec.Revision)
			return stop
		}
		throughGuard(t, "when it confirms, and the newest "+name, func(w *world, c *modelChain) { w.confirms(runsFirst(w, c)) }, farFromFinal)
		throughGuard(t, "when a reorg undoes it, and the newest "+name, func(w *world, c *modelChain) {
			stop := runsFirst(w, c)
			c.price = 0
			c.revive()
			w.await("the newest revision", func() bool { return w.order(stop).Spec.Revision == 1 })
			w.cancel(stop.Key)
		}, farFromFinal)
	}
}
