package follow

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Clients see an order's outcome and fee as soon as the ledger has its receipt. So a block that has any of ours is reported only once
// it is agreed. The second endpoint is awaited in the background, and triggers are read at the head meanwhile.

// holdLimit is the longest such wait. Lanes judge only the blocks that the ledger has, so no stuck call is repaired meanwhile.
const holdLimit = 5 * time.Second

// receipts is that wait.
type receipts struct {
	errand[[]wire.Block]
	// agreed is what it found, for the observation that is being made.
	agreed []wire.Block
	// failed means that the last wait found nothing. After two such it rests.
	failed bool
	// holding means that no block has been confirmed since one was held back, at since.
	holding bool
	since   time.Duration
	// lateTo is the last block that was reported because agreement was late. None is held back until that is agreed.
	lateTo uint64
}

func (r *receipts) overdue(now time.Duration) bool { return r.holding && now-r.since >= holdLimit }

func (r *receipts) awaited(now time.Duration) bool { return !r.idle(now) && len(r.done) == 0 }

// holdBack returns the blocks before the first that has receipts on one endpoint's word, and has the rest confirmed.
func (f *Follower) holdBack(blocks []wire.Block, agreed int) []wire.Block {
	r, now := &f.receipts, f.observedAt
	i := slices.IndexFunc(blocks[agreed:], func(b wire.Block) bool { return len(b.Receipts) > 0 })
	if i < 0 || f.profile.MinEndpoints == 1 {
		r.holding = r.holding && len(blocks) == 0
		return blocks
	}
	from, count, signers := blocks[agreed+i].Ref.Number, len(blocks)-agreed-i, f.signers
	if late := f.state.AgreedTo < r.lateTo; late || r.overdue(now) {
		if catchingUp := late && from < f.state.AgreedTo+uint64(holdLimit/2/f.profile.BlockTime); !catchingUp {
			r.lateTo = from
		}
		r.holding = false
		return blocks
	}
	if !r.holding {
		r.holding, r.since = true, now
	}
	r.start(f.source, func(ctx context.Context, source Source) []wire.Block {
		confirmed, _ := source.ConfirmBlocks(ctx, from, count, signers) // It is asked again.
		return confirmed
	})
	return blocks[:agreed+i]
}

// takeReceipts returns the block that the next observation goes to: the last that has been confirmed, if the ledger wants those, and otherwise head.
func (f *Follower) takeReceipts(head chain.Head, now time.Duration) chain.Head {
	r := &f.receipts
	var ended bool
	if r.agreed, ended = r.collect(); ended {
		if r.agreed == nil && r.failed {
			r.restsUntil = now + idlePeriod
		}
		r.failed = r.agreed == nil
		r.holding = r.holding && r.failed
	}
	if r.overdue(now) {
		r.errand = errand[[]wire.Block]{}
	}
	if len(r.agreed) == 0 || r.agreed[0].Ref.Number > f.state.Next || len(f.rest) > 0 || f.state.Confirm {
		r.agreed = nil
		return head
	}
	last := &r.agreed[len(r.agreed)-1]
	if last.Ref.Number >= head.Number {
		return head
	}
	return chain.Head{BlockRef: last.Ref, Parent: last.Parent}
}
