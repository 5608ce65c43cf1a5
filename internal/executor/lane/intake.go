package lane

import (
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxBatch is the most orders checked and signed together.
	maxBatch = 256
	// headPatience is how long a batch waits for this executor to see the block that the store has.
	headPatience = 50 * time.Millisecond
	// missesShown is how many stale writes in a row show in the lane's health.
	missesShown = 3
)

type intake struct {
	// work is the batch in hand, since arrived. job is the check and write of some of its items, and later are the rest.
	work         *wire.Work
	arrived      time.Duration
	job          *job
	items, later []wire.Item
	checks       []check.Check
	// sizing chooses gas limits. places holds each item's place in it, or -1.
	sizing check.Sizing
	places []int
	// slotPrice is the index of that answer, or -1.
	slotPrice int
	// done is the last batch finished, with its verdicts. told is the last that the leader heard.
	done     uint64
	verdicts []wire.Verdict
	told     wire.Ready
	// usualCost is what the last order reserved for its fees.
	usualCost uint64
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
	l.notePrices(work.Prices)
	l.intake = intake{work: work, arrived: now, told: l.intake.told, usualCost: l.intake.usualCost}
}

func (l *Lane) stepIntake() {
	in := &l.intake
	if in.work != nil && in.job == nil {
		switch room, health, _ := l.room(); {
		case room > 0 && in.later != nil:
			in.items, in.later = in.later[:min(room, len(in.later))], nil
			l.check(in.work, l.newestStamp(in.work))
		case room > 0:
			in.items, in.later = plainFirst(in.work.Items[:min(room, len(in.work.Items))])
			l.check(in.work, in.work.Stamp)
		case health != wire.ChainUnreachable || l.now-in.arrived > headPatience:
			in.finish(in.work)
		}
	}
	if in.work != nil {
		return
	}
	room, health, detail := l.room()
	if told, stall := &in.told, l.line.Stall(&l.view); told.Batch != in.done || told.Room != room || told.Health != health || stall != nil {
		*told = wire.Ready{Lane: l.state.ID, Epoch: l.state.Epoch, Batch: in.done, Room: room, Health: health, Detail: detail}
		ready := *told
		ready.Stall, ready.Verdicts, in.verdicts = stall, in.verdicts, nil
		l.world.Ready(&ready)
	}
}

// finish ends a batch. Whatever has neither a slot nor a verdict returns to the queue.
func (in *intake) finish(work *wire.Work) {
	in.done, in.work, in.job, in.items, in.later, in.checks = work.Batch, nil, nil, nil, nil, nil
}

// plainFirst keeps orders from waiting for a source that they do not name. Those of a lower priority do
// wait, since an earlier nonce would put them ahead. later is nil if the items are to be checked together.
func plainFirst(items []wire.Item) (first, later []wire.Item) {
	at := slices.IndexFunc(items, func(i wire.Item) bool { return i.Spec.Fetches() })
	if at < 0 {
		return items, nil
	}
	first = slices.Clone(items[:at])
	for _, item := range items[at:] {
		if item.Spec.Fetches() || item.Spec.Priority != items[at].Spec.Priority {
			later = append(later, item)
		} else {
			first = append(first, item)
		}
	}
	if len(first) == 0 {
		return items, nil
	}
	return first, later
}

// newestStamp leaves a batch's second check the time that its first has taken.
func (l *Lane) newestStamp(work *wire.Work) wire.Stamp {
	if l.stamp.Term == work.Stamp.Term && l.stamp.Monotonic > work.Stamp.Monotonic {
		return l.stamp
	}
	return work.Stamp
}

