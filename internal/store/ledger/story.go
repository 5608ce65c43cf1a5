package ledger

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Whenever what an order waits for changes, the time since the last change joins its story. The ledger knows how long that was,
// and the leader may know why: see Op.Holdups.

// telling is what the operation that is being applied knows for the stories of its orders.
type telling struct {
	Holdups
	// ruled is the order whose failed check is being applied, and fired the reading that is.
	ruled order.ID
	fired *order.Firing
	// taking is the block whose receipts are, or nil.
	taking *wire.Block
	// explained, unless nil, replaces the story.
	explained *order.Story
}

// chapter is all that a story's next version depends on. The orders of one batch mostly have equal ones, and then share the result.
type chapter struct {
	from  order.Story
	until order.Time
	known order.Waits
	rest  order.Cause
}

type lastChapter struct {
	chapter
	result *order.Story
}

// keepsBlockFrom is the first version in which a story stays as it is when another try of the same block is shown.
const keepsBlockFrom = 9

// storyAfter returns the story of an order's new version.
func (l *Ledger) storyAfter(old, fresh *order.Order) *order.Story {
	t := &l.telling
	if t.explained != nil {
		return t.explained
	} else if old.Inclusion != nil && old.Inclusion == fresh.Inclusion {
		return old.Story
	}
	was, is := old.WaitsFor(), fresh.WaitsFor()
	moved := fresh.Inclusion != nil && (old.Inclusion == nil || old.Inclusion.Block != fresh.Inclusion.Block)
	switch {
	case old.Spec != fresh.Spec && !fresh.HasSlot() && len(fresh.Tries) == 0 && startsAnew(old.Spec, fresh.Spec):
		return nil
	case !moved && (was == is || (is == 0 || l.version >= keepsBlockFrom) && old.Inclusion != nil && fresh.Inclusion != nil):
		return old.Story
	}
	story, begun := old.StorySoFar()
	if !begun && t.fired != nil && old.LastCheck == nil && len(old.Tries) == 0 { // One that fired before version 8 gets none.
		return l.write(chapter{from: order.Story{DueAt: l.now, Fired: t.fired}, until: l.now, rest: was})
	} else if !begun {
		return nil
	}
	next := chapter{from: story, until: l.now, rest: was}
	var madeBy order.Time
	if next.from.Included = moved && fresh.Adoption == nil; next.from.Included {
		madeBy, next.from.Included = l.madeBy(fresh)
	}
	if next.from.Included && fresh.HasSlot() && madeBy >= fresh.Attempts[0].At { // An earlier timestamp is wrong.
		if next.until = min(l.now, madeBy); story.Until() > next.until { // It was given up after its block was made, or a later try has hidden that.
			next.from.Cut(next.until)
		}
	}
	switch was {
	case 0:
		if next.rest = order.ByReorg; fresh.Adoption != nil {
			next.until = 0
		}
	case order.BySigning:
		l.leaveQueue(&next, fresh)
	case order.ByBlock:
		next.known = During(t.Spells, old.Signer, story.Until(), next.until)
	case order.ByTrigger, order.ByFailingCheck:
		if t.UnreadTo != 0 && fresh.State == order.Queued {
			next.known = During([]Spell{{Cause: order.ByUnread, From: t.UnreadFrom, To: t.UnreadTo}}, common.Address{}, story.Until(), next.until)
		}
	default:
	}
	return l.write(next)
}

// startsAnew reports whether a revision has so little in common with an order that the order's story would mislead.
func startsAnew(old, revised *order.Spec) bool {
	return old.ChainID != revised.ChainID || (old.Trigger == nil) != (revised.Trigger == nil)
}

// leaveQueue takes the leader's timesheet of a queued order. It has given none unless it proposed that the order leave.
func (l *Ledger) leaveQueue(next *chapter, fresh *order.Order) {
	t := &l.telling
	switch {
	case t.ruled == fresh.ID:
		next.from.FailedChecks++
	case fresh.Inclusion != nil: // A try that it had given up was mined.
		next.rest = order.ByBlock
		return
	case fresh.State != order.Sent || fresh.Attempts[0].At != l.now:
		next.rest = order.ByUnknown
		return
	}
	for i := range t.Orders { // It is the first, or there is none, unless a ruling was passed over.
		if waited := &t.Orders[i]; waited.Order == fresh.ID {
			next.known, t.Orders = waited.Waits, t.Orders[i+1:]
			next.from.FailedChecks += waited.FailedChecks
			return
		}
	}
}

func (l *Ledger) write(next chapter) *order.Story {
	if last := &l.lastChapter; last.result == nil || last.chapter != next {
		story := next.from
		story.Extend(next.until, next.known, next.rest)
		*last = lastChapter{next, &story}
	}
	return l.lastChapter.result
}

// During returns how much of a time a lane's spells cover.
func During(spells []Spell, signer common.Address, from, to order.Time) order.Waits {
	if len(spells) == 0 {
		return ""
	}
	var t order.Tally
	for i := range spells {
		if s := &spells[i]; s.Signer == signer && s.Cause < order.Causes {
			t[s.Cause] += max(min(s.To, to).Sub(max(s.From, from)), 0)
		}
	}
	return t.Pack()
}

// LastReadFrom is the first version that tells an observation from a reading.
const LastReadFrom = 9

// LastRead returns when a chain's triggers were last read. Its time is zero if that is not known.
func (l *Ledger) LastRead(chainID uint64) LastRead {
	c := l.chains[chainID]
	return cmp.Or(c.LastRead, LastRead{c.ObservedAt, c.Cursor.Number})
}

// fireAs queues a stop that a reading has fired. The reading's block may be past the cursor, or before it.
func (l *Ledger) fireAs(o *order.Order, reading *wire.Reading, at, cursor uint64) {
	fired := order.Firing{Block: at - min(reading.Age, at), Value: reading.Value, Signed: o.Spec.Trigger.Signed, Revision: o.Spec.Revision}
	fired.Unread = max(l.telling.UnreadTo.Sub(max(l.telling.UnreadFrom, o.AcceptedAt)), 0).Milliseconds()
	if l.telling.fired = l.lastChapter.from.Fired; l.telling.fired == nil || *l.telling.fired != fired {
		l.telling.fired = new(fired)
	}
	l.update(o, func(o *order.Order) { o.State, o.MinBlock = order.Queued, cursor })
	l.telling.fired = nil
}

// madeBy returns the end of the second in which an order's block was made, if that is known. The block may be an earlier one than is being
// taken, since a member's earlier try shows only once its later one is over. One that is being taken may have no timestamp.
func (l *Ledger) madeBy(o *order.Order) (_ order.Time, known bool) {
	var timestamp uint64
	in := o.Inclusion.Block
	if b := l.telling.taking; b != nil && b.Ref == in {
		timestamp = b.Time
	} else if b := l.chain(o.Spec.ChainID).block(in.Number); b != nil && b.Ref == in && b.Reached != 0 {
		timestamp = b.Reached
	} else {
		return 0, false
	}
	return order.Time(timestamp+1) * order.Time(time.Second/time.Microsecond), true
}

// explainWaits takes the leader's timesheet of orders that have left the queue without its doing, as by their expiry.
func (l *Ledger) explainWaits(orders []Waited) {
	for _, waited := range orders {
		if o := l.order(waited.Order); o != nil && o.Story != nil {
			story := *o.Story
			story.Explain(waited.Waits)
			story.FailedChecks += waited.FailedChecks
			l.telling.explained = &story
			l.legally(func() { l.update(o, func(*order.Order) {}) })
		}
	}
}
