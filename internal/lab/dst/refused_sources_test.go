package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// bytesPatience is how long the manual lets a revert with a source's bytes go uncounted.
const bytesPatience = 30 * time.Second

// outwaitedUnverifiedBytes reports whether an unsigned call has failed as the manual says it must, if its source has
// no update call and gives bad bytes for that long. Nothing tells that from a revert of its own.
func (k *checker) outwaitedUnverifiedBytes(r *record) bool {
	o := r.order()
	source := &k.w.chain(o.Spec.ChainID).source
	unverified := o.Spec.Append != nil && !slices.ContainsFunc(updates, func(u policy.Update) bool { return u.Feed.Source == o.Spec.Append.Source })
	return unverified && o.Failure.Reason == order.SimulationReverted && o.Spec.Trigger == nil && !o.HasSlot() &&
		source.down && source.spoiltAt != 0 && k.w.now >= max(source.spoiltAt, r.firstSent)+bytesPatience
}

func TestBadBytesThatHaveMendedExcuseNoLaterFailure(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.source.down, c.source.spoils = true, true
		spec := fed(w.newOrder(c, 0), "others", "a")
		w.submit(spec)
		w.run(bytesPatience + 5*time.Second)
		r := w.checker.record(spec.Key)
		require(w.checker.outwaitedUnverifiedBytes(r), "30 s of bad bytes are no cause")
		c.source.down = false
		sound := fed(w.newOrder(c, 0), "others", "a")
		w.submit(sound)
		w.confirms(sound)
		c.source.down = true
		require(!w.checker.outwaitedUnverifiedBytes(r), "the checker would let the next bad bytes fail an order at once")
		c.source.down = false
	})
}

func onEitherRoute(t *testing.T, name string, run func(*world, *modelChain)) {
	for route, option := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
		t.Run(name+"/"+route, func(t *testing.T) { scenario(t, publicPool, run, option) })
	}
}

// Bugs 299 and 247. The API refuses an order for the source "others", but its update call may have been deleted since.
func TestARefusedOrderEndsWhateverItsSourcesBytes(t *testing.T) {
	for name, source := range map[string]struct {
		name            string
		steady, falters bool
	}{
		"steady":                        {name: "prices", steady: true},
		"steady, and now and then down": {name: "prices", steady: true, falters: true},
		"with no update call":           {name: "others"},
		"steady, with none":             {name: "others", steady: true},
	} {
		onEitherRoute(t, name, func(w *world, c *modelChain) {
			c.addNode()
			c.source.steady = source.steady
			call, condition := fed(w.newOrder(c, 0), source.name, "a"), fed(w.newOrder(c, 0), source.name, "a")
			call.Call, condition.Preconditions = w.call(trade, 0, 1), []order.Condition{*priceIs(order.Eq, 1)}
			condition.Preconditions[0].Probe.Append = condition.Append
			w.submit(call, condition)
			for range 3 {
				w.run(18 * time.Second)
				c.source.down = source.falters
				w.run(2 * time.Second)
				c.source.down = false
			}
			c.price = 1
			w.run(5 * time.Second)
			for _, spec := range []*order.Spec{call, condition} {
				o := w.order(spec)
				require(o.State == order.Failed, "%s is %s after the venue has refused it for a minute", spec.Key, o.State)
				require(o.EndedAt.Sub(o.AcceptedAt) < bytesPatience+5*time.Second, "%s ended after %s", spec.Key, o.EndedAt.Sub(o.AcceptedAt))
			}
		})
	}
}

func TestAViewThatRevertsEndsItsOrderBesideASourceWithNoUpdateCall(t *testing.T) {
	onEitherRoute(t, "a precondition", func(w *world, c *modelChain) {
		spec := fed(w.newOrder(c, 0), "others", "a")
		spec.Preconditions = []order.Condition{*condition(readPrice, whileOpen, order.Eq, 0)}
		spec.Preconditions[0].Probe.Append, c.price = spec.Append, -1
		w.run(time.Second)
		w.submit(spec)
		w.run(bytesPatience - time.Second)
		require(w.order(spec).State == order.Queued, "it is %s at once", w.order(spec).State)
		w.run(6 * time.Second)
		require(w.order(spec).State == order.Failed, "it is still %s: %+v", w.order(spec).State, w.order(spec).LastCheck)
	})
}

// The limit that this sets is in the guarantees: nothing tells such an order from one whose limit the next price meets.
func TestAnOrderThatWantsItsSourcesNextPriceGetsIt(t *testing.T) {
	onEitherRoute(t, "just in time", func(w *world, c *modelChain) {
		spec := fed(w.newOrder(c, 0), "prices", "a")
		spec.Call, c.source.steady = w.call(trade, 0, 1), true
		w.submit(spec)
		w.run(bytesPatience - 3*time.Second)
		c.price = 1
		w.run(blockTime)
		c.source.fetches++
		w.confirms(spec)
	})
}
