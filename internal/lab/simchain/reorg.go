package simchain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

func (m *miner) checkDepth(depth uint64) error {
	deepest := min(m.blocks.Head(0).Number, m.cfg.StateBlocks-1)
	return require(depth <= deepest, fmt.Sprintf("a reorg of %d blocks is too deep: the most is %d now", depth, deepest))
}

// reorg replaces the last blocks with a branch that is one longer. Each new block takes as many of the orphaned
// transactions as the block that it replaces had, and those that no longer fit or pay go back to the pool.
func (m *miner) reorg(r Reorg) error {
	fork := m.blocks.Head(r.Depth)
	var replaced []*archive.Ref
	for number := range r.Depth {
		replaced = append(replaced, m.blocks.ByNumber(fork.Number+1+number))
	}
	orphans, counts, err := m.orphansOf(replaced, r.Winner)
	if err != nil {
		return err
	}
	b := m.branchFrom(fork.Header, fork.State())
	orphans, b.repooled = m.sortOrphans(orphans, r.Orphans)

	for i, old := range replaced {
		terms := m.termsAfter(b.tip)
		terms.BaseFee, terms.TipFloor = max(m.baseFeeAfter(b.tip), old.BaseFee), old.TipFloor
		if m.world != nil {
			terms.BaseFee = old.BaseFee
		}
		b.begin(terms)
		for _, change := range m.edits[old.Number] {
			change(m.machine)
		}
		for j := 0; i == 0 && j < len(r.First); j++ {
			if _, err := b.includeOutside(r.First[j]); err != nil {
				return fmt.Errorf("the reorg's first transaction %d: %w", j, err)
			}
		}
		share := min(counts[i], len(orphans))
		for _, tx := range orphans[:share] {
			if b.include(tx) != nil {
				b.repooled = append(b.repooled, tx)
			}
		}
		orphans = orphans[share:]
		b.padTo(min(old.GasUsed, terms.GasLimit))
		if err := b.seal(); err != nil {
			return err
		}
	}
	m.reorgs++
	b.begin(m.termsAfter(b.tip))
	b.steady()
	return b.finish()
}

// orphansOf returns the blocks' transactions in order, each swapped for the attempt that is to win this time,
// and how many each block had. The crowd's are left out.
func (m *miner) orphansOf(refs []*archive.Ref, winner Winner) (orphans []*pool.Tx, counts []int, err error) {
	counts = make([]int, len(refs))
	for at, ref := range refs {
		block, err := m.blocks.Load(ref)
		if err != nil {
			return nil, nil, err
		}
		for i := range block.Txs {
			if fromCrowd(&block.Txs[i]) {
				continue
			}
			counts[at]++
			tx, err := pool.Restore(block.Txs[i].Raw, block.Txs[i].From)
			if err != nil {
				return nil, nil, err
			}
			tx.Outside = block.Txs[i].Outside
			m.mu.Lock()
			orphans = append(orphans, m.pick(winner, tx, pool.Terms{BaseFee: ref.BaseFee, TipFloor: ref.TipFloor, GasLimit: ref.GasLimit}))
			m.mu.Unlock()
		}
	}
	return orphans, counts, nil
}

// sortOrphans decides, sender by sender, which orphans are mined again and in what order, and which are repooled.
func (m *miner) sortOrphans(orphans []*pool.Tx, how Orphans) (remined, repooled []*pool.Tx) {
	type lot struct {
		fate Orphans
		rank uint64
	}
	lots := map[common.Address]lot{}
	for _, tx := range orphans {
		drawn, known := lots[tx.From]
		if !known {
			drawn = lot{how, m.rand.Uint64()}
			if how == OrphansMixed {
				fates := [...]Orphans{OrphansReordered, OrphansRepooled, OrphansForgotten}
				drawn.fate = fates[m.rand.IntN(len(fates))]
			}
			lots[tx.From] = drawn
		}
		if drawn.fate == OrphansRepooled {
			repooled = append(repooled, tx)
		} else if drawn.fate != OrphansForgotten {
			remined = append(remined, tx)
		}
	}
	if how != OrphansRemined {
		slices.SortStableFunc(remined, func(a, b *pool.Tx) int { return cmp.Compare(lots[a.From].rank, lots[b.From].rank) })
	}
	return remined, repooled
}
