package dispatch

import (
	"cmp"
	"time"
)

// leastBlindness is how long a holder may at first lack a source before another executor is tried.
const leastBlindness = 2 * time.Second

// blindness moves a lease whose holder gets nothing of use from a source, since each executor may have an adapter of its own.
// The source may be down for all, so each has twice as long as the last. It keeps its own times, since such a holder makes progress otherwise.
type blindness struct {
	// since is when the holder became blind, or zero. movedAt is when the lease last moved for that.
	since, movedAt, patience time.Duration
}

// reviewSight moves a lease once its holder has been blind for long enough. blind may be costly, and is asked only after suspected has held for that long.
func (l *Leader) reviewSight(ls *lease, suspected bool, blind func() bool) {
	b, now := &ls.blindness, l.now.Monotonic
	if !suspected || ls.holder == nil || ls.granting {
		b.since = 0
		return
	}
	if b.since = cmp.Or(b.since, now); b.patience == 0 || b.since-b.movedAt > stayFor {
		b.patience = leastBlindness
	}
	if now-b.since < b.patience {
		return
	}
	if b.since = 0; blind() && l.passOn(ls, func(s *session) bool { return l.fit(s, ls) && !l.lags(s, ls.id.ChainID) }) {
		b.movedAt, b.patience = now, min(2*b.patience, mostPatience)
	}
}

// blindToASource reports whether a chain's follower can read none of the triggers that name some source.
func (l *Leader) blindToASource(c *chainState) bool {
	readsAny := map[string]bool{}
	for _, probe := range l.ledger.ListProbes(c.state.ID) {
		if feed := probe.Append; feed != nil {
			readsAny[feed.Source] = readsAny[feed.Source] || c.unreadable[probe.Digest()] == nil
		}
	}
	for _, reads := range readsAny {
		if !reads {
			return true
		}
	}
	return false
}
