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

// Nonces returns each signer's extremes over the sound endpoints. One endpoint can move them.
// Only a thorough read waits for a third that is out of quota.
func (c *Client) Nonces(ctx context.Context, signers []common.Address, thorough bool) (chain.Pools, error) {
	open := func(now time.Time) *endpoint.Ballot[[]chain.Nonces, chain.Pools] {
		return c.set.Nonces(thorough, now)
	}
	return hold(ctx, c, open, whole(func(ctx context.Context, e *remote) ([]chain.Nonces, error) { return c.noncesOn(ctx, e, signers) }))
}

// noncesOn reads each signer's latest and pending nonce, and those of an address that can have none.
func (c *Client) noncesOn(ctx context.Context, e *remote, signers []common.Address) ([]chain.Nonces, error) {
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
	nonces := make([]chain.Nonces, len(signers))
	for i := range nonces {
		latest, pending := read[2*i+2], read[2*i+3]
		nonces[i] = chain.Nonces{Lowest: min(latest, pending), Highest: max(latest, pending)}
	}
	return nonces, err
}
