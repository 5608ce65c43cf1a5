package ledger

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A suspension is a rule that each try must pass as it is journaled, so setting one changes no order. See journal/suspensions.md.

const maxSuspensions = 64

// liftsKept is how many lifts are remembered.
const liftsKept = 64

// Why a suspension is not set or lifted.
var (
	ErrNoSuspension       = errors.New("there is no suspension of that name")
	errSuspensionExists   = errors.New("a suspension of that name covers other orders, or is being lifted")
	errSuspensionReplaced = errors.New("the request names another setting of that suspension, so this one stays: list it, and lift it again")
	errBeingCancelled     = errors.New("that suspension has been lifted already, and its orders are being cancelled")
	errWasReleased        = errors.New("another request has lifted that suspension meanwhile and released its orders, so this one cancelled nothing")
	errWasCancelled       = errors.New("another request has lifted that suspension meanwhile and cancelled its orders, so this one released nothing")
	errLongLifted         = errors.New("that suspension has gone, so this request cancelled nothing, and whether an earlier one did is not known")
	errLiftInRecovery     = errors.New("the shard is recovering, and may lack orders that were due: lift it once the recovery has ended and the clients have replayed theirs")
	errManySuspensions    = errors.New("the shard has as many suspensions as it may")
	// ErrLiftedSince is for a request whose position is not the shard's.
	ErrLiftedSince = errors.New("a suspension has been lifted since the position of this request")
	// ErrSuspensionTooEarly is for a leader, which proposes none before their version.
	ErrSuspensionTooEarly = errors.New("suspensions need version 8, which `kestrel upgrade` raises the cluster to")
	// ErrCancelTooEarly is likewise for a lift that cancels.
	ErrCancelTooEarly = errors.New("a lift that cancels needs version 9, which `kestrel upgrade` raises the cluster to")
)

// Suspensions returns those in force, oldest first. Any goroutine may read the list, which is never changed.
func (l *Ledger) Suspensions() []*order.Suspension { return l.meta.Suspensions }

// NewestCovering returns the last of some suspensions that covers a spec, or nil.
func NewestCovering(suspensions []*order.Suspension, spec *order.Spec) *order.Suspension {
	for _, s := range slices.Backward(suspensions) {
		if s.Covers(spec) {
			return s
		}
	}
	return nil
}

// SuspensionOf returns the newest suspension that covers a spec, or nil.
func (l *Ledger) SuspensionOf(spec *order.Spec) *order.Suspension {
	return NewestCovering(l.meta.Suspensions, spec)
}

func (l *Ledger) findSuspension(name string) int {
	return slices.IndexFunc(l.meta.Suspensions, func(s *order.Suspension) bool { return s.Name == name })
}

// putSuspension replaces the one at a place, which may be past the last, with another or with none.
func (l *Ledger) putSuspension(at int, with ...*order.Suspension) {
	all := l.meta.Suspensions
	l.meta.Suspensions = slices.Concat(all[:at], with, all[min(at+1, len(all)):])
	l.sumAlso("", uint64(at), uint64(len(l.meta.Suspensions)))
}

func (l *Ledger) suspend(asked *order.Suspension) error {
	switch at := l.findSuspension(asked.Name); {
	case l.version < order.SuspensionsFrom:
		return ErrSuspensionTooEarly
	case asked.Fault() != nil:
		return asked.Fault()
	case at >= 0 && l.meta.Suspensions[at].CoversAs(asked) && l.meta.Suspensions[at].LiftedBy == "":
		return nil
	case at >= 0:
		return errSuspensionExists
	case len(l.meta.Suspensions) >= maxSuspensions:
		return errManySuspensions
	case asked.At != nil && *asked.At != l.meta.LiftedIn:
		return ErrLiftedSince
	}
	s := *asked
	s.Set, s.SetIn, s.LiftedBy, s.At = order.Change{By: l.by, At: l.now}, l.meta.Applied, "", nil
	s.Since, s.LiftedIn, s.UnmarkedFrom, s.UnmarkedTo = s.SetIn, 0, 0, 0
	for _, other := range l.meta.Suspensions {
		if other.ChainID == s.ChainID {
			s.Since, s.UnmarkedFrom, s.UnmarkedTo = other.Since, other.UnmarkedFrom, other.UnmarkedTo
		}
	}
	l.putSuspension(len(l.meta.Suspensions), &s)
	l.readIdle(&s)
	return nil
}

// LiftedIn returns the position at which a suspension can be set.
func (l *Ledger) LiftedIn() uint64 { return l.meta.LiftedIn }

