package ledger

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
)

// An ended order that the archive holds may shrink. It keeps its ID, its key and its end, so every index of names and every
// listing still leads to it. It loses its call, its tries and its rows of hashes and slots. See journal/retention.md.

// ShrinksFrom is the first version that shrinks orders.
const ShrinksFrom = 8

// carriersWaitFrom is the first in which a carrier shrinks only after its members, whose hashes and slots lead to it.
const carriersWaitFrom = 9

// ArchivedAs names the version of an ended order that an archive has. Like the checksum, it leaves words out.
func ArchivedAs(o *order.Order) Archived {
	paid, story := o.PaidBefore(), summand(nil)
	if o.Story != nil {
		story = story.text(string(o.Story.Waits)).numbers(uint64(o.Story.FailedChecks))
	}
	sum := story.order(o).orderSince4(o).numbers(uint64(len(o.Tries)), uint64(o.Told.Confirmed), uint64(o.Told.Failed)).numbers(paid[:]...)
	if in := o.Inclusion; in != nil {
		sum = sum.numbers(in.Fee[:]...).text(in.RevertData)
		if in.Unshared != nil {
			sum = sum.numbers(in.Unshared[:]...)
		}
		if in.UpdateFee != nil {
			sum = sum.numbers(in.UpdateFee[:]...)
		}
	}
	return Archived{Order: o.ID, Sum: xxhash.Sum64(sum)}
}

// IsShrinkable is false for the few orders whose detail some rule may read at any age.
func IsShrinkable(o *order.Order) bool {
	key := o.Spec.Key
	lined := o.Successor != "" || order.IsSuccessor(key) || amends(o).MayRearm
	unsettled := amends(o).Undone || o.HasUndoneTry() || o.HasOpenTry() || o.Revised != nil || o.Hold != 0 || o.LoneFrom != 0
	return o.Ended() && o.Shrunk == nil && o.Adoption == nil && o.Forgotten == nil && !o.FillsFence() && !order.IsTopUpKey(key) && !lined && !unsettled
}

// shrink returns how many orders it has shrunk. None does in a recovery, which may yet change any that has not run.
func (l *Ledger) shrink(op *Shrink) (count int) {
	if l.version < ShrinksFrom || op.Keep <= 0 || l.Recovering() {
		return 0
	}
	for run := range slices.Chunk(op.Orders, prefetch.Run) {
		ids := make([]order.ID, len(run))
		for i := range run {
			ids[i] = run[i].Order
		}
		l.fetch(ids)
		for _, archived := range run {
			if o := l.order(archived.Order); o != nil && IsShrinkable(o) && l.time.Earliest.Sub(o.EndedAt) >= op.Keep && ArchivedAs(o) == archived && !l.remembers(o) {
				l.shrinkOne(o)
				count++
			}
		}
	}
	l.sumAlso("shrink", uint64(count))
	return count
}

// remembers reports whether a reorg that the ledger could follow, a member or a watch may yet need an ended order.
func (l *Ledger) remembers(o *order.Order) bool {
	for try := range o.AllTries {
		if c, ln := l.lane(try.Slot.Lane); ln != nil && (try.Slot.Nonce >= ln.Base || c.Fork != 0 || slices.Contains(c.Unjudged, o.ID)) {
			return true
		}
	}
	if o.IsCarrier() && l.version >= carriersWaitFrom {
		members := membersOf(o)
		l.fetch(members)
		return slices.ContainsFunc(members, func(id order.ID) bool { return l.order(id).Shrunk == nil })
	}
	if name, s := l.RunOf(o); l.Watch(name) != nil {
		record := l.Watch(name).Subject(s)
		return record != nil && record.Lists(o.ID)
	}
	return false
}

func membersOf(carrier *order.Order) []order.ID {
	ids := make([]order.ID, len(carrier.Manifest.Members))
	for i := range ids {
		ids[i] = carrier.Manifest.Members[i].Order
	}
	return ids
}

