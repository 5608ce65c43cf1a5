package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A story blames an outage only for a time in which no leader heard of its chain's triggers at a new block.
// A reading that is lost with its leader, or with a history, fires nothing, and does not count.
// Nor does the first one after an outage end it for a stop that was placed after the chain had left that block.

// lulls are the times in which that was so, for longer than a block explains.
type lulls struct {
	hindrance
	block   uint64
	heardAt order.Time
	// unsaved are the readings that leaders have heard and the log lacks, oldest first.
	unsaved []hearing
	// afterOutage, unless zero, means that the last reading ended a span, and is when its block had got a successor.
	afterOutage order.Time
	tails       []lullTail
}

// lullTail is the time from a span's end to the next reading, where the one that ended it was of a block outdated since outdatedAt.
type lullTail struct{ outdatedAt, from, to order.Time }

type hearing struct {
	block uint64
	at    order.Time
	by    *dispatch.Leader
	// outdatedAt is when the next block had been made, or zero if it had not.
	outdatedAt order.Time
}

func (h *hindrances) lullsOf(chainID uint64) *lulls {
	if h.lulls == nil {
		h.lulls = map[uint64]*lulls{}
	}
	if h.lulls[chainID] == nil {
		h.lulls[chainID] = new(lulls)
	}
	return h.lulls[chainID]
}

// savedLulls returns a copy of what the log has shown of each chain's.
func (h *hindrances) savedLulls() map[uint64]*lulls {
	saved := map[uint64]*lulls{}
	for chainID, quiet := range h.lulls {
		own := *quiet
		own.spans, own.tails, own.unsaved = slices.Clone(quiet.spans), slices.Clone(quiet.tails), nil
		saved[chainID] = &own
	}
	return saved
}

// heard takes an observation that has reached a leader.
func (k *checker) heard(s *store, seen *wire.Observation) {
	quiet, now := k.hindrances.lullsOf(seen.ChainID), k.w.wall()
	answersAll := seen.At != (order.BlockRef{}) && seen.Book.Oldest == 0 && !seen.Book.Inherited
	counts := s.machine == k.w.leader() && s.ledger.Chain(seen.ChainID) != nil && seen.Epoch == s.ledger.Chain(seen.ChainID).Epoch
	if counts && (len(seen.Readings) > 0 || answersAll) {
		h := hearing{block: seen.At.Number, at: now, by: s.leader}
		for _, next := range k.w.chain(seen.ChainID).atHeight[h.block+1] {
			h.outdatedAt = max(h.outdatedAt, now.Add(next.minedAt-k.w.now))
		}
		quiet.unsaved = append(quiet.unsaved, h)
	}
}

// readingSaved takes an observation that the log has committed. Its leader has then lost none that it heard before, proposed or not.
func (k *checker) readingSaved(seen *wire.Observation) {
	quiet := k.hindrances.lullsOf(seen.ChainID)
	last := len(quiet.unsaved) - 1
	for last >= 0 && quiet.unsaved[last].block != seen.At.Number {
		last--
	}
	for _, h := range quiet.unsaved[:last+1] {
		if h.by != quiet.unsaved[last].by || h.block == quiet.block {
			continue
		}
		if h.at.Sub(quiet.heardAt) > k.w.chain(seen.ChainID).BlockTime+2*time.Second {
			quiet.spans = append(quiet.spans, [2]order.Time{quiet.heardAt, h.at})
			quiet.afterOutage = h.outdatedAt
		} else if quiet.afterOutage != 0 {
			quiet.tails, quiet.afterOutage = append(quiet.tails, lullTail{quiet.afterOutage, quiet.heardAt, h.at}), 0
		}
		quiet.block, quiet.heardAt = h.block, h.at
	}
	quiet.unsaved = quiet.unsaved[last+1:]
}

// mostUnread returns for how much of a time a chain's triggers can have been unread.
func (k *checker) mostUnread(chainID uint64, from, to order.Time) time.Duration {
	quiet := k.hindrances.lullsOf(chainID)
	return quiet.within(from, to) + max(to.Sub(max(quiet.heardAt, from)), 0) + storySlack
}

