package endpoint

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func carrierOf(gas, deal uint64) chain.Query {
	q := chain.Query{Kind: chain.Call, Carrier: true, Likely: gas, Deal: deal}
	if deal == 0 && gas >= heavyGas { // One that is not dealt is heavy only by its bytes.
		q.Call.Data = make([]byte, largeCarrier)
	}
	return q
}

func TestACarrierOutlastsANearProviderThatStallsInTimeToBeSigned(t *testing.T) {
	for _, gas := range []uint64{heavyGas / 8, heavyGas} {
		r := providers(t)
		for range busyChecks {
			r.checks.note(r.now)
		}
		r.nodes[0].stalls = 2
		if a, took := r.read(Check, carrierOf(gas, 3)); !a.Agreed || took > maxAge*3/4 {
			t.Errorf("with %d gas it gives %t after %s", gas, a.Agreed, took)
		}
	}
}

func TestAHeavyCheckIsNotRunAgainForACanary(t *testing.T) {
	r := providers(t)
	before := r.nodes[1].reads
	r.nodes[0].stalls = 1
	if a, _ := r.read(Check, carrierOf(heavyGas, 3)); !a.Agreed || r.nodes[1].reads != before+1 {
		t.Errorf("it gives %t, and the one that seconded ran it %d times", a.Agreed, r.nodes[1].reads-before)
	}
}

func TestAHeavyCheckBringsInNoThirdThatWouldBeTooLate(t *testing.T) {
	r := providers(t)
	before := r.nodes[2].reads
	r.nodes[0].sweepsWait, r.nodes[1].sweepsWait = 85*ms, 220*ms // Its run, and a queue at the second.
	a, _ := r.read(Check, carrierOf(heavyGas, 3))
	if !a.Agreed || r.nodes[2].reads != before || a.Ran != 220*ms {
		t.Errorf("it gives %t, ran for %s, and was asked of the third %d times", a.Agreed, a.Ran, r.nodes[2].reads-before)
	}
}

func TestHeavyChecksAreNotDealtToAProviderThatIsOftenSlow(t *testing.T) {
	r := providers(t)
	for _, stalls := range []int{2, 0, 2, 0} {
		r.nodes[0].stalls = stalls
		r.read(Check, probe)
		r.nodes[0].stalls = 0
		r.pass(1250 * time.Millisecond)
	}
	before := r.nodes[0].reads
	for deal := range uint64(3) {
		r.nextBlock()
		r.pass(80 * ms)
		r.read(Check, carrierOf(heavyGas, deal+1))
	}
	if dealt := r.nodes[0].reads - before; dealt > 0 {
		t.Errorf("it was dealt %d of 3", dealt)
	}
}

func TestACheckWithNoDealGoesToTheQuickestTwoAndOutlastsOneThatWasLatelyBusy(t *testing.T) {
	r := newRig(t, &node{trip: 150 * ms}, &node{trip: 70 * ms}, &node{trip: 30 * ms})
	r.nextBlock()
	r.pass(80 * ms)
	if a, took := r.read(Check, carrierOf(heavyGas, 0)); !a.Agreed || took > 100*ms {
		t.Errorf("it gives %t after %s", a.Agreed, took)
	}
	for _, e := range r.all {
		e.records[Queries].times.push(e.roundTrip() + 200*ms)
		e.records[Queries].times.push(e.roundTrip() + 200*ms)
	}
	r.nodes[2].stalls = 1
	if a, took := r.read(Check, carrierOf(heavyGas, 0)); !a.Agreed || took > maxAge*3/4 {
		t.Errorf("with the nearest stalled, it gives %t after %s", a.Agreed, took)
	}
}
