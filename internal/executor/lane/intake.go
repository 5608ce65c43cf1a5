package lane

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxBatch is the most orders checked and signed together.
	maxBatch = 256
	// minBatch is the least to which slow checks shrink a batch of new orders. The leader singles out a slow one.
	minBatch = 4
	// headPatience is how long a batch waits for this executor to see the block that the store has.
	headPatience = 50 * time.Millisecond
	// missesShown is how many stale writes in a row show in the lane's health.
	missesShown = 3
	// relearnAfter is how long the price of storage is believed, and that the endpoints cannot simulate coming blocks.
	relearnAfter = time.Minute
)

type intake struct {
	// work is the batch in hand, since arrived. job is its check and write.
	work    *wire.Work
	arrived time.Duration
	job     *job
	checks  []check.Check
	// sizing chooses gas limits. places holds each item's place in it, or -1.
	sizing check.Sizing
	places []int
	// slotPrice is the index of that answer, or -1.
	slotPrice int
	// done is the last batch finished, with its verdicts. told is the last that the leader heard.
	done     uint64
	verdicts []wire.Verdict
	told     wire.Ready
}

// Work takes a batch of due orders, or some whose failed checks are to be confirmed.
func (l *Lane) Work(work *wire.Work, now time.Duration) {
	if work.CrossCheck {
		for _, item := range work.Items {
			l.crossChecks.ask(crossCheckCase{item: item, failedAt: work.MinBlock})
		}
		return
	}
	l.floor = work.MinBlock
	l.intake = intake{work: work, arrived: now, told: l.intake.told}
}

func (l *Lane) stepIntake() {
	in := &l.intake
	if in.work != nil && in.job == nil {
		switch room, health, _ := l.room(); {
		case room >= len(in.work.Items):
			l.check(in.work)
		case health != wire.ChainUnreachable || l.now-in.arrived > headPatience:
			in.finish(in.work)
		}
	}
	if in.work != nil {
		return
	}
	room, health, detail := l.room()
	if told := &in.told; told.Batch != in.done || told.Room != room || told.Health != health {
		*told = wire.Ready{Lane: l.state.ID, Epoch: l.state.Epoch, Batch: in.done, Room: room, Health: health, Detail: detail}
		ready := *told
		ready.Verdicts, in.verdicts = in.verdicts, nil
		l.world.Ready(&ready)
	}
}

func (in *intake) finish(work *wire.Work) {
	if in.work == work {
		in.done, in.work, in.job, in.checks = work.Batch, nil, nil, nil
	}
}

// fitBatch halves the batch after one that came too late. An endpoint that cannot check a full
// one within MaxCheckAge would otherwise be given the same backlog for ever, and pass none of it.
func (l *Lane) fitBatch(size, least int, began time.Duration) {
	if l.now-began > l.cfg.MaxCheckAge*9/10 {
		l.batchLimit = max(size/2, least)
	} else {
		l.batchLimit = min(2*l.batchLimit, maxBatch)
	}
}

// room returns how many new orders the lane can take, with its health. A lane that is in trouble
// asks for none, so that a stuck nonce strands only what is already signed.
func (l *Lane) room() (int, wire.Health, string) {
	least, spare := l.cost(order.Tx{}), l.spare()
	_, feesAllowed := l.prices().first(plainGas, l.ceilings().Call)
	switch b := &l.broadcast; {
	case l.head.Hash != (common.Hash{}) && l.head.Number < l.floor:
		return 0, wire.ChainUnreachable, fmt.Sprintf("the endpoints are at block %d, and the store has seen %d: they are behind, or the chain was reset", l.head.Number, l.floor)
	case !l.current:
		return 0, wire.ChainUnreachable, "no endpoint has a current head"
	case !l.state.Started:
		return 0, wire.Starting, ""
	case len(l.slots) < l.state.Unmined() || !b.probed:
		return 0, wire.Reconciling, "reading the open slots and the chain's nonce"
	case b.pending > max(l.state.Next, l.state.Mined):
		return 0, wire.Reconciling, fmt.Sprintf("a transaction with nonce %d is pending, which the journal does not hold", l.state.Next)
	case spare.Lt(&least):
		return 0, wire.Unfunded, fmt.Sprintf("a slot needs at least %s wei, and %s are unreserved", least.Dec(), spare.Dec())
	case l.blocking.stalled || l.unsent():
		return 0, wire.Stuck, l.whyStuck()
	case !feesAllowed:
		return 0, wire.FeesTooHigh, fmt.Sprintf("%s, and the ceiling is %d", l.prices(), l.ceilings().Call)
	}
	room := max(min(l.batchLimit, l.cfg.Profile.MaxInFlightPerSigner-len(l.slots)), 0)
	if l.signing.staleWrites >= missesShown {
		return room, wire.SlowChecks, "checks and signatures keep taking longer than max_check_age"
	}
	return room, wire.Healthy, ""
}

