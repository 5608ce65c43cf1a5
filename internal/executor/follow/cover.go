package follow

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// While another shard does not vouch for its addresses, the follower reads their transactions in the background.

// maxCoverBytes keeps a cover within one log entry.
const maxCoverBytes = 1 << 20

// maxRuns is how many runs of blocks are read at once.
const maxRuns = 16

// seekCovers starts to read what the leader asks for, up to the cursor.
func (f *Follower) seekCovers() {
	if wanted, cursor := f.state.Uncovered, f.state.Chain.Cursor; len(wanted) > 0 && f.covering.idle(f.observedAt) {
		f.covering.start(f.source, func(ctx context.Context, source Source) (covers []wire.Cover) {
			for _, gap := range wanted {
				if cover := readCover(ctx, source, gap, cursor); cover != nil {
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

// readCover returns nil if it got nowhere. It reads no block once every nonce that is used at the cursor is accounted for.
func readCover(ctx context.Context, source Source, gap wire.Uncovered, cursor order.BlockRef) *wire.Cover {
	cover := &wire.Cover{ChainID: gap.ChainID, Shard: gap.Shard, From: gap.From, Through: order.BlockRef{Number: gap.From - 1}, Next: slices.Clone(gap.Next)}
	used := agreedNonces(ctx, source, gap.ChainID, cursor, gap.Signers)
	allRead := used != nil && len(used.Slots) == len(gap.Signers)
	complete := func() bool {
		return allRead && !slices.ContainsFunc(used.Slots, func(slot order.Slot) bool { return !slices.Contains(cover.Next, slot) })
	}
	// The first run is alone, since a shard's last transactions are mined soon after it stops.
	for _, runs := range []int{1, maxRuns} {
		if complete() || cover.Through == cursor || !readRuns(ctx, source, cover, gap.Signers, min(cursor.Number, cover.Through.Number+uint64(runs)*chain.MaxBlocks)) {
			break
		}
	}
	if allRead && (complete() || cover.Through == cursor) {
		cover.Through, cover.Next = cursor, used.Slots
	}
	if cover.Through.Number < gap.From && len(cover.Txs) == 0 {
		return nil
	}
	return cover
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
				Call: r.Tx.Call, Checksum: r.Tx.Checksum, Summed: true, Start: r.Tx.Start,
			}
			if size += tx.Msgsize(); size > maxCoverBytes {
				return false
			}
			cover.Txs = append(cover.Txs, tx)
		}
		if slot.Nonce++; i >= 0 {
			cover.Next[i] = slot
		} else {
			cover.Next = append(cover.Next, slot)
		}
	}
	return true
}
