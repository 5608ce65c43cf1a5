package chain

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxReplays bounds the reverted transactions of one block whose reasons are sought.
const maxReplays = 16

// scan completes a block with its receipts from signers.
func (c *Client) scan(ctx context.Context, o outline, signers map[common.Address]bool) (wire.Block, error) {
	block := wire.Block{Ref: o.BlockRef, Parent: o.parent}
	if len(o.hashes) == 0 {
		return block, nil
	}
	// Any endpoint will do, since what it returns is checked against the outline.
	receipts, err := fetch(ctx, c, job{work: receiptWork, units: len(o.hashes), suits: anyEndpoint},
		func(r *request) { r.method("eth_getBlockReceipts").hex(o.Hash[:]) },
		func(d *decoder, result *fastjson.Value) []wire.Receipt { return d.receipts(result, o, signers) })
	if err != nil {
		return wire.Block{}, fmt.Errorf("receipts of block %d: %w", o.Number, err)
	}
	c.explainReverts(ctx, o.BlockRef, receipts)
	block.Receipts = receipts
	return block, nil
}

// receipts requires one receipt for each of the block's transactions, in order. A scan that missed
// one would let an order that was mined be failed as nonce_taken.
func (d *decoder) receipts(result *fastjson.Value, o outline, signers map[common.Address]bool) (ours []wire.Receipt) {
	list := result.GetArray()
	d.require(len(list) == len(o.hashes))
	for i := 0; i < len(list) && d.err == nil; i++ {
		v := list[i]
		d.require(d.hash(v.Get("transactionHash")) == o.hashes[i] && d.hash(v.Get("blockHash")) == o.Hash)
		from := d.address(v.Get("from"))
		if !signers[from] {
			continue
		}
		status := d.uint64(v.Get("status"))
		d.require(status <= 1)
		r := wire.Receipt{Signer: from, Hash: o.hashes[i], Reverted: status == 0, GasUsed: d.uint64(v.Get("gasUsed"))}
		price := d.amount(v.Get("effectiveGasPrice"))
		r.Fee.Mul(&price, uint256.NewInt(r.GasUsed))
		if field := v.Get("l1Fee"); !isNull(field) {
			l1Fee := d.amount(field)
			r.Fee.Add(&r.Fee, &l1Fee)
		}
		ours = append(slices.Grow(ours, len(list)-i), r)
	}
	return ours
}

// explainReverts replays reverted transactions, since receipts hold no reason. It uses the state
// after their block: a call that passed its check was most likely undone by an earlier one in it.
func (c *Client) explainReverts(ctx context.Context, block order.BlockRef, receipts []wire.Receipt) {
	ctx, cancel := context.WithTimeout(ctx, 3*c.hedgeDelay(job{}))
	defer cancel()
	var replays sync.WaitGroup
	defer replays.Wait()
	for i, started := 0, 0; i < len(receipts) && started < maxReplays; i++ {
		r := &receipts[i]
		if !r.Reverted {
			continue
		}
		started++
		replays.Go(func() {
			tx, err := c.transaction(ctx, r.Hash)
			if err != nil {
				return
			}
			answer := c.Read(ctx, block, []Query{{Kind: Call, From: tx.from, Call: tx.Call, Gas: tx.gas}})[0]
			if answer.Status == Reverted {
				r.Revert = answer.Detail
			}
		})
	}
}
