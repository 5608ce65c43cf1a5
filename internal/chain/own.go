package chain

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// minShared is the size of block from which its signers' nonces cost little beside its receipts.
	minShared = 512
	// ownPatience leaves time to read the block whole instead.
	ownPatience = 5 * time.Second
)

// Journal returns the hashes of the attempts in some slots. It may leave any out.
type Journal func(context.Context, []wire.Span) ([]common.Hash, error)

var errUnaccounted = errors.New("the journal's attempts do not account for the nonces that the block used")

// ownReceipts reads only the receipts of the journal's attempts, so that shards do not each read all
// the others'. The signers' nonces before and after the block prove that none is missing.
func (c *Client) ownReceipts(ctx context.Context, o outline, signers map[common.Address]bool, journal Journal) ([]wire.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, ownPatience)
	defer cancel()
	spans, err := c.usedNonces(ctx, o, slices.Collect(maps.Keys(signers)))
	if err != nil || len(spans) == 0 {
		return nil, err
	}
	attempts, err := journal(ctx, spans)
	if err != nil {
		return nil, err
	}
	ours := make(map[common.Hash]bool, len(attempts))
	for _, hash := range attempts {
		ours[hash] = true
	}
	hashes := slices.DeleteFunc(slices.Clone(o.hashes), func(hash common.Hash) bool { return !ours[hash] })
	scan := c.newScan(o.Hash, hashes)
	if err := c.complete(ctx, scan); err != nil {
		return nil, err
	}
	receipts := slices.Concat(scan.parts...)
	found, used := map[common.Address]order.Nonce{}, map[common.Address]order.Nonce{}
	for i := range receipts {
		found[receipts[i].Signer]++
	}
	for _, span := range spans {
		used[span.Lane.Signer] = span.To - span.From
	}
	if !maps.Equal(found, used) {
		return nil, errUnaccounted
	}
	return receipts, nil
}

// usedNonces returns the nonces that a block used, for each signer that has any.
func (c *Client) usedNonces(ctx context.Context, o outline, signers []common.Address) (spans []wire.Span, err error) {
	queries := make([]Query, len(signers))
	for i, signer := range signers {
		queries[i] = Query{Kind: Nonce, From: signer}
	}
	before, after := c.Read(ctx, order.BlockRef{Number: o.Number - 1, Hash: o.parent}, queries), c.Read(ctx, o.BlockRef, queries)
	for i, signer := range signers {
		if before[i].Status != Answered || after[i].Status != Answered {
			return nil, errUnaccounted
		}
		if from, to := order.Nonce(before[i].Number.Uint64()), order.Nonce(after[i].Number.Uint64()); from != to {
			spans = append(spans, wire.Span{Lane: order.LaneID{ChainID: c.profile.ID, Signer: signer}, From: from, To: to})
		}
	}
	return spans, nil
}
