package ethrpc

import (
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// OutsideTxs returns some of a block's transactions, in the order of hashes, once they are agreed. It reads
// them from the block, since a node may index none by hash. It waits for a slow endpoint until ctx ends.
func (c *Client) OutsideTxs(ctx context.Context, block order.BlockRef, hashes []common.Hash) ([]wire.OutsideTx, error) {
	open := func(now time.Time) *endpoint.Ballot[[]wire.OutsideTx, []wire.OutsideTx] {
		return c.set.OutsideTxs(block, now)
	}
	return hold(ctx, c, open, whole(func(ctx context.Context, e *remote) ([]wire.OutsideTx, error) {
		outsideTxs, err := c.outsideTxsInBody(ctx, e, block, hashes)
		if err != nil && responded(err) {
			return c.outsideTxsByIndex(ctx, e, block, hashes)
		}
		return outsideTxs, err
	}))
}

func (c *Client) outsideTxsInBody(ctx context.Context, e *remote, block order.BlockRef, hashes []common.Hash) ([]wire.OutsideTx, error) {
	return fetchFrom(ctx, c, e, true, func(r *request) { r.method("eth_getBlockByHash").hex(block.Hash[:]).text(",true") },
		func(d *decoder, v *fastjson.Value) (outsideTxs []wire.OutsideTx) {
			byHash := map[common.Hash]*fastjson.Value{}
			for _, tx := range v.GetArray("transactions") {
				byHash[d.hash(tx.Get("hash"))] = tx
			}
			for _, hash := range hashes {
				outsideTxs = append(outsideTxs, d.transaction(byHash[hash], hash).OutsideTx)
			}
			return outsideTxs
		})
}

// outsideTxsByIndex is for a block whose transactions do not fit one reply.
func (c *Client) outsideTxsByIndex(ctx context.Context, e *remote, block order.BlockRef, hashes []common.Hash) ([]wire.OutsideTx, error) {
	o, err := fetchFrom(ctx, c, e, true, func(r *request) { r.method("eth_getBlockByHash").hex(block.Hash[:]).text(",false") }, (*decoder).outline)
	if err != nil {
		return nil, err
	}
	indexes := make(map[common.Hash]uint64, len(o.hashes))
	for i, hash := range o.hashes {
		indexes[hash] = uint64(i)
	}
	outsideTxs := make([]wire.OutsideTx, len(hashes))
	return outsideTxs, c.exchange(ctx, e, batch{
		size:  len(hashes),
		bulky: true,
		write: func(r *request, i int) {
			r.method("eth_getTransactionByBlockHashAndIndex").hex(block.Hash[:]).text(",").quantity(indexes[hashes[i]])
		},
		read: decoding(func(d *decoder, i int, v *fastjson.Value) { outsideTxs[i] = d.transaction(v, hashes[i]).OutsideTx }),
	})
}

type transaction struct {
	wire.OutsideTx
	from       common.Address
	gas, price uint64
}

// transaction requires the transaction with a hash. A contract creation's To is zero.
func (d *decoder) transaction(v *fastjson.Value, hash common.Hash) transaction {
	t := transaction{from: d.address(v.Get("from")), gas: d.uint64(v.Get("gas"))}
	t.Hash, t.Nonce = d.hash(v.Get("hash")), order.Nonce(d.uint64(v.Get("nonce")))
	t.Call = order.Call{Value: d.amount(v.Get("value")), Data: d.bytes(v.Get("input"))}
	if to := v.Get("to"); !isNull(to) {
		t.Call.To = d.address(to)
	}
	t.Mark = d.mark(v.GetArray("accessList"))
	t.price = new(decoder).uint64(v.Get("gasPrice")) // It only helps to find why a call reverted.
	d.require(t.Hash == hash)
	return t
}

// mark returns the first entry of an access list that has a mark's form, or nil.
func (d *decoder) mark(accessList []*fastjson.Value) *order.Mark {
	for _, entry := range accessList {
		storageKeys := entry.GetArray("storageKeys")
		if len(storageKeys) != 1 {
			continue
		}
		if mark := order.MarkOf(d.address(entry.Get("address")), d.hash(storageKeys[0])); mark != nil {
			return mark
		}
	}
	return nil
}

// provesItself reports whether a transaction's fields give its hash and its sender.
func provesItself(v *fastjson.Value, t *transaction) bool {
	var signed types.Transaction
	if signed.UnmarshalJSON(v.MarshalTo(nil)) != nil || signed.Hash() != t.Hash {
		return false
	}
	var chainID *big.Int
	if signed.Protected() {
		chainID = signed.ChainId()
	}
	from, err := types.Sender(types.LatestSignerForChainID(chainID), &signed)
	return err == nil && from == t.from
}

// transaction needs no second endpoint, since it takes only what proves itself. A chain's own kinds, such as deposits, are not found.
func (c *Client) transaction(ctx context.Context, hash common.Hash) (transaction, error) {
	return first(ctx, c, 0, func(ctx context.Context, e *remote) (transaction, error) {
		return fetchFrom(ctx, c, e, false, func(r *request) { r.method("eth_getTransactionByHash").hex(hash[:]) },
			func(d *decoder, v *fastjson.Value) transaction {
				t := d.transaction(v, hash)
				if d.err == nil && !provesItself(v, &t) {
					d.err = chain.ErrNotFound
				}
				return t
			})
	})
}

// Transaction returns a transaction and its sender, or ErrNotFound.
func (c *Client) Transaction(ctx context.Context, hash common.Hash) (from common.Address, tx wire.OutsideTx, err error) {
	t, err := c.transaction(ctx, hash)
	return t.from, t.OutsideTx, err
}
