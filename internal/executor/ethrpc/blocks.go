package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// One call of Blocks fetches at most MaxBlocks, and none after the one that brings their transactions
// to maxScanned. That bounds its memory, and the log entry that reports them.
const maxScanned = 16_000

// outline is a block with only the hashes of its transactions.
type outline struct {
	chain.Head
	hashes []common.Hash
	// sumFormat is the format in which its receipts should add up to its gas, or zero if they need not.
	sumFormat uint64
	// unlisted means that it is only a header, so the receipts' gas must show that none is missing.
	unlisted bool
	// picked means that only the cluster's own receipts are wanted, if they are few.
	picked bool
}

// size returns how many transactions it has, or may have.
func (o *outline) size() int {
	if o.unlisted {
		return int(min(o.GasUsed/params.TxGas, maxScanned))
	}
	return len(o.hashes)
}

func (d *decoder) outline(block *fastjson.Value) outline {
	o := outline{Head: d.header(block)}
	// Under Amsterdam a header holds the larger of two kinds of gas, and a receipt what was paid.
	if isNull(block.Get("blockAccessListHash")) && isNull(block.Get("balHash")) {
		o.sumFormat = ^format(block)
	}
	list := block.Get("transactions")
	d.require(list != nil && list.Type() == fastjson.TypeArray) // A missing list is not an empty block.
	o.hashes = make([]common.Hash, len(list.GetArray()))
	for i, hash := range list.GetArray() {
		o.hashes[i] = d.hash(hash)
	}
	return o
}

// BlocksSoFar returns up to count consecutive canonical blocks, and at least one, each with all of its
// receipts from signers, and how many of them are agreed. The others rest on one endpoint, because no
// second was prompt. It returns ErrNotFound if from is past the head. shards is nil if there is only one.
func (c *Client) BlocksSoFar(ctx context.Context, from uint64, count int, signers map[common.Address]bool, shards *Shards) ([]wire.Block, int, error) {
	return c.blocks(ctx, from, count, signers, shards, false)
}

// ConfirmBlocks is BlocksSoFar, but returns only agreed blocks. It waits for a slow endpoint until ctx ends.
func (c *Client) ConfirmBlocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool, shards *Shards) ([]wire.Block, error) {
	blocks, _, err := c.blocks(ctx, from, count, signers, shards, true)
	return blocks, err
}

func (c *Client) blocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool, shards *Shards, strict bool) ([]wire.Block, int, error) {
	// A halted chain's head is too old for checks, but its blocks must still be followed.
	head := c.current.Load()
	if head == nil {
		return nil, 0, errNoEndpoint
	}
	if from > head.Number {
		return nil, 0, fmt.Errorf("block %d: %w", from, chain.ErrNotFound)
	}
	c.locked(func(time.Time) { count = min(count, c.set.MostBlocks(head.Number-from)) })
	last := from + min(uint64(max(count, 1)), chain.MaxBlocks, head.Number-from+1) - 1

	open := func(now time.Time) *endpoint.Ballot[[]endpoint.Block, endpoint.Counted] {
		return c.set.Blocks(from, last, strict, now)
	}
	counted, err := hold(ctx, c, open, func(ctx context.Context, e *remote) ([]endpoint.Block, bool, error) {
		list, err := scanner{c, e, signers, *cmp.Or(shards, &Shards{})}.blocks(ctx, from, int(last-from+1), strict)
		return list, len(list) > 0, err
	})
	if err != nil {
		return nil, 0, fmt.Errorf("block %d: %w", from, err)
	}
	c.explainReverts(ctx, counted.Blocks)
	return counted.Blocks, counted.Agreed, nil
}

// Headers returns those from a number up to a block, or nil unless all have come as heads. It makes no call.
func (c *Client) Headers(from uint64, last order.BlockRef) (headers []chain.Head) {
	c.locked(func(time.Time) { headers = c.set.Headers(from, last) })
	return headers
}

// scanner reads blocks from one endpoint.
type scanner struct {
	*Client
	e       *remote
	signers map[common.Address]bool
	shards  Shards
}

