package lane

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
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
	oneEndpoint = "only one RPC endpoint answers, and min_endpoints asks for two"
)

type intake struct {
	// batches are those in hand, oldest first. job is the check and write of items, which are of the active one.
	batches []*batch
	active  *batch
	job     *job
	items   []wire.Item
	checks  []check.Check
	// merge turns the job's answers into those of its plan, if its batch has fetched anything.
	merge func([]chain.Answer) []chain.Answer
	// sizing chooses gas limits. runs holds each item's part in it.
	sizing *check.Sizing
	runs   []*check.Pair
	// lasting has each item's test of its appended bytes, or nil.
	lasting []*check.LastingTest
	// limitTests holds the index of the answer on each item's own gas limit, or -1.
	limitTests []int
	// contracts says which addresses have code.
	contracts contracts
	// slotPrice is the index of that answer, or -1.
	slotPrice int
	// done are finished, and the leader has yet to hear so. told is what it last heard.
	done []*batch
	told wire.Ready
	// halfway counts the orders of the last check that passed, and need another. That one waits for no quota, since what the first
	// found is soon out of date. second means that the last check was such a one, so the next does wait.
	halfway int
	second  bool
	// usualCost is what the last order reserved for its fees, and usualGas was its limit.
	usualCost, usualGas uint64
}

// batch is some due orders. A lane has one at most, besides those that are put aside for their sources.
type batch struct {
	*wire.Work
	// since is when it could first be checked.
	since time.Duration
	// fetch is the ID of the read of feeds, until that is answered.
	fetch uint64
	fetching
	verdicts []wire.Verdict
	// ran is as in wire.Ready.
	ran time.Duration
}

func notAside(b *batch) bool { return !b.Aside }

// Work takes a batch of due orders, or some whose failed checks are to be confirmed.
func (l *Lane) Work(work *wire.Work, now time.Duration) {
	work = l.withGasLimits(work)
	if work.CrossCheck {
		for _, item := range work.Items {
			l.crossChecks.ask(crossCheckCase{item: item, failedAt: work.MinBlock, guard: work.Guard})
		}
		return
	}
	in, b := &l.intake, &batch{Work: work, since: now}
	l.now, l.floor, l.final = now, work.MinBlock, work.Final
	l.notePrices(work.Prices)
	if work.Aside {
		in.told.Room = -1 // The leader waits to hear of it again.
		l.fetchFor(b)
	} else if i := slices.IndexFunc(in.batches, notAside); i >= 0 { // The leader has taken it back.
		in.drop(in.batches[i])
	}
	in.batches = append(in.batches, b)
}

func (l *Lane) fetchFor(b *batch) {
	for i := range b.Items {
		b.add(&b.Items[i])
	}
	b.fetch = l.nextID()
	l.world.Read(b.fetch, l.head.BlockRef, b.queries())
}

// fetched takes the answers to fetchFor, and reports whether a read's are those.
func (in *intake) fetched(id uint64, answers []chain.Answer, now time.Duration) bool {
	i := slices.IndexFunc(in.batches, func(b *batch) bool { return b.fetch == id })
	if i < 0 {
		return false
	}
	b := in.batches[i]
	b.fetch, b.since = 0, now
	b.take(answers)
	return true
}

