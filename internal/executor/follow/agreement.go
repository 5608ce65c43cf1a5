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

// maxSpans is how many reads of blocks may wait for a slow endpoint at once. One at a time would fall behind a fast chain.
const maxSpans = 8

// agreement reads again, in the background, what one endpoint has shown.
type agreement struct {
	// asked is the last block that any of the spans has had.
	spans  []*span
	asked  uint64
	nonces errand[*wire.Nonces]
	// sighted is the block at which nonces were last agreed.
	sighted order.BlockRef
	// starting reads the nonces of lanes that have not started, and first is what it last found.
	starting errand[*wire.Nonces]
	first    []order.Slot
}

// span is the tentative blocks from first to last, of which those before next have been agreed.
type span struct {
	errand[[]wire.AgreedBlock]
	first, next, last uint64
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
	return len(a.nonces.done)+len(a.starting.done) > 0 || slices.ContainsFunc(a.spans, func(s *span) bool { return len(s.done) > 0 })
}

// seekAgreement reports what has been agreed since the last observation, and asks for what has not.
func (f *Follower) seekAgreement(seen *wire.Observation, now time.Duration) {
	a := &f.agreement
	f.agreeBlocks(seen, now)
	if n := len(seen.Blocks); n > 0 && seen.Blocks[n-1].Ref.Number < f.state.Chain.Cursor.Number {
		seen.Agreed = nil // The ledger is looking for a fork. Another block that differs would begin that search again.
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

func (f *Follower) agreeBlocks(seen *wire.Observation, now time.Duration) {
	a, first, last := &f.agreement, f.state.AgreedTo+1, f.state.Chain.Cursor.Number
	for i := range seen.Blocks {
		if b := &seen.Blocks[i]; b.Tentative && !b.More {
			if first > last {
				first = b.Ref.Number
			}
			a.asked, last = min(a.asked, b.Ref.Number-1), b.Ref.Number
		}
	}
	a.spans = slices.DeleteFunc(a.spans, func(s *span) bool { return s.next > min(s.last, last) || s.last < first })
	add := func(from uint64) {
		s := &span{first: from, next: from, last: min(last, from+chain.MaxBlocks-1)}
		a.spans, a.asked = append(a.spans, s), max(a.asked, s.last)
	}
	// The ledger may have dropped what an earlier span found.
	if first <= last && !slices.ContainsFunc(a.spans, func(s *span) bool { return s.first <= first && first <= s.last }) {
		add(first)
	}
	for first <= last && a.asked < last && len(a.spans) < maxSpans {
		add(a.asked + 1)
	}
	for _, s := range a.spans {
		agreed, ended := s.collect()
		seen.Agreed, s.next = append(seen.Agreed, agreed...), s.next+uint64(len(agreed))
		if ended && agreed == nil {
			s.restsUntil = now + idlePeriod
		}
		if from, count, signers := s.next, int(s.last+1-s.next), f.signers; count > 0 && s.idle(now) {
			s.start(f.source, func(ctx context.Context, source Source) (agreed []wire.AgreedBlock) {
				blocks, _ := source.ConfirmBlocks(ctx, from, count, signers) // It is asked again.
				for _, b := range blocks {
					agreed = append(agreed, wire.AgreedBlock{Ref: b.Ref, Digest: digest(b.Receipts), Reached: b.Reached})
				}
				return agreed
			})
		}
	}
}

// agreedNonces leaves out the signers whose nonces are not agreed, and returns nil if that is all.
func agreedNonces(ctx context.Context, source Source, chainID uint64, at order.BlockRef, signers []common.Address) *wire.Nonces {
	nonces := &wire.Nonces{At: at, Slots: slotsOf(chainID, signers, source.Confirm(ctx, at, nonceQueries(signers)))}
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
		unstarted := slices.Contains(f.state.Unstarted, account.Signer)
		account.Quiet = account.Quiet && unstarted && slices.Contains(a.first, slot)
		wanted = wanted || unstarted && !account.Quiet // If Nonce is false, this exposes its endpoint.
	}
	if at, unstarted, chainID := seen.At, f.state.Unstarted, f.profile.ID; wanted && a.starting.idle(now) {
		a.starting.start(f.source, func(ctx context.Context, source Source) *wire.Nonces {
			return agreedNonces(ctx, source, chainID, at, unstarted)
		})
	}
}
