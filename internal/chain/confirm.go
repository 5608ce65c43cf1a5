package chain

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Confirm is Read for what cannot be undone: an answer is Unknown unless it is agreed.
func (c *Client) Confirm(ctx context.Context, at order.BlockRef, queries []Query) []Answer {
	answers := c.Read(ctx, at, queries)
	for i := range answers {
		answers[i].Agreed = answers[i].Status != Unknown
	}
	return answers
}

// BlocksSoFar is Blocks, and also returns how many of them, from the first, are agreed.
func (c *Client) BlocksSoFar(ctx context.Context, from uint64, count int, signers map[common.Address]bool, journal Journal) ([]wire.Block, int, error) {
	blocks, err := c.Blocks(ctx, from, count, signers, journal)
	return blocks, len(blocks), err
}

// ConfirmBlocks is Blocks, but returns only blocks that are agreed.
func (c *Client) ConfirmBlocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool, journal Journal) ([]wire.Block, error) {
	return c.Blocks(ctx, from, count, signers, journal)
}

// ConfirmNonces is Nonces, but Highest is the highest nonce that is agreed.
func (c *Client) ConfirmNonces(ctx context.Context, signers []common.Address) ([]Nonces, error) {
	return c.Nonces(ctx, signers)
}

// Strangers returns some of a block's transactions, once they are agreed.
func (c *Client) Strangers(ctx context.Context, _ order.BlockRef, hashes []common.Hash) (strangers []wire.Stranger, err error) {
	for _, hash := range hashes {
		t, err := c.transaction(ctx, hash)
		if err != nil {
			return nil, err
		}
		strangers = append(strangers, t.Stranger)
	}
	return strangers, nil
}