func (l *Lane) stepIntake() {
	in := &l.intake
	for in.job == nil {
		i := slices.IndexFunc(in.batches, func(b *batch) bool { return b.fetch == 0 })
		if i < 0 {
			break
		}
		if !l.takeUp(in.batches[i]) {
			break
		}
	}
	if len(in.done) == 0 && slices.ContainsFunc(in.batches, notAside) {
		return
	}
	room, health, detail := l.room(in.promised(nil))
	if l.isFenceCutShort() {
		health, detail = wire.Unfunded, "it cannot pay for the rest of the restart's no-ops and still trade"
	}
	ready := wire.Ready{Lane: l.state.ID, Epoch: l.state.Epoch, Batch: in.told.Batch, Room: room, Health: health, Detail: detail, Stall: l.line.Stall(&l.view)}
	ready.Guard, ready.GuardTrouble = l.guarding.verified, l.guarding.trouble
	guardChanged := in.told.Guard != ready.Guard || in.told.GuardTrouble != ready.GuardTrouble
	healthChanged := in.told.Health != health || health == wire.Stuck && in.told.Detail != detail
	hasNews := guardChanged || healthChanged || in.told.Room != room || ready.Stall != nil
	if len(in.done) == 0 && hasNews {
		l.tell(ready)
	}
	for _, b := range in.done {
		ready.Batch, ready.Verdicts, ready.Ran = b.Batch, b.verdicts, b.ran
		l.tell(ready)
		ready.Stall = nil
	}
	in.done = nil
}

// takeUp begins a batch's check, or gives it back. It reports false if the batch is to wait.
func (l *Lane) takeUp(b *batch) bool {
	room, health, _ := l.room(l.intake.promised(b))
	switch room = min(room, max(l.relayRoom(), 0)); {
	case room == 0 && health == wire.ChainUnreachable && l.now-b.since <= headPatience:
		return false
	case room == 0:
		l.intake.finish(b)
	case len(b.Carriers) > 0:
		l.checkCarriers(b, room)
	case l.awaitsBlock(b):
		return false
	default:
		l.check(b, b.Items[:min(room, len(b.Items))])
	}
	return true
}

func (l *Lane) tell(ready wire.Ready) {
	ready.OrderTime = l.world.OrderTime()
	l.intake.told = ready
	l.world.Ready(&ready)
}

// promised returns the room that is kept for the batches that are put aside and came before one, or for all if that is nil.
func (in *intake) promised(before *batch) (count int) {
	for _, b := range in.batches {
		if b == before {
			break
		}
		if b.Aside {
			count += cmp.Or(len(b.Carriers), len(b.Items))
		}
	}
	return count
}

// finish ends a batch. Whatever has neither a slot nor a verdict returns to the queue.
func (in *intake) finish(b *batch) {
	in.drop(b)
	in.done = append(in.done, b)
}

func (in *intake) drop(b *batch) {
	in.batches = slices.DeleteFunc(in.batches, func(other *batch) bool { return other == b })
	if in.active == b {
		in.active, in.job, in.items, in.checks, in.merge = nil, nil, nil, nil, nil
	}
}

// beginIntake starts the job for some of a batch's items, which need so many slots. Its stamp is from before any fetch, and so bounds the age of those bytes too.
func (l *Lane) beginIntake(b *batch, items []wire.Item, slots int) *job {
	in := &l.intake
	in.active, in.items = b, items
	in.second, in.halfway = in.halfway > 0, 0
	j := l.newJob(b.Stamp, func() {
		if in.active == b {
			in.finish(b)
		}
	})
	j.refused = func(refusal *wire.Refusal) {
		if in.active == b {
			l.intakeRefused(j, refusal)
		}
	}
	j.priority = items[0].Spec.Priority // A batch is in the order of service, but for those that an earlier one set back.
	if slices.ContainsFunc(items, func(item wire.Item) bool { return item.Spec.Priority == order.Urgent }) {
		j.priority = order.Urgent
	}
	l.world.ReserveChecks(j.id, slots, !slices.ContainsFunc(items, func(item wire.Item) bool { return item.Spec.Priority != order.Urgent }))
	in.job = j
	return j
}