// room returns how many new orders the lane can take, with its health. A lane that is in trouble
// asks for none, so that a stuck nonce strands only what is already signed.
func (l *Lane) room() (int, wire.Health, string) {
	v := &l.view
	least := plainGas*min(v.Price(), v.Ceilings.Call) + l.cfg.Profile.L1FeeReserve
	switch b := &l.broadcast; {
	case l.head.Hash != (common.Hash{}) && l.head.Number < l.floor:
		return 0, wire.ChainUnreachable, fmt.Sprintf("the endpoints are at block %d, and the store has seen %d: they are behind, or the chain was reset", l.head.Number, l.floor)
	case !l.current:
		return 0, wire.ChainUnreachable, "no endpoint has a current head"
	case len(l.slots) > 0 && b.silence.lasts(l.now):
		return 0, wire.ChainUnreachable, "no endpoint answers its sends"
	case l.reads.lasts(l.now):
		return 0, wire.ChainUnreachable, "no endpoint answers its checks"
	case !l.state.Started:
		return 0, wire.Starting, ""
	case len(l.slots) < l.state.Unmined() || !b.probed:
		return 0, wire.Reconciling, "reading the open slots and the chain's nonce"
	case b.pending > max(l.state.Next, l.state.Mined):
		return 0, wire.Reconciling, fmt.Sprintf("a transaction with nonce %d is pending, which the journal does not hold", l.state.Next)
	case l.fence.refusal != "" && l.fenceRoom() > 0:
		return 0, wire.NoSigner, "the signers refuse the recovery's no-ops: " + l.fence.refusal
	case l.line.Standing == slot.Unfunded:
		return 0, wire.Unfunded, fmt.Sprintf("the balance does not cover the fees of nonce %d", l.state.Mined)
	case v.Spare <= least && len(l.slots) == 0:
		return 0, wire.Unfunded, fmt.Sprintf("a slot needs at least %s coins", order.Coins(new(big.Int).SetUint64(v.Reserve()+least)))
	case v.TooHigh() || l.line.Standing == slot.PricedOut:
		return 0, wire.FeesTooHigh, fmt.Sprintf("the base fee is %s and the tip %s, and the ceiling is %s", order.Gwei(l.head.BaseFee), order.Gwei(v.Tip(order.Normal)), order.Gwei(v.Ceilings.Call))
	case l.line.Stuck(v):
		return 0, wire.Stuck, l.trouble(l.state.Mined)
	case l.unsent():
		return 0, wire.Stuck, l.trouble(b.pooled)
	}
	// Behind a rate limit, more would only wait signed, and need checking again.
	if s := l.slots[l.broadcast.reached]; s != nil && l.now-s.learntAt > checkLifetime {
		return 0, wire.Healthy, ""
	}
	// What is mined gives its reserve back, so a lane that is short of funds only keeps fewer slots open.
	affordable := saturated(new(less(l.spare(), l.forBumps()))) / max(l.intake.usualCost, least, 1)
	if len(l.slots) == 0 {
		affordable = max(affordable, 1)
	}
	room := max(min(int(min(affordable, maxBatch)), l.window()-len(l.slots), l.world.SendRoom()), 0)
	if l.signing.staleWrites >= missesShown {
		return room, wire.SlowChecks, "checks and signatures keep taking longer than max_check_age"
	}
	if l.now < l.simulateAt {
		return room, wire.Healthy, "no endpoint serves eth_simulateV1, so gas limits rest on estimates alone"
	}
	return room, wire.Healthy, ""
}

func (l *Lane) trouble(nonce order.Nonce) string {
	if s := l.slots[nonce]; s != nil {
		return fmt.Sprintf("nonce %d: %s", nonce, s.Trouble())
	}
	return ""
}

// check begins on intake.items.
func (l *Lane) check(work *wire.Work, stamp wire.Stamp) {
	in, items := &l.intake, l.intake.items
	j := l.newJob(stamp, func() {
		if in.work != work {
			return
		}
		if in.job = nil; in.later == nil {
			in.finish(work)
		}
	})
	j.refused = func(refusal *wire.Refusal) {
		if in.work == work {
			l.intakeRefused(j, refusal)
		}
	}
	j.priority = items[0].Spec.Priority // A batch is in the order of service.
	l.world.ReserveSends(len(items))
	in.job, in.checks = j, make([]check.Check, len(items))
	in.sizing, in.places = check.Sizing{Gas: l.gas(&j.head)}, make([]int, len(items))
	if in.slotPrice = -1; l.now >= l.slotPriceAt && slices.ContainsFunc(items, func(i wire.Item) bool { return i.Spec.GasLimit == 0 }) {
		in.slotPrice = j.plan.Add(chain.Query{Kind: chain.SlotPrice})
	}
	for i, item := range items {
		in.checks[i], in.places[i] = j.plan.Order(item.Spec, l.state.ID.Signer, item.Spec.GasLimit, item.After), -1
		if item.Spec.GasLimit == 0 && l.now >= l.simulateAt {
			in.places[i] = in.sizing.Add(&j.plan, l.state.ID.Signer, &item, l.cfg.Profile.NextTime(j.head.Time))
		}
	}
	l.world.Read(j.id, j.head.BlockRef, j.plan.Queries)
}

