package ledger

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The checksum is a hash chain over what each command did, so a difference stays once it has shown.
// It takes named fields, not encodings: a build that has added a field must reach the same sum.

const (
	// firstSummed is the first format whose entries count. Replicas applied different numbers of
	// earlier ones with a build that kept no checksum.
	firstSummed = 3
	// Lanes and chains are summed at every entriesPerLaneSum-th index, since most entries change few.
	entriesPerLaneSum = 16
	// sumsKept is how far behind another replica can be and still be compared. It is over half a minute of entries.
	sumsKept = 1 << 14
)

// Checksum returns the sum after the newest command. Its index is zero if this process has applied none.
func (l *Ledger) Checksum() wire.Checksum {
	l.writeUp()
	return l.sums.newest
}

// ChecksumAt returns the sum after a recent command.
func (l *Ledger) ChecksumAt(index uint64) (sum uint64, known bool) {
	l.writeUp()
	c := l.sums.recent[index%sumsKept]
	return c.Sum, index != 0 && c.Index == index
}

// report lists a change for Apply to return.
func (l *Ledger) report(old, fresh *order.Order) {
	l.tally(old, fresh)
	l.notePace(old, fresh)
	l.changes = append(l.changes, Change{Old: old, New: fresh})
}

// sumAlso adds a change that is no order's.
func (l *Ledger) sumAlso(name string, numbers ...uint64) {
	l.lineage.Checksum = xxhash.Sum64(summand(nil).numbers(l.lineage.Checksum).text(name).numbers(numbers...))
}

// lanesSummand returns what the chains and lanes add to the sum of the command that is ending.
func (l *Ledger) lanesSummand() summand {
	b := l.sums.lanes[:0]
	if l.meta.Applied%entriesPerLaneSum == 0 {
		for _, c := range l.sortedChains() {
			b = b.chain(&c.Chain)
			if l.version >= 4 {
				b = b.chainSince4(c)
			}
			for _, ln := range c.lanes {
				b = b.lane(&ln.Lane)
			}
		}
	}
	l.sums.lanes = b
	return b
}

func (l *Ledger) sumChanges(index, lastEvent uint64, lanes summand) {
	s := &l.sums
	b := s.buf[:0].numbers(l.lineage.Checksum, index, lastEvent)
	for _, change := range l.changes {
		b = b[:0].numbers(xxhash.Sum64(b)).change(change.New, l.version)
	}
	b = append(b, lanes...)
	l.lineage.Checksum, s.buf = xxhash.Sum64(b), b
	s.newest = wire.Checksum{Index: index, Sum: l.lineage.Checksum}
	if s.recent == nil {
		s.recent = map[uint64]wire.Checksum{}
	}
	s.recent[index%sumsKept] = s.newest
}

// summand is the bytes that are hashed.
type summand []byte

func (b summand) numbers(numbers ...uint64) summand {
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	return b
}

func (b summand) text(s string) summand { return append(b.numbers(uint64(len(s))), s...) }

func (b summand) change(fresh *order.Order, version uint8) summand {
	b = b.order(fresh)
	if version >= 4 {
		b = b.orderSince4(fresh)
	}
	if version >= 6 {
		b = b.numbers(uint64(len(fresh.Tries)), uint64(fresh.Rearms()), uint64(fresh.Spec.Retries()))
	}
	if fresh.LeftGuard {
		b = b.numbers(1)
	}
	if fresh.FeeIncomplete {
		b = b.numbers(2)
	}
	if r := fresh.Refused; r != nil {
		b = b.numbers(r.Revision, uint64(r.Expiry))
	}
	if story := fresh.Story; story != nil {
		b = b.numbers(uint64(story.DueAt)).text(string(story.Waits))
	}
	if !fresh.Ticket.IsZero() {
		b = b.carried(fresh)
	}
	return b
}

// order leaves the call out. It comes from the log, and every attempt's hash is checked against it.
func (b summand) order(o *order.Order) summand {
	b = b.text(o.Spec.Key).numbers(o.Spec.ChainID, o.Spec.Revision, uint64(o.ID), uint64(o.State), uint64(o.AcceptedAt),
		uint64(o.EndedAt), uint64(o.Deadline), o.MinBlock, uint64(o.Nonce), uint64(len(o.Attempts)))
	if o.Failure != nil {
		b = b.text(string(o.Failure.Reason))
	}
	if check := o.LastCheck; check != nil {
		b = b.numbers(check.Block, uint64(check.RestUntil))
		if check.BlockedSince != 0 {
			b = b.numbers(uint64(check.BlockedSince))
		}
		if check.RefusedSince != 0 {
			b = b.numbers(uint64(check.RefusedSince))
		}
	}
	if o.HasSlot() {
		b = append(append(b, o.Signer[:]...), o.Newest().Hash[:]...)
	}
	if in := o.Inclusion; in != nil {
		b = append(append(b.numbers(uint64(in.Outcome)), in.Block.Hash[:]...), in.Hash[:]...)
		if in.Unmarked {
			b = b.numbers(1)
		}
	}
	return b
}

// settings leaves a halt's words out, as order does a failure's, so that a build may reword them.
func (b summand) settings(epoch order.Epoch, holder string, mode order.Mode, ceilings order.Ceilings, halt string) summand {
	return b.text(holder).numbers(uint64(epoch), uint64(mode), ceilings.Call, ceilings.Noop, uint64(min(len(halt), 1)))
}

func (b summand) chain(c *order.Chain) summand {
	if c.Private {
		b = b.numbers(1)
	}
	return append(b.settings(c.Epoch, c.Follower, c.Mode, c.Ceilings, c.Halt).numbers(c.ID, c.Final, c.Cursor.Number), c.Cursor.Hash[:]...)
}

func (b summand) lane(ln *order.Lane) summand {
	b = append(b.settings(ln.Epoch, ln.Holder, ln.Mode, ln.Ceilings, ln.Halt), ln.ID.Signer[:]...)
	return b.numbers(uint64(ln.First), uint64(ln.Final), uint64(ln.Mined), uint64(ln.Next)).numbers(ln.Balance[:]...)
}

func (b summand) orderSince4(o *order.Order) summand {
	return b.numbers(uint64(o.Spec.Priority), uint64(o.Spec.Rearm), uint64(o.DueAt), uint64(o.Hold), uint64(o.Dependency)).text(o.Successor).text(string(o.Disarmed)).
		text(o.SubmittedBy).text(o.CancelledBy)
}

func (b summand) chainSince4(c *chain) summand {
	for _, ln := range c.lanes {
		b = b.numbers(ln.SettingsVersion, uint64(ln.Halts.Shown.Kind))
	}
	return b.numbers(c.SettingsVersion, uint64(c.Halts.Shown.Kind), c.Window, c.Widest, c.Debt.Gas, c.Debt.Anchor, c.Debt.Since).numbers(c.Spent[:]...)
}

func (b summand) carried(o *order.Order) summand {
	paid := o.PaidBefore()
	b = b.numbers(o.Ticket.Series, uint64(o.Ticket.Number)).numbers(paid[:]...)
	if o.Inclusion != nil {
		b = b.numbers(o.Inclusion.Fee[:]...)
	}
	for i := range o.Tries {
		if try := &o.Tries[i]; try.Open {
			b = b.numbers(uint64(try.Seat.Carrier), uint64(try.Inclusion.Outcome))
		}
	}
	return b
}