// check begins on some of a plain batch's items.
func (l *Lane) check(b *batch, items []wire.Item) {
	if items = l.withoutEarly(b, items); len(items) == 0 {
		l.intake.finish(b)
		return
	}
	in, j := &l.intake, l.beginIntake(b, items, len(items))
	in.checks = make([]check.Check, len(items))
	in.sizing, in.runs = l.sizing(&j.head), make([]*check.Pair, len(items))
	in.slotPrice = -1
	if l.now >= l.slotPriceAt && slices.ContainsFunc(items, func(i wire.Item) bool { return i.Spec.GasLimit == 0 }) {
		in.slotPrice = j.plan.Add(chain.Query{Kind: chain.SlotPrice})
	}
	l.planContracts(&j.plan, items)
	in.limitTests, in.lasting = make([]int, len(items)), make([]*check.LastingTest, len(items))
	for i, item := range items {
		if !item.Spec.Call.Value.IsZero() { // Nodes may refuse to simulate it for want of funds, which alone would look like their silence.
			j.plan.Nonce(l.state.ID.Signer)
		}
		if !l.followsPrerequisite(&item, b.Work, j) {
			l.askLink(j, b.Cursor)
		}
		in.limitTests[i] = l.planLimitTest(&j.plan, item.Spec)
		in.checks[i] = j.plan.Order(item.Spec, l.state.ID.Signer, item.Spec.GasLimit, item.After)
		j.plan.Reprice(&in.checks[i], item.Gas)
		in.runs[i] = l.planRuns(j, &item)
		in.lasting[i] = j.plan.TestLasting(l.state.ID.Signer, item.Spec.Append, &j.head, l.cfg.Profile.ComingTime(j.head.Time, j.stamp.Wall.Std()))
	}
	queries := j.plan.Queries
	if b.fetched != nil {
		if queries, in.merge = chain.Complete(queries, b.fetched); queries == nil {
			l.checked(j, nil)
			return
		}
	}
	l.readFresh(j, queries)
}

// checkAgain takes the verdict on an order that has passed, and needs another check.
func (in *intake) checkAgain(verdict wire.Verdict) {
	in.active.verdicts = append(in.active.verdicts, verdict)
	if !in.second {
		in.halfway++
	}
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
	if j.carrying != nil {
		j.carrying.refused(refusal.Order, failure)
		return
	}
	refused := j.request.Txs[0].Call
	own := l.cfg.Policy.Call(refused)
	forCall := failure.Reason == order.Policy && own != nil && own.Error() == refusal.Detail
	for _, tx := range j.request.Txs {
		if tx.Order == refusal.Order || forCall && alike(tx.Call, refused) {
			l.intake.active.verdicts = append(l.intake.active.verdicts, wire.Verdict{Order: tx.Order, Failure: failure, Block: j.head.Number})
		}
	}
}

// alike reports whether two calls differ only in their arguments, which no policy looks at.
func alike(a, b order.Call) bool {
	const selectorSize = 4
	a.Data, b.Data = a.Data[:min(len(a.Data), selectorSize)], b.Data[:min(len(b.Data), selectorSize)]
	return a.Equal(b)
}

// fallBackOnHeadOf has new orders priced on the block of their check, if no head is current. That happens for a moment at
// each block, while an unreachable endpoint is the first to push it.
func (l *Lane) fallBackOnHeadOf(j *job) {
	if l.head == (chain.Head{}) {
		l.view.Head = j.head
	}
}

