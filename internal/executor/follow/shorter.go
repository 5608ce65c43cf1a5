package follow

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A head below the cursor mostly means that these endpoints are behind those of the last follower. But the chain may have become shorter.
// The ledger tells the two apart by the hash, so it is shown that block once the endpoints agree on it.
// It is shown no final block, since endpoints that differ there may only be behind on an orphan. A chain that has truly lost
// a final block halts when it is as long again.

// overhangLasts is how long the ledger keeps blocks that only one endpoint has shown, once the agreed head is below them.
// They may be true, and these endpoints behind. But on an idle chain nothing else would ever replace a false one.
const overhangLasts = 3 * time.Second

// overhang is a cursor that has been above the head since some time.
type overhang struct {
	cursor order.BlockRef
	since  time.Duration
}

// overhangs reports whether the blocks above a head may all be tentative.
func (f *Follower) overhangs(head chain.Head) bool { return f.state.AgreedTo <= head.Number }

// mayBeShorter reports whether to show it now.
func (f *Follower) mayBeShorter(head chain.Head, now time.Duration) bool {
	descending := f.observed == head.BlockRef && f.state.Next > f.state.Chain.Final && f.state.Next <= head.Number && !f.failed
	return (head.Number > f.state.Chain.Final || f.overhangs(head)) && f.state.Settled == nil && (descending || now-f.observedAt >= idlePeriod)
}

func (f *Follower) observeShorter(ctx context.Context, head chain.Head, now time.Duration) (*wire.Observation, error) {
	f.observedAt, f.observed, f.waiting = now, head.BlockRef, false
	seen := &wire.Observation{ChainID: f.profile.ID, Epoch: f.state.Chain.Epoch}
	if cursor := f.state.Chain.Cursor; f.overhang.cursor != cursor {
		f.overhang = overhang{cursor, now}
	}
	var err error
	if head.Number > f.state.Chain.Final {
		err = f.readBlocks(ctx, f.source, head, seen)
	}
	if err == nil && f.overhangs(head) && now-f.overhang.since >= overhangLasts {
		var tip []wire.Block
		if tip, err = f.source.ConfirmBlocks(ctx, head.Number, 1, f.signers); err == nil {
			seen.Tip = &tip[0].Ref
		}
	}
	if f.failed = err != nil; f.failed {
		return nil, err
	}
	seen.Loads = nil
	return seen, nil
}
