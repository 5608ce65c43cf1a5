package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The orders fall due just after the fault, when some lanes take orders and others do not yet.
func TestAnExclusiveOrderKeepsItsTurnWhileTheLaneThatItNamesChangesHands(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"an election":     func(w *world) { w.run(99 * time.Millisecond); w.leader().kill() },
		"a paused holder": func(w *world) { w.holder().pause(30 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				var specs []*order.Spec
				for i := range 2 * len(w.lanes) {
					lane, named, younger := w.lanes[i/2], w.exclusive(c), w.exclusive(c)
					named.Key, younger.Key = fmt.Sprintf("{%d}named", i), fmt.Sprintf("{%d}younger", i)
					if i%2 == 1 {
						named.Priority, younger.Priority = order.Urgent, order.Urgent
					}
					named.Signer, named.NotBefore, younger.NotBefore = &lane.Signer, w.wall().Add(2*time.Second), w.wall().Add(2*time.Second+time.Millisecond)
					specs = append(specs, named, younger)
				}
				w.submit(specs...)
				w.run(1900 * time.Millisecond)
				fault(w)
				w.confirms(specs...)
				for i := 0; i < len(specs); i += 2 {
					require(w.order(specs[i]).Attempts[0].At < w.order(specs[i+1]).Attempts[0].At, "%s was passed", specs[i].Key)
				}
				w.startAll()
			}, threeKeys)
		})
	}
}

func TestAnUrgentOrderPassesOneThatNamesALaneWithoutFunds(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		signer := w.lanes[0].Signer
		c.setBalance(keyOf(signer), 0)
		w.await("unfunded", func() bool { return w.laneView(keyOf(signer)).Health == wire.Unfunded })
		named, younger := w.exclusive(c), w.exclusive(c)
		named.Key, named.Priority, named.Signer = "{a}named", order.Urgent, &signer
		younger.Key, younger.Priority = "{a}younger", order.Urgent
		w.submit(named)
		w.run(300 * time.Millisecond)
		w.submit(younger)
		w.run(time.Second)
		require(w.attempts(younger) > 0, "the younger order still waits")
		c.funds[keyOf(signer)] = usualFunds
		w.confirms(named, younger)
	}, threeKeys)
}
