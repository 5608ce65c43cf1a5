package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/subject"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// WatchToken returns the name under which a watch submits and cancels. No token's name has a space.
func WatchToken(name string) string { return "watch " + name }

// RunOf returns the watch and the subject whose run an order is. The name is empty for any other, such as a client's from before watches.
func (l *Ledger) RunOf(o *order.Order) (name string, s order.Subject) {
	if name, s = order.RunOf(o.Spec.Key); name == "" || o.SubmittedBy != WatchToken(name) {
		return "", ""
	}
	return name, s
}

// isOwed reports whether an order is no run, or is on the terms of its subject's last answer.
func (l *Ledger) isOwed(o *order.Order) bool {
	name, s := l.RunOf(o)
	if name == "" {
		return true
	}
	w := l.Watch(name)
	return w != nil && w.Subject(s) != nil && w.Subject(s).Arms(o, w.Generation)
}

// RunsIn returns the runs that the call in a slot could still make.
func (l *Ledger) RunsIn(slot *order.Order) (runs []*order.Order) {
	if !l.HasWatches() {
		return nil
	}
	orders := []*order.Order{slot}
	if slot.IsCarrier() {
		orders = slices.DeleteFunc(l.members(slot), func(o *order.Order) bool { return !isOpenIn(o, slot.ID) })
	}
	return slices.DeleteFunc(orders, func(o *order.Order) bool {
		name, _ := l.RunOf(o)
		return name == "" || o.Ended() || succeeded(o)
	})
}

// runsAreOwed reports whether the call in a slot may be signed again. It stops the try of each run there that the resolver has since
// owed on other terms, or not at all, so that the slot gets a no-op in place of the fee bump that would have had it mined.
func (l *Ledger) runsAreOwed(slot *order.Order) bool {
	unowed := slices.DeleteFunc(l.RunsIn(slot), l.isOwed)
	for _, o := range unowed {
		if l.IsDisowned(o) || l.version < subject.KeepsRunsFrom && l.disownedIn(o) != (order.BlockRef{}) {
			l.legally(func() { l.stopDisowned(l.order(o.ID)) })
		}
	}
	return len(unowed) == 0
}

func (l *Ledger) stopDisowned(o *order.Order) {
	name, s := l.RunOf(o)
	w := l.Watch(name)
	if !subject.IsWithdrawable(o, l.World(o.Spec.ChainID)) {
		l.stop(o, l.whyUnowed(w.Subject(s), "its call needed a fee bump, and its watch's resolver no longer owes it on those terms"))
	} else if l.withdraw(o) {
		l.putSubject(w, s, w.Subject(s).AfterWithdrawal(l.now))
	}
}

// withdraw gives a no-op to each carrier that could make a run's call, and reports whether there was any.
func (l *Ledger) withdraw(o *order.Order) bool {
	carriers := subject.UnstoppedCarriers(o, l.World(o.Spec.ChainID))
	for _, carrier := range carriers {
		l.stopUnmined(carrier, carrierStopped)
	}
	return len(carriers) > 0
}

// whyUnowed returns a run's cancellation. record may be nil.
func (l *Ledger) whyUnowed(record *subject.Record, detail string) *order.Failure {
	if l.version >= subject.KeepsRunsFrom && record != nil && record.State == order.Invalid {
		detail = "the order that its watch's resolver now owes is refused: " + record.Detail
	}
	return &order.Failure{Reason: order.Cancelled, Detail: detail}
}

// disownedIn returns the block since which a run's resolver has answered otherwise than with its terms, or zero. One that has no answer has not.
func (l *Ledger) disownedIn(o *order.Order) order.BlockRef {
	name, s := l.RunOf(o)
	if w := l.Watch(name); w != nil && w.Subject(s) != nil {
		return w.Subject(s).DisownedIn(o.ID)
	}
	return order.BlockRef{}
}

// IsDisowned reports whether a block of the followed chain has disowned a run. One that a reorg took away may only have shown the run's own trade.
func (l *Ledger) IsDisowned(o *order.Order) bool {
	block, world := l.disownedIn(o), l.World(o.Spec.ChainID)
	return block != order.BlockRef{} && block.Number <= world.Followed() && !world.Replaced(block)
}

