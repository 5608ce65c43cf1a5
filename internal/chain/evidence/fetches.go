package evidence

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// fetches tells whether a source has moved while the checks with its bytes failed. Each executor may have an adapter of its
// own, and each part of an order a feed of its own, so only two answers to one executor for one part can show that.
type fetches struct {
	// firsts are the first such answers. moved, if set, is the part that has since had another.
	firsts []fetch
	moved  *part
	// frozen means that the latest failure is to wait for other bytes.
	frozen bool
	wait   wait
}

// wait is an order's wait for other bytes. The zero value has not begun.
type wait struct {
	// since is on the agreed clock, for another leader. ends is when no failure waits any longer.
	since order.Time
	ends  time.Duration
}

// nextBytesPatience is how long an order may fail with a source's bytes, and wait for others. A venue may want a price that was
// published after the order. But the longer it waits, the later it can trade. See journal/bug-299-steady-source.md.
const nextBytesPatience = 30 * time.Second

type fetch struct {
	executor string
	part     part
	hash     uint64
}

// MayBeTheSources reports whether a failure is a revert with bytes that no update call has verified. Nothing else tells a source's
// fault from the order's own, so other bytes do not end its wait. A condition that is only false has taken its bytes.
func MayBeTheSources(v *wire.Verdict) bool {
	return IsRevert(&v.Failure) && v.Fetched != 0 && !v.Verified
}

// IsRevert reports whether a failure is a revert of the call, or of a condition.
func IsRevert(f *order.Failure) bool {
	return f.Reason == order.SimulationReverted || f.Reason == order.PreconditionFailed && strings.Contains(f.Detail, ": its call reverted")
}

// Fetched notes the bytes with which an executor's check failed. It comes before Weigh, unless the owner cannot wait for a source.
// beganAt is began on the agreed clock.
func (f *Failures) Fetched(v *wire.Verdict, executor string, began time.Duration, beganAt order.Time) {
	seen, now := &f.fetches, fetch{executor, partOf(&v.Failure), v.Fetched}
	seen.frozen = false
	if now.hash == 0 || v.Verified && !IsRevert(&v.Failure) { // Both the update call and the condition have taken the bytes.
		return
	}
	if i := slices.IndexFunc(seen.firsts, func(first fetch) bool { return first.executor == executor && first.part == now.part }); i < 0 {
		seen.firsts = append(seen.firsts, now)
	} else if seen.firsts[i] != now {
		seen.moved = &now.part
	}
	seen.wait = cmp.Or(seen.wait, wait{beganAt, began + nextBytesPatience})
	moved := seen.moved != nil && *seen.moved == now.part && !MayBeTheSources(v)
	seen.frozen = !moved && began < seen.wait.ends
}

// RefusedSince returns when the wait for other bytes began, or zero if it has not. It is saved, so that an election does not prolong that wait.
func (f *Failures) RefusedSince() order.Time { return f.fetches.wait.since }

// Resumed returns the failures of an order whose saved wait goes on, from both clocks now.
func Resumed(refusedSince order.Time, now time.Duration, wall order.Time) (f Failures) {
	if refusedSince != 0 {
		f.fetches.wait = wait{refusedSince, now + nextBytesPatience - max(wall.Sub(refusedSince), 0)}
	}
	return f
}
