package ethrpc

import (
	"context"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Logs returns the logs of a transaction in its block, once they are agreed.
func (c *Client) Logs(ctx context.Context, mined *order.Inclusion) ([]chain.Log, error) {
	open := func(now time.Time) *endpoint.Ballot[[]chain.Log, []chain.Log] {
		return c.set.Logs(mined.Block.Number, now)
	}
	return hold(ctx, c, open, whole(func(ctx context.Context, e *remote) ([]chain.Log, error) {
		var moved bool
		logs, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("eth_getTransactionReceipt").hex(mined.Hash[:]) },
			func(d *decoder, receipt *fastjson.Value) []chain.Log {
				moved = d.hash(receipt.Get("blockHash")) != mined.Block.Hash
				return d.logs(receipt)
			})
		if moved && err == nil {
			return nil, chain.ErrNotFound
		}
		return logs, err
	}))
}

func (d *decoder) logs(receipt *fastjson.Value) (logs []chain.Log) {
	for _, v := range receipt.GetArray("logs") {
		logs = append(logs, d.log(v))
	}
	return logs
}

func (d *decoder) log(v *fastjson.Value) chain.Log {
	log := chain.Log{Address: d.address(v.Get("address")), Data: d.bytes(v.Get("data")), Index: d.uint64(v.Get("logIndex"))}
	for _, topic := range v.GetArray("topics") {
		log.Topics = append(log.Topics, d.hash(topic))
	}
	return log
}