// blocks returns as many of the blocks as it can, and why the next one failed, if one did.
// Unless fresh is set and the quota allows it, it does not ask for the headers that the endpoint has just given as its heads.
func (s scanner) blocks(ctx context.Context, from uint64, count int, fresh bool) ([]endpoint.Block, error) {
	if outlines := s.shown(from, count); len(outlines) > 0 && (!fresh || s.starved()) {
		blocks, err := s.scanAll(ctx, outlines)
		if len(blocks) > 0 || errors.Is(err, errRateLimited) {
			return blocks, err
		}
		s.e.addsUp.Store(false)
	}
	outlines, err := s.outlines(ctx, s.e, from, count)
	if err != nil {
		return nil, err
	}
	return s.scanAll(ctx, outlines)
}

// shown returns unlisted outlines, if the endpoint has shown every header and its receipts can be read without a list.
func (s scanner) shown(from uint64, count int) (outlines []outline) {
	needsList := !s.e.addsUp.Load() || s.shards.Journal != nil || s.profile().MaxBlockReceipts > 0
	if needsList && !s.picks() {
		return nil
	}
	var headers []chain.Head
	s.locked(func(time.Time) { headers = s.set.Shown(s.e.Endpoint, from) })
	if len(headers) < count {
		return nil
	}
	for _, h := range headers[:count] {
		outlines = append(outlines, outline{Head: h, unlisted: true})
	}
	return outlines
}

func (s scanner) scanAll(ctx context.Context, outlines []outline) ([]endpoint.Block, error) {
	scanned := 0
	if last := slices.IndexFunc(outlines, func(o outline) bool { scanned += o.size(); return scanned >= maxScanned }); last >= 0 {
		outlines = outlines[:last+1]
	}
	s.choosePicked(outlines)
	found, errs := make([]scan, len(outlines)), make([]error, len(outlines))
	var scans errgroup.Group
	scans.SetLimit(maxParallel) // Receipts are large, but maxScanned bounds them all.
	for i, o := range outlines {
		scans.Go(func() error {
			found[i], errs[i] = s.scanOnce(ctx, o)
			return errs[i]
		})
		// Scans by hash take turns and stop at a failure, since only one that failed is remembered.
		if s.readsByHash(o) && scans.Wait() != nil {
			break
		}
	}
	_ = scans.Wait() // Failures are in errs.
	if errs[0] != nil && !outlines[0].picked && !s.readsByHash(outlines[0]) && s.e.cannotReadWhole(outlines[0], errs[0]) && !outlines[0].unlisted {
		s.shards.Journal = nil
		found[0], errs[0] = s.scan(ctx, outlines[0], true)
	}
	var blocks []endpoint.Block
	for i := range outlines {
		if errs[i] != nil {
			return blocks, errs[i]
		}
		load := s.loadOf(outlines[i].Head, found[i].payments)
		block := wire.Block{Ref: outlines[i].BlockRef, Parent: outlines[i].Parent, Receipts: found[i].receipts, Load: load}
		blocks = append(blocks, endpoint.Block{Block: block, Sums: found[i].sums, LoggedFailure: found[i].loggedFailure})
	}
	return blocks, nil
}

// outlines returns as many of the blocks as came whole and form a chain. A reorg may fall between two.
func (c *Client) outlines(ctx context.Context, e *remote, from uint64, count int) ([]outline, error) {
	outlines, whole := make([]outline, count), make([]bool, count)
	err := c.exchange(ctx, e, batch{
		size:  count,
		write: func(r *request, i int) { r.method("eth_getBlockByNumber").quantity(from + uint64(i)).text(",false") },
		read: decoding(func(d *decoder, i int, result *fastjson.Value) {
			outlines[i] = d.outline(result)
			d.require(outlines[i].Number == from+uint64(i))
			whole[i] = d.err == nil
		}),
	})
	linked := 0
	for linked < count && whole[linked] && (linked == 0 || outlines[linked].Parent == outlines[linked-1].Hash) {
		linked++
	}
	if linked == 0 {
		return nil, cmp.Or(err, errMalformed)
	}
	return outlines[:linked], nil
}

// fetchFrom makes one call. bulky means that its reply may be very large.
func fetchFrom[T any](ctx context.Context, c *Client, e *remote, bulky bool, write func(*request), read func(*decoder, *fastjson.Value) T) (T, error) {
	var value, none T
	err := c.exchange(ctx, e, batch{
		size:  1,
		bulky: bulky,
		write: func(r *request, _ int) { write(r) },
		read:  decoding(func(d *decoder, _ int, result *fastjson.Value) { value = read(d, result) }),
	})
	if err != nil {
		return none, err
	}
	return value, nil
}
