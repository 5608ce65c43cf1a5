package follow

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// If the signers' nonces at the head are still the ledger's, no block up to it has a receipt of ours. Such blocks are
// reported from the headers that the endpoints have pushed, at the cost of one call for all of them.

const (
	// quietBlocks in a row must have had no receipt of ours, since a guess that fails costs a round trip.
	quietBlocks = 4
	// restBlocks more must follow a guess that no endpoint answered.
	restBlocks = 64
	// idleSpan is how much of a chain may go unreported while no order waits for it. The leader's patience is a second.
	idleSpan = 750 * time.Millisecond
)

// skippable returns the headers from the cursor up to head, if their receipts are not likely to be needed.
func (f *Follower) skippable(head chain.Head) []chain.Head {
	s := f.state
	if f.quiet < quietBlocks || s.Accounts.Nonces.IsZero() || s.Stopped || s.Next != s.Chain.Cursor.Number+1 || len(f.rest) > 0 {
		return nil
	}
	headers := f.source.Headers(s.Next, head.BlockRef)
	if len(headers) == 0 || headers[0].Parent != s.Chain.Cursor.Hash || slices.ContainsFunc(headers, f.profile.NeedsBids) {
		return nil
	}
	return headers
}

// mayWait reports whether skippable blocks can wait for those after them.
func (f *Follower) mayWait(headers []chain.Head) bool {
	span := time.Duration(len(headers)+1) * f.profile.BlockTime
	return len(headers) > 0 && span <= idleSpan && f.state.Idle && !f.state.Compare && len(f.probes.byDigest) == 0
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
	// An endpoint that cannot give a fingerprint can still give receipts, so one word is not agreement here.
	tentative := answer.Alone && !source.Sole()
	for _, h := range headers {
		blocks = append(blocks, wire.Block{Ref: h.BlockRef, Parent: h.Parent, Tentative: tentative, Sole: source.Sole(), Load: chain.LoadOf(h, nil, nil, nil)})
	}
	return blocks, found
}

func (f *Follower) countQuiet(blocks []wire.Block) {
	for i := range blocks {
		if f.quiet++; len(blocks[i].Receipts) > 0 {
			f.quiet = 0
		}
	}
}
