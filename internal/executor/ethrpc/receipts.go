package ethrpc

import (
	"bytes"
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

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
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
	// lackLasts is how long an endpoint is not asked for a method that it lacks.
	lackLasts = time.Minute
)

// scan is a block's receipts from signers, what everyone paid, and whether the receipts contradict themselves.
type scan struct {
	receipts      []wire.Receipt
	payments      []chain.Payment
	sums          endpoint.Test
	loggedFailure bool
	// unpriced are the transactions whose receipts do not say what a gas cost.
	unpriced []common.Hash
}

func (s scanner) scan(ctx context.Context, o outline, byHash bool) (found scan, err error) {
	if o.size() == 0 && (!o.unlisted || o.GasUsed == 0) {
		if o.GasUsed > 0 {
			found.sums.Format = o.sumFormat
		}
		return found, nil
	}
	read := s.receiptsOfBlock
	if byHash {
		read = s.receiptsByHash
	}
	shared := s.shards.Journal != nil && len(o.hashes) >= minShared
	if shared {
		found, err = s.ownReceipts(ctx, o)
	}
	if !shared || err != nil {
		found, err = read(ctx, o)
	}
	if err == nil && !o.unlisted {
		s.e.addsUp.Store(found.sums.Passed)
	}
	if err == nil && len(found.unpriced) > 0 {
		err = s.price(ctx, &found)
	}
	if err != nil {
		return scan{}, fmt.Errorf("receipts of block %d: %w", o.Number, err)
	}
	return found, nil
}

// price completes the fees of our receipts that have no price. A mined transaction's gasPrice is what it paid.
func (s scanner) price(ctx context.Context, found *scan) error {
	var receipts []*wire.Receipt
	for i := range found.receipts {
		if slices.Contains(found.unpriced, found.receipts[i].Hash) {
			receipts = append(receipts, &found.receipts[i])
		}
	}
	if len(receipts) == 0 {
		return nil
	}
	prices := make([]uint256.Int, len(receipts))
	err := s.exchange(ctx, s.e, batch{
		size:  len(receipts),
		bulky: true,
		write: func(r *request, i int) { r.method("eth_getTransactionByHash").hex(receipts[i].Hash[:]) },
		read:  decoding(func(d *decoder, i int, tx *fastjson.Value) { prices[i] = d.amount(tx.Get("gasPrice")) }),
	})
	for i, r := range receipts {
		r.Fee.Add(&r.Fee, prices[i].Mul(&prices[i], uint256.NewInt(r.GasUsed)))
	}
	return err
}

func (s scanner) readsByHash(o outline) bool {
	if o.unlisted {
		return false
	}
	if said := s.e.lacksWhole.Load(); said != nil && time.Since(*said) < lackLasts {
		return true
	}
	return s.profile().MaxBlockReceipts > 0 && len(o.hashes) > s.profile().MaxBlockReceipts
}

// failingBlock is a block whose receipts could not be read together, first at since.
type failingBlock struct {
	hash  common.Hash
	since time.Time
}

// cannotReadWhole reports whether to try a block's receipts by hash, after err. Anyone can fill a
// block with logs, and no later one is followed until it is. Providers word their limits in many ways.
func (e *remote) cannotReadWhole(o outline, err error) bool {
	if refused, ok := errors.AsType[*refusal](err); ok && (refused.code == codeNoMethod || refused.says("method") && refused.limit() == nil) {
		e.lacksWhole.Store(new(time.Now()))
		return true
	}
	failing := e.failing.Load()
	if failing == nil || failing.hash != o.Hash {
		failing = &failingBlock{o.Hash, time.Now()}
		e.failing.Store(failing)
	}
	return errors.Is(err, errTooLarge) || time.Since(failing.since) >= wholePatience && !errors.Is(err, errRateLimited)
}

func (s scanner) receiptsOfBlock(ctx context.Context, o outline) (found scan, err error) {
	var list [][]byte
	err = s.exchange(ctx, s.e, batch{
		size:  1,
		bulky: true,
		items: &list,
		write: func(r *request, _ int) { r.method("eth_getBlockReceipts").hex(o.Hash[:]) },
		read:  decoding(func(d *decoder, _ int, _ *fastjson.Value) { found = d.receipts(list, o, s.signers) }),
	})
	return found, err
}

