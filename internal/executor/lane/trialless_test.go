package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// keptOut offers an order whose max_fee covers so much gas, and reports whether the verdict blames that.
func (r *sizingRig) keptOut(t *testing.T, gas uint64) bool {
	t.Helper()
	spec := &order.Spec{ChainID: simulatedID, Call: order.Call{Data: []byte{1}}}
	spec.MaxFee.SetUint64(gas * r.view.Price())
	r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{{Order: 1, Spec: spec, Gas: triedGas}}}, r.clock)
	for batch := r.ready.Batch; r.ready.Batch == batch; {
		r.run(tick)
	}
	if len(r.ready.Verdicts) != 1 || r.ready.Verdicts[0].Support == wire.Confirmed && r.ready.Verdicts[0].Needs == 0 {
		t.Fatalf("the verdicts are %+v", r.ready.Verdicts)
	}
	return r.ready.Verdicts[0].Needs != 0
}

// Bug 1160. The leader takes an order out of its row if a verdict blames its max_fee.
func TestOnlyALastingLackOfTrialsPricesAnOrderOut(t *testing.T) {
	const ample, scant = 10 * triedGas, triedGas / 4
	r := newSizingRig()
	r.simulation.Alone = true
	for i, step := range []struct {
		pause time.Duration
		gas   uint64
		out   bool
	}{
		{tick, ample, false}, {tick, scant, true}, {lastingLack / 2, ample, false}, {lastingLack / 2, ample, true},
		{time.Minute, ample, true}, {3 * time.Minute, ample, false}, {time.Minute, ample, false},
	} {
		if r.run(step.pause); r.keptOut(t, step.gas) != step.out {
			t.Errorf("at step %d the verdict is %+v", i, r.ready.Verdicts[0])
		}
	}
	r = newSizingRig()
	r.simulation = chain.Answer{Limit: chain.NoMethod}
	if r.run(tick); !r.keptOut(t, ample) {
		t.Error("it waits for endpoints that have never had the method")
	}
}

func TestOpenBug1160TwoBriefLacksOfTrialsAreNoLastingOne(t *testing.T) {
	knownbug.Expect(t, 1160, "they count as one that has lasted")
	var lack trialless
	lack.lasts(true, time.Second)
	lack.lasts(true, 29*time.Second)
	if lack.lasts(true, 31*time.Second) {
		t.Error("they count as one that has lasted")
	}
}
