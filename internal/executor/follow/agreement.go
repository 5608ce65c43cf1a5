package follow

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// sightingPeriod is the least time between agreed readings of nonces. The ledger counts them in
// place of time, so a clock that jumps or a pause makes only one of them early.
const sightingPeriod = time.Second

// agreement reads again, in the background, what one endpoint has shown.
type agreement struct {
	blocks errand[[]wire.AgreedBlock]
	nonces errand[*wire.Nonces]
	// sighted is the block at which nonces were last agreed.
	sighted order.BlockRef
	// starting reads the nonces of lanes that have not started, and first is what it last found.
	starting errand[*wire.Nonces]
	first    []order.Slot
}

// errand is one read in the background. It has a nil result if it failed.
type errand[T any] struct {
	done chan T
	// restsUntil is when it may start again.
	restsUntil time.Duration
}

func (e *errand[T]) collect() (result T, ended bool) {
	select {
	case result = <-e.done:
		e.done = nil
		return result, true
	default:
		return result, false
	}
}

func (e *errand[T]) idle(now time.Duration) bool { return e.done == nil && now >= e.restsUntil }

func (e *errand[T]) start(source Source, read func(context.Context, Source) T) {
	done := make(chan T, 1)
	e.done = done
	source.Go(func(ctx context.Context, source Source) { done <- read(ctx, source) })
}

func (a *agreement) ready() bool {
	return len(a.blocks.done)+len(a.nonces.done)+len(a.starting.done) > 0
}

// seekAgreement reports what has been agreed since the last observation, and asks for what has not.
func (f *Follower) seekAgreement(seen *wire.Observation, now time.Duration) {
	a := &f.agreement
	agreed, ended := a.blocks.collect()
	if seen.Agreed = agreed; ended && agreed == nil {
		a.blocks.restsUntil = now + idlePeriod
	}
	if from, count := f.tentative(seen); count > 0 && a.blocks.idle(now) {
		signers := f.signers
		a.blocks.start(f.source, func(ctx context.Context, source Source) (agreed []wire.AgreedBlock) {
			blocks, _ := source.ConfirmBlocks(ctx, from, count, signers) // It is asked again.
			for _, b := range blocks {
				agreed = append(agreed, wire.AgreedBlock{Ref: b.Ref, Digest: digest(b.Receipts)})
			}
			return agreed
		})
	}

	if seen.Nonces, _ = a.nonces.collect(); seen.Nonces != nil {
		a.sighted = seen.Nonces.At
	}
	at, doubted, chainID := f.state.Chain.Cursor, f.state.Doubted, f.profile.ID
	if len(doubted) > 0 && a.nonces.idle(now) && (at != a.sighted || !f.profile.EmptyBlocks) {
		a.nonces.restsUntil = now + sightingPeriod
		a.nonces.start(f.source, func(ctx context.Context, source Source) *wire.Nonces {
			return agreedNonces(ctx, source, chainID, at, doubted)
		})
	}
}

// tentative returns the first blocks that will still be tentative once the ledger has an observation.
func (f *Follower) tentative(seen *wire.Observation) (from uint64, count int) {
	from, end := f.state.AgreedTo+1, f.state.Chain.Cursor.Number+1
	for _, agreed := range seen.Agreed {
		if agreed.Ref.Number == from {
			from++
		}
	}
	for i := range seen.Blocks {
		if b := &seen.Blocks[i]; b.Tentative && !b.More {
			if from >= end {
				from = b.Ref.Number
			}
			end = b.Ref.Number + 1
		}
	}
	return from, int(min(end-min(from, end), chain.MaxBlocks))
}

// agreedNonces leaves out the signers whose nonces are not agreed, and returns nil if that is all.
func agreedNonces(ctx context.Context, source Source, chainID uint64, at order.BlockRef, signers []common.Address) *wire.Nonces {
	queries := make([]chain.Query, len(signers))
	for i, signer := range signers {
		queries[i] = chain.Query{Kind: chain.Nonce, From: signer}
	}
	nonces := &wire.Nonces{At: at}
	for i, answer := range source.Confirm(ctx, at, queries) {
		if answer.Status == chain.Answered {
			nonces.Slots = append(nonces.Slots, order.Slot{Lane: order.LaneID{ChainID: chainID, Signer: signers[i]}, Nonce: order.Nonce(answer.Number.Uint64())})
		}
	}
	if len(nonces.Slots) == 0 {
		return nil
	}
	return nonces
}

// confirmFirstNonces lets a lane start only at an agreed nonce, since that is set once. The agreement may be
// of an earlier block, or an endpoint that is slow or behind would keep every lane from starting.
func (f *Follower) confirmFirstNonces(seen *wire.Observation, now time.Duration) {
	a, wanted := &f.agreement, false
	if agreed, _ := a.starting.collect(); agreed != nil {
		a.first = agreed.Slots
	}
	for i := range seen.Accounts {
		account := &seen.Accounts[i]
		slot := order.Slot{Lane: order.LaneID{ChainID: f.profile.ID, Signer: account.Signer}, Nonce: account.Nonce}
		if account.Quiet && slices.Contains(f.state.Unstarted, account.Signer) && !slices.Contains(a.first, slot) {
			account.Quiet, wanted = false, true
		}
	}
	if at, unstarted, chainID := seen.At, f.state.Unstarted, f.profile.ID; wanted && a.starting.idle(now) {
		a.starting.start(f.source, func(ctx context.Context, source Source) *wire.Nonces {
			return agreedNonces(ctx, source, chainID, at, unstarted)
		})
	}
}
