package follow_test

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// feedsRig has a quota of so many calls in each pass. A read takes one, and one more for each feedsInCall whose updates it makes.
type feedsRig struct {
	*bookRig
	calls, left, feedsInCall int
	leftAt                   time.Duration
}

// newFeedsRig has a position on no feed, and then one on each of 200, on which so many guarded orders rest.
func newFeedsRig(t *testing.T, calls, orders int) *feedsRig {
	r := &feedsRig{bookRig: newBookRig(t, 1, 0), calls: calls, feedsInCall: 33}
	r.Follower = follow.New(chain.Profile{ViewGas: 100_000}, r, follow.PartSize)
	r.rest(firstPrice/2, 1)
	for i := range 200 {
		p := r.rest(firstPrice-1000, orders)
		w := &r.untold.Watches[i+1]
		w.Probe.Append, w.Updated, w.Guarded = &order.Feed{Source: "prices", ID: strconv.Itoa(i)}, true, true
		r.byDigest[w.Probe.Digest()] = p
	}
	return r
}

func (r *feedsRig) Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	if r.leftAt != r.now {
		r.left, r.leftAt = r.calls, r.now
	}
	feeds := 0
	for _, q := range queries {
		feeds += len(q.Supplies)
	}
	cost := 1 + (feeds+r.feedsInCall-1)/r.feedsInCall
	if cost > r.left {
		return slices.Repeat([]chain.Answer{{Rationed: true}}, len(queries))
	}
	r.left -= cost
	return r.bookRig.Read(ctx, at, queries)
}

func (r *feedsRig) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	answers := make(chan []chain.Answer, 1)
	answers <- r.Read(context.Background(), at, queries)
	return answers
}

func (r *feedsRig) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(r)
	}
}

// Bug 997.
func TestFeedsThatAQuotaCannotPayForBlindNoOtherTrigger(t *testing.T) {
	for _, orders := range []int{1, 8} {
		r := newFeedsRig(t, 30, orders)
		r.feedsInCall = 1
		r.run(10 * time.Second)
		bare := r.positions[0]
		bare.loss = r.price - bare.level
		r.allFireWithin(passTime)
	}
}

func TestStopsOnManyFeedsFireAtOnceBehindASmallQuota(t *testing.T) {
	for _, orders := range []int{1, 8} {
		r := newFeedsRig(t, 12, orders)
		r.run(10 * time.Second)
		r.drift(20)
		r.allFireWithin(passTime)
	}
}

func TestAThrottleThatHasEndedDelaysNoFeed(t *testing.T) {
	for calls := range 6 {
		r := newFeedsRig(t, calls, 8)
		r.run(6 * time.Second)
		r.calls = 1000
		r.drift(20)
		r.allFireWithin(passTime)
	}
}

func TestOpenBug997StopsOnManyFeedsWithTheLargestPricesFireBehindATinyQuota(t *testing.T) {
	knownbug.Expect(t, 997, "have not fired")
	r := newFeedsRig(t, 5, 1)
	r.feedsInCall = 6
	r.run(10 * time.Second)
	r.drift(20)
	r.allFireWithin(40 * time.Second)
}
