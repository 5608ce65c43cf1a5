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
