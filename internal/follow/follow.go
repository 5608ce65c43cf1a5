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
	// maxBlocks and maxReceipts bound one observation, which always holds at least one block.
	maxBlocks   = 16
	maxReceipts = 16_000
	// idlePeriod is how often a head that has not changed is read again, for new triggers and lanes.
	idlePeriod = time.Second
	// accountsPeriod is how often the accounts of lanes without a mined transaction are read.
	accountsPeriod = 2 * time.Second
	// probesTimeout keeps slow trigger calls from holding up blocks for long.
	probesTimeout = time.Second
)

// Source is a chain, as chain.Client reads it.
type Source interface {
	Blocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool) ([]wire.Block, error)
	Read(ctx context.Context, at order.BlockRef, queries []chain.Query) []chain.Answer
	Finalized(ctx context.Context) (order.BlockRef, error)
	Nonces(ctx context.Context, signers []common.Address) ([]chain.Nonces, error)
	Transaction(ctx context.Context, hash common.Hash) (common.Address, wire.Stranger, error)
}

// Follower is one lease on following one chain. It is not safe for concurrent use.
type Follower struct {
	profile chain.Profile
	source  Source
	state   *wire.ChainState

	probes  []order.Probe
	digests []common.Hash
	// observedAt and accountsAt are when the last observation, and the last of all accounts, began.
	observedAt, accountsAt time.Duration
}

// New returns a follower, which must be told the chain's state before anything else.
func New(profile chain.Profile, source Source) *Follower {
	return &Follower{profile: profile, source: source, observedAt: -idlePeriod, accountsAt: -accountsPeriod}
}

// Tell takes the leader's answer to the last observation.
func (f *Follower) Tell(state *wire.ChainState) {
	f.state = state
	if state.NewProbes {
		f.probes, f.digests = state.Probes, f.digests[:0]
		for _, probe := range state.Probes {
			f.digests = append(f.digests, probe.Digest())
		}
	}
}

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
	seen.Final = final
	if n := len(seen.Blocks); n == 0 || seen.Blocks[n-1].Ref == head.BlockRef {
		seen.At = head.BlockRef
		f.readAccounts(ctx, seen, now)
		f.readProbes(ctx, seen)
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
	blocks, err := f.source.Blocks(ctx, from, int(min(head.Number+1-from, maxBlocks)), signers)
	if err != nil {
		return err
	}
	for receipts := 0; len(blocks) > 0 && receipts < maxReceipts; blocks = blocks[1:] {
		seen.Blocks, receipts = append(seen.Blocks, blocks[0]), receipts+len(blocks[0].Receipts)
	}
	for _, hash := range f.state.Explain {
		if !slices.ContainsFunc(seen.Blocks[0].Receipts, func(r wire.Receipt) bool { return r.Hash == hash }) {
			continue // A reorg has taken it away.
		}
		_, stranger, err := f.source.Transaction(ctx, hash)
		if err != nil {
			return fmt.Errorf("outside transaction %s: %w", hash, err)
		}
		seen.Strangers = append(seen.Strangers, stranger)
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

// readProbes leaves out whatever it cannot read; those orders rest on.
func (f *Follower) readProbes(ctx context.Context, seen *wire.Observation) {
	if len(f.probes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, probesTimeout)
	defer cancel()
	queries := make([]chain.Query, len(f.probes))
	for i, probe := range f.probes {
		queries[i] = chain.Query{Kind: chain.Call, Call: order.Call{To: probe.To, Data: probe.Data}}
	}
	for i, answer := range f.source.Read(ctx, seen.At, queries) {
		if word, ok := f.probes[i].Read(answer.Data); ok && answer.Status == chain.Answered {
			seen.Readings = append(seen.Readings, wire.Reading{Probe: f.digests[i], Value: word})
		}
	}
}
