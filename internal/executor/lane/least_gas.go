package lane

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// leastGas returns the gas that the max_fee of an order which has passed must cover, whichever endpoint is right, or zero if that is not known.
func (l *Lane) leastGas(item *wire.Item, result *check.Result, head *chain.Head, markGas uint64) uint64 {
	switch {
	case item.Spec.GasLimit != 0:
		return min(item.Spec.GasLimit, result.Gas) + markGas
	case result.LeastGas != 0:
		return l.gas(head).Margin(result.LeastGas, item.Spec.Call.Data) + markGas
	}
	return 0
}

// addLeastCost completes the verdict on an order that has passed, if its own limits keep it out.
// The order may fail for this cost, so no part of it may rise with a price.
func (l *Lane) addLeastCost(verdict *wire.Verdict, item *wire.Item, result *check.Result, head *chain.Head) {
	if verdict.Needs == 0 {
		return
	}
	markGas := min(l.view.MarkGas, l.cfg.Profile.GasPrices().Mark())
	verdict.LeastGas = min(l.leastGas(item, result, head, markGas), result.Gas+markGas)
	if !l.cfg.Profile.DataCostsGas || l.marking.answered {
		verdict.LeastPrice = l.cfg.Profile.LeastPrice()
	}
}

// lessData returns a plain call's result without what a rollup's estimate has for its bytes, since that falls with the price of data.
// It allows for twice the price that was last read.
func (l *Lane) lessData(result check.Result, spec *order.Spec) *check.Result {
	bytes := uint64(bareTransferBytes + len(spec.Call.Data) + len(result.Appended))
	result.LeastGas -= min(2*bytes*l.byteGas(), result.LeastGas)
	return &result
}
