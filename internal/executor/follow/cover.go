package follow

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// While another shard does not vouch for its addresses, the follower reads their transactions in the background.

// maxCoverBytes keeps a cover within one log entry.
const maxCoverBytes = 1 << 20

const (
	// maxRuns is the most runs of blocks that are read at once.
	maxRuns = 16
	// sparse is how many unread blocks there must be for each missing nonce, for a search to be cheaper than reading them.
	sparse = 8 * chain.MaxBlocks
	// stateTimeout is how long a search waits for an old block's state, and searchRest how many covers go without one after it has found none.
	stateTimeout = 2 * time.Second
	searchRest   = 16
)

// coverer reads covers, one at a time.
type coverer struct {
	// runs grows while they are all read, and is halved if not. Behind a quota they compete, and all that follows an incomplete one is lost.
	runs int
	// rest counts down to the next search.
	rest int
}

// seekCovers starts to read what the leader asks for, up to the cursor.
func (f *Follower) seekCovers() {
	if wanted, cursor := f.state.Uncovered, f.state.Chain.Cursor; len(wanted) > 0 && f.covering.idle(f.observedAt) {
		f.covering.start(f.source, func(ctx context.Context, source Source) (covers []wire.Cover) {
			for _, gap := range wanted {
				if cover := f.coverer.read(ctx, source, gap, cursor); cover != nil {
					covers = append(covers, *cover)
				}
			}
			return covers
		})
	}
}

func (f *Follower) collectCovers() []wire.Cover {
	covers, ended := f.covering.collect()
	if ended && covers == nil {
		f.covering.restsUntil = f.observedAt + idlePeriod
	}
	return covers
}

// read returns nil if it got nowhere. It reads no block once every nonce that is used at the cursor is accounted for.
func (r *coverer) read(ctx context.Context, source Source, gap wire.Uncovered, cursor order.BlockRef) *wire.Cover {
	cover := &wire.Cover{ChainID: gap.ChainID, Shard: gap.Shard, From: gap.From, Through: order.BlockRef{Number: gap.From - 1}, Next: slices.Clone(gap.Next)}
	used := agreedNonces(ctx, source, gap.ChainID, cursor, gap.Signers)
	allRead := used != nil && len(used.Slots) == len(gap.Signers)
	complete := func() bool { return allRead && len(missing(cover, used.Slots)) == 0 }
	extend := func(runs int) bool {
		return readRuns(ctx, source, cover, gap.Signers, min(cursor.Number, cover.Through.Number+uint64(runs)*chain.MaxBlocks))
	}
	// The first run is alone, since a shard's last transactions are mined soon after it stops.
	switch {
	case complete() || !extend(1) || complete() || cover.Through == cursor:
	case allRead && r.search(ctx, source, cover, used):
		extend(1)
	case extend(max(r.runs, 1)):
		r.runs = min(r.runs+2, maxRuns)
	default:
		r.runs /= 2
	}
	if allRead && (complete() || cover.Through == cursor) {
		cover.Through, cover.Next = cursor, used.Slots
	}
	if cover.Through.Number < gap.From && len(cover.Txs) == 0 {
		return nil
	}
	return cover
}

// missing returns, for each address that has some, how many of the nonces below those given a cover has not accounted for.
func missing(cover *wire.Cover, used []order.Slot) map[common.Address]uint64 {
	counts := map[common.Address]uint64{}
	for _, slot := range used {
		var next order.Nonce
		if i := slices.IndexFunc(cover.Next, func(next order.Slot) bool { return next.Lane == slot.Lane }); i >= 0 {
			next = cover.Next[i].Nonce
		}
		if slot.Nonce != next { // One that has gone back is of another fork, and counts as too many to search for.
			counts[slot.Lane.Signer] = min(uint64(slot.Nonce-next), math.MaxUint32)
		}
	}
	return counts
}

