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

// Why a suspension is not set or lifted.
var (
	ErrNoSuspension       = errors.New("there is no suspension of that name")
	errSuspensionExists   = errors.New("a suspension of that name covers other orders, or is being lifted")
	errSuspensionReplaced = errors.New("that suspension was set after this request was made, and stays")
	errBeingCancelled     = errors.New("that suspension has been lifted already, and its orders are being cancelled")
	errManySuspensions    = errors.New("the shard has as many suspensions as it may")
	// ErrLiftedSince is for a request whose position is not the shard's.
	ErrLiftedSince = errors.New("a suspension has been lifted since the position of this request")
	// ErrSuspensionTooEarly is for a leader, which proposes none before their version.
	ErrSuspensionTooEarly = errors.New("suspensions need version 8, which `kestrel upgrade` raises the cluster to")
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
	s.Since = s.SetIn
	for _, other := range l.meta.Suspensions {
		if other.ChainID == s.ChainID {
			s.Since = other.Since
		}
	}
	l.putSuspension(len(l.meta.Suspensions), &s)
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
	at := l.findSuspension(lift.Name)
	if at < 0 {
		return ErrNoSuspension
	}
	switch s := *l.meta.Suspensions[at]; {
	case s.SetIn != lift.SetIn:
		return errSuspensionReplaced
	case s.LiftedBy != "" && !lift.Cancel:
		return errBeingCancelled
	case s.LiftedBy != "":
	case lift.Cancel:
		s.LiftedBy, s.Next, s.Last = cmp.Or(l.by, "an operator"), 1, l.meta.LastOrder
		l.putSuspension(at, &s)
	default:
		l.putSuspension(at)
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
	why := &order.Failure{Reason: order.Cancelled, Detail: "it would have gone during the suspension " + s.Name}
	l.by = s.LiftedBy
	done := l.sweepUnsigned(&s.Next, s.Last, &left, func(o *order.Order) {
		if s.HasStopped(o) {
			l.legally(func() { l.cancelFor(o.Spec.Key, why) })
		}
	})
	if done {
		l.putSuspension(at)
	} else {
		l.putSuspension(at, &s)
	}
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
	if old.Rehearsal == nil || old.Rehearsal.PassedIn == 0 {
		return nil
	}
	kept := *old.Rehearsal
	kept.FailedIn = 0
	return &kept
}
