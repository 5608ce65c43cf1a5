// Package follow reads one chain on behalf of a whole shard: its blocks, its finality, the signers'
// accounts and the trigger calls. The work grows with new blocks, not with open slots or executors.
//
// A follower only reports. The ledger holds the cursor, links blocks by hash, undoes reorgs and
// says which block it wants next, so a follower can be replaced at any moment.
package follow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// idlePeriod is how often a head that has not changed is read again, for new triggers and lanes.
	idlePeriod = time.Second
	// accountsPeriod is how often the accounts of lanes without a mined transaction are read.
	accountsPeriod = 2 * time.Second
)

// Source is a chain, as chain.Client reads it.
type Source interface {
	// Blocks may return fewer than count, but always one.
	Blocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, error)
	Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer
	// Try starts a Read and returns at once. Its answers come within ProbesTimeout, and need not be taken.
	Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer
	Finalized(ctx context.Context) (order.BlockRef, error)
	Nonces(ctx context.Context, signers []common.Address) ([]chain.Nonces, error)
	Transaction(ctx context.Context, hash common.Hash) (common.Address, wire.Stranger, error)
}

// Follower is one lease on following one chain. It is not safe for concurrent use.
type Follower struct {
	profile chain.Profile
	source  Source
	// partSize is the count of receipts at which a block's part is full.
	partSize int
	state    *wire.ChainState

	probes probes
	// ahead is a final block that was above the last observation's blocks, or nil.
	ahead *order.BlockRef
	// finalErr is why the last observation could not read the final block.
	finalErr error
	// strangers are those fetched so far of the transactions that the ledger wants explained.
	strangers map[common.Hash]wire.Stranger
	// observedAt and accountsAt are when the last observation, and the last of all accounts, began.
	observedAt, accountsAt time.Duration
}

// New returns a follower, which must be told the chain's state before anything else.
func New(profile chain.Profile, source Source, partSize int) *Follower {
	return &Follower{profile: profile, source: source, partSize: partSize, observedAt: -idlePeriod, accountsAt: -accountsPeriod}
}

// Tell takes the leader's answer to the last observation.
func (f *Follower) Tell(state *wire.ChainState) {
	f.state = state
	if state.NewProbes {
		f.probes.replace(state.Probes)
	}
	if len(state.Explain) == 0 {
		f.strangers = nil
	}
}

// FinalError returns why the last observation could not read the final block, or nil. No signed
// order ends while that lasts.
func (f *Follower) FinalError() error { return f.finalErr }

// Due reports whether there is anything to observe.
func (f *Follower) Due(head chain.Head, now time.Duration) bool {
	cursor := f.state.Chain.Cursor
	if head.Number < cursor.Number {
		return false // These endpoints are behind those of the last follower.
	}
	return head.BlockRef != cursor || f.state.Compare || now-f.observedAt >= idlePeriod
}

// Observe reads the chain up to head, or part of the way.
func (f *Follower) Observe(ctx context.Context, head chain.Head, now time.Duration) (*wire.Observation, error) {
	f.observedAt = now
	seen := &wire.Observation{ChainID: f.profile.ID, Epoch: f.state.Chain.Epoch}
	if err := f.readBlocks(ctx, head, seen); err != nil {
		return nil, err
	}
	final, err := f.final(ctx, head)
	if err != nil && f.state.Chain.Cursor.Hash == (common.Hash{}) {
		return nil, fmt.Errorf("no final block is known (if the chain has no \"finalized\" tag, set confirmations): %w", err)
	}
	seen.Final, f.finalErr = f.reachedFinal(final, head, seen), err
	if n := len(seen.Blocks); n == 0 || seen.Blocks[n-1].Ref == head.BlockRef {
		seen.At = head.BlockRef
		f.readAccounts(ctx, seen, now)
		f.probes.read(ctx, f.source, seen)
	}
	// The ledger needs strangers together with their block, and a final block with the first of all.
	if len(seen.Strangers) == 0 && f.state.Chain.Cursor.Hash != (common.Hash{}) {
		seen.Blocks = inParts(seen.Blocks, f.partSize)
	}
	return seen, nil
}

func (f *Follower) readBlocks(ctx context.Context, head chain.Head, seen *wire.Observation) (err error) {
	cursor := f.state.Chain.Cursor
	if head.BlockRef == cursor {
		return nil
	}
	from := min(f.state.Next, head.Number)
	if cursor.Hash == (common.Hash{}) {
		from = head.Number
	}
	signers := make(map[common.Address]bool, len(f.state.Signers))
	for _, signer := range f.state.Signers {
		signers[signer] = true
	}
	if seen.Blocks, err = f.source.Blocks(ctx, from, int(min(head.Number+1-from, chain.MaxBlocks)), signers); err != nil {
		return err
	}
	return f.explain(ctx, seen)
}

