package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

type measuringRig struct {
	*sizingRig
	findings []wire.Verdict
}

func (r *measuringRig) Confirm(id uint64, _ quota.Kind, at order.BlockRef, queries []chain.Query) {
	r.Read(id, at, queries)
}

func (r *measuringRig) Ready(ready *wire.Ready) { r.findings = append(r.findings, ready.Findings...) }

// Bug 355.
func TestAnOrderThatCanHaveNoGasTrialIsMeasuredAtAllTheGas(t *testing.T) {
	for name, c := range map[string]struct {
		simulation chain.Answer
		all        bool
	}{
		"it can have one":            {newSizingRig().simulation, false},
		"one goes unanswered":        {chain.Answer{}, false},
		"no endpoint has the method": {chain.Answer{Limit: chain.NoMethod}, true},
		"only one has":               {chain.Answer{Status: chain.Answered, Alone: true, Runs: newSizingRig().simulation.Runs}, true},
	} {
		r := &measuringRig{sizingRig: newSizingRig()}
		r.world, r.simulation = r, c.simulation
		r.run(tick)
		spec := &order.Spec{ChainID: simulatedID, Call: order.Call{Data: []byte{1}}}
		spec.MaxFee[0] = 1
		for _, pause := range []time.Duration{0, lastingLack / 2, lastingLack / 2} {
			r.run(pause)
			r.Work(&wire.Work{CrossCheck: true, Items: []wire.Item{{Order: 1, Spec: spec, Measures: true}}}, r.clock)
			r.run(10 * tick)
		}
		if len(r.findings) != 3 || r.findings[1].LeastGas >= r.cfg.Policy.MaxGas || (r.findings[2].LeastGas >= r.cfg.Policy.MaxGas) != c.all {
			t.Errorf("%s: the findings are %+v", name, r.findings)
		}
	}
}
