package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Stores that share a time service are wrong together, and then agree. But such a change shows against the
// monotonic clock. So does a machine's sleep, or the mending of clocks, and only the chains' times can tell which it was.

const (
	// leapSize is how far the agreed time may move at once, or be from a new block's, and be believed.
	leapSize = time.Minute
	// leapPatience is how long a leap is doubted while no chain makes a block.
	leapPatience = 2 * time.Minute
)

// leap is a leader's doubt of the agreed time.
type leap struct {
	// origin is the monotonic clock's zero by the time that was last believed, and by how far the agreed time is from that while it is doubted.
	origin order.Time
	by     time.Duration
	// heldAt is when the doubt began, or a block last spoke for it.
	heldAt time.Duration
}

// judge returns a reading of the clocks, which is disputed while it is doubted.
func (p *leap) judge(now Clock) Clock {
	if now.Margin.Disputed {
		return now
	}
	by := now.Wall.Sub(p.origin.Add(now.Monotonic))
	if p.by == 0 {
		p.heldAt = now.Monotonic
	}
	if p.origin == 0 || by.Abs() <= leapSize || now.Monotonic-p.heldAt > leapPatience {
		p.believe(now)
	} else {
		p.by, now.Margin = by, order.Margin{Disputed: true}
	}
	return now
}

func (p *leap) believe(now Clock) { p.origin, p.by = now.Wall.Add(-now.Monotonic), 0 }

// weigh takes new blocks as witnesses of the time. An old block, which a follower that catches up reports, speaks for neither side.
func (p *leap) weigh(blocks []wire.Block, now Clock) {
	if p.by == 0 || len(blocks) == 0 || now.Margin.Disputed {
		return
	}
	minedAt := order.TimeOf(time.Unix(int64(blocks[len(blocks)-1].Time), 0))
	switch offNew, offOld := minedAt.Sub(now.Wall).Abs(), minedAt.Sub(p.origin.Add(now.Monotonic)).Abs(); {
	case offNew <= leapSize && offNew < offOld:
		p.believe(now)
	case offOld <= leapSize:
		p.heldAt = now.Monotonic
	}
}

// reviewLeap prolongs a doubt while no executor takes any chain for current, as none does whose clock is wrong too.
func (l *Leader) reviewLeap() {
	if l.leap.by != 0 && !slices.ContainsFunc(l.sessions, func(s *session) bool { return s.beat != nil && len(s.beat.Chains) > 0 }) {
		l.leap.heldAt = l.now.Monotonic
	}
}
