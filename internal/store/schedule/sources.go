package schedule

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// An order that waits for its source is tried again after a share of the time that it has waited, within bounds.
	sourceNapShare, maxSourceNap = 2, time.Second
	// Where many wait for one source, each adds sourceNapEach to the others' naps, so that their tries do not crowd out other orders.
	// That counts once for each set of sources that has any waiting, so all sets share one pace equally. A feed for which few wait gets its equal part of that.
	sourceNapEach = 2 * time.Millisecond
	// adapterPatience is how long an order waits before the adapters beside its lanes are suspected.
	adapterPatience = 2 * time.Second
	// The wait is the order's last check after sourceShownAfter, and a warning after sourcePatience.
	sourceShownAfter, sourcePatience = 200 * time.Millisecond, 5 * time.Second
)

// What a failure that may be a source's doing says before its own detail.
const (
	noNewBytes = "its check fails, but its source has given no new bytes since: "
	unverified = "it reverts with its source's bytes, and that source names no update call to show whether they are the cause: "
)

// unfed is the latest sign that an order has waited long for its source.
type unfed struct {
	at  time.Duration
	why string
}

// unfedCounts counts the sleepers for each set of sources, in all and by their feeds' IDs.
type unfedCounts map[string]struct {
	all   int
	ofIDs map[string]int
}

func (u unfedCounts) add(n *nap, count int) {
	if n.sources == "" {
		return
	}
	set := u[n.sources]
	set.all += count
	if set.ofIDs == nil {
		set.ofIDs = map[string]int{}
	}
	if set.ofIDs[n.ids] += count; set.ofIDs[n.ids] == 0 {
		delete(set.ofIDs, n.ids)
	}
	u[n.sources] = set
	if set.all == 0 {
		delete(u, n.sources)
	}
}

// awaitSource sets an order aside whose source gives no bytes, or none that are known to be good.
func (s *Scheduler) awaitSource(ln *Lane, t *Ticket, item *wire.Item, verdict *wire.Verdict, why string, r *rulings) {
	now := s.now.Monotonic
	t.unfedAt, t.blame = cmp.Or(t.unfedAt, now), why
	waited := now - t.unfedAt
	s.sleepForSource(t, nap{until: now + max(min(waited/sourceNapShare, maxSourceNap), firstNap, t.tagNap())}, why)
	if waited >= sourceShownAfter {
		s.show(t, verdict.Block, order.Failure{Detail: why}, r)
	}
	// Every lane that it may use can be beside a bad adapter. So one of them is to go round the executors, and gets every other try.
	scout := t.tiedTo(item)
	if waited < adapterPatience && (scout == nil || !verdict.Unfed) {
		return
	}
	if scout == nil {
		scout = t.firstLane(ln)
		if scout != ln && t.chain.unfedOf[t.nap.sources].all < cheapBatch { // Of many, some reach it anyway.
			t.backTo, t.frozenOn = scout, scout
		}
	}
	for feed := range t.order.Spec.Feeds() {
		scout.unfed[feed] = max(scout.unfed[feed], t.nap.until+maxSourceNap)
	}
}

// firstLane returns the first that works and may take the order.
func (t *Ticket) firstLane(otherwise *Lane) *Lane {
	if i := slices.IndexFunc(t.chain.lanes, func(ln *Lane) bool { return ln.working() && !ln.bars(t) }); i >= 0 {
		return t.chain.lanes[i]
	}
	return otherwise
}

// sleepForSource lengthens a nap where many wait. They then wake together, since each batch costs a lane a round trip however small it is.
func (s *Scheduler) sleepForSource(t *Ticket, n nap, why string) {
	c, now := t.chain, s.now.Monotonic
	n.reason, n.sources, n.ids = wire.ForSource, sourcesOf(t.order.Spec), idsOf(t.order.Spec)
	if c.sleeping[wire.ForSource] >= cheapBatch {
		set := c.unfedOf[n.sources]
		until := max(n.until-maxSourceNap, now+time.Duration(min(set.all, (set.ofIDs[n.ids]+1)*len(set.ofIDs))*len(c.unfedOf))*sourceNapEach)
		n.until, n.block = until.Truncate(maxSourceNap)+maxSourceNap, 0
	}
	s.sleep(t, n)
	t.noteUnfed(why, now)
}

// noteUnfed keeps the warning up for an order that has just gone to sleep, and has long waited for its source.
func (t *Ticket) noteUnfed(why string, now time.Duration) {
	if c := t.chain; now-t.unfedAt >= sourcePatience {
		c.unfed = unfed{max(min(t.nap.until, now+c.profile.BlockTime), c.unfed.at), why}
	}
}

// sourceMended wakes the orders that share a source with one that has waited for it, and has now gone through.
func (s *Scheduler) sourceMended(t *Ticket) {
	c := t.chain
	if c.sleeping[wire.ForSource] == 0 || s.now.Monotonic < c.mendedAt+maxSourceNap {
		return
	}
	c.mendedAt = s.now.Monotonic
	mended := map[string]bool{}
	for feed := range t.order.Spec.Feeds() {
		mended[feed.Source] = true
	}
	s.sweep(&c.sweeps.mended, s.asleep, func(other *Ticket) {
		if other.nap.reason != wire.ForSource {
			return
		}
		for feed := range other.order.Spec.Feeds() {
			if mended[feed.Source] {
				s.enter(other, ready)
				return
			}
		}
	})
}

// Unfed returns why one order has long been waiting for its source, or "" if none has.
func (c *Chain) Unfed(now time.Duration) string {
	if now-c.unfed.at > sourcePatience {
		return ""
	}
	return c.unfed.why
}

// Unfed lists the feeds for which the lane should try another executor's adapter.
func (ln *Lane) Unfed() iter.Seq[order.Feed] { return maps.Keys(ln.unfed) }

// Starved brings those up to date, and reports whether there are any.
func (ln *Lane) Starved(now time.Duration) bool {
	maps.DeleteFunc(ln.unfed, func(_ order.Feed, until time.Duration) bool { return now >= until })
	return len(ln.unfed) > 0
}
