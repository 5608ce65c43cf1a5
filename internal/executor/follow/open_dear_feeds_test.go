package follow_test

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// updateTime is that of 200,000 gas on a node that runs 50 million a second.
const updateTime = 4 * time.Millisecond

// slowNodeRig runs updates one after another, even once nobody waits for them.
type slowNodeRig struct {
	*feedsRig
	busyUntil time.Duration
}

func (r *slowNodeRig) Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer {
	r.busyUntil = max(r.busyUntil, r.now)
	for _, q := range queries {
		r.busyUntil += time.Duration(len(q.Supplies)) * updateTime
	}
	if r.busyUntil > r.now+follow.ProbesTimeout {
		return make([]chain.Answer, len(queries))
	}
	return r.bookRig.Read(ctx, at, queries)
}

func (r *slowNodeRig) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	answers := make(chan []chain.Answer, 1)
	answers <- r.Read(context.Background(), at, queries)
	return answers
}

func (r *slowNodeRig) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(r)
	}
}

func TestOpenBug1135DearUpdatesOnManyFeedsLeaveASlowNodeTimeForChecks(t *testing.T) {
	knownbug.Expect(t, 1135, "a check would wait")
	r := &slowNodeRig{feedsRig: newFeedsRig(t, 0, 1)}
	r.Follower = follow.New(chain.Profile{ViewGas: 100_000}, r, follow.PartSize)
	if r.run(30 * time.Second); r.busyUntil-r.now > time.Second {
		t.Errorf("a check would wait %v", r.busyUntil-r.now)
	}
}
