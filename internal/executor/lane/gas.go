package lane

import (
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	plainGas = params.TxGas
	// delegatedNoopGas is for a signer with code whose no-op cannot be estimated because it reverts.
	delegatedNoopGas = 100_000
	// relearnAfter is how long the price of storage is believed, and that the endpoints cannot simulate coming blocks.
	relearnAfter = time.Minute
	// simulationPatience is how long orders wait for a simulation that keeps failing, and how long they then go without.
	simulationPatience = 10 * time.Second
)

// gasFacts is what the lane has learnt for choosing gas limits.
type gasFacts struct {
	// slotPrice is the gas for filling a storage slot, which is next read at slotPriceAt.
	slotPrice   uint64
	slotPriceAt time.Duration
	// simulateAt is when to ask again of endpoints that could not simulate coming blocks.
	simulateAt time.Duration
	// simulated means that they have done so. They have failed to from firstMiss, unless that is zero, to lastMiss.
	simulated           bool
	firstMiss, lastMiss time.Duration
}

func (l *Lane) gas(head *chain.Head) check.Gas {
	return check.Gas{Head: head, Most: l.cfg.Policy.MaxGas, SlotPrice: l.slotPrice}
}

// noteSlotPrice asks again soon after a failure, but not in every batch: a chain may forbid creating contracts.
func (g *gasFacts) noteSlotPrice(answer *chain.Answer, now time.Duration) {
	if g.slotPriceAt = now + relearnAfter/10; answer.Status == chain.Answered {
		g.slotPrice, g.slotPriceAt = answer.Number.Uint64(), now+relearnAfter
	}
}

// size turns the estimate in the ith item's result into its gas limit, and reports whether that has yet to be tried.
// If no limit can be chosen, the result no longer passes.
func (l *Lane) size(i int, result *check.Result, answers []chain.Answer) (again bool) {
	in := &l.intake
	item := &in.items[i]
	trial := check.Trial{Data: item.Spec.Call.Extended(result.Appended).Data, Estimate: in.sizing.Estimate(result), HasMaxFee: !item.Spec.MaxFee.IsZero(), Tried: item.Gas, Own: item.OwnGas}
	if in.places[i] >= 0 {
		if in.sizing.Fill(&trial, in.places[i], &in.checks[i], answers); trial.Unanswered == nil {
			l.simulated, l.firstMiss, l.simulateAt = true, 0, 0
		} else if l.missSimulation(trial.Unanswered.Limit == chain.NoMethod, l.now); l.now < l.simulateAt {
			trial.Ample, trial.Limited, trial.Unanswered = nil, nil, nil
		}
	}
	if obstacle := in.sizing.Obstacle(trial); obstacle != "" {
		*result = check.Result{Failure: order.Failure{Reason: order.Undecided, Detail: obstacle}}
		return false
	}
	limit, sign := in.sizing.Limit(trial)
	result.Gas = limit
	return !sign
}

// doubtPrice keeps an order that is priced out only with all the gas there is from sleeping until prices fall. A lower limit may be shown to do first.
func (in *intake) doubtPrice(verdict *wire.Verdict, item *wire.Item, gas uint64) {
	if verdict.Needs != 0 && item.Spec.GasLimit == 0 && in.sizing.IsAll(gas) {
		verdict.Needs = 0
		verdict.Failure.Detail = "nothing shows that less gas than max_gas is enough, so give gas_limit or a higher max_fee: " + verdict.Failure.Detail
	}
}

// missSimulation notes one that gave no runs. lacking means that the endpoints say they have no such method, which
// is believed at once only if they have never served it.
func (g *gasFacts) missSimulation(lacking bool, now time.Duration) {
	if g.firstMiss == 0 || now-g.lastMiss > relearnAfter+simulationPatience {
		g.firstMiss = now
	}
	switch g.lastMiss = now; {
	case lacking && (!g.simulated || now-g.firstMiss >= simulationPatience):
		g.simulated, g.simulateAt = false, now+relearnAfter
	case now-g.firstMiss >= simulationPatience:
		g.simulateAt = now + simulationPatience
	}
}

// noteNoopGas takes the estimate of a transaction from the signer to itself.
func (l *Lane) noteNoopGas(estimate *chain.Answer) {
	switch estimate.Status {
	case chain.Answered:
		l.view.NoopGas = l.gas(&l.head).Margin(estimate.Number.Uint64(), nil)
	case chain.Reverted:
		l.view.NoopGas = delegatedNoopGas
	default:
	}
}
