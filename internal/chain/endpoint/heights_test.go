package endpoint

import (
	"slices"
	"testing"
)

// heightsRig has so many endpoints, which have just given their heads.
func heightsRig(t *testing.T, count int) *rig {
	var nodes []*node
	for range count {
		nodes = append(nodes, &node{trip: 10 * ms})
	}
	r := newRig(t, nodes...)
	r.nextBlock()
	r.pass(50 * ms)
	r.served()
	return r
}

// Each endpoint has a new block or not, has pushed it or not, and gives its height or not.
func TestHeightsNeverSettleOnLessThanAQuorumServes(t *testing.T) {
	const has, pushed, gives, bits = 1, 2, 4, 3
	for count := 2; count <= 3; count++ {
		for all := range 1 << (bits * count) {
			r := heightsRig(t, count)
			before, heights := r.head.Number, r.Heights(maxAge, r.now)
			var heads []uint64
			given := 0
			for i, e := range r.all {
				own := all >> (bits * i)
				heads = append(heads, before+uint64(own&has))
				if own&gives != 0 && heights.Ask(e) {
					heights.Take(e, heads[i], r.now)
					given++
				}
				if own&has != 0 && own&pushed != 0 {
					r.Pushed(e, Header{Head: block(heads[i])}, r.now, r.now)
				}
			}
			slices.Sort(heads)
			served, settled := heights.Served(r.now)
			reach := max(served.Block, served.Shown)
			tooLow := served.Block < heads[count-2] || count == 2 && reach < heads[1]
			if settled && (tooLow || r.head.Number < reach) || !settled && given >= 2 && heads[count-1] == before {
				t.Errorf("case %o: the heads are %v, and it gives %+v and %t", all, heads, served, settled)
			}
		}
	}
}

func TestHeadsAreAskedForWhereHeightsWillNotDo(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"a second has passed": func(r *rig) { r.pass(headsPeriod) },
		"one is polled":       func(r *rig) { r.Subscribed(r.all[1], false) },
		"one gives none":      func(r *rig) { r.Heights(maxAge, r.now).Take(r.all[0], 0, r.now) },
		"one is far": func(r *rig) {
			r.nodes[1].trip = maxAge / 4
			r.served()
			r.served()
		},
	} {
		r := heightsRig(t, 2)
		if change(r); r.Heights(maxAge, r.now) != nil {
			t.Errorf("%s, and heights stand in for heads", name)
		}
	}
	if r := heightsRig(t, 4); r.Heights(maxAge, r.now) != nil {
		t.Error("two heights stand in for four heads")
	}
}

func TestSmallChecksThatComeOftenAskTheThirdEndpointOnlyIfAnotherIsSlow(t *testing.T) {
	var asked int
	r := newRig(t, &node{trip: 10 * ms}, &node{trip: 20 * ms}, &node{trip: 30 * ms, price: func(uint64) byte { asked++; return 1 }})
	r.nextBlock()
	r.pass(40 * ms)
	for range 2 * busyChecks {
		if a, _ := r.read(Check, probe); !a.Agreed {
			t.Fatalf("it gives %+v", a)
		}
	}
	if asked != busyChecks {
		t.Errorf("the third was asked %d times", asked)
	}
	r.nodes[1].stalls = 1
	if a, took := r.read(Check, probe); !a.Agreed || took > maxAge/3 {
		t.Errorf("with one slow, %+v took %s", a, took)
	}
}
