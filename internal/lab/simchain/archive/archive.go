// Package archive keeps a chain's blocks: all of them on disk, the latest few in memory, and the state of the recent.
//
// A block is in the log before anything here returns it. One goroutine may add blocks while any number read.
package archive

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// cachedBlocks is how many whole blocks stay in memory.
const cachedBlocks = 32

// Ref stands for a block, canonical or not.
type Ref struct {
	history.Entry
	// Seconds is the timestamp that the block's transactions saw, which may be a second before Time. It is set if the
	// block has had a state.
	Seconds uint64
	state   atomic.Pointer[evm.State]
}

// State returns the state after the block, or nil if it has been pruned.
func (r *Ref) State() *evm.State { return r.state.Load() }

// Sealed is a new block, the state after it, and its timestamp.
type Sealed struct {
	Block   *history.Block
	State   *evm.State
	Seconds uint64
}

// Archive is a chain's blocks.
type Archive struct {
	log         *history.BlockLog
	stateBlocks uint64
	cache       *lru.Cache[common.Hash, *history.Block]
	withState   []*Ref

	mu        sync.RWMutex
	canonical []*Ref
	byHash    map[common.Hash]*Ref
	changed   chan struct{}

	// The index of transactions keeps 16 bytes of each: the start of its hash, and where it was last mined.
	// Every lookup checks the block itself, so an entry that a reorg has outdated finds nothing.
	txMu sync.RWMutex
	txs  map[uint64]position
}

type position struct{ number, index uint32 }

// Open opens the archive in dir and rebuilds the state of its last stateBlocks blocks. A new one has no head.
func Open(dir string, stateBlocks uint64) (*Archive, error) {
	log, index, err := history.OpenBlockLog(dir)
	if err != nil {
		return nil, err
	}
	a := &Archive{
		log: log, stateBlocks: stateBlocks, cache: lru.NewCache[common.Hash, *history.Block](cachedBlocks),
		byHash: map[common.Hash]*Ref{}, changed: make(chan struct{}), txs: map[uint64]position{},
	}
	for _, entry := range index.Orphans {
		a.byHash[entry.Hash] = &Ref{Entry: entry}
	}
	state := evm.Empty()
	for _, entry := range index.Canonical {
		block, err := log.Read(entry.Offset)
		if err != nil {
			return nil, errors.Join(err, log.Close())
		}
		header, err := EthereumHeader(block)
		if err != nil {
			return nil, errors.Join(err, log.Close())
		}
		state = state.Commit(block.Writes, block.Codes)
		a.Publish([]*Ref{a.index(Sealed{block, state, header.Time}, entry.Offset)})
	}
	return a, nil
}

// Write logs consecutive blocks, and returns them ready for Publish.
func (a *Archive) Write(branch []Sealed, sync bool) ([]*Ref, error) {
	blocks := make([]*history.Block, len(branch))
	for i, sealed := range branch {
		blocks[i] = sealed.Block
	}
	offsets, err := a.log.Append(blocks...)
	if err == nil && sync {
		err = a.log.Sync()
	}
	if err != nil {
		return nil, err
	}
	refs := make([]*Ref, len(branch))
	for i, sealed := range branch {
		refs[i] = a.index(sealed, offsets[i])
	}
	return refs, nil
}

func (a *Archive) index(sealed Sealed, offset int64) *Ref {
	block := sealed.Block
	ref := &Ref{Entry: history.Entry{Header: block.Header, Offset: offset}, Seconds: sealed.Seconds}
	ref.Ethereum = nil
	ref.state.Store(sealed.State)
	a.keep(block)

	a.txMu.Lock()
	defer a.txMu.Unlock()
	for i := range block.Txs {
		a.txs[txKey(block.Txs[i].Hash)] = position{uint32(block.Number), uint32(i)}
	}
	return ref
}

// keep readies a block to be served, and caches it.
func (a *Archive) keep(block *history.Block) {
	block.Writes = nil // the state has them
	block.Tally()
	a.cache.Add(block.Hash, block)
}

func txKey(hash common.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

// Publish makes the last of the blocks the head, in one step, and orphans any that they replace.
func (a *Archive) Publish(branch []*Ref) {
	a.mu.Lock()
	a.canonical = append(a.canonical[:branch[0].Number], branch...)
	for _, ref := range branch {
		a.byHash[ref.Hash] = ref
	}
	close(a.changed)
	a.changed = make(chan struct{})
	a.mu.Unlock()

	head := branch[len(branch)-1].Number
	a.withState = slices.DeleteFunc(append(a.withState, branch...), func(ref *Ref) bool {
		old := ref.Number+a.stateBlocks <= head
		if old {
			ref.state.Store(nil)
		}
		return old
	})
}

// Changed returns a channel that is closed when the head next changes.
func (a *Archive) Changed() <-chan struct{} {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.changed
}

// Head returns the canonical block that is depth behind the head, or genesis if there is none so old.
func (a *Archive) Head(depth uint64) *Ref {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if len(a.canonical) == 0 {
		return nil
	}
	head := uint64(len(a.canonical) - 1)
	return a.canonical[head-min(depth, head)]
}

// ByNumber returns a canonical block, or nil.
func (a *Archive) ByNumber(number uint64) *Ref {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if number >= uint64(len(a.canonical)) {
		return nil
	}
	return a.canonical[number]
}

// ByHash returns any block that was ever published, or nil.
func (a *Archive) ByHash(hash common.Hash) *Ref {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.byHash[hash]
}

// Canonical reports whether a block is the head or an ancestor of it.
func (a *Archive) Canonical(ref *Ref) bool { return a.ByNumber(ref.Number) == ref }

// Ancestor returns the hash of the block with the given number on the branch that ends at tip.
func (a *Archive) Ancestor(tip *Ref, number uint64) common.Hash {
	for tip.Number > number {
		tip = a.ByHash(tip.Parent)
	}
	return tip.Hash
}

// Load returns a whole block, which the caller must not change.
func (a *Archive) Load(ref *Ref) (*history.Block, error) {
	if block, ok := a.cache.Get(ref.Hash); ok {
		return block, nil
	}
	block, err := a.log.Read(ref.Offset)
	if err != nil {
		return nil, err
	}
	a.keep(block)
	return block, nil
}

// FindTx returns the canonical block that holds a transaction, or nil, and its place there.
func (a *Archive) FindTx(hash common.Hash) (*history.Block, int, error) {
	a.txMu.RLock()
	at, indexed := a.txs[txKey(hash)]
	a.txMu.RUnlock()
	ref := a.ByNumber(uint64(at.number))
	if !indexed || ref == nil || int(at.index) >= ref.TxCount {
		return nil, 0, nil
	}
	block, err := a.Load(ref)
	if err != nil || block.Txs[at.index].Hash != hash {
		return nil, 0, err
	}
	return block, int(at.index), nil
}

// Close closes the log.
func (a *Archive) Close() error { return a.log.Close() }
