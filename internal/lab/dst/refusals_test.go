package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func sendOnLane(w *world, c *modelChain, key int) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.Signer = new(keyAddress(key))
	w.submit(spec)
	w.awaitAttempts(spec, 1)
	return spec
}

func TestARefusedCallIsClearedWhateverOtherLanesMeet(t *testing.T) {
	for _, f := range []flavour{publicPool, idlePool, idleRollup} {
		for keys := 1; keys <= 2; keys++ {
			t.Run(fmt.Sprint(f.name, "/", keys, " keys"), func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					key := keys - 1
					c.refuses = func(tx *transaction) bool {
						return tx.from != keyAddress(key) || tx.nonce == order.Nonce(7*key) && calls(tx)
					}
					var banned []*order.Spec
					if keys > 1 {
						banned = append(banned, sendOnLane(w, c, 0))
					}
					since, refused, behind := w.now, sendOnLane(w, c, key), sendOnLane(w, c, key)
					w.fails(order.Unincludable, refused)
					w.runsWithoutNoop(behind)
					require(w.now-since < time.Minute, "it took %s", w.now-since)
					c.refuses = nil
					w.runsWithoutNoop(banned...)
				}, withKeys(keys))
			})
		}
	}
}

func TestNodesThatValidateAndPassNothingOnCostNoCall(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(sendOnLane(w, c, 0), sendOnLane(w, c, 1))
		c.refuses = everything
		specs := []*order.Spec{sendOnLane(w, c, 0), sendOnLane(w, c, 1)}
		w.run(50 * time.Second)
		c.refuses = nil
		w.runsWithoutNoop(specs...)
	}, withKeys(2))
}
