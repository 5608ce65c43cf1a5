package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// leastBlindness is how long a holder may at first lack a source before another executor is tried.
const leastBlindness = 2 * time.Second

// blindness moves a lease whose holder gets nothing of use from a source, since each executor may have an adapter of its own.
// The source may be down for all, so each has twice as long as the last. It keeps its own times, since such a holder makes progress otherwise.
type blindness struct {
	// since is when the holder became blind, or zero. lookedAt is when it was last asked to which sources.
	since, lookedAt time.Duration
	// moves are kept by source, so that one that is down for all does not delay the move for another.
	moves map[string]blindMove
}

// blindMove is when the lease last moved for a source, and how long the next holder has.
type blindMove struct{ at, patience time.Duration }

// anySource stands for all of a lane's sources, which are not told apart.
const anySource = ""

// reviewSight moves a lease once its holder has been blind to a source for long enough. blindTo may be costly, and is asked only now and then while suspected holds.
func (l *Leader) reviewSight(ls *lease, suspected bool, blindTo func() []string) {
	b, now := &ls.blindness, l.now.Monotonic
	if !suspected || ls.holder == nil || ls.granting {
		b.since = 0
		return
	}
	if b.since = cmp.Or(b.since, now); now-max(b.since, b.lookedAt) < leastBlindness {
		return
	}
	b.lookedAt = now
	maps.DeleteFunc(b.moves, func(_ string, m blindMove) bool { return b.since-m.at > stayFor })
	sources := blindTo()
	if len(sources) == 0 {
		b.since = 0
	}
	if sources = slices.DeleteFunc(sources, func(source string) bool { return now-b.since < b.moves[source].patience }); len(sources) == 0 {
		return
	}
	if b.since = 0; !l.passOn(ls, func(s *session) bool { return l.fit(s, ls) && !l.lags(s, ls.id.ChainID) }) {
		return
	}
	if b.moves == nil {
		b.moves = map[string]blindMove{}
	}
	for _, source := range sources {
		b.moves[source] = blindMove{now, min(2*max(b.moves[source].patience, leastBlindness), mostPatience)}
	}
}

// unreadSources lists the sources of whose triggers a chain's follower can read none.
func (l *Leader) unreadSources(c *chainState) []string {
	readsAny := map[string]bool{}
	for _, probe := range l.ledger.ListProbes(c.state.ID) {
		if feed := probe.Append; feed != nil {
			readsAny[feed.Source] = readsAny[feed.Source] || c.unreadable[probe.Digest()] == nil
		}
	}
	maps.DeleteFunc(readsAny, func(_ string, reads bool) bool { return reads })
	return slices.Sorted(maps.Keys(readsAny))
}