// lift moves the position even if it finds nothing, since the request that sets the suspension may yet come.
func (l *Ledger) lift(lift *wire.Lift) error {
	if l.version >= order.SuspensionsFrom {
		l.meta.LiftedIn = l.meta.Applied
		l.sumAlso("", l.meta.LiftedIn)
	}
	at, marks := l.findSuspension(lift.Name), l.version >= order.MarksDueFrom
	earlier := slices.IndexFunc(l.meta.Lifts, func(made wire.Lift) bool { return made.Name == lift.Name && made.SetIn == lift.SetIn })
	switch {
	case earlier >= 0 && l.meta.Lifts[earlier].Cancel == lift.Cancel:
		return nil
	case earlier >= 0 && lift.Cancel:
		return errWasReleased
	case earlier >= 0:
		return errWasCancelled
	case at < 0 && marks && lift.Cancel && lift.SetIn != 0:
		return errLongLifted
	case at < 0:
		return ErrNoSuspension
	}
	switch s := *l.meta.Suspensions[at]; {
	case s.SetIn != lift.SetIn:
		return errSuspensionReplaced
	case s.LiftedBy != "" && !lift.Cancel:
		return errBeingCancelled
	case s.LiftedBy != "":
	case lift.Cancel && marks && l.Recovering():
		return errLiftInRecovery
	case lift.Cancel:
		s.LiftedBy, s.Next, s.Last = cmp.Or(l.by, "an operator"), 1, l.meta.LastOrder
		if marks {
			s.LiftedIn = l.meta.Applied
			l.noteLastTries(&s)
		}
		l.putSuspension(at, &s)
	default:
		l.putSuspension(at)
	}
	if lifts := l.meta.Lifts; marks {
		l.meta.Lifts = slices.Concat(lifts[max(len(lifts)+1-liftsKept, 0):], []wire.Lift{*lift})
	}
	return nil
}

func (l *Ledger) firstLifted() int {
	return slices.IndexFunc(l.meta.Suspensions, func(s *order.Suspension) bool { return s.LiftedBy != "" })
}

// keepLifting ends every command. A suspension stays in force until the last of the orders that it has stopped is cancelled.
func (l *Ledger) keepLifting() {
	at := l.firstLifted()
	if at < 0 {
		return
	}
	s, left := *l.meta.Suspensions[at], sweptPerApply
	l.by = s.LiftedBy
	if l.sweepUnsigned(&s.Next, s.Last, &left, func(o *order.Order) { l.legally(func() { l.cancelIfStopped(&s, o) }) }) {
		l.putSuspension(at)
	} else {
		l.putSuspension(at, &s)
	}
}

func (l *Ledger) cancelIfStopped(s *order.Suspension, o *order.Order) {
	switch {
	case l.version < order.MarksDueFrom && cancels8(s, o):
		l.cancelFor(o.Spec.Key, &order.Failure{Reason: order.Cancelled, Detail: "it would have gone during the suspension " + s.Name})
	case l.version >= order.MarksDueFrom && s.Cancels(o, l.now):
		l.cancelFor(o.Spec.Key, dueDuring(s))
	}
}

func dueDuring(s *order.Suspension) *order.Failure {
	return &order.Failure{Reason: order.Cancelled, Detail: "it was due during the suspension " + s.Name}
}

// noteLastTries is a lift's part for the orders that are signed. Those in blocks are not in memory, so each is judged once its try has come to nothing.
func (l *Ledger) noteLastTries(s *order.Suspension) {
	unforgotten := func(next order.Slot) bool {
		_, ln := l.lane(next.Lane)
		return ln != nil && ln.Base < next.Nonce
	}
	last := lastTries{Lifted: s}
	if c := l.chains[s.ChainID]; c != nil {
		for _, ln := range c.lanes {
			last.Next = append(last.Next, order.Slot{Lane: ln.ID, Nonce: ln.Next})
		}
	}
	l.meta.LastTries = append(slices.DeleteFunc(slices.Clone(l.meta.LastTries), func(earlier lastTries) bool {
		return earlier.Lifted.CoversAs(s) || !slices.ContainsFunc(earlier.Next, unforgotten)
	}), last)
}

// liftAfter returns the suspension whose lift has made a slot an order's last, or nil.
func (l *Ledger) liftAfter(o *order.Order, slot order.Slot) *order.Suspension {
	for _, last := range l.meta.LastTries {
		signedBefore := slices.ContainsFunc(last.Next, func(next order.Slot) bool { return next.Lane == slot.Lane && slot.Nonce < next.Nonce })
		if signedBefore && isClients(o) && last.Lifted.MayCancel(o.Spec) && (!l.wasIdleIn(o, last.Lifted.LiftedIn) || last.Lifted.DueIn(o, l.now) != 0) {
			return last.Lifted
		}
	}
	return nil
}

// cancels8 is Suspension.Cancels for an entry of version 8, which spared an order that had only failed.
func cancels8(s *order.Suspension, o *order.Order) bool {
	return s.Covers(o.Spec) && (s.Passed(o) || o.State == order.Queued && !s.Failed(o)) && !order.IsRunKey(o.Spec.Key)
}

