package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A store that has gone back in time has lost a stretch of history: orders, cancellations and
// signatures. Until its recovery ends, it signs no call and says of no unsigned order that it has not
// run. The recovery ends once no lost signature can be mined any more (recovery_fence.go), and every one that
// was mined is accounted for: by its mark (recovery_ran.go), or else by an operator (outside_adopt.go). It leaves every chain paused, since
// no client can replay what an operator set in the lost history.

// byRecovery stands for the token in the record of what a recovery did by itself.
const byRecovery = "the recovery"

// firstEventAfter numbers a generation's events from its time, with room for 1,024 in each millisecond,
// so that no cursor of a lost history points into them.
func firstEventAfter(last, milliseconds uint64) uint64 {
	const perMillisecond, gap = 1 << 10, 1 << 40
	floor := milliseconds * perMillisecond
	if floor <= last { // This clock is behind, or an earlier one was ahead.
		return last + gap + floor%gap
	}
	return floor
}

// BeginRecovery returns the operation that starts a recovery. now is the wall clock. servedSince is
// when the store began to serve its old state, or zero if it has not.
func BeginRecovery(cause string, now, servedSince order.Time) Op {
	generation := uint64(max(now.Std().UnixMilli(), 0))
	return Op{Recover: &wire.Recover{Begin: &wire.Rollback{Cause: cause, Generation: generation, ServedSince: servedSince}}}
}

// Recovering reports whether the shard has gone back in time and has not resumed.
func (l *Ledger) Recovering() bool { return l.recovery.Active }

// Lost reports whether a commit is of the history that the last rollback lost, and so newer than the state that was kept.
// After a restore, the entry that begins the recovery counts towards the last term that was kept, so Lacks alone would miss that index.
func (l *Ledger) Lost(c *wire.Commit) bool {
	r := &l.recovery
	return r.KeptGeneration <= c.Generation && c.Generation < l.Generation() && (c.Index >= r.BeganIn || l.Lacks(c.TermID, c.Index))
}

// Generation rises with each rollback. It is zero before the first.
func (l *Ledger) Generation() uint64 { return l.recovery.Rollback.Generation }

// EventFloor returns the number that this generation's first event follows. A lower cursor is void.
func (l *Ledger) EventFloor() uint64 { return l.recovery.EventFloor }

// NewestOrder returns when the last order that a client submitted was accepted, or zero.
func (l *Ledger) NewestOrder() order.Time {
	for id := l.meta.LastOrder; id > 0; id-- {
		// A recovery makes orders of its own, for its no-ops and for keys that it has only heard of.
		if o := l.order(id); !o.FillsFence() && !o.IsCarrier() && !o.CancelledInAdvance() && (o.Adoption == nil || o.AcceptedAt != o.EndedAt) {
			return o.AcceptedAt
		}
	}
	return 0
}

// takeStep applies one step. The leader adds where the recovery stands.
func (l *Ledger) takeStep(step *wire.Recover) *wire.Recovery {
	out := new(wire.Recovery)
	if !l.legally(func() { l.moveRecovery(step, out) }) {
		out.Refused = ErrIllegal.Error()
	}
	var others rivals
	for _, a := range step.Adopt {
		resolution := wire.Resolution{Refused: ErrIllegal.Error()}
		l.legally(func() { resolution = l.adopt(a, step.By, &others) })
		out.Resolutions = append(out.Resolutions, resolution)
	}
	l.dropAdoptedElsewhere(step.AdoptedElsewhere)
	l.reserve(step.Reserve, true)
	l.reserve(step.Unreserve, false)
	for _, hash := range step.Dismiss {
		out.Resolutions = append(out.Resolutions, l.dismiss(hash))
	}
	return out
}

func (l *Ledger) moveRecovery(step *wire.Recover, out *wire.Recovery) {
	switch {
	case !l.passPosition(step.At):
		out.Refused = l.refuseLate(step)
	case step.Begin != nil:
		l.beginRecovery(*step.Begin, l.sharedUntil(step.Lost))
		if step.Lost != nil {
			l.noteLost(step.Lost)
		}
	case step.Lost != nil:
		l.noteLost(step.Lost)
	case step.Neighbour != nil:
		l.hearNeighbour(step.Neighbour)
	case step.Heard != nil:
		l.noteHeard(step)
	case (step.Fence || step.Resume) && !l.Recovering(): // A repeat, or another shard's trouble.
	case step.Fence:
		l.startFences(step.Lanes)
	case step.Resume:
		out.Refused = l.resume(step)
	case step.Release != nil:
		if out.Released = l.Held(*step.Release); out.Released > 0 {
			l.startSweep(releasing, *step.Release)
		}
	}
}