// intakeRefused gives a verdict on the first order of a write, which the signers forbid. If all do, and this executor's
// policy agrees, that holds for the batch's other calls of that function too, and each need not be asked for in turn.
func (l *Lane) intakeRefused(j *job, refusal *wire.Refusal) {
	failure := order.Failure{Reason: order.Policy, Detail: refusal.Detail}
	if !j.unanimous {
		failure = order.Failure{Reason: order.Undecided, Detail: fmt.Sprintf("%s refuses it, and not every signer can be asked: %s", refusal.Signer, refusal.Detail)}
	} else if j.price {
		failure.Reason = order.Undecided
	}
	refused := j.request.Txs[0].Call
	own := l.cfg.Policy.Call(refused)
	forCall := failure.Reason == order.Policy && own != nil && own.Error() == refusal.Detail
	for _, tx := range j.request.Txs {
		if tx.Order == refusal.Order || forCall && alike(tx.Call, refused) {
			l.intake.verdicts = append(l.intake.verdicts, wire.Verdict{Order: tx.Order, Failure: failure, Block: j.head.Number})
		}
	}
}

// alike reports whether two calls differ only in their arguments, which no policy looks at.
func alike(a, b order.Call) bool {
	const selectorSize = 4
	a.Data, b.Data = a.Data[:min(len(a.Data), selectorSize)], b.Data[:min(len(b.Data), selectorSize)]
	return a.Equal(b)
}

// checked gives consecutive nonces to the orders that passed. They are only a proposal: a nonce
// exists once the journal has committed it.
func (l *Lane) checked(j *job, answers []chain.Answer) {
	in := &l.intake
	if in.slotPrice >= 0 {
		l.noteSlotPrice(&answers[in.slotPrice], l.now)
		in.sizing.SlotPrice = l.slotPrice
	}
	if in.sizing.Unsupported(answers) {
		l.simulateAt = l.now + relearnAfter
	}
	txs, budget := make([]wire.Unsigned, 0, len(in.checks)), l.spare()
	for i := range in.checks {
		item, result := &in.items[i], in.checks[i].Result(answers)
		if result.Passed && !l.mayRestOn(&result) {
			result = check.Result{Failure: order.Failure{Reason: order.Undecided, Detail: "only one RPC endpoint answers, and min_endpoints asks for two"}}
		}
		if result.Passed && item.Spec.GasLimit == 0 {
			var sized bool
			if result.Gas, sized = in.gasLimit(i, in.sizing.Estimate(&result), answers); !sized {
				in.verdicts = append(in.verdicts, wire.Verdict{Order: item.Order, Block: j.head.Number, Gas: result.Gas})
				continue
			}
		}
		if !result.Passed {
			in.verdicts = append(in.verdicts, l.verdictOn(item, &result, &j.head))
			continue
		}
		funds := budget
		if len(l.slots)+len(txs) > 0 { // A slot that is alone may need it all, for its value.
			funds = less(budget, l.forBumps())
		}
		// Whether policy allows its gas is for the signers to say, since this executor's file may be the odd one.
		fees, delay := l.view.First(item.Spec, result.Gas, l.forGas(funds, item.Spec.Call))
		if delay != nil {
			result.Failure = order.Failure{Reason: order.Undecided, Detail: delay.Detail}
			verdict := l.verdictOn(item, &result, &j.head)
			verdict.Needs = delay.Needs
			in.verdicts = append(in.verdicts, verdict)
			continue
		}
		budget = less(budget, l.cost(order.Tx{Call: item.Spec.Call, Fees: fees}))
		in.usualCost = fees.Gas*fees.Cap + l.cfg.Profile.L1FeeReserve
		txs = append(txs, wire.Unsigned{
			Order: item.Order, Revision: item.Spec.Revision, Turn: item.Turn, Kind: order.Original, Agreed: result.Agreed,
			Nonce: l.state.Next + order.Nonce(len(txs)), Fees: fees, Call: item.Spec.Call.Extended(result.Appended), Appended: result.Appended,
		})
	}
	l.sign(j, txs)
}

// gasLimit returns the ith item's gas limit, and whether it has been tried enough to be signed.
func (in *intake) gasLimit(i int, estimate uint64, answers []chain.Answer) (uint64, bool) {
	item := &in.items[i]
	trial := check.Trial{Data: item.Spec.Call.Data, Estimate: estimate, HasMaxFee: !item.Spec.MaxFee.IsZero(), Tried: item.Gas, Own: item.OwnGas}
	if in.places[i] >= 0 {
		in.sizing.Fill(&trial, in.places[i], answers)
	}
	return in.sizing.Limit(trial)
}