// outdatedFor returns for how much of a time, after outages, only a block from before a stop's placing had been read.
func (l *lulls) outdatedFor(placed, from, to order.Time) (most time.Duration) {
	for _, tail := range l.tails {
		if tail.outdatedAt <= placed {
			most += max(min(tail.to, to).Sub(max(tail.from, from)), 0)
		}
	}
	return most
}

// auditUnread takes a stop that has just fired for the first time.
func (k *checker) auditUnread(o *order.Order) {
	const lately = 15 * time.Second
	unread := time.Duration(o.Story.Fired.Unread) * time.Millisecond
	from, to := max(o.AcceptedAt, o.Story.DueAt.Add(-unread-lately)), o.Story.DueAt
	most := k.mostUnread(o.Spec.ChainID, from, to) + k.hindrances.lullsOf(o.Spec.ChainID).outdatedFor(o.AcceptedAt, from, to)
	require(unread <= most, "%s says that it was unread for %s, where %s is the most", o.Spec.Key, unread, most)
}

func TestTheCheckerAllowsUnreadOnlyForAnOutage(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop := w.restingStops(c, 1)[0]
		w.run(holdUp)
		c.nodes[0].hangs, c.price = true, -7
		w.run(10 * time.Second)
		c.nodes[0].hangs = false
		w.confirms(stop)
		w.run(holdUp)
		o, story, fired := *w.order(stop), *w.order(stop).Story, *w.order(stop).Story.Fired
		o.Story, story.Fired = &story, &fired
		w.checker.auditUnread(&o)
		fired.Unread += 5000
		objects("is the most", func() { w.checker.auditUnread(&o) })
		var waits order.Tally
		waits[order.ByUnread] = 5 * time.Second
		story.Waits = waits.Pack()
		objects("for unread", func() { w.checker.auditWaits(&o) })
	})
}

func TestTheCheckerTakesNoReadingThatALeaderDroppedForAnOutage(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		quiet := w.checker.hindrances.lullsOf(c.ID)
		defer func(was lulls) { *quiet = was }(*quiet)
		// unread has one leader hear a block each second, of which only the tenth is saved, by the same or another.
		unread := func(first, last *dispatch.Leader) time.Duration {
			*quiet = lulls{heardAt: w.wall()}
			for block := range uint64(9) {
				quiet.unsaved = append(quiet.unsaved, hearing{1 + block, w.wall().Add(time.Duration(1+block) * time.Second), first, 0})
			}
			end := w.wall().Add(10 * time.Second)
			quiet.unsaved = append(quiet.unsaved, hearing{10, end, last, 0})
			w.checker.readingSaved(&wire.Observation{ChainID: c.ID, At: order.BlockRef{Number: 10}})
			return w.checker.mostUnread(c.ID, w.wall(), end)
		}
		one, other := new(dispatch.Leader), new(dispatch.Leader)
		require(unread(one, one) < time.Second, "what a leader heard and dropped passes for an outage")
		require(unread(one, other) >= 10*time.Second, "what was lost with its leader counts as read")
	})
}

func TestTheCheckerTakesAnOutdatedReadingForEveryStopThatItsBlockConcerns(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		quiet := w.checker.hindrances.lullsOf(c.ID)
		defer func(was lulls) { *quiet = was }(*quiet)
		second := func(n int) order.Time { return w.wall().Add(time.Duration(n) * time.Second) }
		*quiet = lulls{heardAt: second(0), unsaved: []hearing{{1, second(10), nil, second(5)}, {2, second(11), nil, second(6)}, {3, second(12), nil, 0}}}
		w.checker.readingSaved(&wire.Observation{ChainID: c.ID, At: order.BlockRef{Number: 3}})
		require(quiet.outdatedFor(second(4), second(4), second(12)) == 0, "a block that an older stop could fire on passes for an outage")
		require(quiet.outdatedFor(second(7), second(7), second(12)) == time.Second, "more or less than the first reading is passed over")
	})
}