func (l *Ledger) position() wire.RecoveryPosition {
	return wire.RecoveryPosition{Generation: l.Generation(), Steps: l.recovery.Steps}
}

// passPosition reports whether a step counts, and if so lets no other try of it count.
func (l *Ledger) passPosition(at *wire.RecoveryPosition) bool {
	if at == nil || l.version < 5 {
		return true
	}
	counts := *at == l.position()
	if counts && l.Generation() != 0 { // Before the first recovery only its beginning can act, and that moves the position.
		l.recovery.Steps++
	}
	return counts
}

// MovedOn refuses a step whose position has passed.
const MovedOn = "the recovery has moved on since this request was made, so it did nothing"

// refuseLate answers a step that does not count. Another try of it may have done what it asks for, or been refused.
func (l *Ledger) refuseLate(step *wire.Recover) string {
	switch {
	case step.Resume && l.Recovering():
		return cmp.Or(l.barToResume(step), MovedOn)
	case step.Begin != nil && !l.Recovering(), step.Release != nil && l.Held(*step.Release) > 0:
		return MovedOn
	}
	return ""
}

// beginRecovery starts afresh even during a recovery, which the lost history may have ended.
func (l *Ledger) beginRecovery(rollback wire.Rollback, sharedUntil order.Time) {
	r := &l.recovery
	floor := firstEventAfter(l.meta.LastEvent, rollback.Generation)
	rollback.Generation = max(rollback.Generation, l.Generation()+1)
	if r.Active && r.Rollback.ServedSince != 0 {
		rollback.ServedSince = r.Rollback.ServedSince
	}
	started := r.Started // A lane that started during a recovery has still missed what came before.
	for _, c := range l.sortedChains() {
		c.LostHistory, c.CaughtUp, c.Interrupted = none, false, false
		for _, ln := range c.lanes {
			ln.Fence = 0
			if r.Active {
				continue
			}
			if ln.Halts.Proved.Kind != usedByLost {
				l.keepHalted(ln, cmp.Or(ln.Foreign, ln.Halts.Proved))
			}
			if l.startedBefore(ln, &rollback) {
				started = append(started, ln.ID)
			}
		}
	}
	if l.sweeping(endingDoubt) || !r.Active && l.version >= 5 {
		r.dropClaims()
	}
	unfinished := r.recoveryRecord
	r.recoveryRecord = recoveryRecord{
		Rollback: rollback, Active: true, BeganAt: l.now,
		EventFloor: floor, Started: started, Overflowed: r.Overflowed, Unseen: r.Unseen,
	}
	if newest := l.order(l.meta.LastOrder); newest != nil && rollback.ServedSince == 0 {
		r.KnownUntil = newest.AcceptedAt
	}
	if rollback.ServedSince != 0 {
		r.KnownUntil = sharedUntil
	}
	r.Since8 = l.version >= newTermsFrom && (!unfinished.Active || unfinished.Since8)
	l.recallEarlierLosses(&unfinished)
	r.KeptGeneration, r.BeganIn = unfinished.KeptGeneration, unfinished.BeganIn
	if !unfinished.Active && l.version >= 5 {
		r.KeptGeneration, r.BeganIn = unfinished.Rollback.Generation, l.meta.Applied
	}
	if unfinished.Active {
		r.NewestLost, r.Forgot = unfinished.NewestLost, unfinished.Forgot
	}
	l.meta.LastEvent, l.events, l.minutes.events = r.EventFloor, eventLog{taken: r.EventFloor}, nil
	if l.version >= 6 {
		l.noteKeptSlots()
	}
	l.startSweep(holding, "")
	l.haltForRecovery(true)
}

// startedBefore reports whether a lane is known to have started before the store went back. A store that has served its
// old state may have started it anew, past the transactions that were lost.
func (l *Ledger) startedBefore(ln *lane, rollback *wire.Rollback) bool {
	return ln.Started && (l.version < 5 || rollback.ServedSince == 0 || slices.Contains(rollback.Starts, order.Slot{Lane: ln.ID, Nonce: ln.First}))
}