// MayShrink returns a test for the orders of a saved state that ended before due. It leaves out most of those that the ledger would refuse.
func MayShrink(view Disk, due order.Time) func(*order.Order) bool {
	bases := map[order.LaneID]order.Nonce{}
	for _, value := range scanTable(view, tableLane) {
		var ln laneRecord
		mustDecode(value, &ln)
		bases[ln.ID] = ln.Base
	}
	alone := func(o *order.Order) bool {
		for try := range o.AllTries {
			if base, known := bases[try.Slot.Lane]; known && try.Slot.Nonce >= base {
				return false
			}
		}
		return o.EndedAt < due && IsShrinkable(o)
	}
	return func(o *order.Order) bool {
		stays := func(member *order.Order) bool { return member.Shrunk == nil && !alone(member) }
		return alone(o) && (!o.IsCarrier() || !slices.ContainsFunc(readOrders(view, membersOf(o)), stays))
	}
}

func (l *Ledger) shrinkOne(o *order.Order) {
	for try := range o.AllTries {
		if _, ln := l.lane(try.Slot.Lane); ln != nil {
			ln.ShrunkTo = max(ln.ShrunkTo, try.Slot.Nonce+1)
		}
		if try.Seat == nil {
			l.unlisted = append(l.unlisted, slotKey(try.Slot))
			for i := range try.Attempts {
				l.unlisted = append(l.unlisted, attemptKey(try.Attempts[i].Hash))
			}
		}
	}
	for hash := range unjournaledHashes(o) {
		l.unlisted = append(l.unlisted, attemptKey(hash))
	}
	left := decodeShrunk(o.ID, encodeShrunk(nil, o))
	l.orders.replace(o, left, l.checkpoints+1)
	// The checkpoint must take none of those rows to be on the disk, should an adoption follow.
	if v := &l.orders.versions[l.orders.byID.get(o.ID).version]; v.written != nil {
		v.written = &order.Order{Spec: left.Spec, State: v.written.State, Shrunk: left.Shrunk}
	}
	l.meta.Shrunk, l.meta.LastShrunk = l.meta.Shrunk+1, max(l.meta.LastShrunk, o.ID)
	l.countShrunk(o, 1)
}

func (l *Ledger) countShrunk(o *order.Order, more int) {
	day := ShrunkDay{Dawn: order.TimeOf(o.EndedAt.Std().Truncate(24 * time.Hour)), Carriers: o.IsCarrier(), Count: more}
	for i, known := range slices.Backward(l.meta.ShrunkDays) {
		if known.Dawn == day.Dawn && known.Carriers == day.Carriers {
			l.meta.ShrunkDays[i].Count += more
			return
		}
	}
	l.meta.ShrunkDays = append(l.meta.ShrunkDays, day)
}

// ShrunkDays returns those of a saved state.
func ShrunkDays(view Disk) []ShrunkDay { return readMeta(view).ShrunkDays }

// isRepeatOf reports whether a spec of the same revision says what a shrunk order did.
func (l *Ledger) isRepeatOf(saved *order.Order, spec *order.Spec) bool {
	if spec.NoRearm && saved.ID <= l.meta.LastBefore6 { // That was not saved then.
		without := *spec
		if without.NoRearm = false; without.Content() == saved.Shrunk.Content {
			return true
		}
	}
	return spec.Content() == saved.Shrunk.Content
}

// ShrunkIn returns how many orders of a saved state have ever shrunk.
func ShrunkIn(view Disk) uint64 { return readMeta(view).Shrunk }

// Vacated returns the ranges of keys that are worth compacting once so many more orders have shrunk. Few rows are left below
// the newest that has. Hashes and slots lie among those of the whole orders, so they are worth it only for a good share.
func Vacated(view Disk, shrunk uint64) [][2][]byte {
	const goodShare = 8
	m := readMeta(view)
	ranges := [][2][]byte{{orderKey(0), orderKey(m.LastShrunk + 1)}}
	if shrunk*goodShare+m.Shrunk >= uint64(m.LastOrder) {
		ranges = append(ranges, [2][]byte{{tableAttempt}, {tableAttempt + 1}}, [2][]byte{{tableSlot}, {tableSlot + 1}})
	}
	return ranges
}
