package follow

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A head below the cursor mostly means that these endpoints are behind those of the last follower. But the chain may have become shorter.
// The ledger tells the two apart by the hash, so it is shown that block once the endpoints agree on it.
// It is shown no final block, since endpoints that differ there may only be behind on an orphan. A chain that has truly lost
// a final block halts when it is as long again.

// mayBeShorter reports whether to show it now.
func (f *Follower) mayBeShorter(head chain.Head, now time.Duration) bool {
	descending := f.observed == head.BlockRef && f.state.Next > f.state.Chain.Final && f.state.Next <= head.Number && !f.failed
	return head.Number > f.state.Chain.Final && f.state.Settled == nil && (descending || now-f.observedAt >= idlePeriod)
}

func (f *Follower) observeShorter(ctx context.Context, head chain.Head, now time.Duration) (*wire.Observation, error) {
	f.observedAt, f.observed, f.waiting = now, head.BlockRef, false
	seen := &wire.Observation{ChainID: f.profile.ID, Epoch: f.state.Chain.Epoch}
	err := f.readBlocks(ctx, f.source, head, seen)
	if f.failed = err != nil; f.failed {
		return nil, err
	}
	seen.Loads = nil
	return seen, nil
}