// meetLifts lets the lifts that have yet to reach a key's order take it now, before a revision can move it out of their reach.
func (l *Ledger) meetLifts(key string) {
	by := l.by
	for _, s := range l.meta.Suspensions {
		if s.LiftedIn == 0 {
			continue
		}
		if o := l.Order(key); o != nil && s.Next <= o.ID && o.ID <= s.Last {
			l.by = s.LiftedBy
			l.cancelIfStopped(s, o)
		}
	}
	l.by = by
}

// markDue edits an order's new version, so that it remembers having been due under a suspension. old may be nil.
func (l *Ledger) markDue(old, fresh *order.Order) {
	if len(l.meta.Suspensions) == 0 || l.version < order.MarksDueFrom || fresh.State > order.Queued {
		return
	}
	var dueIn uint64
	if old != nil {
		if s := l.SuspensionOf(old.Spec); s != nil && old.HasSlot() && !l.isIdle(old) { // Its try has come to nothing.
			dueIn = s.Since
		} else if s != nil {
			dueIn = s.DueIn(old, l.now)
		}
	}
	r := *cmp.Or(fresh.Rehearsal, &order.Rehearsal{})
	switch s := l.SuspensionOf(fresh.Spec); {
	case s == nil:
	case dueIn != 0:
		dueIn = max(dueIn, s.Since) // A revision may have changed its chain.
	case r.DueIn < s.Since && fresh.IsDue(l.now):
		dueIn = l.meta.Applied
	}
	if dueIn != 0 && dueIn != r.DueIn {
		r.DueIn, fresh.Rehearsal = dueIn, &r
		l.sumAlso("", dueIn)
	}
}

// dateUnmarked begins version 9. Under the suspensions that stand, only an order's story may show that it has been due.
func (l *Ledger) dateUnmarked() {
	for at, s := range l.meta.Suspensions {
		dated := *s
		dated.UnmarkedFrom, dated.UnmarkedTo = l.beganNoSoonerThan(s.Since), l.now
		l.putSuspension(at, &dated)
	}
}

// beganNoSoonerThan dates the entry that set a suspension. If another has replaced that one, only the earlier terms bound its time.
func (l *Ledger) beganNoSoonerThan(setIn uint64) order.Time {
	if at := slices.IndexFunc(l.meta.Suspensions, func(s *order.Suspension) bool { return s.SetIn == setIn }); at >= 0 {
		return l.meta.Suspensions[at].Set.At
	}
	return endOf(slices.DeleteFunc(slices.Clone(l.lineage.Terms), func(t term) bool { return t.Last >= setIn }))
}

// Unreported returns those of some ended orders that no report of a suspension can need.
func (l *Ledger) Unreported(orders []Archived) []Archived {
	if len(l.meta.Suspensions) == 0 {
		return orders
	}
	return slices.DeleteFunc(slices.Clone(orders), func(archived Archived) bool {
		o := l.order(archived.Order)
		// The chain's next suspension may cover it, and takes over its pass.
		return o != nil && !o.HasSlot() && slices.ContainsFunc(l.meta.Suspensions, func(s *order.Suspension) bool { return s.ChainID == o.Spec.ChainID && s.Passed(o) })
	})
}

// rehearse records the first pass of each suspended order's check, and its first failure. Neither changes what may become of the order.
func (l *Ledger) rehearse(findings []Rehearsed) {
	for _, found := range findings {
		o := l.order(found.Order)
		if o == nil || o.State != order.Queued || o.Spec.Revision != found.Revision || !l.IsNews(o, found.Passed) {
			continue
		}
		r := *cmp.Or(o.Rehearsal, &order.Rehearsal{})
		if found.Passed {
			r.PassedIn, r.PassedAt, r.Block = l.meta.Applied, l.now, found.Block
		} else {
			r.FailedIn = l.meta.Applied
		}
		l.legally(func() { l.update(o, func(o *order.Order) { o.Rehearsal = &r }) })
		l.sumAlso("", r.PassedIn, r.FailedIn)
	}
}

// IsNews reports whether an order is suspended, and a pass or a failure of its check would be recorded.
func (l *Ledger) IsNews(o *order.Order, passed bool) bool {
	s := l.SuspensionOf(o.Spec)
	return s != nil && !s.Passed(o) && (passed || !s.Failed(o))
}

// keptRehearsal returns what a revision keeps of an order's. The other keeper may have made the key's trade on its earlier terms.
func keptRehearsal(old *order.Order) *order.Rehearsal {
	if old.Rehearsal == nil || old.Rehearsal.PassedIn == 0 && old.Rehearsal.DueIn == 0 {
		return nil
	}
	kept := *old.Rehearsal
	kept.FailedIn = 0
	return &kept
}
