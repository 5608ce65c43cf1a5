package chain

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Nonces are the extremes of a signer's latest and pending nonces over the reachable endpoints.
type Nonces struct{ Lowest, Highest order.Nonce }

// Nonces asks every reachable endpoint for each signer's nonces. Once one has answered, the others
// get a hedge delay more.
func (c *Client) Nonces(ctx context.Context, signers []common.Address) ([]Nonces, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	extremes := make([]Nonces, len(signers))
	for i := range extremes {
		extremes[i].Lowest = math.MaxUint64
	}
	var (
		asked   sync.WaitGroup
		mu      sync.Mutex
		grace   *time.Timer
		failure = errNoEndpoint
	)
	for _, e := range c.list() {
		asked.Go(func() {
			if !c.awaitReachable(ctx, e) {
				return
			}
			nonces, err := c.noncesOn(ctx, e, signers)
			c.record(ctx, e, err)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = err
				return
			}
			for i, nonce := range nonces {
				x := &extremes[i/2]
				x.Lowest, x.Highest = min(x.Lowest, nonce), max(x.Highest, nonce)
			}
			if grace == nil {
				grace = time.AfterFunc(c.hedgeDelay(job{work: stateWork, units: len(nonces)}), cancel)
			}
		})
	}
	asked.Wait()
	if grace == nil {
		return nil, failure
	}
	grace.Stop()
	return extremes, nil
}

// awaitReachable waits for an endpoint's first poll, so that a fresh process overlooks no pool.
func (c *Client) awaitReachable(ctx context.Context, e *endpoint) bool {
	for {
		c.mu.Lock()
		polled, reachable, changed := e.polled, e.reachable && !e.backingOff(time.Now()), c.changed
		c.mu.Unlock()
		if polled || !sleep(ctx, dialTimeout, changed) {
			return reachable
		}
	}
}

// noncesOn returns each signer's latest and pending nonce, in turn.
func (c *Client) noncesOn(ctx context.Context, e *endpoint, signers []common.Address) ([]order.Nonce, error) {
	nonces := make([]order.Nonce, 2*len(signers))
	err := c.exchange(ctx, e, batch{
		size:  len(nonces),
		write: func(r *request, i int) { r.nonce(signers[i/2], [...]string{"latest", "pending"}[i%2]) },
		read:  decoding(func(d *decoder, i int, result *fastjson.Value) { nonces[i] = order.Nonce(d.uint64(result)) }),
	})
	return nonces, err
}