// partialScan is some of a block's transactions and their receipts, by request. Those of a request that
// has not been answered are nil.
type partialScan struct {
	block  common.Hash
	hashes [][]common.Hash
	parts  []scan
	// parallel is how many requests may be in flight.
	parallel int
}

func (c *Client) newScan(block common.Hash, hashes []common.Hash) *partialScan {
	size, parallel := receiptsPerRequest, parallelReceipts
	if c.profile().MaxBlockReceipts == 0 {
		size, parallel = min(max(c.profile().MaxBatch, 1), maxReceiptsPerRequest), parallelLargeReceipts
	}
	chunks := slices.Collect(slices.Chunk(hashes, size))
	return &partialScan{block, chunks, make([]scan, len(chunks)), parallel}
}

// complete fails unless every receipt comes and names the block, since a reorg may fall between two.
func (s scanner) complete(ctx context.Context, partial *partialScan) (whole scan, err error) {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(partial.parallel)
	for i := range partial.parts {
		if partial.parts[i].receipts == nil {
			requests.Go(func() (err error) {
				partial.parts[i], err = s.someReceipts(ctx, partial.block, partial.hashes[i])
				return err
			})
		}
	}
	if err := requests.Wait(); err != nil {
		return scan{}, err
	}
	for _, part := range partial.parts {
		whole.receipts, whole.payments = append(whole.receipts, part.receipts...), append(whole.payments, part.payments...)
		whole.unpriced, whole.loggedFailure = append(whole.unpriced, part.unpriced...), whole.loggedFailure || part.loggedFailure
	}
	return whole, nil
}

// receiptsByHash goes on where the last call failed, so a block that takes longer than any one try is still followed.
func (s scanner) receiptsByHash(ctx context.Context, o outline) (scan, error) {
	partial := s.newScan(o.Hash, o.hashes)
	if last := s.e.unfinished.Swap(nil); last != nil && last.block == o.Hash && slices.EqualFunc(last.hashes, partial.hashes, slices.Equal) {
		partial = last
	}
	found, err := s.complete(ctx, partial)
	if err != nil {
		s.e.unfinished.Store(partial)
	}
	found.receipts = slices.DeleteFunc(found.receipts, func(r wire.Receipt) bool { return !s.signers[r.Signer] })
	return found, err
}

// someReceipts returns all of them or none.
func (s scanner) someReceipts(ctx context.Context, block common.Hash, hashes []common.Hash) (scan, error) {
	if err := ctx.Err(); err != nil {
		return scan{}, err
	}
	found := scan{receipts: make([]wire.Receipt, len(hashes)), payments: make([]chain.Payment, len(hashes))}
	err := s.exchange(ctx, s.e, batch{
		size:  len(hashes),
		bulky: true,
		write: func(r *request, i int) { r.method("eth_getTransactionReceipt").hex(hashes[i][:]) },
		read: decoding(func(d *decoder, i int, result *fastjson.Value) {
			found.receipts[i] = d.receipt(result, d.sender(result, block, hashes[i]), hashes[i])
			found.payments[i] = payment(result, found.receipts[i].Signer)
			found.note(&found.receipts[i], result)
		}),
	})
	if err != nil {
		return scan{}, err
	}
	return found, nil
}

// receipts requires one receipt for each of the block's transactions, in order. A scan that missed
// one would let an order that was mined be failed as nonce_taken.
func (d *decoder) receipts(list [][]byte, o outline, signers map[common.Address]bool) (found scan) {
	d.require(o.unlisted || len(list) == len(o.hashes))
	var gas uint64
	var one scratch
	found.payments = make([]chain.Payment, len(list))
	for i := 0; i < len(list) && d.err == nil; i++ {
		var v *fastjson.Value
		if v, d.err = one.parse(list[i]); d.err != nil {
			break
		}
		hash := d.hash(v.Get("transactionHash"))
		d.require(o.unlisted && d.uint64(v.Get("transactionIndex")) == uint64(i) || !o.unlisted && hash == o.hashes[i])
		from := d.sender(v, o.Hash, hash)
		found.payments[i] = payment(v, from)
		gas += found.payments[i].Gas
		if signers[from] {
			found.receipts = append(slices.Grow(found.receipts, len(list)-i), d.receipt(v, from, hash))
			found.note(&found.receipts[len(found.receipts)-1], v)
		}
	}
	d.require(!o.unlisted || gas == o.GasUsed)
	if o.sumFormat != 0 {
		found.sums = endpoint.Test{Format: o.sumFormat, Passed: gas == o.GasUsed}
	}
	return found
}

