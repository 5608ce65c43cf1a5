package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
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
