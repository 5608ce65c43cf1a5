package chain

import (
	"context"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Meter counts the RPC traffic of one purpose.
type Meter struct{ Requests, Calls, Bytes atomic.Int64 }

// Unmetered counts whatever has no meter of its own.
var Unmetered Meter

type meterKey struct{}

// Metered charges the calls made under a context to m.
func Metered(ctx context.Context, m *Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, m)
}

func meterOf(ctx context.Context) *Meter {
	if m, ok := ctx.Value(meterKey{}).(*Meter); ok {
		return m
	}
	return &Unmetered
}

func (m *Meter) add(calls, bytes int) {
	m.Requests.Add(1)
	m.Calls.Add(int64(calls))
	m.Bytes.Add(int64(bytes))
}

// Receipts returns the receipts of those transactions that are mined.
func (c *Client) Receipts(ctx context.Context, hashes []common.Hash) ([]wire.Receipt, error) {
	return first(ctx, c, job{work: stateWork, units: len(hashes), suits: anyEndpoint}, func(ctx context.Context, e *endpoint) (found []wire.Receipt, _ error) {
		err := c.exchange(ctx, e, batch{
			size:  len(hashes),
			write: func(r *request, i int) { r.method("eth_getTransactionReceipt").hex(hashes[i][:]) },
			read: func(_ int, v *fastjson.Value, _ *refusal) error {
				if isNull(v) {
					return nil
				}
				var d decoder
				d.hash(v.Get("blockHash"))
				r := wire.Receipt{Hash: d.hash(v.Get("transactionHash")), Reverted: d.uint64(v.Get("status")) == 0, GasUsed: d.uint64(v.Get("gasUsed"))}
				price := d.amount(v.Get("effectiveGasPrice"))
				r.Fee.Mul(&price, uint256.NewInt(r.GasUsed))
				found = append(found, r)
				return d.err
			},
		})
		return found, err
	})
}