// search moves a cover to just before its next transaction, by the nonces in old blocks, and reports whether it could. It begins
// near the end, since most nodes keep the state of only the last 128 blocks or so.
func (r *coverer) search(ctx context.Context, source Source, cover *wire.Cover, used *wire.Nonces) (moved bool) {
	var count uint64
	var signers []common.Address
	counts := missing(cover, used.Slots)
	for _, slot := range used.Slots {
		if n := counts[slot.Lane.Signer]; n > 0 {
			count, signers = count+n, append(signers, slot.Lane.Signer)
		}
	}
	low, high := cover.Through.Number, used.At.Number
	if r.rest = max(r.rest-1, 0); r.rest > 0 || high < low+count*sparse {
		return false
	}
	for step := uint64(chain.MaxBlocks); high-low > chain.MaxBlocks; step = min(4*step, high-low) {
		middle := high - min(step, (high-low)/2)
		switch nonces := noncesAfter(ctx, source, cover.ChainID, middle, signers); {
		case nonces == nil:
			low = middle
		case len(missing(cover, nonces.Slots)) == 0:
			low, cover.Through, moved = middle, nonces.At, true
		default:
			high = middle
		}
	}
	if !moved {
		r.rest = searchRest
	}
	return moved
}

// noncesAfter returns nil unless all are agreed.
func noncesAfter(ctx context.Context, source Source, chainID, number uint64, signers []common.Address) *wire.Nonces {
	blocks, err := source.ConfirmBlocks(ctx, number, 1, nil)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stateTimeout) //nolint:forbidigo // It only bounds a call of the Source.
	defer cancel()
	if nonces := agreedNonces(ctx, source, chainID, blocks[0].Ref, signers); nonces != nil && len(nonces.Slots) == len(signers) {
		return nonces
	}
	return nil
}

// readRuns extends a cover to a block, and reports whether it got there. It makes its reads side by side, since a round trip can take longer than a block.
func readRuns(ctx context.Context, source Source, cover *wire.Cover, addresses []common.Address, last uint64) bool {
	signers := map[common.Address]bool{}
	for _, signer := range addresses {
		signers[signer] = true
	}
	var reads []func(Source)
	runs := make([][]wire.Block, maxRuns)
	for from := cover.Through.Number + 1; from <= last; from += chain.MaxBlocks {
		run := &runs[len(reads)]
		reads = append(reads, func(source Source) {
			*run, _ = source.ConfirmBlocks(ctx, from, int(min(last+1-from, chain.MaxBlocks)), signers) // It is asked again.
		})
	}
	if len(reads) == 0 {
		return false
	}
	source.Together(reads...)
	for some := range slices.Chunk(slices.Concat(runs...), chain.MaxBlocks) {
		for i, explained := range explainTogether(ctx, source, some) {
			b, at := &some[i], cover.Through
			if !explained || b.Ref.Number != at.Number+1 || at.Hash != (common.Hash{}) && b.Parent != at.Hash || !sight(cover, b) {
				return false
			}
			cover.Through = b.Ref
		}
	}
	return cover.Through.Number == last
}

// explainTogether gives each block's receipts their transactions, and says for which blocks it could.
func explainTogether(ctx context.Context, source Source, blocks []wire.Block) []bool {
	var reads []func(Source)
	explained := make([]bool, len(blocks))
	for i := range blocks {
		if explained[i] = len(blocks[i].Receipts) == 0; !explained[i] {
			reads = append(reads, func(source Source) {
				_, err := explain(ctx, source, blocks[i:i+1])
				explained[i] = err == nil
			})
		}
	}
	if len(reads) > 0 {
		source.Together(reads...)
	}
	return explained
}

// sight adds a block's calls that succeeded and are not accounted for, and reports whether all had room.
func sight(cover *wire.Cover, b *wire.Block) bool {
	size := cover.Msgsize()
	for _, r := range b.Receipts {
		slot := order.Slot{Lane: order.LaneID{ChainID: cover.ChainID, Signer: r.Signer}, Nonce: r.Tx.Nonce}
		i := slices.IndexFunc(cover.Next, func(next order.Slot) bool { return next.Lane == slot.Lane })
		if i >= 0 && slot.Nonce < cover.Next[i].Nonce {
			continue
		}
		if !r.Reverted && !r.Tx.Noop {
			tx := wire.SharedTx{
				Slot: slot, Inclusion: order.Inclusion{Block: b.Ref, Hash: r.Hash, GasUsed: r.GasUsed, Fee: r.Fee, Outcome: order.CallSucceeded},
				Call: r.Tx.Call, Checksum: r.Tx.Checksum, Summed: true, Start: r.Tx.Start, Mark: r.Tx.Mark,
			}
			if size += tx.Msgsize(); size > maxCoverBytes {
				return false
			}
			cover.Txs = append(cover.Txs, tx)
		}
		slot.Nonce++
		if i >= 0 {
			cover.Next[i] = slot
		} else {
			cover.Next = append(cover.Next, slot)
		}
	}
	return true
}
