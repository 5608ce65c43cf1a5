package ethrpc

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Nonces returns each signer's pending nonce over the sound endpoints.
// Only a thorough read waits for a third that is out of quota.
func (c *Client) Nonces(ctx context.Context, signers []common.Address, thorough bool) (chain.Pools, error) {
	open := func(now time.Time) *endpoint.Ballot[[]order.Nonce, chain.Pools] {
		return c.set.Nonces(thorough, now)
	}
	return hold(ctx, c, open, whole(func(ctx context.Context, e *remote) ([]order.Nonce, error) { return c.noncesOn(ctx, e, signers) }))
}

// noncesOn reads the higher of each signer's latest and pending nonces, and those of an address that can have none.
func (c *Client) noncesOn(ctx context.Context, e *remote, signers []common.Address) ([]order.Nonce, error) {
	accounts := append([]common.Address{keyless}, signers...)
	read := make([]order.Nonce, 2*len(accounts))
	err := c.exchange(ctx, e, batch{
		size:  len(read),
		write: func(r *request, i int) { r.nonce(accounts[i/2], [...]string{"latest", "pending"}[i%2]) },
		read:  decoding(func(d *decoder, i int, result *fastjson.Value) { read[i] = order.Nonce(d.uint64(result)) }),
	})
	if read[0] != 0 || read[1] != 0 {
		c.refute(e, keylessNonce)
		return nil, errFailedCanary
	}
	nonces := make([]order.Nonce, len(signers))
	for i := range nonces {
		nonces[i] = max(read[2*i+2], read[2*i+3])
	}
	return nonces, err
}
