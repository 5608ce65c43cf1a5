package dst

import (
	"slices"
	"testing"
	"time"
)

func TestAWokenTwinLosesNoOrder(t *testing.T) {
	scenario(t, publicPool, func(w *world, _ *modelChain) {
		leader := w.leader()
		i := slices.IndexFunc(w.stores, func(s *storeHost) bool { return s != leader })
		lagging := w.stores[slices.IndexFunc(w.stores, func(s *storeHost) bool { return s != leader && s != w.stores[i] })]
		first := w.startTwin(i, 10*time.Second)
		w.run(2 * time.Second)
		lagging.pause(8 * time.Second)
		w.run(5 * time.Second)
		for range 20 {
			w.act()
		}
		w.run(2 * time.Second)
		leader.pause(5 * time.Second)
		w.stores[i].pause(5 * time.Second)
		w.run(4 * time.Second)
		require(first.dead && lagging.running.leader == nil, "the woken process still runs, or made a leader")
	})
}

func TestFourStoresOfFiveServeAfterAnOutage(t *testing.T) {
	scenario(t, publicPool, func(w *world, _ *modelChain) {
		for _, s := range w.stores {
			s.powerOff()
		}
		for _, s := range w.stores[1:] {
			s.start()
		}
		require(!w.until(29*time.Second, func() bool { return w.leader() != nil }), "they did not wait for the fifth")
		require(w.until(3*time.Second, func() bool { return w.leader() != nil }), "they still wait for the fifth")
	}, func(w *world) { w.storeCount = 5 })
}

// The first process is frozen before it has a connection, and its disk holds commits that the restore loses.
func TestARestoreEndsAFrozenTwin(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		m := w.mark()
		lost := w.submitPlain(c, 5)
		w.confirms(lost...)
		w.stores[1].kill()
		w.run(time.Second)
		w.stores[1].start()
		first := w.startTwin(1, 10*time.Second)
		w.goBack(m, true)
		require(first.dead, "a store of the lost history still runs")
		w.awaitResumed()
	}, smallWindow)
}
