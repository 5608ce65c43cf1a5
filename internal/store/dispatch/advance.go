package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// A follower has three times as long to advance as it last took, and at least leastPatience. Each
	// that fails doubles the next one's time, so a block that is slow to read is read in the end.
	leastPatience, mostPatience, patienceFactor = time.Second, time.Minute, 3
	// It has crowdedPatience while others are slow too. The next would meet the same endpoints, and read everything again.
	crowdedPatience = 3 * time.Second
	// stalledAfter is how long a chain may go unfollowed before its health says so.
	stalledAfter = 5 * time.Second
	// An executor lags once its head has stayed below the cursor of lagAge ago for lagFor, and for a block.
	lagAge, lagFor = 250 * time.Millisecond, 2 * time.Second
)

// advance judges a chain's follower by its cursor. One that answers and reads nothing fires no trigger.
type advance struct {
	cursor order.BlockRef
	// owedSince is since when an executor has known a later block, or zero.
	owedSince time.Duration
	// applying means that the follower waits for the ledger.
	applying bool
	// searched is how far back the search for a fork has gone.
	searched uint64
	// recent is the cursor's number as of recentAt, and lagged the one before.
	recent, lagged uint64
	recentAt       time.Duration
}

func (c *chainState) busy() bool { return false }

func (a *advance) stalled(now time.Duration) bool {
	return a.owedSince != 0 && now-a.owedSince >= stalledAfter
}

// answered takes the ledger's answer to an observation.
func (c *chainState) answered(seen *wire.Observation, answer *ledger.Followed, now time.Duration) {
	if n := len(seen.Blocks); n > 0 && seen.Blocks[n-1].More && !answer.Stopped {
		c.triedSince = now // A large block takes several observations.
	}
	// So does the search for a fork, which another follower would begin again.
	if depth := c.state.Cursor.Number + 1 - min(answer.Next, c.state.Cursor.Number+1); answer.Stopped && depth > c.advance.searched {
		c.advance.searched, c.triedSince = depth, now
	}
	c.advance.applying = false
}

// head returns the number of a chain's head as an executor last told it, if it did.
func (s *session) head(chainID uint64) (uint64, bool) {
	if i := slices.Index(s.beat.Chains, chainID); i >= 0 && i < len(s.beat.Heads) {
		return s.beat.Heads[i], true
	}
	return 0, false
}

func (l *Leader) noteHeads(s *session) {
	for _, c := range l.chains {
		if head, told := s.head(c.state.ID); !told || head >= c.advance.lagged {
			delete(s.behindSince, c.state.ID)
		} else if s.behindSince[c.state.ID] == 0 {
			s.behindSince[c.state.ID] = l.now.Monotonic
		}
	}
}

// lags reports whether an executor's endpoints keep it behind the ledger. It can check no order then.
func (l *Leader) lags(s *session, chainID uint64) bool {
	since := s.behindSince[chainID]
	return since != 0 && l.now.Monotonic-since > max(lagFor, l.cfg.Chains[chainID].BlockTime)
}

// knowsMore reports whether an executor could give the ledger what it lacks of a chain.
func (l *Leader) knowsMore(s *session, c *chainState) bool {
	if !l.fit(s, &c.lease) {
		return false
	}
	head, _ := s.head(c.state.ID)
	return !c.matched || head > c.state.Cursor.Number
}

func (l *Leader) reviewAdvance(c *chainState) {
	a, now := &c.advance, l.now.Monotonic
	if now-a.recentAt >= lagAge {
		a.lagged, a.recent, a.recentAt = a.recent, c.state.Cursor.Number, now
	}
	if c.state.Cursor != a.cursor && c.matched {
		a.cursor, a.owedSince, a.searched = c.state.Cursor, 0, 0
		c.patience, c.triedSince = max(c.patience/2, patienceFactor*(now-cmp.Or(c.triedSince, now))), 0
	}
	// A halted chain may be on a fork that the ledger refuses.
	if c.holder == nil || c.deferred || c.state.Halt != "" || !slices.ContainsFunc(l.sessions, func(s *session) bool { return l.knowsMore(s, c) }) {
		a.owedSince, c.triedSince = 0, 0
		return
	}
	if !c.matched { // That read has every account and pool too, and often a reorg.
		c.patience = max(c.patience, 2*leastPatience)
	}
	a.owedSince, c.patience = cmp.Or(a.owedSince, now), max(c.patience, c.quotaTime())
	if c.othersAreSlow() {
		c.patience = max(c.patience, crowdedPatience)
	}
	if !a.applying {
		l.rotate(&c.lease, func(s *session) bool { return l.knowsMore(s, c) })
	}
}

// quotaTime is about how long the endpoints' quotas take to pay for a read of every account, beside other work. It is zero without a quota.
func (c *chainState) quotaTime() time.Duration {
	const ordersWorth = 3
	return ordersWorth * time.Duration(len(c.lanes)) * c.queue.OrderTime()
}

// othersAreSlow reports whether another executor's checks have run out of time while the follower has owed a block.
func (c *chainState) othersAreSlow() bool {
	return slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.holder != c.holder && ln.queue.RanOutSince(c.advance.owedSince) })
}

func (l *Leader) followerHealth(c *chainState) wire.Health {
	if c.advance.stalled(l.now.Monotonic) {
		return wire.NotFollowed
	}
	return ""
}
