package order

import (
	"encoding/binary"
	"time"

	"github.com/holiman/uint256"
)

// An order's story says where its time went, from when it first fell due until a block took it. No rule reads it. See journal/an-orders-story.md.

//go:generate go tool msgp -io=false -tests=false -o story.gen.go
//msgp:replace uint256.Int with:packedAmount
//msgp:vartuple Story Firing
//msgp:ignore Tally

// StoriesFrom is the first version that keeps stories.
const StoriesFrom = 8

// Story is immutable once shared, and orders that have fared alike may share one.
type Story struct {
	DueAt Time
	// Waits follow each other from DueAt on, without a gap. They leave out the wait that is going on.
	Waits        Waits
	FailedChecks uint32
	// Included means that the waits end at the order's Inclusion.
	Included bool
	// Fired is nil unless the order is a stop.
	Fired *Firing
}

// Firing is the reading that first fired a stop.
type Firing struct {
	Block uint64
	Value uint256.Int
	// Signed and Revision are those that the stop had then.
	Signed   bool
	Revision uint64
	// Unread, unless zero, is for how many milliseconds none of its chain's triggers had been read, until shortly before.
	Unread int64
}

// Cause is what an order waits for. docs/orders.md explains each.
type Cause uint8

// The causes.
const (
	ByPause Cause = iota + 1
	BySuspension
	ByPolicy
	BySibling
	ByFailingCheck
	ByTrigger
	ByUnread
	BySource
	ByEndpoints
	ByQuota
	ByFees
	ByFunds
	ByNoLane
	ByNoVerdict
	ByRoom
	BySigning
	ByStuckLane
	ByBlock
	ByEarlierTry
	ByReorg
	ByUnknown
	// Causes is past them all.
	Causes
)

var causeNames = [Causes]string{
	"", "pause", "suspension", "policy", "sibling", "failing_check", "trigger", "unread", "source", "endpoints", "quota", "fees", "funds", "no_lane",
	"no_verdict", "room", "signing", "stuck_lane", "block", "earlier_try", "reorg", "unknown",
}

func (c Cause) String() string { return causeNames[c] }

// Tally is a time for each cause.
type Tally [Causes]time.Duration

// Waits is a Tally in a few bytes: each cause that has a whole millisecond, followed by their number as a varint.
type Waits string

// Pack drops what is under a millisecond.
func (t *Tally) Pack() Waits {
	packed := make([]byte, 0, 32)
	for cause, wait := range t {
		if wait >= time.Millisecond {
			packed = binary.AppendUvarint(append(packed, byte(cause)), uint64(wait.Milliseconds()))
		}
	}
	return Waits(packed)
}

// All visits the waits in the order of their causes. One that this build does not know counts as unknown.
func (w Waits) All(yield func(Cause, time.Duration) bool) {
	for len(w) > 1 {
		millis, size := binary.Uvarint([]byte(w[1:min(len(w), 1+binary.MaxVarintLen64)]))
		if size <= 0 || !yield(min(Cause(w[0]), ByUnknown), time.Duration(millis)*time.Millisecond) {
			return
		}
		w = w[1+size:]
	}
}

// Tally unpacks them.
func (w Waits) Tally() (t Tally) {
	for cause, wait := range w.All {
		t[cause] += wait
	}
	return t
}

// Total is their sum.
func (w Waits) Total() (total time.Duration) {
	for _, wait := range w.All {
		total += wait
	}
	return total
}

// Until returns when the last of its waits ended.
func (s *Story) Until() Time { return s.DueAt.Add(s.Waits.Total()) }

// Extend adds the time up to until. As much of it as known accounts for goes to those causes, and the rest to one.
func (s *Story) Extend(until Time, known Waits, rest Cause) {
	s.explain(s.Waits.Tally(), max(until.Sub(s.Until()), 0), known, rest)
}

// Cut takes back any time after until, from the causes that come last in an order's life.
func (s *Story) Cut(until Time) {
	t, excess := s.Waits.Tally(), s.Until().Sub(until)
	for cause := Causes - 1; cause > 0 && excess > 0; cause-- {
		cut := min(t[cause], excess)
		t[cause], excess = t[cause]-cut, excess-cut
	}
	s.Waits = t.Pack()
}

// Explain gives causes to time that was unknown.
func (s *Story) Explain(known Waits) {
	t := s.Waits.Tally()
	span := t[ByUnknown]
	t[ByUnknown] = 0
	s.explain(t, span, known, ByUnknown)
}

func (s *Story) explain(t Tally, span time.Duration, known Waits, rest Cause) {
	for cause, wait := range known.All {
		wait = min(wait, span.Truncate(time.Millisecond))
		t[cause], span = t[cause]+wait, span-wait
	}
	t[rest] += span
	s.Waits = t.Pack()
}

// StorySoFar returns an order's story, and whether it has one. One without a trigger stores none until it first leaves the queue.
func (o *Order) StorySoFar() (Story, bool) {
	if o.Story != nil {
		return *o.Story, true
	}
	return Story{DueAt: o.DueAt}, o.State == Queued && o.DueAt != 0 && o.Spec.Trigger == nil && len(o.Tries) == 0
}

// WaitsFor returns the cause that an order's state implies, or zero if it has ended. The leader may know a better one
// for BySigning and ByBlock. ByReorg counts only if one comes.
func (o *Order) WaitsFor() Cause {
	switch {
	case o.Ended():
		return 0
	case o.State == Queued:
		return BySigning
	case o.Inclusion != nil && o.Inclusion.Outcome == CallSucceeded:
		return ByReorg
	case o.Inclusion != nil:
		return ByEarlierTry
	case o.State == Sent:
		return ByBlock
	case o.Hold != 0:
		return ByUnknown
	case o.Failure != nil: // It ends once its tries are final.
		return ByEarlierTry
	case o.Dependency.Waits():
		return BySibling
	case o.Scheduled && o.LastCheck != nil && o.LastCheck.RestUntil != 0:
		return ByEarlierTry
	case o.Blocked():
		return ByFailingCheck
	}
	return ByTrigger
}
