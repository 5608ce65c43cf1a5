package ethrpc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A request that is one call of the lens carries hashCanary as its first view, which saves a call. No answer of it counts unless that
// view passes, as it can only where the lens was installed. Only overridesCanary tells a lie from a lack, so it still comes first,
// now and then, and after any failure. See journal/cheap-triggers.md.

const (
	// proofLasts is how long after an endpoint has passed overridesCanary it is tested inside the lens.
	proofLasts = 10 * time.Second
	// canaryGas is ample for a precompile.
	canaryGas = 10_000
)

// noteProof takes the end of an endpoint's overridesCanary.
func (e *remote) noteProof(passed bool) {
	if passed {
		e.provedAt.Store(new(time.Now()))
	} else {
		e.provedAt.Store(nil)
	}
}

// mayTestInside reports whether a call may hold its own canary. One with an update also needs the guard's funds, which that does not show.
func (l lensCall) mayTestInside(e *remote) bool {
	provedAt := e.provedAt.Load()
	return provedAt != nil && time.Since(*provedAt) < proofLasts && len(l[0]) < contracts.MaxViews && l[0][0].company == company{}
}

// queryTestedInside makes one call of the lens, and enters its answers. Unless settled, it has entered none, and the call is to be made
// again beside overridesCanary. One that got no answer is not, since it may have been too much for the endpoint.
func (c *Client) queryTestedInside(ctx context.Context, e *remote, at order.BlockRef, call lensCall, answers []chain.Answer) (unreached []glance, settled bool, err error) {
	tested := slices.Concat(glancesOf(&chain.Query{Call: hashCanary.query(at).Call, Words: 1, ViewGas: canaryGas}, 0), call[0])
	told, err := c.query(ctx, e, at, []*chain.Query{lensCall{tested}.query()}, nil)
	whole, digest := &told[0], sha256.Sum256(at.Hash[:])
	if whole.Status == chain.Answered {
		sight, malformed := tested.reading().Decode(whole.Data)
		if malformed == nil && sight.Views[0].Outcome == contracts.Succeeded && bytes.Equal(sight.Views[0].Data, digest[:]) {
			return call[0].enterViews(sight.Views[1:], answers), true, err
		}
	}
	e.noteProof(false)
	if whole.Status == chain.Unknown && whole.Limit == 0 {
		return call.enter(whole, answers), true, err
	}
	return nil, false, nil
}
