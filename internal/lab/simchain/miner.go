package simchain

import (
	"cmp"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/pool"
)

// miner makes the blocks. Its methods other than run need its lock. It holds the pool's lock only to take a snapshot
// and to publish, so sends and calls go on while it works.
type miner struct {
	*Chain

	mining    sync.Mutex
	machine   *evm.Machine
	rand      *rand.Rand
	spikeAt   time.Time
	nextReorg time.Time
	edits     map[uint64][]edit // by block number, so that a reorg can make them again
	reorgs    uint64
	nextSlot  time.Time
	openers   []*opener

	world   *market.World // nil unless the chain has a model
	lowTips [][]uint64    // of the last blocks
	// early means that an eager chain made a block in the last slot, and so makes one in this only if it is full.
	early bool
}

// edit changes the state with no transaction.
type edit func(*evm.Machine)

func (m *miner) run() {
	for wait := time.Duration(m.cfg.BlockTime); sleep(m.ctx, wait) && m.ctx.Err() == nil; {
		m.mining.Lock()
		err := m.tick()
		wait = m.schedule()
		m.mining.Unlock()
		if m.fatal(err) != nil {
			return
		}
	}
}

// schedule moves on to the next slot, and returns the time until it. A model chain that is late catches up, so that
// its slots keep their times. Any other skips slots.
func (m *miner) schedule() time.Duration {
	blockTime := time.Duration(m.cfg.BlockTime)
	m.nextSlot = m.nextSlot.Add(blockTime)
	if late := time.Since(m.nextSlot); m.world == nil && late > 0 {
		m.nextSlot = m.nextSlot.Add(late.Truncate(blockTime))
	}
	return time.Until(m.nextSlot)
}

func (m *miner) tick() error {
	faults := m.faults.Load()
	if faults.Halt {
		m.openSlot()
		return nil
	}
	if faults.ReorgEvery > 0 && time.Now().After(m.nextReorg) && m.checkDepth(faults.Reorg.Depth) == nil {
		m.nextReorg = time.Now().Add(time.Duration(faults.ReorgEvery))
		if err := m.reorg(faults.Reorg); err != nil {
			return err
		}
	}
	if !m.openSlot() {
		return nil
	}
	return m.mine(!m.cfg.NoEmptyBlocks, m.early && len(m.openers) == 0)
}

// mine makes a block from the pool, in the slot that is open. If it may wait, it does so unless the block is full.
func (m *miner) mine(evenEmpty, mayWait bool) error {
	b, terms, faults := m.extend(), *m.terms.Load(), m.faults.Load()
	b.begin(terms)
	defer b.open()()
	m.mu.Lock()
	queue := m.pool.Queue(func(tx *pool.Tx) *pool.Tx { return m.pick(faults.Winner, tx, terms) })
	waiting, _ := m.pool.Size()
	m.mu.Unlock()
	switch {
	case faults.HaltInclusion && m.world != nil:
		m.world.Bids.Gas = 0
		m.world.Seal(b.block.GasUsed)
	case faults.HaltInclusion:
	case m.world != nil:
		if full := b.auction(queue); mayWait && !full {
			m.world.Pass()
			m.early = false
			return nil
		}
		m.early = m.world.Eager
		b.closeAuction()
	default:
		b.block.Txs = slices.Grow(b.block.Txs, min(queue.Len(), int(terms.GasLimit/params.TxGas)))
		queue.Drain(func(tx *pool.Tx) bool { return b.include(tx) == nil })
	}
	// Slow inclusion is counted in blocks, so waiting transactions need them even when they are empty.
	if !evenEmpty && len(b.block.Txs) == 0 && (waiting == 0 || m.cfg.InclusionBlocks == 1) {
		return m.movePool(nil, nil, nil)
	}
	return b.finish()
}

// pick chooses among the attempts at tx's nonce. It needs the pool's lock.
func (m *miner) pick(winner Winner, tx *pool.Tx, terms pool.Terms) *pool.Tx {
	if winner == WinnerPooled {
		return tx
	}
	attempts := m.pool.Attempts(tx, terms)
	switch winner {
	case WinnerFirst:
		return attempts[0]
	case WinnerLast:
		return attempts[len(attempts)-1]
	default:
		return attempts[m.rand.IntN(len(attempts))]
	}
}

// movePool runs publish, if there is one, and moves the pool to the head and its terms, in one step.
func (m *miner) movePool(publish func(), mined, orphans []*pool.Tx) error {
	return m.changePool(func(now int64) []history.Arrival {
		if publish != nil {
			publish()
		}
		head := m.blocks.Head(0)
		terms := m.termsAfter(head.Header)
		m.terms.Store(&terms)
		m.pool.Reset(head.State(), terms, mined, orphans, now)
		return nil
	})
}

func (m *miner) setFaults(faults Faults) error {
	old, now := cmp.Or(m.faults.Swap(&faults), &Faults{}), time.Now()
	if faults.FeeSpike != old.FeeSpike {
		m.spikeAt = now
	}
	if faults.ReorgEvery != old.ReorgEvery {
		m.nextReorg = now.Add(time.Duration(faults.ReorgEvery))
	}
	return m.movePool(nil, nil, nil)
}

// termsAfter works out what the child of a block demands.
func (m *miner) termsAfter(parent history.Header) pool.Terms {
	faults := m.faults.Load()
	spike, progress := faults.FeeSpike, faults.FeeSpike.progress(time.Since(m.spikeAt))
	raise := func(price uint64, factor float64) uint64 {
		return uint64(min(float64(price)*math.Pow(cmp.Or(factor, 1), progress), maxPrice))
	}
	return pool.Terms{
		Number:   parent.Number + 1,
		BaseFee:  max(m.baseFeeAfter(parent), raise(m.cfg.BaseFee, spike.BaseFeeFactor)),
		TipFloor: raise(m.cfg.TipFloor, spike.TipFloorFactor),
		GasLimit: cmp.Or(faults.GasLimit, m.cfg.GasLimit),
		ExtraGas: m.cfg.ExtraGas + faults.ExtraGas,
	}
}

// baseFeeAfter is the base fee that EIP-1559 gives the child of a block, within the chain's bounds. On a model
// chain the block must be the head.
func (m *miner) baseFeeAfter(parent history.Header) uint64 {
	if m.world != nil {
		return m.world.BaseFee
	}
	fee := eip1559.CalcBaseFee(evm.ChainConfig(m.cfg.ChainID), &types.Header{
		Number: new(big.Int).SetUint64(parent.Number), BaseFee: new(big.Int).SetUint64(parent.BaseFee),
		GasLimit: parent.GasLimit, GasUsed: parent.GasUsed,
	})
	return min(max(fee.Uint64(), m.cfg.BaseFee), maxPrice)
}

// progress is how far up its ramp a spike is, from 0 to 1.
func (s FeeSpike) progress(age time.Duration) float64 {
	switch {
	case s.Hold > 0 && age > time.Duration(s.Ramp+s.Hold):
		return 0
	case age >= time.Duration(s.Ramp):
		return 1
	}
	return float64(age) / float64(s.Ramp)
}
