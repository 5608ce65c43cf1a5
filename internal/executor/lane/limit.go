package lane

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// noteBadGas takes a node's refusal of a slot's gas limit.
func (l *Lane) noteBadGas(s *openSlot) {
	if s.Order.Spec.GasLimit == 0 || s.Attempt.Kind == order.Noop {
		return
	}
	// No bump changes a limit that the order gave. One that is too low only for a rollup's charge may yet be enough.
	l.testLimitsUntil = l.now + limitsTestedFor
	if least := l.cfg.Profile.GasPrices().Floor(s.Order.Call().Data); s.Attempt.Fees.Gas < least {
		s.Lapsed = &order.Failure{Reason: order.Unincludable, Detail: fmt.Sprintf("its gas_limit is below the %d gas that nodes ask of any transaction with its data", least)}
	}
}

// limitsTestedFor is how long after a refused gas limit the lane tests those of orders that are not simulated, on a chain where that is not always done.
const limitsTestedFor = 10 * time.Minute

// nowhere has no code, so a call to it needs only the gas that any transaction with that data does.
var nowhere = common.HexToAddress("0x000000000000000000000000000000000000dEaD")

// planLimitTest returns the index of the answer that says whether an unsigned order's gas limit can carry its data, or -1.
func (l *Lane) planLimitTest(plan *check.Plan, spec *order.Spec) int {
	if !spec.SkipSimulate || spec.GasLimit == 0 || !l.cfg.Profile.DataCostsGas && l.now >= l.testLimitsUntil {
		return -1
	}
	return plan.Add(chain.Query{Kind: chain.Call, From: l.state.ID.Signer, Call: order.Call{To: nowhere, Data: spec.Call.Data}, Append: spec.Append, Gas: spec.GasLimit})
}