// payment reads a missing field as zero, as in the receipts of some chains' own transactions.
func payment(receipt *fastjson.Value, from common.Address) chain.Payment {
	var lenient decoder
	return chain.Payment{From: from, Gas: lenient.uint64(receipt.Get("gasUsed")), Price: lenient.uint64(receipt.Get("effectiveGasPrice"))}
}

// note takes what a receipt lacks or contradicts. It looks only at the called contract's logs, since some chains log
// the fee of a failed transaction.
func (s *scan) note(r *wire.Receipt, v *fastjson.Value) {
	if isNull(v.Get("effectiveGasPrice")) {
		s.unpriced = append(s.unpriced, r.Hash)
	}
	if r.Reverted && slices.ContainsFunc(v.GetArray("logs"), func(log *fastjson.Value) bool {
		return bytes.EqualFold(log.GetStringBytes("address"), v.GetStringBytes("to"))
	}) {
		s.loggedFailure = true
	}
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
	if field := v.Get("effectiveGasPrice"); !isNull(field) {
		price := d.amount(field)
		r.Fee.Mul(&price, uint256.NewInt(r.GasUsed))
	}
	r.Fee.Add(&r.Fee, d.rollupFees(v, r.GasUsed))
	r.Members, r.Updates = d.members(v, from)
	return r
}

// rollupFees returns what the OP Stack charges beside gas: the L1 fee and the operator's.
func (d *decoder) rollupFees(receipt *fastjson.Value, gasUsed uint64) *uint256.Int {
	amount := func(name string) *uint256.Int {
		if isNull(receipt.Get(name)) {
			return new(uint256.Int)
		}
		return new(d.amount(receipt.Get(name)))
	}
	fees := amount("operatorFeeScalar")
	// The Jovian upgrade changed the scalar's unit, and gave receipts this field.
	fees.Mul(fees, uint256.NewInt(gasUsed))
	if isNull(receipt.Get("daFootprintGasScalar")) {
		fees.Div(fees, uint256.NewInt(1_000_000))
	} else {
		fees.Mul(fees, uint256.NewInt(100))
	}
	return fees.Add(fees, amount("operatorFeeConstant")).Add(fees, amount("l1Fee"))
}

// explainReverts replays reverted transactions, since receipts hold no reason. It uses the state
// after their block: a call that passed its check was most likely undone by an earlier one in it.
func (c *Client) explainReverts(ctx context.Context, blocks []wire.Block) {
	var patience time.Duration
	c.locked(func(time.Time) { patience = 3 * c.set.Promptness() })
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var replays sync.WaitGroup
	defer replays.Wait()
	for i := range blocks {
		block := &blocks[i]
		block.Receipts = slices.Clone(block.Receipts) // A late reply may yet be compared with the originals.
		for k, started := 0, 0; k < len(block.Receipts) && started < maxReplays; k++ {
			if r := &block.Receipts[k]; r.Reverted {
				started++
				replays.Go(func() { r.Revert, r.RevertData = c.replay(ctx, block.Ref, r.Hash) })
			}
		}
	}
}

// replay returns why a transaction reverts after a block, or "".
func (c *Client) replay(ctx context.Context, block order.BlockRef, hash common.Hash) (reason, data string) {
	tx, err := c.transaction(ctx, hash)
	if err != nil {
		return "", ""
	}
	answer := c.Read(ctx, block, []chain.Query{{Kind: chain.Call, From: tx.from, Call: tx.Call, Gas: tx.gas, Price: tx.price}})[0]
	if answer.Status == chain.Reverted || answer.Limit == chain.OutOfGas {
		return answer.Detail, answer.RevertData
	}
	return "", ""
}
