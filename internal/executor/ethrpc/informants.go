package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A watch chooses its endpoints and compares their words itself, so each call here goes to one. They share the quota with all others.

// maxLensReply holds a full reply of the resolvers' lens, in hex.
const maxLensReply = 1 << 20

// Informants returns the endpoints that a watch may ask, and how many must agree.
func (c *Client) Informants() (informants []endpoint.Informant, quorum int) {
	c.locked(func(now time.Time) { informants, quorum = c.set.Informants(now) })
	return informants, quorum
}

// LogsOn returns what one endpoint gives for a filter, which need not match it.
func (c *Client) LogsOn(ctx context.Context, informant *endpoint.Endpoint, filter *chain.LogFilter) ([]chain.BlockLog, error) {
	return askInformant(ctx, c, informant, func(e *remote) ([]chain.BlockLog, error) {
		if filter.ByReceipts {
			return c.logsOfReceipts(ctx, e, filter)
		}
		return c.searchLogs(ctx, e, filter)
	})
}

func (c *Client) searchLogs(ctx context.Context, e *remote, filter *chain.LogFilter) ([]chain.BlockLog, error) {
	write := func(r *request) {
		r.method("eth_getLogs").text(`{"address":`).hex(filter.Contract[:]).text(`,"topics":[[`)
		for i := range filter.Topics {
			if i > 0 {
				r.text(",")
			}
			r.hex(filter.Topics[i][:])
		}
		r.text(`]],"fromBlock":`).quantity(filter.From).text(`,"toBlock":`).quantity(filter.To).text("}")
	}
	logs, err := fetchFrom(ctx, c, e, true, write, func(d *decoder, list *fastjson.Value) []chain.BlockLog {
		d.require(list.Type() == fastjson.TypeArray)
		return appendHints(nil, list.GetArray(), filter)
	})
	if errors.Is(err, chain.ErrNotFound) { // Some nodes give null for an empty list.
		return nil, nil
	}
	return logs, err
}

func (c *Client) logsOfReceipts(ctx context.Context, e *remote, filter *chain.LogFilter) ([]chain.BlockLog, error) {
	write := func(r *request) { r.method("eth_getBlockReceipts").quantity(filter.To) }
	return fetchFrom(ctx, c, e, true, write, func(d *decoder, list *fastjson.Value) (logs []chain.BlockLog) {
		d.require(list.Type() == fastjson.TypeArray)
		for _, receipt := range list.GetArray() {
			logs = appendHints(logs, receipt.GetArray("logs"), filter)
		}
		return logs
	})
}

// appendHints adds what can be read of each of the contract's logs. A hint is worth a question even with an odd field.
func appendHints(logs []chain.BlockLog, list []*fastjson.Value, filter *chain.LogFilter) []chain.BlockLog {
	for _, v := range list {
		var lenient, number decoder
		log := chain.BlockLog{Log: lenient.log(v), Block: number.uint64(v.Get("blockNumber"))}
		if number.err != nil {
			log.Block = filter.To
		}
		if log.Address == filter.Contract {
			logs = append(logs, log)
		}
	}
	return logs
}

// BlockOn returns the block that one endpoint has at a height.
func (c *Client) BlockOn(ctx context.Context, informant *endpoint.Endpoint, number uint64) (order.BlockRef, error) {
	return askInformant(ctx, c, informant, func(e *remote) (order.BlockRef, error) { return c.blockNumbered(ctx, e, number) })
}

// LensOn has one endpoint run some code in the place of the lens, and returns the whole result.
func (c *Client) LensOn(ctx context.Context, informant *endpoint.Endpoint, at order.BlockRef, code, data []byte) ([]byte, error) {
	return askInformant(ctx, c, informant, func(e *remote) (result []byte, err error) {
		err = c.exchange(ctx, e, batch{
			size: 1,
			most: maxLensReply,
			write: func(r *request, _ int) {
				r.direct(&chain.Query{Call: order.Call{To: contracts.LensAddress, Data: data}, Code: code}, at)
			},
			read: decoding(func(d *decoder, _ int, v *fastjson.Value) { result = d.bytes(v) }),
		})
		return result, err
	})
}

// askInformant marks as chain.ErrRefused each failure that the question's size may have caused.
func askInformant[T any](ctx context.Context, c *Client, informant *endpoint.Endpoint, ask func(*remote) (T, error)) (none T, _ error) {
	var e *remote
	if c.locked(func(time.Time) { e = c.remoteOf(informant) }); e == nil {
		return none, errNoEndpoint
	}
	value, err := ask(e)
	refused, _ := errors.AsType[*refusal](err)
	_, badStatus := errors.AsType[statusError](err)
	_, broke := errors.AsType[networkError](err) // Time that ran out in the wait for quota is no such error.
	switch {
	case err == nil:
		return value, nil
	case errors.Is(err, errRateLimited), refused != nil && refused.lacksBlock():
		return none, err
	case refused != nil, badStatus, errors.Is(err, errTooLarge), broke && errors.Is(ctx.Err(), context.DeadlineExceeded):
		return none, fmt.Errorf("%w: %w", chain.ErrRefused, err)
	}
	return none, err
}
