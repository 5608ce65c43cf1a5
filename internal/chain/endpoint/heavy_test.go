package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A member without a limit runs four times, so a carrier of few bytes can take much of a provider's second.
func TestACheckOfFewBytesAndMuchGasIsNotRepeatedAtBusyProvidersUnlessItIsUrgent(t *testing.T) {
	type check struct{ gas, deal uint64 }
	for c, repeated := range map[check]bool{{heavyGas / 2, 3}: true, {heavyGas, 3}: false, {heavyGas, 0}: true} {
		r := newRig(t, &node{trip: 30 * ms}, &node{trip: 70 * ms}, &node{trip: 80 * ms})
		run := probe
		run.Carrier, run.Likely, run.Deal = true, c.gas/4, c.deal
		r.nextBlock()
		r.pass(90 * ms)
		for _, n := range r.nodes {
			n.trip, n.reads = 300*ms, 0
		}
		a, _ := r.read(Check, slices.Repeat([]chain.Query{run}, 4)...)
		if asked := r.nodes[0].reads + r.nodes[1].reads + r.nodes[2].reads; !a.Agreed || asked > 2 != repeated {
			t.Errorf("%+v gives %t, and was run %d times", c, a.Agreed, asked)
		}
	}
}

func TestLargeCarriersAreSoonSpreadOverEndpointsThatWereNearAtTheirLastPoll(t *testing.T) {
	const checks = 12
	r := newRig(t, &node{trip: ms}, &node{trip: ms}, &node{trip: ms})
	r.nodes[0].trip, r.nodes[1].trip, r.nodes[2].trip = 30*ms, 70*ms, 150*ms
	r.pass(10 * time.Second)
	for i := range uint64(3 + checks) {
		if i == 3 {
			r.nodes[2].reads = 0
		}
		carrier := probe
		carrier.Carrier, carrier.Likely, carrier.Deal = true, heavyGas, 1+i
		r.nextBlock()
		r.pass(100 * ms)
		r.read(Check, carrier)
	}
	if third := r.nodes[2].reads; third != checks*2/3 {
		t.Errorf("the furthest has made %d of %d checks", third, checks)
	}
}
