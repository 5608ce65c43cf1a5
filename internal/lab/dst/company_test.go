package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// unbatched follows guarded, and leaves its entry as a file has it by default.
func unbatched(w *world) { w.policy.Allow[0].Batched = false }

var batchesAll = slip{"batched = true", []pki.Role{pki.Store}, func(c *config.Cluster) {
	for i := range c.Chains {
		rules := &c.Chains[i].Policy
		rules.Allow = slices.Clone(rules.Allow)
		rules.Allow[0].Batched = true
	}
}}

func TestCompanyNeverCostsAnOrderItsTrade(t *testing.T) {
	for name, before := range map[string]func(*world){
		"by default":                        func(*world) {},
		"if only the leader's file batches": func(w *world) { w.putInCharge(pki.Store, batchesAll) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				before(w)
				w.ignoreCompanyOnceSigned(c)
			}, guarded, unbatched, threeKeys)
		})
	}
}

// ignoreCompanyOnceSigned changes the exchange where no check can see it.
func (w *world) ignoreCompanyOnceSigned(c *modelChain) {
	const burst = 20
	c.shunned = everything
	specs := w.submitPlain(c, burst)
	w.awaitAttempts(specs[0], 1)
	c.tradesOnce = true
	w.run(time.Second)
	c.shunned = nil
	w.confirms(specs...)
	var trades int64
	for _, position := range c.head.market.positions {
		trades += position
	}
	require(trades == burst, "%d confirmed orders made %d trades", burst, trades)
}

func TestUnbatchedSeeds(t *testing.T) {
	sweep(t, *seedCount/20, withGuard(func(w *world) {
		unbatched(w)
		w.storm()
	}))
}

// Bug 224.
func TestNoMemberIsSignedOnTheWorkOfOneThatIsDropped(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		opening, stop := w.newOrder(c, 0), w.newOrder(c, 0)
		opening.MaxFee[0] = 1000 * usualBaseFee * tradeGas // So it needs a second gas trial.
		stop.Preconditions = []order.Condition{*condition(readPosition, 0, order.Eq, 1)}
		c.shunned = everything
		w.submit(opening, stop)
		w.awaitAttempts(opening, 1)
		for _, s := range w.seats(stop) {
			require(s.place > 0, "it is signed at the head of a carrier, where its precondition is false")
		}
		c.shunned = nil
	}, guarded)
}

// Bug 251. Each would pass by itself, as its plain twin does.
func TestStopsThatFailOnlyInCompanyDoNotRest(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stops := make([]*order.Spec, 10)
		for i := range stops {
			stops[i] = w.newOrder(c, 0)
			stops[i].Call, stops[i].Trigger = w.call(trade, 0, onlyFlat), priceIs(order.Lt, 0)
		}
		w.submit(stops...)
		w.run(time.Second)
		c.price, c.shunned = -1, everything
		w.awaitAttempts(stops[0], 1)
		w.run(time.Second)
		for _, stop := range stops {
			blamed := func(o *order.Order) bool { return o.LastCheck != nil && o.LastCheck.Failure.Reason != order.Undecided }
			require(len(w.seats(stop)) > 0 && !slices.ContainsFunc(w.checker.record(stop.Key).versions, blamed), "%s was judged by its company", stop.Key)
		}
		c.shunned = nil
	}, guarded, threeKeys)
}