// checked gives consecutive nonces to the orders that passed. They are only a proposal: a nonce
// exists once the journal has committed it.
func (l *Lane) checked(j *job, answers []chain.Answer) {
	in := &l.intake
	if in.merge != nil {
		answers = in.merge(answers)
	}
	l.fallBackOnHeadOf(j)
	l.noteLink(j, answers)
	if in.slotPrice >= 0 {
		l.noteSlotPrice(&answers[in.slotPrice], l.now)
		in.sizing.SlotPrice = l.slotPrice
	}
	if l.now-j.began > l.cfg.MaxCheckAge*9/10 {
		l.blameRuns()
	}
	in.contracts.note(answers, l.now)
	txs, budget := make([]wire.Unsigned, 0, len(in.checks)), l.spare()
	for i := range in.checks {
		item, result := &in.items[i], l.resultOf(j, i, answers)
		if result.Passed && item.Spec.GasLimit == 0 {
			if again := l.size(i, &result, answers); again {
				in.checkAgain(j.again(item, result.Gas, ""))
				continue
			}
		}
		if !result.Passed {
			in.active.verdicts = append(in.active.verdicts, l.verdictOn(item, &result, &j.head))
			continue
		}
		if why := l.staleness(j, &in.checks[i], &result, chain.Served{Block: item.Served, Shown: item.Shown}); why != "" {
			in.checkAgain(j.again(item, 0, why))
			continue
		}
		if l.predates(cmp.Or(result.Agreed, j.head.BlockRef).Number, item) {
			in.active.verdicts = append(in.active.verdicts, l.early(item))
			continue
		}
		funds := budget
		if len(l.slots)+len(txs) > 0 { // A slot that is alone may need it all, for its value.
			funds = less(budget, l.forBumps())
		}
		// Whether policy allows its gas is for the signers to say, since this executor's file may be the odd one.
		fees, delay := l.view.First(item, result.Gas, l.forGas(funds, item.Spec.Call.Extended(result.Appended)))
		if delay != nil && delay.Needs != 0 && l.awaitsTrial(item, &result) {
			result = check.Result{Failure: order.Failure{Reason: order.Undecided, Detail: noTrial}}
			in.active.verdicts = append(in.active.verdicts, l.verdictOn(item, &result, &j.head))
			continue
		}
		if delay != nil {
			result.Failure = order.Failure{Reason: order.Undecided, Detail: delay.Detail}
			verdict := l.verdictOn(item, &result, &j.head)
			verdict.Needs = delay.Needs
			l.addLeastCost(&verdict, item, l.lessData(result, item.Spec), &j.head)
			in.doubtPrice(&verdict, item, result.Gas)
			in.active.verdicts = append(in.active.verdicts, verdict)
			continue
		}
		budget = less(budget, l.cost(order.Tx{Call: item.Spec.Call.Extended(result.Appended), Fees: fees}))
		in.usualCost, in.usualGas = fees.Gas*fees.Cap+l.cfg.Profile.L1FeeReserve, fees.Gas
		txs = append(txs, wire.Unsigned{
			Order: item.Order, Revision: item.Spec.Revision, Turn: item.Turn, Kind: order.Original, Agreed: result.Agreed, Made: j.head.Time,
			Nonce: l.state.Next + order.Nonce(len(txs)), Fees: fees, Call: item.Spec.Call.Extended(result.Appended), Appended: result.Appended,
		})
	}
	l.sign(j, txs)
}

// resultOf returns what the check has shown of its ith item, before any gas limit is chosen.
func (l *Lane) resultOf(j *job, i int, answers []chain.Answer) check.Result {
	in := &l.intake
	item, result := &in.items[i], in.checks[i].Result(answers)
	if result.Passed && !l.mayRestOn(&result) {
		result = check.Result{Failure: order.Failure{Reason: order.Undecided, Detail: oneEndpoint}}
	}
	if !result.Passed && result.Failure.Reason == order.Undecided && !result.Unfed && item.Spec.Call.Value.Gt(new(l.spare())) {
		result = check.Result{Failure: order.Failure{Detail: wire.Unaffordable}} // Nodes do not simulate it then.
	}
	if l.cfg.Policy.Carries(item.Spec) {
		result = check.Result{Failure: order.Failure{Reason: order.Undecided, Detail: "this executor's file sends it through the guard, and the leader's does not"}}
	}
	if result.Passed && !l.followsPrerequisite(item, in.active.Work, j) {
		result = check.Result{Failure: order.Failure{Reason: order.Undecided, Detail: "the checked block is not known to be on the branch on which its prerequisite succeeded"}}
	}
	if lack := l.awaitsCode(item.Spec, &result, answers); lack != nil {
		result = *lack
	}
	result = in.lasting[i].Amend(result, answers)
	if at := in.limitTests[i]; result.Passed && at >= 0 && answers[at].Limit == chain.OutOfGas {
		l.testLimitsUntil = l.now + limitsTestedFor
		result = check.Unfit(&answers[at], "its gas_limit is too low for any transaction with its data: %s", answers[at].Detail)
	}
	return result
}