// countLive follows an order into memory or out of it. Either version may be nil.
func (l *Ledger) countLive(old, fresh *order.Order) {
	if resident(old) == resident(fresh) {
		return
	}
	o, step := fresh, 1
	if resident(old) {
		o, step = old, -1
	}
	if name, _ := l.RunOf(o); name != "" {
		if l.watches.live[name] += step; l.watches.live[name] == 0 {
			delete(l.watches.live, name)
		}
	}
}

// chainWorld is the ledger as the subjects of one chain see it.
type chainWorld struct {
	*Ledger
	id uint64
}

func (w chainWorld) Run(id order.ID) *order.Order { return w.order(id) }

func (w chainWorld) Traded(spec *order.Spec) bool {
	return w.group(ocoGroup(spec)).Won || w.meta.LostCalls > 0 && len(w.lostCalls(wonKey(w.MarkSecret().Set(spec)))) > 0
}

func (w chainWorld) Replaced(ref order.BlockRef) bool {
	c := w.chains[w.id]
	return c != nil && c.block(ref.Number) != nil && c.block(ref.Number).Ref != ref
}

func (w chainWorld) Final(ref order.BlockRef) bool {
	c := w.chains[w.id]
	return c != nil && ref.Number <= c.Final
}

func (w chainWorld) Followed() uint64 {
	if c := w.chains[w.id]; c != nil {
		return c.Cursor.Number
	}
	return 0
}

func (w chainWorld) LedgerVersion() uint8 { return max(w.version, w.Version()) }

// World returns what the subjects of a chain are decided by.
func (l *Ledger) World(chainID uint64) subject.World { return chainWorld{l, chainID} }

// TakesAnswers returns the watch whose answers a report has, or nil if they do not count. None does in a recovery, which cannot yet say what has traded.
func (l *Ledger) TakesAnswers(report *wire.Resolved) *Watch {
	w, c := l.Watch(report.Watch), l.chains[report.ChainID]
	if w == nil || c == nil || w.Removing || w.Generation != report.Generation || w.Watch.ChainID != c.ID || c.Epoch != report.Epoch || l.Recovering() {
		return nil
	}
	return w
}

// IsAnswerFor reports whether an answer has the form that one of a watch's must have in this shard.
func (l *Ledger) IsAnswerFor(w *order.Watch, a *wire.Answer) bool {
	return w.Owns(a.Subject, l.shard, l.shards) && (a.Kind != wire.OwesOrder || a.Spec != nil && w.IsRunSpec(a.Subject, a.Version, a.Spec))
}

// Plan returns what an answer at a block calls for.
func (l *Ledger) Plan(w *Watch, at order.BlockRef, a *wire.Answer, now order.Time) subject.Plan {
	world := l.World(w.Watch.ChainID)
	return subject.Decide(w.Subject(a.Subject), subject.Occasion{
		Answer: *a, Generation: w.Generation, At: at, Now: now,
		AtLimit: l.LiveRuns(w.Watch.Name) >= w.Watch.MaxRuns, Tight: l.watches.subjects >= tightSubjects && world.LedgerVersion() < subject.KeepsRunsFrom,
	}, world)
}

// Suppose returns what an answer would make of its subject under a definition, and whether that would then trade again, though it is done.
// An invalid order counts like any other, since a reload may allow it.
func (l *Ledger) Suppose(to *order.Watch, a *wire.Answer, now order.Time) (would *subject.Record, tradesAgain bool) {
	var was *subject.Record
	w := l.Watch(to.Name)
	if w != nil {
		was = w.Subject(a.Subject)
	}
	world := l.World(to.ChainID)
	would = subject.Decide(was, subject.Occasion{Answer: *a, Now: now}, world).Record
	if a.Kind != wire.OwesOrder && a.Kind != wire.OwesInvalid {
		return would, false
	}
	if would.State == order.Invalid && world.Traded(to.RunSpec(a.Subject, a.Version, new(order.Spec))) {
		would.State = order.Traded
	}
	if w == nil && would.State != order.Traded { // A removal forgets the subjects, and keeps their runs.
		last := l.Order(order.RunKey(to.Name, a.Subject, l.LastRun(to.Name, a.Subject, 0)))
		return would, last != nil && succeeded(last)
	}
	if was == nil || would.State == order.Traded {
		return would, false
	}
	last := l.Order(order.RunKey(to.Name, a.Subject, was.Runs))
	mayHideTrade := was.RunOf(was.Version) != nil || was.State == order.Invalid || was.State == order.Unresolved
	isDone := was.State == order.Closed || mayHideTrade && was.Version != a.Version
	return would, was.State == order.Traded || isDone && last != nil && succeeded(last)
}

