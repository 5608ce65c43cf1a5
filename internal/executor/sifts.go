package executor

import (
	"context"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sift answers only as the chain's follower, whose feeds it shares. The leader bounds how many are out.
func (e *executor) sift(shard int, ask *wire.Sift) {
	e.mu.Lock()
	f := e.followers[followerID{shard, ask.ChainID}]
	e.mu.Unlock()
	configured := e.node.Current().Chain(ask.ChainID)
	if f == nil || configured == nil {
		return
	}
	kind := quota.Sweep
	if ask.OfQueue {
		kind = quota.Check
	}
	e.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(quota.With(f.source.lease, kind), wire.SiftTimeout)
		defer cancel()
		var at order.BlockRef
		if head, current := f.chain.Current(); current {
			at = head.BlockRef
		}
		e.store.Shards[shard].Send(&wire.Message{Sifted: follow.Sift(ctx, f.source, &f.chain.config.Profile, &configured.Policy, at, ask)})
	})
}
