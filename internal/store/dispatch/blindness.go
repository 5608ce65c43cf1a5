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
	// wasRead has the feeds that some holder has been seen to read.
	wasRead map[order.Feed]bool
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

// unreadFeeds lists the feeds for which a chain's follower should make way.
func (l *Leader) unreadFeeds(c *chainState) []order.Feed {
	probes := l.ledger.ListProbes(c.state.ID, func(p *order.Probe) bool { return p.Append != nil })
	for _, feed := range c.sifting.feeds.failedFeeds() { // No trigger may rest on it.
		if c.lacks(feed) {
			probes = append(probes, order.Probe{Append: &feed})
		}
	}
	unreadable := func(p *order.Probe) bool { return c.unreadable[p.Digest()] != nil || c.lacks(*p.Append) }
	return c.blindness.lostFeeds(probes, unreadable, c.book.unlisted == 0 && !c.awaitsFeedTest())
}

// lostFeeds returns those of whose triggers most are unreadable. The rest prove nothing, since they may be too new to have been read.
// Unless allListed, nothing is known of the triggers that are not called unreadable.
// Where a source has a feed that is read, the lost ones that no holder has read count as one, with no ID.
// They may be wrong IDs, of which there is no end.
func (b *blindness) lostFeeds(probes []order.Probe, unreadable func(*order.Probe) bool, allListed bool) (lost []order.Feed) {
	margins := map[order.Feed]int{}
	for i := range probes {
		if unreadable(&probes[i]) {
			margins[*probes[i].Append]++
		} else if allListed {
			margins[*probes[i].Append]--
		}
	}
	readsAny, wasRead := map[string]bool{}, map[order.Feed]bool{}
	for feed, margin := range margins {
		readsAny[feed.Source], wasRead[feed] = readsAny[feed.Source] || margin <= 0, b.wasRead[feed] || margin < 0
		if margin < 0 {
			delete(b.moves, feed)
		}
	}
	b.wasRead = wasRead
	for feed, margin := range margins {
		if margin > 0 && readsAny[feed.Source] && !wasRead[feed] {
			lost = append(lost, order.Feed{Source: feed.Source})
		} else if margin > 0 {
			lost = append(lost, feed)
		}
	}
	return lost
}
