package endpoint

import "testing"

func TestASlowAnswerToACheckIsAskedForAgain(t *testing.T) {
	for _, stalls := range [][]int{{1, 0}, {0, 1}, {1, 1}, {1}} {
		var nodes []*node
		for range stalls {
			nodes = append(nodes, &node{trip: 50 * ms})
		}
		r := newRig(t, nodes...)
		r.nextBlock()
		for i, n := range nodes {
			n.stalls = stalls[i]
		}
		if a, took := r.read(Check, probe); !a.Agreed || took > 250*ms {
			t.Errorf("with the stalls %v, %+v took %s", stalls, a, took)
		}
	}
}

func TestALargeCarrierIsNotRepeatedAtProvidersThatAreOnlyBusyAndStillOutlastsOneThatStalls(t *testing.T) {
	var asked int
	counting := func(uint64) byte { asked++; return 1 }
	r := newRig(t, &node{trip: 30 * ms, price: counting}, &node{trip: 70 * ms, price: counting}, &node{trip: 80 * ms, price: counting})
	carrier := probe
	carrier.Carrier, carrier.Call.Data = true, make([]byte, largeCarrier)
	r.nextBlock()
	r.pass(90 * ms)
	r.nodes[0].trip, r.nodes[1].trip = 200*ms, 200*ms
	a, _ := r.read(Check, carrier)
	if r.pass(250 * ms); !a.Agreed || asked != 2 {
		t.Errorf("it gives %+v, and was run %d times", a, asked)
	}
	r.nodes[0].trip, r.nodes[1].trip = 30*ms, 70*ms
	for stalled := range 2 {
		r.nextBlock()
		r.pass(90 * ms)
		r.nodes[stalled].stalls = 1
		if a, took := r.read(Check, carrier); !a.Agreed || took > maxAge*3/4 {
			t.Errorf("with endpoint %d stalled, %+v took %s", stalled, a, took)
		}
	}
}
