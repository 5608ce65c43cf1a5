package slot

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// beatsKept is how many heads show a chain's beat. On 12 s blocks they reach back to before a line was signed.
const beatsKept = 6

// beat is when blocks really come, whatever the chain's preset says.
type beat struct {
	heads []arrival
	// measured is the usual time between them, and lastAt when the newest would have come had its news been as quick as any.
	measured, lastAt time.Duration
	// early is how long before the end of its timestamp's second a block is known to have come.
	early time.Duration
}

type arrival struct {
	number, stamp uint64
	at            time.Duration
}

// follow takes the head, if that is new.
func (b *beat) follow(v *View) {
	head := arrival{v.Head.Number, v.Head.Time, v.Now}
	if len(b.heads) > 0 && head.number == b.heads[len(b.heads)-1].number || v.Head.BlockRef == (order.BlockRef{}) {
		return
	}
	if len(b.heads) == 0 && head.stamp != 0 && v.Wall != 0 { // It came before this holder did. Timestamps are whole seconds.
		head.at -= max(v.Wall.Std().Sub(time.Unix(int64(head.stamp)+1, 0))+b.early, 0)
	}
	b.heads = slices.DeleteFunc(b.heads, func(h arrival) bool { return h.number >= head.number })
	b.heads = append(b.heads[max(len(b.heads)+1-beatsKept, 0):], head)
	b.measured, b.lastAt = b.measure(), head.at
	for _, h := range b.heads {
		if due := h.at + time.Duration(min(head.number-h.number, beatsKept))*b.pace(v); head.at-due < b.pace(v)/2 {
			b.lastAt = min(b.lastAt, due)
		}
	}
}

// learn takes an earlier holder's attempt. The block on which that was checked had come by the time that it was signed.
func (b *beat) learn(a *order.Attempt) {
	if a.Made != 0 {
		b.early = max(b.early, min(time.Unix(int64(a.Made)+1, 0).Sub(a.At.Std()), time.Second))
	}
}

// measure returns the mean time between blocks, without those that came after a stop. One interval alone may be such a stop.
func (b *beat) measure() time.Duration {
	var intervals []time.Duration
	for i, h := range b.heads[1:] {
		seconds := min(above(h.stamp, b.heads[i].stamp), uint64(time.Hour/time.Second))
		intervals = append(intervals, time.Duration(seconds)*time.Second/time.Duration(h.number-b.heads[i].number))
	}
	if len(intervals) < 2 {
		return 0
	}
	usual := slices.Min(intervals)*3/2 + time.Second
	var sum, count time.Duration
	for _, interval := range intervals {
		if interval <= usual {
			sum, count = sum+interval, count+1
		}
	}
	return sum / count
}

// pace returns the time between blocks to plan by. A chain that makes blocks only for transactions shows none of its own.
func (b *beat) pace(v *View) time.Duration {
	if v.mayIdle() {
		return v.Profile.BlockTime
	}
	return max(v.Profile.BlockTime, b.measured)
}

// isScarce reports whether a lane that waits for one more block may miss the promise.
func (b *beat) isScarce(v *View) bool { return b.pace(v) > turn }

// isMissing reports whether the next block is late.
func (b *beat) isMissing(v *View) bool {
	return len(b.heads) > 0 && v.Now-b.lastAt > b.pace(v)
}

// elapsed returns the time since the newest block of which the store has said what it mined. No block is waited for beyond half its time.
func (b *beat) elapsed(v *View) time.Duration {
	pace, since := b.pace(v), v.Now-b.lastAt
	if v.Head.Number > v.Cursor && since < pace/2 {
		since += pace
	}
	return min(since, pace+pace/2)
}
