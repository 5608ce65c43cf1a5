package schedule

import (
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The budget goes by gas, but blocks may take far fewer of our calls: they can be full of bytes, or of better bids. A signed call has
// 60 s, so once calls queue on the chain, no more are signed than blocks have shown that they take in time. See journal/uptake.md.

const (
	// A healthy lane's call that has waited for queuedAfter, and for a block and a half, shows a queue. It begins with leastQueue
	// calls, since a few stragglers say nothing of what blocks would take.
	queuedAfter = 8 * time.Second
	leastQueue  = 8
	// What blocks take of a queue is measured over sampleSpan. As much may be signed as they take in signedAhead. Each is at least leastBlocks.
	sampleSpan, signedAhead = 4 * time.Second, 20 * time.Second
	leastBlocks             = 2
	// uptakeLasts is how long a measure is kept after the queue has gone.
	uptakeLasts = 2 * time.Minute
)

// uptake is how many of the shard's calls a chain's blocks take.
type uptake struct {
	// perBlock is zero unless a queue has shown it. One was last seen at queuedAt.
	perBlock float64
	queuedAt time.Duration
	// The present sample has so many calls in so many blocks. slow of those calls had queued themselves.
	calls, slow, blocks int
}

// noteUptake takes a slot that a new block has used.
func (c *Chain) noteUptake(o *order.Order) {
	if o.Inclusion.Outcome == order.NoopMined {
		return
	}
	c.uptake.calls++
	if float64(o.Inclusion.Block.Number) >= float64(o.Attempts[0].Checked.Number)+c.blocksIn(queuedAfter) {
		c.uptake.slow++
	}
}

// measureUptake takes so many blocks that have just been applied.
func (c *Chain) measureUptake(blocks int, now time.Duration) {
	u := &c.uptake
	u.blocks += blocks
	taken := float64(u.calls) / float64(u.blocks)
	length := c.queueOnChain(now)
	switch queued := length >= leastQueue || length > 0 && u.perBlock != 0; {
	case queued && (u.calls == 0 || float64(u.blocks) < c.blocksIn(sampleSpan)):
		return
	case queued && 2*u.slow > u.calls: // Blocks that take new calls at once have room, and the one that waits is stuck.
		u.perBlock, u.queuedAt = taken, now
	case u.perBlock != 0 && now-u.queuedAt < uptakeLasts:
		u.perBlock = max(u.perBlock, taken)
	default:
		u.perBlock = 0
	}
	u.calls, u.slow, u.blocks = 0, 0, 0
}

func (c *Chain) blocksIn(span time.Duration) float64 {
	return max(float64(span)/float64(c.profile.BlockTime), leastBlocks)
}

// queueOnChain returns how many slots are unmined, if a healthy lane shows that they queue.
func (c *Chain) queueOnChain(now time.Duration) int {
	length, shown := 0, false
	for _, ln := range c.lanes {
		ln.forgetMined()
		length += len(ln.expected)
		shown = shown || ln.Health == wire.Healthy && len(ln.expected) > 0 && now-ln.expected[0].signedAt > max(queuedAfter, c.profile.BlockTime*3/2)
	}
	if !shown {
		return 0
	}
	return length
}

// takesInTime reports whether blocks would reach one more order of a priority soon enough.
func (c *Chain) takesInTime(p order.Priority, u usage) bool {
	if c.uptake.perBlock == 0 || p == order.Urgent && c.market.full() { // It may outbid those who kept the others out.
		return true
	}
	ahead := float64(u.orders - u.blocked)
	if p == order.Urgent { // It passes the others, however many of those are signed.
		ahead *= u.urgentGas / max(u.gas, 1)
	}
	return ahead < math.Ceil(c.uptake.perBlock*c.blocksIn(signedAhead))
}
