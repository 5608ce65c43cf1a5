package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// On a chain without empty blocks, a call that miners ignore looks like a halt.

func withKeys(count int) func(*world) { return func(w *world) { w.keys = count } }

// sendOnFirstLane sends calls from the first key.
func (w *world) sendOnFirstLane(c *modelChain, count int) (specs []*order.Spec) {
	for range count {
		spec := w.newOrder(c, 0)
		spec.Signer = new(keyAddress(0))
		w.submit(spec)
		w.awaitAttempts(spec, 1)
		specs = append(specs, spec)
	}
	return specs
}

func clearsAnIgnoredCall(w *world, c *modelChain) {
	w.once = true
	c.shunned = func(tx *transaction) bool { return tx.from == keyAddress(0) && tx.nonce == 0 && calls(tx) }
	since, specs := w.now, w.sendOnFirstLane(c, 3)
	w.fills(c, 1, since)
	w.fails(order.Unincludable, specs[0])
	w.runsWithoutNoop(specs[1:]...)
}

// Bug 47.
func TestALoneLaneClearsACallThatAnIdleChainIgnores(t *testing.T) {
	scenario(t, idlePool, clearsAnIgnoredCall, withKeys(1))
}

func TestAHaltOfAnIdleChainDelaysOnlyTheFirstCall(t *testing.T) {
	for _, f := range []flavour{idlePool, idleRollup} {
		for keys := 1; keys <= 3; keys++ {
			t.Run(fmt.Sprint(f.name, "/", keys, " keys"), func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					c.halted = true
					specs := w.sendOnFirstLane(c, 3)
					w.run(150 * time.Second)
					c.halted = false
					w.confirms(specs[0])
					w.runsWithoutNoop(specs[1:]...)
				}, withKeys(keys))
			})
		}
	}
}
