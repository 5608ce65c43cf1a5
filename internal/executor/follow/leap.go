package follow

import (
	"context"
	"slices"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// After a long outage, reading every block would keep triggers waiting for minutes. So the signers' nonces are
// agreed at a block near the head. Once the ledger has counted as far, nothing of ours lies between, and it leaps there.

// leapShort is how far below the head a leap ends: before what the lanes have sent since the endpoints came back.
const leapShort = chain.MaxBlocks * 3 / 4

// leap is the search for a landing, and the last that was found.
type leap struct {
	errand[*landing]
	found *landing
}

type landing struct {
	wire.Leap
	nonces uint256.Int
}

// seekLeap must be given blocks that were read after known was found. Those that are final were then on its chain.
func (f *Follower) seekLeap(known *landing, head chain.Head, seen *wire.Observation, now time.Duration) {
	s, l := f.state, &f.leap
	if found, _ := l.collect(); found != nil {
		l.found = found
	}
	if head.Number < s.Chain.Cursor.Number+chain.LeastLeap || s.Accounts.Nonces.IsZero() || s.Next != s.Chain.Cursor.Number+1 || len(seen.Blocks) == 0 {
		return
	}
	moved := slices.ContainsFunc(seen.Blocks, func(b wire.Block) bool { return len(b.Receipts) > 0 })
	last := seen.Blocks[len(seen.Blocks)-1].Ref
	if known != nil && known.nonces == s.Accounts.Nonces && !moved && last.Number <= known.Final.Number {
		seen.Leap = &known.Leap
	}
	if tag, signers := s.Tag, s.Signers; (l.found == nil || l.found.To.Number <= last.Number) && l.idle(now) {
		l.restsUntil = now + idlePeriod
		l.start(f.source, func(ctx context.Context, source Source) *landing {
			var found landing
			var err error
			found.Final.Number = head.Number
			if tag {
				if found.Final, err = source.Finalized(ctx); err != nil {
					return nil
				}
			}
			blocks, err := source.ConfirmBlocks(ctx, head.Number-leapShort, 1, nil)
			if err != nil {
				return nil
			}
			found.To = blocks[0].Ref
			answer := source.Confirm(ctx, found.To, []chain.Query{{Kind: chain.Fingerprint, Accounts: signers}})[0]
			if found.nonces = answer.Fingerprint().Nonces; found.nonces.IsZero() {
				return nil
			}
			return &found
		})
	}
}