// LastRun returns the number of a subject's newest run, which is later than the known one if the subject has been forgotten. It looks a page ahead.
func (l *Ledger) LastRun(name string, s order.Subject, known uint64) uint64 {
	last := known
	for last < known+MaxPage && l.Order(order.RunKey(name, s, last+1)) != nil {
		last++
	}
	return last
}

// resolved takes a follower's answers, and moves the cursor with them.
func (l *Ledger) resolved(report *wire.Resolved) {
	w := l.TakesAnswers(report)
	if w == nil {
		return
	}
	l.by = WatchToken(report.Watch)
	for i := range report.Answers {
		if a := &report.Answers[i]; l.IsAnswerFor(w.Watch, a) {
			l.legally(func() { l.takeAnswer(w, report.At, a) })
		}
	}
	if report.Next > w.Next {
		w.Next = report.Next
		l.putWatch(w)
	}
}

func (l *Ledger) takeAnswer(w *Watch, at order.BlockRef, a *wire.Answer) {
	was, plan := w.Subject(a.Subject), l.Plan(w, at, a, l.now)
	switch {
	case !plan.Changes(was):
		return
	case was == nil && l.watches.subjects >= maxSubjects && !l.makeRoom(w, plan.Record):
		l.countDropped(w, plan.Record)
		return
	}
	for _, o := range plan.Cancel {
		l.stop(o, l.whyUnowed(plan.Record, "its watch's resolver no longer owes it"))
	}
	for _, o := range plan.Withdraw {
		l.withdraw(o)
	}
	if plan.Action != subject.None {
		submission := Submission{Spec: l.runSpec(w, &plan, at, a)}
		if a.NoRoom {
			submission.Refusal = wire.Overloaded
		}
		status := l.submit(submission).Status
		plan.Submitted(status, l.Order(submission.Spec.Key))
	}
	l.putSubject(w, a.Subject, plan.Record)
}

// runSpec returns what a plan submits. No check of it may be older than its answer.
func (l *Ledger) runSpec(w *Watch, plan *subject.Plan, at order.BlockRef, a *wire.Answer) *order.Spec {
	spec := *a.Spec
	spec.MinBlock = at.Number
	if l.version >= subject.KeepsRunsFrom && spec.Guarded {
		spec.RetryReverts = subject.GuardedRetries
	}
	if o := plan.Run; o != nil {
		spec.Key, spec.Revision = o.Spec.Key, max(o.NewestSpec().Revision, o.RefusedSoFar().Revision)+1
		return &spec
	}
	// A subject that was forgotten, or a lost history, may have used the next numbers.
	for {
		plan.Record.Runs++
		spec.Key = order.RunKey(w.Watch.Name, a.Subject, plan.Record.Runs)
		switch o := l.Order(spec.Key); {
		case o == nil && !l.HasLostCalls(spec.Key):
			return &spec
		case o != nil && o.SubmittedBy == l.by && o.Spec.ChainID == spec.ChainID:
			plan.Inherit(o, l.World(spec.ChainID))
		}
	}
}

// freeVersion takes an order whose success a final block's reorg has undone for good. If it is a run, no client can send it again, so its
// version may have another. A try whose slot is not final could still run, and the set then stays won.
func (l *Ledger) freeVersion(o *order.Order) {
	name, _ := l.RunOf(o)
	mayRun := findTry(o, func(t *order.Try) bool { return !l.isSettled(t.Slot) }) >= 0
	if l.version >= subject.KeepsRunsFrom && name != "" && o.Void == nil && o.Adoption == nil && !mayRun {
		l.putGroup(ocoGroup(o.Spec), group{})
	}
}

// keepFired edits a fired run's revision, so that it keeps its place in the queue, where its check reads its new trigger. Such a run
// is resolved again before it is signed, so one whose terms change in every block, as with interest, would otherwise rest and fire for ever.
func (l *Ledger) keepFired(saved, fresh *order.Order) {
	if name, _ := l.RunOf(saved); name != "" && saved.State == order.Queued && saved.Spec.Trigger != nil && resting(fresh) {
		fresh.State, fresh.MinBlock = order.Queued, max(fresh.MinBlock, saved.MinBlock)
	}
}
