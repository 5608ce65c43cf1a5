package endpoint

import (
	"testing"
	"time"
)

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
	carrier.Carrier, carrier.Call.Data, carrier.Deal = true, make([]byte, largeCarrier), 3
	r.nextBlock()
	r.pass(90 * ms)
	for stalled := range 3 {
		r.nextBlock()
		r.pass(90 * ms)
		r.nodes[stalled].stalls = 1
		if a, took := r.read(Check, carrier); !a.Agreed || took > maxAge*3/4 {
			t.Errorf("with endpoint %d stalled, %+v took %s", stalled, a, took)
		}
		r.nodes[stalled].stalls = 0
		r.pass(time.Second)
	}
	for _, quickest := range []time.Duration{300 * ms, 300 * ms, 200 * ms, 200 * ms} {
		r.nextBlock()
		r.pass(90 * ms)
		asked, r.nodes[0].trip, r.nodes[1].trip, r.nodes[2].trip = 0, quickest, 300*ms, 300*ms
		a, _ := r.read(Check, carrier)
		if r.pass(350 * ms); !a.Agreed || asked != 2 {
			t.Errorf("it gives %+v, and was run %d times", a.Agreed, asked)
		}
		r.nodes[0].trip, r.nodes[1].trip, r.nodes[2].trip = 30*ms, 70*ms, 80*ms
	}
}

func TestLargeCarriersAreSpreadOverProvidersButStayWithNodesThatAreNear(t *testing.T) {
	for second, spreads := range map[time.Duration]bool{70 * ms: true, 40 * ms: false} {
		var third int
		r := newRig(t, &node{trip: 30 * ms}, &node{trip: second}, &node{trip: 150 * ms, price: func(uint64) byte { third++; return 1 }})
		const checks = 30
		for i := range uint64(checks) {
			carrier := probe
			carrier.Carrier, carrier.Call.Data, carrier.Deal = true, make([]byte, largeCarrier), i
			r.nextBlock()
			r.pass(160 * ms)
			r.read(Check, carrier)
		}
		if spreads && third != checks*2/3 || !spreads && third > 0 {
			t.Errorf("with the second %s away, the third has made %d of %d checks", second, third, checks)
		}
	}
}
