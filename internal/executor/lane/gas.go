package lane

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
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
	trialless trialless
	// slotPrice is the gas for filling a storage slot, which is next read at slotPriceAt.
	slotPrice   uint64
	slotPriceAt time.Duration
	simulations simulations
	// unsized means that too few endpoints made the last call's simulations, so it got all the gas.
	unsized bool
}

// simulations is what is known of the endpoints' eth_simulateV1.
type simulations struct {
	// at is when to ask again of endpoints that did not serve it.
	at time.Duration
	// served means that they have done so. They have failed to from firstMiss, unless that is zero, to lastMiss.
	served              bool
	firstMiss, lastMiss time.Duration
}

func (l *Lane) gas(head *chain.Head) check.Gas {
	return check.Gas{Head: head, Most: l.cfg.Policy.MaxGas, SlotPrice: l.slotPrice, CallPrice: l.cfg.Profile.GasPrices().Call}
}

func (l *Lane) sizing(head *chain.Head) *check.Sizing {
	return &check.Sizing{Gas: l.gas(head), Start: l.cfg.Profile.NextTime(head.Time)}
}

// noteSlotPrice asks again soon after a failure, but not in every batch: a chain may forbid creating contracts.
func (g *gasFacts) noteSlotPrice(answer *chain.Answer, now time.Duration) {
	g.slotPriceAt = now + relearnAfter/10
	if answer.Status == chain.Answered {
		g.slotPrice, g.slotPriceAt = answer.Number.Uint64(), now+relearnAfter
	}
}

// withGasLimits returns some work in which each order has the gas limit that it is to be signed with, if that is given.
func (l *Lane) withGasLimits(work *wire.Work) *wire.Work {
	given := work
	for i, item := range work.Items {
		spec := l.withGasLimit(item.Spec, item.LeftGuard, work.Guard)
		if spec == item.Spec {
			continue
		}
		if given == work {
			given = new(*work)
			given.Items = slices.Clone(work.Items)
		}
		given.Items[i].Spec = spec
	}
	return given
}

// withGasLimit gives an order its own limit, or else its allow entry's. guard is zero for a plain try.
// The limit of an order that was accepted for the guard is that of its call alone, so a plain try adds the transaction's own gas.
func (l *Lane) withGasLimit(spec *order.Spec, leftGuard bool, guard common.Address) *order.Spec {
	limit := cmp.Or(spec.GasLimit, l.cfg.Policy.GasLimit(spec.Call))
	if limit != 0 && (spec.Guarded || leftGuard) && guard == (common.Address{}) {
		data := spec.Call.Data
		whole := max(limit+chain.IntrinsicGas(data), l.cfg.Profile.GasPrices().Floor(data)) + uint64(bareTransferBytes+len(data))*l.byteGas()
		limit = max(limit, min(whole, l.cfg.Policy.MaxGas))
	}
	if limit != spec.GasLimit {
		spec = new(*spec)
		spec.GasLimit = limit
	}
	return spec
}

// byteGas returns what a rollup takes of a transaction's gas for each of its bytes.
func (l *Lane) byteGas() uint64 {
	bare := l.cfg.Profile.GasPrices().SelfSend
	return (max(l.marking.selfSend, bare) - bare) / bareTransferBytes
}

// planRuns adds the reads that try a limit for an order without one. It returns nil if there are none.
func (l *Lane) planRuns(j *job, item *wire.Item) *check.Pair {
	if item.Spec.GasLimit != 0 || l.now < l.simulations.at {
		return nil
	}
	return l.sizing(&j.head).Add(&j.plan, l.state.ID.Signer, item)
}

// blameRuns counts a check that took too long against its runs, which may be what the time went on.
func (l *Lane) blameRuns() {
	if slices.ContainsFunc(l.intake.runs, func(pair *check.Pair) bool { return pair != nil }) {
		l.simulations.miss(false, l.now)
	}
}

// sizingTrouble says why calls get more gas than they need, if they do.
func (l *Lane) sizingTrouble() string {
	if l.unsized {
		return "too few endpoints serve eth_simulateV1 with enough gas, so a call without gas_limit is given all of max_gas"
	}
	return ""
}

// size turns the estimate in the ith item's result into its gas limit, and reports whether that has yet to be tried.
// If no limit can be chosen, the result no longer passes.
func (l *Lane) size(i int, result *check.Result, answers []chain.Answer) (again bool) {
	in, by := &l.intake, &l.simulations
	item := &in.items[i]
	untried := check.Trial{
		Data: item.Spec.Call.Extended(result.Appended).Data, Estimate: in.sizing.Estimate(result), Tried: item.Gas, Own: item.OwnGas,
		HasMaxFee: !item.Spec.MaxFee.IsZero(), HasValue: !item.Spec.Call.Value.IsZero(),
	}
	trial := untried
	if pair := in.runs[i]; pair != nil {
		in.sizing.Fill(&trial, pair, &in.checks[i], answers)
		by.note(&trial, l.now)
	}
	if l.now < by.at {
		trial = untried
	}
	if !in.sizing.RunsNoCode(trial) && trial.Unanswered == nil {
		l.unsized = trial.Ample == nil || trial.Lone
		l.trialless.lasts(l.unsized, l.now)
	}
	if obstacle := in.sizing.Obstacle(trial); obstacle != "" {
		*result = check.Result{Failure: order.Failure{Reason: order.Undecided, Detail: obstacle}}
		return false
	}
	limit, sign := in.sizing.Limit(trial)
	result.Gas = limit
	return !sign
}

const noTrial = "too few endpoints answered eth_simulateV1 to try its gas limit, and its max_fee does not cover all of max_gas"

// awaitsTrial reports whether an order that is priced out with its limit is so only for a lack of trials that may pass.
func (l *Lane) awaitsTrial(item *wire.Item, result *check.Result) bool {
	sizing, neverServed := l.intake.sizing, l.now < l.simulations.at && !l.simulations.served
	if item.Spec.GasLimit != 0 || !sizing.IsAll(result.Gas) || !l.unsized || l.trialless.hasLasted() || neverServed {
		return false
	}
	_, delay := l.view.First(item, sizing.Margin(result.LeastGas, item.Spec.Call.Data), math.MaxUint64)
	return delay == nil
}

// doubtPrice keeps an order that is priced out only with all the gas there is from sleeping until prices fall. A lower limit may be shown to do first.
func (in *intake) doubtPrice(verdict *wire.Verdict, item *wire.Item, gas uint64) {
	if verdict.Needs != 0 && item.Spec.GasLimit == 0 && in.sizing.IsAll(gas) {
		verdict.Needs = wire.NoKnownPrice
		verdict.Failure.Detail = "nothing shows that less gas than max_gas is enough, so give gas_limit or a higher max_fee: " + verdict.Failure.Detail
	}
}

// note takes a trial whose runs were asked for.
func (m *simulations) note(trial *check.Trial, now time.Duration) {
	if trial.Unanswered == nil {
		*m = simulations{served: true}
	} else {
		m.miss(trial.Unanswered.Limit == chain.NoMethod, now)
	}
}

// miss notes a try that gave no runs. lacking means that the endpoints say they have no such method, which
// is believed at once only if they have never served it.
func (m *simulations) miss(lacking bool, now time.Duration) {
	if m.firstMiss == 0 || now-m.lastMiss > relearnAfter+simulationPatience {
		m.firstMiss = now
	}
	switch m.lastMiss = now; {
	case lacking && (!m.served || now-m.firstMiss >= simulationPatience):
		m.served, m.at = false, now+relearnAfter
	case now-m.firstMiss >= simulationPatience:
		m.at = now + simulationPatience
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
