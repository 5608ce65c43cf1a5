package follow

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// If the signers' nonces at the head are still the ledger's, no block up to it has a receipt of ours. Such blocks are
// reported from the headers that the endpoints have pushed, at the cost of one call for all of them.
//
// That call is wasted if a nonce has moved. So on a fast chain the follower first asks the leader: a block is cleared if, after
// it was made, still no slot is open. Cleared blocks are gathered. Where a trigger cannot wait for that, it guesses,
// and for a few blocks at a time reads only the triggers.

const (
	// quietBlocks in a row must have had no receipt of ours before a guess, since one that fails costs a round trip.
	quietBlocks = 4
	// restBlocks more must follow a guess that no endpoint answered.
	restBlocks = 64
	// idleSpan is how much of a chain may go unreported while no order waits for it. The leader's patience is a second.
	idleSpan = 750 * time.Millisecond
	// watchSpan is that where triggers are read meanwhile, which may take long.
	watchSpan = 500 * time.Millisecond
	// scanPeriod is how often a block is read all the same, lest it show only at the next order that none can be.
	scanPeriod = 30 * time.Second
)

// skippable returns the headers from the cursor up to head, if nothing but receipts of ours is needed of their blocks.
func (f *Follower) skippable(head chain.Head) []chain.Head {
	s := f.state
	if f.quiet < 0 || f.observedAt >= f.scanAt || s.Accounts.Nonces.IsZero() || s.Stopped || s.Next != s.Chain.Cursor.Number+1 || len(f.rest) > 0 {
		return nil
	}
	headers := f.source.Headers(s.Next, head.BlockRef)
	if len(headers) == 0 || headers[0].Parent != s.Chain.Cursor.Hash || !f.bids.StandsFor(headers[len(headers)-1], &f.profile) {
		return nil
	}
	return headers
}

// mayGather reports whether so many blocks may go unreported.
func (f *Follower) mayGather(blocks int) bool {
	return time.Duration(max(blocks, 2))*f.profile.BlockTime <= idleSpan && f.noOrderNotices() && len(f.probes.byDigest) == 0
}

// mayOnlyWatch reports whether skippable headers may go unreported while the triggers are read at the last of them.
func (f *Follower) mayOnlyWatch(headers []chain.Head) bool {
	if len(headers) == 0 || len(f.probes.byDigest) == 0 || time.Duration(max(len(headers), 2))*f.profile.BlockTime > watchSpan {
		return false
	}
	next := headers[len(headers)-1]
	next.Number++ // If that must be read for its tips, all that are unreported would be read with it.
	isPlain := f.quiet >= quietBlocks && !f.failed && f.state.Settled == nil && !f.needsWholePass()
	return isPlain && f.noOrderNotices() && f.bids.StandsFor(next, &f.profile)
}

// noOrderNotices reports whether blocks may be reported late. Where finality takes seconds, an order would notice that.
func (f *Follower) noOrderNotices() bool {
	s := f.state
	return (s.Idle || s.Clear && !f.profile.SteadyFinality) && !s.Compare
}

// worthSkipping returns the first of the skippable headers, as far as they are likely to have no receipt of ours.
// It sets waiting instead if the leader is to be asked first.
func (f *Follower) worthSkipping(head chain.Head) []chain.Head {
	headers := f.skippable(head)
	switch f.waiting = len(headers) > 0 && head.Number > f.cleared && f.mayGather(len(headers)); {
	case f.waiting:
	case len(headers) > 0 && headers[0].Number <= f.cleared:
		return headers[:min(len(headers), int(f.cleared-headers[0].Number+1))]
	case f.quiet >= quietBlocks && f.state.Clear:
		return headers
	}
	return nil
}

// skip returns the blocks of skippable headers, or nil if a nonce may have moved. It also returns the fingerprint at the last.
func (f *Follower) skip(ctx context.Context, source Source, headers []chain.Head) (blocks []wire.Block, found wire.Fingerprint) {
	answer := source.Read(ctx, headers[len(headers)-1].BlockRef, []chain.Query{{Kind: chain.Fingerprint, Accounts: f.state.Signers, Decisive: true}})[0]
	if found = answer.Fingerprint(); found.Nonces != f.state.Accounts.Nonces {
		if found.Nonces.IsZero() {
			f.quiet = -restBlocks
		}
		return nil, found
	}
	for _, h := range headers {
		blocks = append(blocks, wire.Block{Ref: h.BlockRef, Parent: h.Parent, Tentative: !answer.Agreed, Sole: source.Sole(), Load: f.bids.Complete(chain.LoadOf(h, nil, nil, nil))})
	}
	return blocks, found
}

func (f *Follower) countQuiet(blocks []wire.Block) {
	for i := range blocks {
		f.quiet++
		if len(blocks[i].Receipts) > 0 {
			f.quiet = min(f.quiet, 0)
		}
	}
}
