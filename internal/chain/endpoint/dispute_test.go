package endpoint

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// disputing has two endpoints that have just given different prices.
func disputing(t *testing.T) *rig {
	r := newRig(t, &node{trip: 30 * ms, price: always(9)}, &node{trip: 70 * ms})
	if a, _ := r.read(Watch, probe); a.Status != chain.Unknown || !r.all.inDispute(r.now) {
		t.Fatalf("it gives %+v", a)
	}
	return r
}

// Bug 1060.
func TestAReadInTurnHasOneEndpointsWordDuringADispute(t *testing.T) {
	r := disputing(t)
	for turn, price := range map[int]byte{1: 1, 2: 9} {
		if a, _ := r.read(Watch, chain.Query{Kind: chain.Call, Turn: turn}); !believes(a, price) || a.Agreed {
			t.Errorf("turn %d gives %+v", turn, a)
		}
	}
	r.nodes[1].hangs = true
	if a, _ := r.read(Watch, probe); a.Status != chain.Unknown {
		t.Errorf("a read that may fire a trigger gives %+v on one word", a)
	}
}

func TestOnlyAnswersThatDifferAreDisputed(t *testing.T) {
	r := disputing(t)
	if a, _ := r.read(Watch, probe); !a.Disputed {
		t.Errorf("two that differ give %+v", a)
	}
	r.nodes[1].hangs = true
	if a, _ := r.read(Watch, probe); a.Disputed {
		t.Errorf("one alone gives %+v", a)
	}
}

func TestADisputeAddsNoRunToAHeavyCheck(t *testing.T) {
	for name, trouble := range map[string]func(*rig){
		"two have differed": func(r *rig) { r.all[0].dispute(Queries, r.now); r.all[1].dispute(Queries, r.now) },
		"one is wrong":      func(r *rig) { r.all[2].Refute("it failed", r.now) },
	} {
		r := providers(t)
		trouble(r)
		reads := func() int { return r.nodes[0].reads + r.nodes[1].reads + r.nodes[2].reads }
		before := reads()
		r.nodes[0].trip, r.nodes[1].trip = 280*ms, 320*ms // They are busy.
		if a, _ := r.read(Check, carrierOf(heavyGas, 0)); !a.Agreed || reads()-before != 2 {
			t.Errorf("%s: after %d runs it gives %t", name, reads()-before, a.Agreed)
		}
	}
}

func TestInADisputeAHeavyCheckStillRestsOnTwoThatAgree(t *testing.T) {
	for name, fault := range map[string]func(*node){"lies": func(n *node) { n.price = always(9) }, "hangs": func(n *node) { n.hangs = true }} {
		for place := range 2 {
			r := providers(t)
			r.all[0].dispute(Queries, r.now)
			r.all[1].dispute(Queries, r.now)
			fault(r.nodes[place])
			if a, _ := r.read(Check, probe, carrierOf(heavyGas, 0)); !believes(a, 1) || !a.Agreed {
				t.Errorf("endpoint %d %s: it gives %+v", place, name, a)
			}
		}
	}
}
