package chain

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// One call of Blocks fetches at most MaxBlocks, and none after the one that brings their transactions
// to maxScanned. That bounds its memory, and the log entry that reports them.
const (
	MaxBlocks  = 16
	maxScanned = 16_000
)

// outline is a block with only the hashes of its transactions.
type outline struct {
	order.BlockRef
	parent common.Hash
	hashes []common.Hash
}

func (d *decoder) outline(block *fastjson.Value) outline {
	o := outline{BlockRef: d.ref(block), parent: d.hash(block.Get("parentHash"))}
	list := block.Get("transactions")
	d.require(list != nil && list.Type() == fastjson.TypeArray) // A missing list is not an empty block.
	o.hashes = make([]common.Hash, len(list.GetArray()))
	for i, hash := range list.GetArray() {
		o.hashes[i] = d.hash(hash)
	}
	return o
}

// Blocks returns up to count consecutive canonical blocks, and at least one, each with all of its
// receipts from signers. It returns ErrNotFound if from is past the head. A journal may be given
// where most of a large block is likely to be others'.
func (c *Client) Blocks(ctx context.Context, from uint64, count int, signers map[common.Address]bool, journal Journal) ([]wire.Block, error) {
	// A halted chain's head is too old for checks, but its blocks must still be followed.
	head := c.current.Load()
	if head == nil {
		return nil, errNoEndpoint
	}
	if from > head.Number {
		return nil, fmt.Errorf("block %d: %w", from, ErrNotFound)
	}
	count = int(min(uint64(max(count, 1)), MaxBlocks, head.Number-from+1))
	j := job{work: blockWork, units: count, suits: func(e *endpoint) bool { return e.has(head.BlockRef) }}
	outlines, err := first(ctx, c, j, func(ctx context.Context, e *endpoint) ([]outline, error) {
		return c.outlines(ctx, e, from, count)
	})
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", from, err)
	}

	scanned := 0
	if last := slices.IndexFunc(outlines, func(o outline) bool { scanned += len(o.hashes); return scanned >= maxScanned }); last >= 0 {
		outlines = outlines[:last+1]
	}
	blocks, errs := make([]wire.Block, len(outlines)), make([]error, len(outlines))
	var scans errgroup.Group
	scans.SetLimit(maxParallel / 4) // Receipts are large.
	for i, o := range outlines {
		scans.Go(func() error {
			blocks[i], errs[i] = c.scan(ctx, o, signers, journal, c.readsByHash(o))
			return errs[i]
		})
		// Scans by hash take turns and stop at a failure, since only one that failed is remembered.
		if c.readsByHash(o) && scans.Wait() != nil {
			break
		}
	}
	_ = scans.Wait() // Failures are in errs.
	if errs[0] != nil && !c.readsByHash(outlines[0]) && c.cannotReadWhole(outlines[0], errs[0]) {
		blocks[0], errs[0] = c.scan(ctx, outlines[0], signers, nil, true)
	}
	if errs[0] != nil {
		return nil, errs[0]
	}
	for i, err := range errs {
		if err != nil {
			blocks = blocks[:i]
			break
		}
	}
	return blocks, nil
}

// outlines returns as many of the blocks as came whole and form a chain. A reorg may fall between two.
func (c *Client) outlines(ctx context.Context, e *endpoint, from uint64, count int) ([]outline, error) {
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
	for linked < count && whole[linked] && (linked == 0 || outlines[linked].parent == outlines[linked-1].Hash) {
		linked++
	}
	if linked == 0 {
		return nil, cmp.Or(err, errMalformed)
	}
	return outlines[:linked], nil
}

// Finalized returns the newest final block, by the "finalized" tag or by depth, as the profile says.
func (c *Client) Finalized(ctx context.Context) (order.BlockRef, error) {
	head, profile := c.current.Load(), c.profile()
	if head == nil {
		return order.BlockRef{}, errNoEndpoint
	}
	return fetch(ctx, c, job{work: blockWork, units: 1, suits: func(e *endpoint) bool { return e.has(head.BlockRef) }},
		func(r *request) {
			if r.method("eth_getBlockByNumber"); profile.FinalByDepth {
				r.quantity(head.Number - min(profile.Confirmations, head.Number)).text(",false")
			} else {
				r.text(`"finalized",false`)
			}
		},
		(*decoder).ref)
}

// Transaction returns a transaction and its sender, or ErrNotFound. A contract creation's To is zero.
func (c *Client) Transaction(ctx context.Context, hash common.Hash) (from common.Address, tx wire.Stranger, err error) {
	t, err := c.transaction(ctx, hash)
	return t.from, t.Stranger, err
}

type transaction struct {
	wire.Stranger
	from common.Address
	gas  uint64
}

func (c *Client) transaction(ctx context.Context, hash common.Hash) (transaction, error) {
	return fetch(ctx, c, job{work: stateWork, units: 1, suits: anyEndpoint},
		func(r *request) { r.method("eth_getTransactionByHash").hex(hash[:]) },
		func(d *decoder, v *fastjson.Value) transaction {
			t := transaction{from: d.address(v.Get("from")), gas: d.uint64(v.Get("gas"))}
			t.Hash, t.Nonce = d.hash(v.Get("hash")), order.Nonce(d.uint64(v.Get("nonce")))
			t.Call = order.Call{Value: d.amount(v.Get("value")), Data: d.bytes(v.Get("input"))}
			if to := v.Get("to"); !isNull(to) {
				t.Call.To = d.address(to)
			}
			d.require(t.Hash == hash)
			return t
		})
}

// fetch makes one call, hedged.
func fetch[T any](ctx context.Context, c *Client, j job, write func(*request), read func(*decoder, *fastjson.Value) T) (T, error) {
	return first(ctx, c, j, func(ctx context.Context, e *endpoint) (T, error) {
		var value, none T
		err := c.exchange(ctx, e, batch{
			size:  1,
			bulky: j.work == receiptWork,
			write: func(r *request, _ int) { write(r) },
			read:  decoding(func(d *decoder, _ int, result *fastjson.Value) { value = read(d, result) }),
		})
		if err != nil {
			return none, err
		}
		return value, nil
	})
}
