package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// leastBlindness is how long a holder may at first lack a source before another executor is tried.
const leastBlindness = 2 * time.Second

// blindness moves a lease whose holder gets nothing of use from a source, since each executor may have an adapter of its own.
// The source may be down for all, so each has twice as long as the last. It keeps its own times, since such a holder makes progress otherwise.
type blindness struct {
	// since is when the holder became blind, or zero. lookedAt is when it was last asked to which sources.
	since, lookedAt time.Duration
	// moves are kept by feed, so that a source that is down for all, or a wrong id, does not delay the move for another.
	moves map[order.Feed]blindMove
}

// blindMove is when the lease last moved for a source, and how long the next holder has.
type blindMove struct{ at, patience time.Duration }

// reviewSight moves a lease once its holder has been blind to a feed for long enough. blindTo may be costly, and is asked only now and then while suspected holds.
func (l *Leader) reviewSight(ls *lease, suspected bool, blindTo func() []order.Feed) {
	b, now := &ls.blindness, l.now.Monotonic
	if !suspected || ls.holder == nil || ls.granting {
		b.since = 0
		return
	}
	if b.since = cmp.Or(b.since, now); now-max(b.since, b.lookedAt) < leastBlindness {
		return
	}
	b.lookedAt = now
	maps.DeleteFunc(b.moves, func(_ order.Feed, m blindMove) bool { return b.since-m.at > stayFor })
	feeds := blindTo()
	if len(feeds) == 0 {
		b.since = 0
	}
	if feeds = slices.DeleteFunc(feeds, func(feed order.Feed) bool { return now-b.since < b.moves[feed].patience }); len(feeds) == 0 {
		return
	}
	b.since = 0
	if !l.passOn(ls, func(s *session) bool { return l.fit(s, ls) && !l.lags(s, ls.id.ChainID) }) {
		return
	}
	if b.moves == nil {
		b.moves = map[order.Feed]blindMove{}
	}
	for _, feed := range feeds {
		if last := b.moves[feed]; last.at != now { // Several triggers may name it.
			b.moves[feed] = blindMove{now, min(2*max(last.patience, leastBlindness), mostPatience)}
		}
	}
}

// unreadFeeds lists the feeds of the sources of whose triggers a chain's follower can read none.
func (l *Leader) unreadFeeds(c *chainState) (feeds []order.Feed) {
	readsAny := map[string]bool{}
	lacksAny := map[string]bool{}
	for _, probe := range l.ledger.ListProbes(c.state.ID, func(p *order.Probe) bool { return p.Append != nil }) {
		feeds = append(feeds, *probe.Append)
		if c.unreadable[probe.Digest()] != nil {
			lacksAny[probe.Append.Source] = true
		} else if c.book.unlisted == 0 {
			readsAny[probe.Append.Source] = true
		}
	}
	return slices.DeleteFunc(feeds, func(feed order.Feed) bool { return readsAny[feed.Source] || !lacksAny[feed.Source] })
}
