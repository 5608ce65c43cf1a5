package dispatch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Stops wait on the bytes that their follower's own adapter gives. A blocked stop is no trigger that could be called unreadable, and a
// plain trigger may read a price that is long frozen. So the follower also tests their feeds, a few at a time.
// See journal/bug-951-blocked-stops-keep-a-blind-follower.md.

const (
	// So many feeds are tested in each feedTestPeriod, within one part in feedTestPart of the quotas. One in doubt is tested feedRetests times as often.
	feedsInTest, feedTestPeriod, feedTestPart, feedRetests = 8, 2 * time.Second, 40, 8
	// The feeds are listed afresh in each feedListPeriod, since that visits every trigger call.
	feedListPeriod = 5 * time.Second
)

// feedTests is what those tests have shown in this term.
type feedTests struct {
	// round has the feeds in the order of their turns.
	round          []order.Feed
	listAt, testAt time.Duration
	// sender is the turn of the address that makes the update calls. It moves on at a failure, since some may lack a role.
	sender int
	// misses counts each one's failures in a row. failed has those that are past doubt, and is replaced, never changed.
	misses map[order.Feed]int
	failed map[order.Feed]feedFailure
}

// feedFailure is a feed's last, which it had with the follower of an epoch.
type feedFailure struct {
	check *order.LastCheck
	epoch order.Epoch
}

func compareFeeds(a, b order.Feed) int {
	return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.ID, b.ID))
}

func (l *Leader) stepFeedTests(c *chainState) {
	k, now := &c.sifting.feeds, l.now.Monotonic
	if now >= k.listAt {
		k.listAt = now + feedListPeriod
		k.relist(l.awaitedFeeds(c))
	}
	if len(k.round) == 0 || now < k.testAt {
		return
	}
	from, _ := c.queue.Sender(&order.Spec{}, k.sender)
	feeds, epoch := slices.Clone(k.round[:min(len(k.round), feedsInTest)]), c.state.Epoch
	k.round = append(k.round[len(feeds):], feeds...)
	period := max(feedTestPeriod, feedTestPart*time.Duration(1+len(feeds))*c.sifting.callTime)
	k.testAt = now + period
	l.askSift(c, &wire.Sift{Feeds: feeds, From: from}, nil, nil, func(answer *wire.Sifted) {
		if len(answer.Feeds) == len(feeds) && k.take(feeds, answer, c.queue.Senders(), epoch, l.now.Wall) {
			k.testAt = min(k.testAt, l.now.Monotonic+period/feedRetests)
		}
	})
}

// awaitedFeeds returns those of the blocked stops, and those of the resting triggers that have an update call to judge them.
func (l *Leader) awaitedFeeds(c *chainState) map[order.Feed]bool {
	feeds, rules := map[order.Feed]bool{}, policy.Rules{Updates: l.files.prevailingUpdates(c.state.ID)}
	for feed := range c.blocked().Feeds() {
		feeds[feed] = true
	}
	if len(rules.Updates) > 0 {
		for _, p := range l.ledger.ListProbes(c.state.ID, func(p *order.Probe) bool { return p.Append != nil && rules.Update(*p.Append) != nil }) {
			feeds[*p.Append] = true
		}
	}
	return feeds
}

// relist keeps the turns of the feeds that stay. It takes the map for its own.
func (k *feedTests) relist(feeds map[order.Feed]bool) {
	k.failed = maps.Clone(k.failed)
	maps.DeleteFunc(k.failed, func(feed order.Feed, _ feedFailure) bool { return !feeds[feed] })
	maps.DeleteFunc(k.misses, func(feed order.Feed, _ int) bool { return !feeds[feed] })
	k.round = slices.DeleteFunc(k.round, func(feed order.Feed) bool { return !feeds[feed] })
	for _, feed := range k.round {
		delete(feeds, feed)
	}
	k.round = append(k.round, slices.SortedFunc(maps.Keys(feeds), compareFeeds)...)
}

// take reports whether some feeds are in doubt, and puts those first. That lasts for two failures, or until every address has been refused.
func (k *feedTests) take(feeds []order.Feed, answer *wire.Sifted, senders int, epoch order.Epoch, now order.Time) (retests bool) {
	failed, doubted, anyPassed := map[order.Feed]feedFailure{}, []order.Feed{}, false
	if maps.Copy(failed, k.failed); k.misses == nil {
		k.misses = map[order.Feed]int{}
	}
	for i, feed := range feeds {
		switch test := answer.Feeds[i]; {
		case test.Passed:
			anyPassed = true
			delete(k.misses, feed)
			delete(failed, feed)
		case test.Failure == "" || !slices.Contains(k.round, feed):
		case k.misses[feed] > 0 && (!test.Refused || k.misses[feed] >= senders-1):
			failed[feed] = feedFailure{&order.LastCheck{Block: answer.Block, At: now, Failure: order.Failure{Detail: test.Failure}}, epoch}
		default:
			k.misses[feed]++
			doubted = append(doubted, feed)
		}
	}
	if k.failed = failed; !anyPassed || len(doubted) > 0 {
		k.sender++
	}
	k.round = slices.Concat(doubted, slices.DeleteFunc(k.round, func(feed order.Feed) bool { return slices.Contains(doubted, feed) }))
	return len(doubted) > 0
}

// lacks reports whether a feed has failed with the chain's present follower.
func (c *chainState) lacks(feed order.Feed) bool {
	failure, failed := c.sifting.feeds.failed[feed]
	return failed && failure.epoch == c.state.Epoch
}

// awaitsFeedTest reports whether a feed that has failed with an earlier follower has had no test with this one.
func (c *chainState) awaitsFeedTest() bool {
	return slices.ContainsFunc(c.sifting.feeds.failedFeeds(), func(feed order.Feed) bool { return !c.lacks(feed) })
}

// failedFeeds is in a fixed order.
func (k *feedTests) failedFeeds() []order.Feed {
	return slices.SortedFunc(maps.Keys(k.failed), compareFeeds)
}

// why says how one of the feeds has failed, or is empty.
func (k *feedTests) why() string {
	if len(k.failed) == 0 {
		return ""
	}
	return k.failed[k.failedFeeds()[0]].check.Failure.Detail
}

// failedFeeds holds each chain's. Any goroutine may read it.
type failedFeeds map[uint64]map[order.Feed]feedFailure

func (l *Leader) failedFeeds() failedFeeds {
	byChain := failedFeeds{}
	for _, c := range l.chains {
		if failed := c.sifting.feeds.failed; len(failed) > 0 {
			byChain[c.state.ID] = failed
		}
	}
	return byChain
}

// shown gives a waiting stop the failure of a feed that it names as its last check.
func (byChain failedFeeds) shown(o *order.Order) *order.Order {
	failed := byChain[o.Spec.ChainID]
	if failed == nil || o.State != order.Waiting || o.Scheduled {
		return o
	}
	for feed := range o.Spec.Feeds() {
		if failure, found := failed[feed]; found {
			marked := *o
			marked.LastCheck = failure.check
			return &marked
		}
	}
	return o
}
