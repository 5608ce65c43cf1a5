package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxReplays bounds the reverted transactions of one block whose reasons are sought.
	maxReplays = 16
	// A node that is slow at receipts gets many small requests by hash: anvil answers each on a thread that
	// other requests wait for. Others get a few large ones, lest checks and sends queue behind the replies.
	receiptsPerRequest, parallelReceipts         = 16, maxParallel / 2
	maxReceiptsPerRequest, parallelLargeReceipts = 256, 2
	// wholePatience outlasts a node that is only slow to index a new block.
	wholePatience = 3 * time.Second
)

// scan completes a block with its receipts from signers. journal may be nil.
func (c *Client) scan(ctx context.Context, o outline, signers map[common.Address]bool, journal Journal, byHash bool) (wire.Block, error) {
	block := wire.Block{Ref: o.BlockRef, Parent: o.parent}
	if len(o.hashes) == 0 {
		return block, nil
	}
	// Any endpoint will do, since what it returns is checked against the outline.
	read := c.receiptsOfBlock
	if byHash {
		read = c.receiptsByHash
	}
	var err error
	shared := journal != nil && len(o.hashes) >= minShared
	if shared {
		block.Receipts, err = c.ownReceipts(ctx, o, signers, journal)
	}
	if !shared || err != nil {
		block.Receipts, err = read(ctx, o, signers)
	}
	if err != nil {
		return wire.Block{}, fmt.Errorf("receipts of block %d: %w", o.Number, err)
	}
	c.explainReverts(ctx, o.BlockRef, block.Receipts)
	return block, nil
}

func (c *Client) readsByHash(o outline) bool {
	return c.profile().MaxBlockReceipts > 0 && len(o.hashes) > c.profile().MaxBlockReceipts
}

// failingBlock is a block whose receipts could not be read together, first at since.
type failingBlock struct {
	hash  common.Hash
	since time.Time
}

// cannotReadWhole reports whether to try a block's receipts by hash, after err. Anyone can fill a
// block with logs, and no later one is followed until it is. Providers word their limits in many ways.
func (c *Client) cannotReadWhole(o outline, err error) bool {
	failing := c.failing.Load()
	if failing == nil || failing.hash != o.Hash {
		failing = &failingBlock{o.Hash, time.Now()}
		c.failing.Store(failing)
	}
	return errors.Is(err, errTooLarge) || time.Since(failing.since) >= wholePatience && !errors.Is(err, errRateLimited)
}

func (c *Client) receiptsOfBlock(ctx context.Context, o outline, signers map[common.Address]bool) ([]wire.Receipt, error) {
	return fetch(ctx, c, job{work: receiptWork, units: len(o.hashes), suits: anyEndpoint},
		func(r *request) { r.method("eth_getBlockReceipts").hex(o.Hash[:]) },
		func(d *decoder, result *fastjson.Value) []wire.Receipt { return d.receipts(result, o, signers) })
}

// partialScan is some of a block's transactions and their receipts, by request. Those of a request that
// has not been answered are nil.
type partialScan struct {
	block  common.Hash
	hashes [][]common.Hash
	parts  [][]wire.Receipt
	// parallel is how many requests may be in flight.
	parallel int
}

func (c *Client) newScan(block common.Hash, hashes []common.Hash) *partialScan {
	size, parallel := receiptsPerRequest, parallelReceipts
	if c.profile().MaxBlockReceipts == 0 {
		size, parallel = min(max(c.profile().MaxBatch, 1), maxReceiptsPerRequest), parallelLargeReceipts
	}
	chunks := slices.Collect(slices.Chunk(hashes, size))
	return &partialScan{block, chunks, make([][]wire.Receipt, len(chunks)), parallel}
}

// complete fails unless every receipt comes and names the block, since a reorg may fall between two.
func (c *Client) complete(ctx context.Context, scan *partialScan) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(scan.parallel)
	for i := range scan.parts {
		if scan.parts[i] == nil {
			requests.Go(func() (err error) {
				scan.parts[i], err = c.someReceipts(ctx, scan.block, scan.hashes[i])
				return err
			})
		}
	}
	return requests.Wait()
}

// receiptsByHash goes on where the last call failed, so a block that takes longer than any one try is still followed.
func (c *Client) receiptsByHash(ctx context.Context, o outline, signers map[common.Address]bool) ([]wire.Receipt, error) {
	scan := c.newScan(o.Hash, o.hashes)
	if last := c.unfinished.Swap(nil); last != nil && last.block == o.Hash && slices.EqualFunc(last.hashes, scan.hashes, slices.Equal) {
		scan = last
	}
	if err := c.complete(ctx, scan); err != nil {
		c.unfinished.Store(scan)
		return nil, err
	}
	return slices.DeleteFunc(slices.Concat(scan.parts...), func(r wire.Receipt) bool { return !signers[r.Signer] }), nil
}

// someReceipts returns all of them or none.
func (c *Client) someReceipts(ctx context.Context, block common.Hash, hashes []common.Hash) ([]wire.Receipt, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	j := job{work: receiptWork, units: len(hashes), suits: anyEndpoint}
	return first(ctx, c, j, func(ctx context.Context, e *endpoint) ([]wire.Receipt, error) {
		receipts := make([]wire.Receipt, len(hashes))
		err := c.exchange(ctx, e, batch{
			size:  len(hashes),
			bulky: true,
			write: func(r *request, i int) { r.method("eth_getTransactionReceipt").hex(hashes[i][:]) },
			read: decoding(func(d *decoder, i int, result *fastjson.Value) {
				receipts[i] = d.receipt(result, d.sender(result, block, hashes[i]), hashes[i])
			}),
		})
		if err != nil {
			return nil, err
		}
		return receipts, nil
	})
}

// receipts requires one receipt for each of the block's transactions, in order. A scan that missed
// one would let an order that was mined be failed as nonce_taken.
func (d *decoder) receipts(result *fastjson.Value, o outline, signers map[common.Address]bool) (ours []wire.Receipt) {
	list := result.GetArray()
	d.require(len(list) == len(o.hashes))
	for i := 0; i < len(list) && d.err == nil; i++ {
		if from := d.sender(list[i], o.Hash, o.hashes[i]); signers[from] {
			ours = append(slices.Grow(ours, len(list)-i), d.receipt(list[i], from, o.hashes[i]))
		}
	}
	return ours
}

// sender requires the receipt of one transaction in one block.
func (d *decoder) sender(v *fastjson.Value, block, hash common.Hash) common.Address {
	d.require(d.hash(v.Get("transactionHash")) == hash && d.hash(v.Get("blockHash")) == block)
	return d.address(v.Get("from"))
}

func (d *decoder) receipt(v *fastjson.Value, from common.Address, hash common.Hash) wire.Receipt {
	status := d.uint64(v.Get("status"))
	d.require(status <= 1)
	r := wire.Receipt{Signer: from, Hash: hash, Reverted: status == 0, GasUsed: d.uint64(v.Get("gasUsed"))}
	price := d.amount(v.Get("effectiveGasPrice"))
	r.Fee.Mul(&price, uint256.NewInt(r.GasUsed))
	if field := v.Get("l1Fee"); !isNull(field) {
		l1Fee := d.amount(field)
		r.Fee.Add(&r.Fee, &l1Fee)
	}
	return r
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
			if answer.Status == Reverted || answer.Limit == OutOfGas {
				r.Revert = answer.Detail
			}
		})
	}
}