// explain keeps what it has fetched even if it fails: a block may hold more strangers than one
// observation has time for.
func (f *Follower) explain(ctx context.Context, seen *wire.Observation) error {
	if f.strangers == nil && len(f.state.Explain) > 0 {
		f.strangers = map[common.Hash]wire.Stranger{}
	}
	for _, hash := range f.state.Explain {
		if !slices.ContainsFunc(seen.Blocks[0].Receipts, func(r wire.Receipt) bool { return r.Hash == hash }) {
			continue // A reorg has taken it away.
		}
		if _, fetched := f.strangers[hash]; !fetched {
			_, stranger, err := f.source.Transaction(ctx, hash)
			if err != nil {
				return fmt.Errorf("outside transaction %s: %w", hash, err)
			}
			f.strangers[hash] = stranger
		}
		seen.Strangers = append(seen.Strangers, f.strangers[hash])
	}
	return nil
}

func (f *Follower) final(ctx context.Context, head chain.Head) (*order.BlockRef, error) {
	if f.profile.FinalByDepth {
		return &order.BlockRef{Number: head.Number - min(f.profile.Confirmations, head.Number)}, nil
	}
	final, err := f.source.Finalized(ctx)
	if err != nil {
		return nil, err
	}
	return &final, nil
}

// reachedFinal returns the final block to report. The ledger can use only one that it has followed,
// and would take the very first block for final on the word of any that is as high.
// Where finality is close behind the head, the newest may be beyond the blocks every time, so one such
// is kept until they have caught up with it.
func (f *Follower) reachedFinal(newest *order.BlockRef, head chain.Head, seen *wire.Observation) *order.BlockRef {
	last := f.state.Chain.Cursor
	if n := len(seen.Blocks); n > 0 {
		last = seen.Blocks[n-1].Ref
	}
	reached := func(final *order.BlockRef) bool {
		return final.Number < last.Number || *final == last || *final == order.BlockRef{Number: last.Number}
	}
	kept := f.ahead
	switch {
	case last.Number == head.Number && last != head.BlockRef:
		// The blocks are of another fork than the head, so the next pass may undo them. If one were final
		// by then, that would halt the chain. They are still reported, lest a real reorg be noticed late.
		return nil
	case newest != nil && reached(newest):
		f.ahead = nil
		return newest
	case kept == nil || reached(kept):
		f.ahead = newest
		return kept
	}
	return nil
}

// accountsToRead returns the signers whose nonce or balance may have changed.
func (f *Follower) accountsToRead(seen *wire.Observation, now time.Duration) []common.Address {
	if f.state.Compare || len(f.state.Unstarted) > 0 || now-f.accountsAt >= accountsPeriod {
		f.accountsAt = now
		return f.state.Signers
	}
	mined := map[common.Address]bool{}
	for _, block := range seen.Blocks {
		for i := range block.Receipts {
			mined[block.Receipts[i].Signer] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(f.state.Signers), func(signer common.Address) bool { return !mined[signer] })
}

// readAccounts leaves out whatever it cannot read.
func (f *Follower) readAccounts(ctx context.Context, seen *wire.Observation, now time.Duration) {
	signers := f.accountsToRead(seen, now)
	if len(signers) == 0 {
		return
	}
	var queries []chain.Query
	for _, signer := range signers {
		queries = append(queries, chain.Query{Kind: chain.Nonce, From: signer}, chain.Query{Kind: chain.Balance, From: signer})
	}
	answers := f.source.Read(ctx, seen.At, queries)
	var everywhere []chain.Nonces
	if f.state.Compare || len(f.state.Unstarted) > 0 {
		everywhere, _ = f.source.Nonces(ctx, signers) // Without them, nothing is compared or started this time.
	}
	for i, signer := range signers {
		nonce, balance := &answers[2*i], &answers[2*i+1]
		if nonce.Status != chain.Answered || balance.Status != chain.Answered {
			continue
		}
		account := wire.Account{Signer: signer, Nonce: order.Nonce(nonce.Number.Uint64()), Balance: balance.Number}
		if everywhere != nil {
			account.Pending = everywhere[i].Highest
			account.Quiet = everywhere[i] == chain.Nonces{Lowest: account.Nonce, Highest: account.Nonce}
		}
		seen.Accounts = append(seen.Accounts, account)
	}
	seen.Compared = f.state.Compare && everywhere != nil && len(seen.Accounts) == len(signers)
}
