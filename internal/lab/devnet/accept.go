package devnet

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const acceptPeriod = 100 * time.Millisecond

// working are the causes that a lane shows only once it has started.
var working = []wire.Health{wire.Healthy, wire.Unfunded, wire.GuardUnverified, wire.FeesTooHigh}

// acceptUsedKeys accepts the nonces of the keys that the cluster starts with, such as anvil's accounts. It returns at once.
// Each lane is left alone once it has started, so a later rollback or import meets the same rule as in production.
func (c *Cluster) acceptUsedKeys() error {
	info := c.Info()
	api, err := client.New(client.Config{URLs: info.API, Token: info.Token})
	if err != nil {
		return err
	}
	unstarted := map[order.LaneID]bool{}
	for _, chain := range info.Chains {
		for _, address := range info.Addresses {
			unstarted[order.LaneID{ChainID: chain.ChainID, Signer: address}] = true
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	c.stopAccepting = func() { cancel(); <-done }
	go func() {
		defer close(done)
		defer api.Close()
		for len(unstarted) > 0 && load.Sleep(ctx, acceptPeriod) == nil {
			acceptRound(ctx, api, unstarted)
		}
	}()
	return nil
}

// acceptRound leaves whatever fails to the next round.
func acceptRound(ctx context.Context, api *client.Client, unstarted map[order.LaneID]bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	lanes, _ := api.Lanes(ctx)
	for _, lane := range lanes {
		switch id, health := (order.LaneID{ChainID: lane.ChainID, Signer: lane.Signer}), wire.Health(lane.Health); {
		case lane.NextNonce > 0 || slices.Contains(working, health):
			delete(unstarted, id)
		case unstarted[id] && health == wire.UsedKey:
			_, _ = api.AcceptNonce(ctx, lane.ChainID, lane.Signer, lane.UsedNonce)
		}
	}
}
