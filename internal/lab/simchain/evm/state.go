// Package evm runs go-ethereum's EVM over a versioned state that has no trie.
//
// A State never changes, so any number of goroutines read it while the next block is built and committed.
package evm

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// key names one word of the state. It holds no pointer, so the collector does not scan maps of words.
type key struct {
	address common.Address
	field   history.Field
	slot    common.Hash
}

const shardCount = 256

// world holds the words of the state that was committed last. Every other state is read through undo records.
type world struct {
	shards [shardCount]shard
	codes  sync.Map // code hash → code
	newest *State
}

type shard struct {
	mu    sync.RWMutex
	words map[key]common.Hash
}

func (w *world) shard(k key) *shard {
	return &w.shards[k.slot[common.HashLength-1]^k.address[common.AddressLength-1]]
}

func (w *world) get(k key) common.Hash {
	s := w.shard(k)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.words[k]
}

func (w *world) set(k key, value common.Hash) {
	s := w.shard(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.words[k] = value
}

// State is the state after one block. States are linked in the order of their commits, not of their ancestry, so a
// reorg is one more commit. Links point only forward: dropping an old state frees its undo record.
type State struct {
	world *world
	next  atomic.Pointer[commit]
}

type commit struct {
	undo map[key]common.Hash // what each changed word held before
	to   *State
}

// Empty returns the state before genesis.
func Empty() *State {
	w := new(world)
	for i := range w.shards {
		w.shards[i].words = map[key]common.Hash{}
	}
	w.newest = &State{world: w}
	return w.newest
}

// get reads the world first and the undo records second. Commit writes in the opposite order, so a word that has
// already changed always has its undo record in view.
func (s *State) get(k key) common.Hash {
	value := s.world.get(k)
	for c := s.next.Load(); c != nil; c = c.to.next.Load() {
		if before, changed := c.undo[k]; changed {
			return before
		}
	}
	return value
}

// Commit returns the state that a block's writes make of s. Commits to related states must not run concurrently.
func (s *State) Commit(writes []history.Write, codes [][]byte) *State {
	w := s.world
	for _, code := range codes {
		w.codes.Store(crypto.Keccak256Hash(code), code)
	}
	rewind := map[key]common.Hash{}
	for c := s.next.Load(); c != nil; c = c.to.next.Load() {
		for k, before := range c.undo {
			if _, earlier := rewind[k]; !earlier {
				rewind[k] = before
			}
		}
	}

	c := &commit{undo: make(map[key]common.Hash, len(rewind)+len(writes)), to: &State{world: w}}
	eachChange := func(do func(key, common.Hash)) {
		for k, value := range rewind {
			do(k, value)
		}
		for _, write := range writes {
			do(key{write.Address, write.Field, write.Slot}, write.Value)
		}
	}
	eachChange(func(k key, _ common.Hash) { c.undo[k] = w.get(k) })
	w.newest.next.Store(c)
	eachChange(w.set)
	w.newest = c.to
	return c.to
}

// Nonce returns an account's nonce.
func (s *State) Nonce(address common.Address) uint64 {
	return wordToNonce(s.get(key{address: address, field: history.Nonce}))
}

// Balance returns an account's balance.
func (s *State) Balance(address common.Address) uint256.Int {
	return wordToBalance(s.get(key{address: address, field: history.Balance}))
}

// Code returns an account's code, which the caller must not change.
func (s *State) Code(address common.Address) []byte {
	return s.codeByHash(s.get(key{address: address, field: history.CodeHash}))
}

// Storage returns one word of an account's storage.
func (s *State) Storage(address common.Address, slot common.Hash) common.Hash {
	return s.get(key{address, history.Storage, slot})
}

func (s *State) codeByHash(hash common.Hash) []byte {
	stored, _ := s.world.codes.Load(hash)
	code, _ := stored.([]byte)
	return code
}

func wordToNonce(word common.Hash) uint64 { return binary.BigEndian.Uint64(word[common.HashLength-8:]) }

func wordToBalance(word common.Hash) (balance uint256.Int) { return *balance.SetBytes32(word[:]) }
