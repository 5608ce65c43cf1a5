package slot

import (
	"testing"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestAMarksGasIsCutOnlyWhereItAloneWouldNotFit(t *testing.T) {
	const most = params.MaxTxGas
	for name, c := range map[string]struct{ gas, price, block, maxGas, cap, want uint64 }{
		"on top of max_gas":             {500_000, 4300, 30e6, 500_000, most, 4300},
		"at the chain's cap":            {most - 1000, 4300, 30e6, most, most, 1000},
		"at a higher cap":               {32e6, 4300, 1 << 50, 32e6, 32e6, 0},
		"under a higher cap":            {most, 4300, 1 << 50, most, 32e6, 4300},
		"at a lower cap, bug 508":       {2e6, 4300, 30e6, 2e6, 2e6, 0},
		"at a whole block":              {2e6, 4300, 2e6, most, most, 0},
		"while blocks are too small":    {2e6, 4300, 80_000, most, most, 4300},
		"under one node's odd max_gas":  {2e6, 4300, 30e6, 100_000, most, 4300},
		"a rollup's charge":             {100_000, 50_000, 1 << 50, most, most, 50_000},
		"that charge, close to max_gas": {490_000, 50_000, 1 << 50, 500_000, most, 14_300},
	} {
		v := View{Profile: new(chain.Profile), Head: chain.Head{GasLimit: c.block}, MaxGas: c.maxGas, TxGasCap: c.cap, MarkGas: c.price}
		if got := v.markGas(c.gas); got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}
