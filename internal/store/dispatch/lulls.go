package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Triggers count as unread after leastUnread, and two blocks. The sweep has reached them all unreadLasts after that has ended.
const leastUnread, unreadLasts = 5 * time.Second, 10 * time.Second

// lull finds the times in which a chain went on and none of its triggers was read, for the stories of its stops.
type lull struct {
	// The last block that was read is readIn, and was first read at readAt. Both are unset until begun.
	readIn uint64
	readAt time.Duration
	begun  bool
	// doubted means that the reading after that came late, and of too few blocks for its time, so it may only have waited for this leader.
	doubted bool
	// goesOn means that the last observation read nothing.
	goesOn bool
	// The last such time was from and to these. readSince has the calls that have been read since, and is nil after unreadLasts.
	from, to  order.Time
	endedAt   time.Duration
	readSince map[common.Hash]bool
	// delayed means that the stops which are being fired had not been read since.
	delayed bool
}

// lullOf returns a chain's. A term's goes on from the last reading that the ledger knows of.
func (l *Leader) lullOf(c *chainState) *lull {
	u := &c.lull
	if !u.begun {
		last := l.ledger.LastRead(c.state.ID)
		u.begun, u.readIn, u.readAt = true, last.Block, l.now.Monotonic-l.now.Wall.Sub(cmp.Or(last.At, l.now.Wall))
	}
	return u
}

// unreadBefore returns for how long none of a chain's triggers has been read before a block is, or zero if that is too short to count.
// Nothing is missed while a chain makes no block, so it is at most the usual time of those that have come.
func (l *Leader) unreadBefore(c *chainState, block uint64) time.Duration {
	u := l.lullOf(c)
	gap := l.now.Monotonic - u.readAt
	if blocks := block - min(u.readIn, block); float64(blocks)*c.profile.BlockTime.Seconds() < gap.Seconds() {
		gap = time.Duration(blocks) * c.profile.BlockTime
	}
	if gap <= c.longestRead() {
		return 0
	}
	return gap
}

// longestRead is the longest time between two readings that is no lull.
func (c *chainState) longestRead() time.Duration { return max(leastUnread, 2*c.profile.BlockTime) }

// noteReadings takes an observation, and those of its readings that fire stops. One that leaves no call unanswered, as while all stops
// are blocked, counts as a reading.
func (l *Leader) noteReadings(c *chainState, seen *wire.Observation, firing []wire.Reading) {
	u, now := l.lullOf(c), l.now.Monotonic
	if u.goesOn = len(seen.Readings) == 0 && (seen.At == (order.BlockRef{}) || seen.Book.Oldest > 0 || seen.Book.Inherited); u.goesOn {
		return
	}
	gap := l.unreadBefore(c, seen.At.Number)
	if gap > 0 {
		u.from, u.to, u.endedAt, u.readSince = l.now.Wall.Add(-gap), l.now.Wall, now, map[common.Hash]bool{}
	} else if now-u.endedAt > unreadLasts {
		u.readSince = nil
	}
	if seen.At.Number != u.readIn {
		silence, explained := now-u.readAt, time.Duration(seen.At.Number-min(u.readIn, seen.At.Number))*c.profile.BlockTime
		if u.doubted = !u.doubted && gap == 0 && silence > c.longestRead() && silence-explained > c.profile.BlockTime; !u.doubted {
			u.readIn, u.readAt = seen.At.Number, now
		}
	}
	u.delayed = u.delayed && c.firing != nil
	if u.readSince == nil {
		return
	}
	u.delayed = u.delayed || slices.ContainsFunc(firing, func(r wire.Reading) bool { return !u.readSince[r.Probe] })
	for i := range seen.Readings {
		u.readSince[seen.Readings[i].Probe] = true
	}
}

// lastRead returns what the next leader could not tell from the time of a chain's last observation, or zero.
func (l *Leader) lastRead(c *chainState) ledger.LastRead {
	if u := &c.lull; (u.goesOn || u.doubted) && l.ledger.Version() >= ledger.LastReadFrom {
		return ledger.LastRead{At: l.now.Wall.Add(u.readAt - l.now.Monotonic), Block: u.readIn}
	}
	return ledger.LastRead{}
}

// holdupsOfWake goes with an operation that queues blocked stops. Their sift may be answered before any trigger is read again.
func (l *Leader) holdupsOfWake(c *chainState) *ledger.Holdups {
	var t ledger.Holdups
	if gap := l.unreadBefore(c, c.state.Cursor.Number); gap > 0 {
		t.UnreadFrom, t.UnreadTo = l.now.Wall.Add(-gap), l.now.Wall
	} else if l.now.Monotonic-c.lull.endedAt <= unreadLasts {
		t.UnreadFrom, t.UnreadTo = c.lull.from, c.lull.to
	}
	return l.worthTelling(t)
}
