package dst

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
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
				for _, lane := range w.lanes {
					named, younger := w.exclusive(c), w.exclusive(c)
					named.Key, younger.Key = "{"+lane.Signer.Hex()+"}named", "{"+lane.Signer.Hex()+"}younger"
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
