package dst

import (
	"slices"
	"testing"
)

func TestGuardedOrdersGoThroughALeaderWhoseFileIsOdd(t *testing.T) {
	for _, s := range []slip{noGuard, missingChain} {
		throughGuard(t, "with "+s.name, func(w *world, c *modelChain) {
			odd := w.stores[0].host
			w.restartWith(odd, s)
			allUp := func() bool {
				return w.leader() != nil && !slices.ContainsFunc(w.stores, func(s *storeHost) bool { return s.process == nil })
			}
			for w.await("every store and a leader", allUp); w.leader().host != odd; w.await("every store and a leader", allUp) {
				w.crash(w.leader().host)
			}
			specs := w.submitPlain(c, 20)
			w.confirms(specs...)
			require(w.ran(c, specs[0]), "it has not gone through the guard")
		})
	}
}
