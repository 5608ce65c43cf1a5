package lane

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func rollupLane() *Lane {
	l := new(Lane)
	l.cfg.Profile, l.cfg.Policy = chain.Profile{DataCostsGas: true, MinTip: 1}, &policy.Rules{MaxGas: 30_000_000}
	l.noteSecret(&order.MarkSecret{1})
	return l
}

func (l *Lane) hearDataGas(status chain.Status, gas uint64) {
	answer := chain.Answer{Status: status}
	answer.Number.SetUint64(21_000 + gas)
	l.noteMarkPrice(0, []chain.Answer{answer})
}

// leastCost returns the wei below which a verdict calls a max_fee hopeless. A member's gas has no part for data.
func (l *Lane) leastCost(spec *order.Spec, plain bool, dataGas uint64) uint64 {
	verdict, result := wire.Verdict{Needs: 1}, &check.Result{Gas: 125_000, LeastGas: 100_000}
	if plain {
		result = l.lessData(check.Result{Gas: result.Gas + dataGas, LeastGas: result.LeastGas + dataGas}, spec)
	}
	l.addLeastCost(&verdict, &wire.Item{Spec: spec}, result, &chain.Head{GasLimit: 30_000_000})
	return verdict.LeastGas * verdict.LeastPrice
}

// Bug 163.
func TestNoPriceOfDataRaisesAnOrdersLeastCost(t *testing.T) {
	for name, c := range map[string]struct {
		spec   order.Spec
		plain  bool
		unread bool
	}{
		"a member":                    {},
		"a member with a gas_limit":   {spec: order.Spec{GasLimit: 125_000}},
		"a plain call":                {plain: true},
		"one whose spike is not read": {plain: true, unread: true},
	} {
		l := rollupLane()
		l.hearDataGas(chain.Answered, 0)
		calm := l.leastCost(&c.spec, c.plain, 0)
		if calm < 100_000 {
			t.Errorf("%s costs only %d wei while data is free", name, calm)
		}
		for _, dataGas := range []uint64{5000, 30_000, 1_000_000} {
			status := chain.Answered
			if c.unread {
				status = chain.Reverted
			}
			l.hearDataGas(status, dataGas)
			if got := l.leastCost(&c.spec, c.plain, dataGas); got > calm {
				t.Errorf("%s costs at least %d wei with %d gas for data, but %d without", name, got, dataGas, calm)
			}
		}
	}
}