// readFromStart reports whether a recovery reads a lane from where the lost history started it.
func (l *Ledger) readFromStart(ln *order.Lane) bool {
	startedAlike := ln.Started && slices.Contains(l.recovery.NewestLost.Starts, order.Slot{Lane: ln.ID, Nonce: ln.First})
	return slices.Contains(l.recovery.Started, ln.ID) || startedAlike && max(l.version, l.Version()) >= 6
}

// Starts returns what witnesses must remember for startedBefore and LostLanes. A store of an older version could not check a commit that has any.
func (l *Ledger) Starts() (starts []order.Slot) {
	for _, ln := range l.Lanes() {
		if l.Version() >= 5 && (!l.Recovering() || l.readFromStart(ln)) {
			starts = append(starts, order.Slot{Lane: ln.ID, Nonce: ln.First})
		}
	}
	for _, id := range l.LostLanes() { // The next rollback must hear of them too. Nonce zero vouches for no later start.
		if l.Recovering() && !slices.ContainsFunc(starts, func(start order.Slot) bool { return start.Lane == id }) {
			starts = append(starts, order.Slot{Lane: id})
		}
	}
	return starts
}

// progress says where the recovery stands, but for its held orders.
func (l *Ledger) progress(configured []wire.LaneWindow) wire.Recovery {
	r := &l.recovery
	view := wire.Recovery{Active: r.Active, Outside: l.outsideCount(), Next: wire.StepNone}
	if view.Outside > 0 {
		view.Next = wire.StepAdopt
	}
	if l.Version() >= 5 {
		view.At = new(l.position())
	}
	if !r.Active {
		return view
	}
	if view.Outside -= len(l.usedSinceLeaving(configured)); view.Outside == 0 {
		view.Next = wire.StepNone
	}
	view.Generation, view.Marked, view.LastLossAfter = l.Generation(), r.Marked, r.LastLossAfter
	view.Cause, view.BeganAt, view.KnownUntil, view.Next = r.Rollback.Cause, r.BeganAt, r.KnownUntil, min(view.Next, wire.StepResume)
	if l.sweeping(holding) || l.awaitsMarked() {
		view.Next = min(view.Next, wire.StepSettle)
	}
	for _, ln := range l.Lanes() {
		lane, next := l.fenceProgress(ln, configured)
		view.Lanes, view.Next = append(view.Lanes, lane), min(view.Next, next)
	}
	return view
}

// Recovery says where the recovery stands. configured are the lanes that can sign.
func (l *Ledger) Recovery(configured []wire.LaneWindow) *wire.Recovery {
	view := l.progress(configured)
	for _, c := range l.sortedChains() {
		if view.Active {
			break
		}
		if c.Suspicion != none && c.Halts.standing() != none {
			view.Doubt = cmp.Or(view.Doubt, c.Suspicion.String())
		}
		if !slices.ContainsFunc(configured, func(w wire.LaneWindow) bool { return w.Lane.ChainID == c.ID }) {
			continue
		}
		if c.isInRestart() {
			view.Uncompared = cmp.Or(view.Uncompared, c.ID)
		}
		if c.Mode == order.Paused && l.Generation() != 0 {
			view.Paused = append(view.Paused, c.ID)
		}
	}
	if l.Generation() == 0 {
		return &view
	}
	if view.Held = l.Held(""); view.Held > 0 {
		view.Next = min(view.Next, wire.StepRelease)
	}
	return &view
}

// NewestLost returns the newest lost commit that a witness has told of, which may be empty. The caller must not change it.
func (l *Ledger) NewestLost() *wire.Commit { return &l.recovery.NewestLost }

// LostLanes returns the lanes that the newest lost commit is known to have had.
func (l *Ledger) LostLanes() (ids []order.LaneID) {
	for _, start := range l.recovery.NewestLost.Starts {
		ids = append(ids, start.Lane)
	}
	return ids
}

// noteLost keeps a newer commit of the lost history, since witnesses forget it with the next that they are shown.
func (l *Ledger) noteLost(commit *wire.Commit) {
	switch {
	case l.version < 5 || !l.Recovering():
	case l.version == 5:
		l.restrainAsLost(commit)
	default:
		l.recovery.NewestLost = *commit
	}
}
