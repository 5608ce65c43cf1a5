package follow

import (
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	errNoNonces = errors.New("endpoints do not agree on the signers' nonces at the head")
	errForked   = errors.New("the chain changed during the search for a block to follow it from")
)

// descent walks down a chain whose fork from the ledger's is too deep to find by hash. It reads the
// nonces at the head and counts receipts from there, since few endpoints keep old state.
type descent struct {
	at     order.BlockRef
	nonces map[common.Address]order.Nonce
}

// findBase reports a block below Next that has used none of the settled slots. It keeps its place if it fails.
func (f *Follower) findBase(ctx context.Context, head chain.Head, seen *wire.Observation) error {
	if f.descent == nil {
		nonces := agreedNonces(ctx, f.source, f.profile.ID, head.BlockRef, f.state.Signers)
		if nonces == nil || len(nonces.Slots) < len(f.state.Signers) {
			return errNoNonces
		}
		f.descent = &descent{at: head.BlockRef, nonces: map[common.Address]order.Nonce{}}
		for _, slot := range nonces.Slots {
			f.descent.nonces[slot.Lane.Signer] = slot.Nonce
		}
	}
	d := f.descent
	tooHigh := func(settled order.Slot) bool { return d.nonces[settled.Lane.Signer] > settled.Nonce }
	for d.at.Number > 0 && (d.at.Number >= f.state.Next || slices.ContainsFunc(f.state.Settled, tooHigh)) {
		if err := f.descend(ctx); err != nil {
			return err
		}
	}
	seen.Base, f.descent = &wire.Nonces{At: d.at}, nil
	for _, settled := range f.state.Settled {
		seen.Base.Slots = append(seen.Base.Slots, order.Slot{Lane: settled.Lane, Nonce: d.nonces[settled.Lane.Signer]})
	}
	return nil
}

// descend goes down by one request's worth of blocks.
func (f *Follower) descend(ctx context.Context) error {
	d := f.descent
	var blocks []wire.Block
	for from := d.at.Number + 1 - min(d.at.Number, chain.MaxBlocks); from <= d.at.Number; {
		some, err := f.source.ConfirmBlocks(ctx, from, int(d.at.Number+1-from), f.signers)
		if err != nil {
			return err
		}
		blocks, from = append(blocks, some...), from+uint64(len(some))
	}
	for _, b := range slices.Backward(blocks) {
		if b.Ref != d.at {
			f.descent = nil
			return errForked
		}
		for i := range b.Receipts {
			signer := b.Receipts[i].Signer
			d.nonces[signer] -= min(d.nonces[signer], 1)
		}
		d.at = order.BlockRef{Number: b.Ref.Number - 1, Hash: b.Parent}
	}
	return nil
}
