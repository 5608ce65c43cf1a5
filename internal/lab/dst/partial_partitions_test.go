package dst

import (
	"testing"
	"time"
)

// Bug 286.
func TestALeaderThatReachesOnlyUselessNodesHandsOver(t *testing.T) {
	for name, partition := range map[string]func(*world){
		"its signer has no executor": func(w *world) {
			w.cut(w.leader().host, w.signers[0])
			for _, e := range w.executors {
				w.cut(e.host, w.signers[1])
			}
		},
		"its executor has no signer": func(w *world) {
			w.cut(w.leader().host, w.executors[0].host)
			for _, signer := range w.signers {
				w.cut(w.executors[1].host, signer)
			}
		},
		"and the others lack as many signers": func(w *world) {
			w.cut(w.leader().host, w.signers[0])
			for _, s := range w.followers() {
				w.cut(s.host, w.signers[1])
			}
			for _, e := range w.executors {
				w.cut(e.host, w.signers[1])
			}
		},
		"and the others lack as many executors": func(w *world) {
			w.cut(w.leader().host, w.executors[0].host)
			for _, s := range w.followers() {
				w.cut(s.host, w.executors[1].host)
			}
			w.cut(w.chains[0].host, w.executors[1].host)
		},
	} {
		variant(t, name, func(w *world, c *modelChain) {
			partition(w)
			w.confirms(w.signsWithin(15*time.Second, c))
		})
	}
}

func TestADeadChainDoesNotPassTheLeadRound(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.cutOff(c)
		w.cut(w.leader().host, w.signers[0])
		w.cut(w.leader().host, w.executors[0].host)
		for i, s := range w.followers() {
			w.cut(s.host, w.signers[i])
		}
		before := w.counts["hand-overs"]
		w.run(40 * time.Second)
		require(w.counts["hand-overs"]-before <= 1, "the lead is handed over %d times", w.counts["hand-overs"]-before)
	})
}
