package ethrpc

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Nonces returns each signer's extremes over the endpoints that answer promptly. One endpoint can move them.
func (c *Client) Nonces(ctx context.Context, signers []common.Address) ([]chain.Nonces, error) {
	var votes []agree.Vote[[]chain.Nonces]
	var result []chain.Nonces
	q := c.newFanOut(agree.State, anyEndpoint)
	q.ask = func(ctx context.Context, e *endpoint) (func(), error) {
		nonces, err := c.noncesOn(ctx, e, signers)
		if err != nil {
			return nil, err
		}
		return func() { votes = append(votes, agree.Vote[[]chain.Nonces]{By: &e.record, Value: nonces}) }, nil
	}
	q.judge = func(time.Time) progress {
		if result = chain.Extremes(votes); result == nil {
			return empty
		}
		return usable
	}
	err := q.await(ctx)
	defer c.mu.Unlock()
	if result == nil {
		return nil, err
	}
	return result, nil
}

// noncesOn reads each signer's latest and pending nonce, and those of an address that can have none.
func (c *Client) noncesOn(ctx context.Context, e *endpoint, signers []common.Address) ([]chain.Nonces, error) {
	accounts := append([]common.Address{keyless}, signers...)
	read := make([]order.Nonce, 2*len(accounts))
	err := c.exchange(ctx, e, batch{
		size:  len(read),
		write: func(r *request, i int) { r.nonce(accounts[i/2], [...]string{"latest", "pending"}[i%2]) },
		read:  decoding(func(d *decoder, i int, result *fastjson.Value) { read[i] = order.Nonce(d.uint64(result)) }),
	})
	if read[0] != 0 || read[1] != 0 {
		c.update(func(now time.Time) { e.record.Refute(keylessNonce, now) })
		return nil, errFailedCanary
	}
	nonces := make([]chain.Nonces, len(signers))
	for i := range nonces {
		latest, pending := read[2*i+2], read[2*i+3]
		nonces[i] = chain.Nonces{Lowest: min(latest, pending), Highest: max(latest, pending)}
	}
	return nonces, err
}
