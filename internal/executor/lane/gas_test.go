package lane

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sizingRig is a world whose calls need 80,000 gas.
type sizingRig struct {
	*rig
	// simulation is the answer to each. If slow is set, a read that holds one runs out of time, on all endpoints unless oneIsQuick.
	simulation       chain.Answer
	slow, oneIsQuick bool
	codeless         bool
	// tried is the limit that the last verdict asked for.
	tried uint64
}

const triedGas = 140_000

func newSizingRig() *sizingRig {
	r := &sizingRig{rig: newRig(simulatedID), simulation: chain.Answer{Status: chain.Answered, Runs: []chain.Run{{Succeeded: true, GasUsed: 80_000}}}}
	r.cfg.Policy.MaxGas = 1 << 24
	r.world, r.mines = r, everything
	return r
}

func (r *sizingRig) Read(id uint64, _ order.BlockRef, queries []chain.Query) {
	answers, slow := make([]chain.Answer, len(queries)), false
	for i, q := range queries {
		if answers[i].Status = chain.Answered; q.Kind == chain.Simulate {
			answers[i], slow = r.simulation, r.slow
		} else if q.Kind == chain.Codeless && r.codeless {
			answers[i].Number.SetOne()
		} else if q.Kind == chain.Estimate {
			answers[i].Number.SetUint64(80_000)
		}
	}
	r.replies = append(r.replies, func() {
		if slow {
			r.clock += r.cfg.MaxCheckAge
			for i := range answers {
				if answers[i].Short = true; !r.oneIsQuick {
					answers[i] = chain.Answer{}
				}
			}
		}
		r.Answered(id, answers, r.clock)
	})
}

// limit offers an order that has no gas limit, and returns the one that is signed, or else why it waits.
func (r *sizingRig) limit() (gas uint64, waits string) {
	before, spec := len(r.orders), &order.Spec{ChainID: simulatedID, Call: order.Call{Data: []byte{1}}}
	r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{{Order: order.ID(before + 1), Spec: spec, Gas: cmp.Or(r.tried, triedGas), OwnGas: r.tried != 0}}}, r.clock)
	for batch := r.ready.Batch; r.ready.Batch == batch; {
		r.run(tick)
	}
	r.tried = 0
	for _, verdict := range r.ready.Verdicts {
		if waits, r.tried = verdict.Failure.Detail, verdict.Gas; strings.Contains(waits, "already had block") {
			return r.limit() // A block came during the check.
		}
	}
	if len(r.orders) > before {
		gas = r.orders[before].Attempts[0].Fees.Gas
	}
	r.run(time.Second)
	return gas, waits
}

func TestOrdersWaitOutAMomentsTroubleWithSimulations(t *testing.T) {
	for _, limit := range []chain.Limit{0, chain.NoMethod, chain.BadSeries} {
		r := newSizingRig()
		sound := r.simulation
		r.limit()
		r.simulation = chain.Answer{Limit: limit}
		for range 3 {
			if gas, waits := r.limit(); gas != 0 || !strings.Contains(waits, "eth_simulateV1") {
				t.Errorf("limit %d: it is signed with %d gas, or waits for %q", limit, gas, waits)
			}
		}
		r.simulation = sound
		if gas, _ := r.limit(); gas != triedGas {
			t.Errorf("limit %d: afterwards it gets %d gas", limit, gas)
		}
	}
}

func TestACallThatCannotBeSimulatedGetsAllTheGas(t *testing.T) {
	for name, c := range map[string]struct {
		simulation       chain.Answer
		slow, oneIsQuick bool
		tries            int
	}{
		"no endpoint has the method":   {chain.Answer{Limit: chain.NoMethod}, false, false, 2},
		"it keeps failing":             {chain.Answer{Limit: chain.BadSeries}, false, false, 13},
		"it is always too slow":        {chain.Answer{}, true, false, 20},
		"it is too slow on one of two": {chain.Answer{}, true, true, 20},
	} {
		r := newSizingRig()
		sound := r.simulation
		r.simulation, r.slow, r.oneIsQuick = c.simulation, c.slow, c.oneIsQuick
		var gas uint64
		for try := 0; try < c.tries && gas == 0; try++ {
			gas, _ = r.limit()
		}
		if gas != r.cfg.Policy.MaxGas {
			t.Errorf("%s: it gets %d gas", name, gas)
		}
		r.simulation, r.slow = sound, false
		r.run(relearnAfter)
		if gas, waits := r.limit(); gas != triedGas {
			t.Errorf("%s: once that is mended, it gets %d gas, or waits for %q", name, gas, waits)
		}
	}
}

func TestACallThatTooFewEndpointsSimulateGetsAllTheGasAndSaysSo(t *testing.T) {
	for name, simulation := range map[string]chain.Answer{
		"none simulates": {Limit: chain.NoMethod},
		"one simulates":  {Status: chain.Answered, Alone: true, Runs: []chain.Run{{Succeeded: true, GasUsed: 80_000}}},
	} {
		r := newSizingRig()
		r.simulation = simulation
		if gas, _ := r.limit(); gas != r.cfg.Policy.MaxGas || !strings.Contains(r.ready.Detail, "max_gas") {
			t.Errorf("%s: it gets %d gas, and the lane says %q", name, gas, r.ready.Detail)
		}
	}
}

// Bug 34: without simulations, small calls could not share a block unless each order gave a limit.
func TestAnAllowEntryGivesTheGasLimitThatAnOrderDoesNot(t *testing.T) {
	const given = 333_000
	r := newSizingRig()
	r.simulation, r.cfg.Policy.Allow = chain.Answer{Limit: chain.NoMethod}, []policy.Allow{{GasLimit: given}, {GasLimit: 2 * given, Selectors: [][4]byte{{9}}}}
	if gas, waits := r.limit(); gas != given {
		t.Errorf("it gets %d gas, or waits for %q", gas, waits)
	}
}

// Bug 149: it was confirmed as if it had traded.
func TestACallWithDataWaitsForItsContractUnlessThatIsMeantToHaveNoCode(t *testing.T) {
	for _, meant := range []bool{false, true} {
		r := newSizingRig()
		r.codeless, r.cfg.Policy.Allow = true, []policy.Allow{{NoCode: meant}}
		if gas, waits := r.limit(); (gas != 0) != meant || strings.Contains(waits, "there is no code at") == meant {
			t.Errorf("meant %t: it gets %d gas, or waits for %q", meant, gas, waits)
		}
		r.codeless = false
		if gas, waits := r.limit(); gas == 0 {
			t.Errorf("meant %t: once the contract is there, it waits for %q", meant, waits)
		}
	}
}
