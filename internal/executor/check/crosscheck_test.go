package check

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestACrossCheckLooksForAnyOtherCause(t *testing.T) {
	number := func(n uint64) chain.Answer { return chain.Answer{Status: chain.Answered, Number: uint256.Int{n}} }
	var unknown chain.Answer
	reverts, short := chain.Answer{Status: chain.Reverted}, chain.Answer{Limit: chain.OutOfGas}
	for name, c := range map[string]struct {
		// The answers are of the call, its estimate, and the other sender's call and balance.
		answers []chain.Answer
		fails   bool
		support wire.Support
	}{
		"both revert":              {[]chain.Answer{reverts, reverts, reverts, number(9)}, true, wire.Confirmed},
		"the witness passes":       {[]chain.Answer{reverts, reverts, number(0), number(9)}, true, wire.Refuted},
		"the witness is unheard":   {[]chain.Answer{reverts, reverts, unknown, number(9)}, false, 0},
		"the witness cannot pay":   {[]chain.Answer{reverts, reverts, unknown, number(4)}, true, wire.Confirmed},
		"its gas_limit is too low": {[]chain.Answer{short, number(100_001), short, number(9)}, true, wire.Confirmed},
		"the node caps gas":        {[]chain.Answer{short, short, short, number(9)}, false, 0},
		"its gas_limit would do":   {[]chain.Answer{short, number(90_000), short, number(9)}, false, 0},
	} {
		var plan Plan
		crossCheck := plan.CrossCheck(&order.Spec{GasLimit: 100_000, Call: order.Call{Value: uint256.Int{5}}}, common.Address{1}, []common.Address{{2}})
		if got := crossCheck.Result(c.answers); (got.Failure.Reason != "") != c.fails || got.Support != c.support {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