func (l *Lane) check(work *wire.Work) {
	in := &l.intake
	began := in.arrived
	j := l.newJob(work.Stamp, func() {
		l.fitBatch(len(work.Items), minBatch, began)
		in.finish(work)
	})
	j.refused = func(refusal *wire.Refusal) {
		failure := order.Failure{Reason: order.Policy, Detail: refusal.Detail}
		if !j.unanimous {
			failure = order.Failure{Reason: order.Undecided, Detail: fmt.Sprintf("%s refuses it, and not every signer can be asked: %s", refusal.Signer, refusal.Detail)}
		} else if j.price {
			failure.Reason = ""
		}
		if in.work == work {
			in.verdicts = append(in.verdicts, wire.Verdict{Order: refusal.Order, Failure: failure, Block: j.head.Number})
		}
	}
	in.job, in.checks = j, make([]check.Check, len(work.Items))
	in.sizing, in.places = check.Sizing{Gas: l.gas(&j.head)}, make([]int, len(work.Items))
	if in.slotPrice = -1; l.now >= l.market.slotPriceAt && slices.ContainsFunc(work.Items, func(i wire.Item) bool { return i.Spec.GasLimit == 0 }) {
		in.slotPrice = j.plan.Add(chain.Query{Kind: chain.SlotPrice})
	}
	for i, item := range work.Items {
		in.checks[i], in.places[i] = j.plan.Order(item.Spec, l.state.ID.Signer, item.Spec.GasLimit, item.After), -1
		if item.Spec.GasLimit == 0 && l.now >= l.simulateAt {
			in.places[i] = in.sizing.Add(&j.plan, l.state.ID.Signer, &item, l.cfg.Profile.NextTime(j.head.Time))
		}
	}
	l.world.Read(j.id, j.head.BlockRef, j.plan.Queries)
}

// checked gives consecutive nonces to the orders that passed. They are only a proposal: a nonce
// exists once the journal has committed it.
func (l *Lane) checked(j *job, answers []chain.Answer) {
	in := &l.intake
	l.noteMarket(j, answers)
	if in.slotPrice >= 0 {
		l.market.noteSlotPrice(&answers[in.slotPrice], l.now)
		in.sizing.SlotPrice = l.market.slotPrice
	}
	if in.sizing.Unsupported(answers) {
		l.simulateAt = l.now + relearnAfter
	}
	txs, budget := make([]wire.Unsigned, 0, len(in.checks)), l.spare()
	for i := range in.checks {
		item, result := &in.work.Items[i], in.checks[i].Result(answers)
		if result.Passed && item.Spec.GasLimit == 0 {
			var sized bool
			if result.Gas, sized = in.gasLimit(i, in.sizing.Estimate(&result), answers); !sized {
				in.verdicts = append(in.verdicts, wire.Verdict{Order: item.Order, Block: j.head.Number, Gas: result.Gas})
				continue
			}
		}
		fees, failure := order.Fees{}, &result.Failure
		if result.Passed {
			fees, failure = l.priceOriginal(item.Spec, result.Gas, &budget)
		}
		if failure != nil {
			result.Failure = *failure
			in.verdicts = append(in.verdicts, l.verdictOn(item, &result, &j.head))
			continue
		}
		txs = append(txs, wire.Unsigned{
			Order: item.Order, Revision: item.Spec.Revision, Turn: item.Turn, Kind: order.Original,
			Nonce: l.state.Next + order.Nonce(len(txs)), Fees: fees, Call: item.Spec.Call,
		})
	}
	l.sign(j, txs)
}

// gasLimit returns the ith item's gas limit, and whether it has been tried enough to be signed.
func (in *intake) gasLimit(i int, estimate uint64, answers []chain.Answer) (uint64, bool) {
	item := &in.work.Items[i]
	trial := check.Trial{Data: item.Spec.Call.Data, Estimate: estimate, HasMaxFee: !item.Spec.MaxFee.IsZero(), Tried: item.Gas, Own: item.OwnGas}
	if in.places[i] >= 0 {
		in.sizing.Fill(&trial, in.places[i], answers)
	}
	return in.sizing.Limit(trial)
}

// priceOriginal returns an order's first fees, or why it cannot be signed now. Whether policy allows
// its gas is for the signers to say, since this executor's file may be the odd one.
func (l *Lane) priceOriginal(spec *order.Spec, gas uint64, budget *uint256.Int) (order.Fees, *order.Failure) {
	if gas > l.head.GasLimit {
		return order.Fees{}, &order.Failure{Reason: order.Undecided, Detail: fmt.Sprintf("it needs %d gas, and a block holds %d", gas, l.head.GasLimit)}
	}
	ceiling := l.callCeiling(spec, gas)
	fees, allowed, funded := l.priceWithin(budget, spec.Call, l.prices(), func(p prices) (order.Fees, bool) { return p.first(gas, ceiling) })
	switch {
	case !allowed:
		return fees, &order.Failure{Reason: order.Undecided, Detail: fmt.Sprintf("%s, and its limit allows %d a gas", l.prices(), ceiling)}
	case !funded:
		return fees, &order.Failure{Reason: order.Undecided, Detail: "the signer's balance does not cover its value and fees"}
	}
	return fees, nil
}
