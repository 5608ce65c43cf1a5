package devnet

import (
	"context"
	"errors"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
)

// StopsWatch is the name of the watch that WatchStops adds.
const StopsWatch = "stops"

// WatchStops has a cluster with Layout.Stops watch that venue on its first chain. A watch of that name is left as it is.
func (c *Cluster) WatchStops(ctx context.Context) error {
	info := c.Info()
	api, err := client.New(client.Config{URLs: info.API, Token: info.Token})
	if err != nil {
		return err
	}
	defer api.Close()
	_, err = api.AddWatch(ctx, StopsDefinition(info.Chains[0].ChainID))
	if errors.Is(err, client.ErrConflict) {
		return nil
	}
	return err
}

// StopsDefinition returns a watch of that venue on a chain.
func StopsDefinition(chainID uint64) client.WatchDefinition {
	return client.WatchDefinition{
		Name: StopsWatch, ChainID: chainID, Contract: stops.Venue, Resolver: stops.Resolver, Subject: []string{"id"},
		Events: []string{
			"Placed(uint256 indexed id, address indexed trader)", "Updated(uint256 indexed id)", "Cancelled(uint256 indexed id)",
			"Executed(uint256 indexed id, int256 size, uint256 price)",
		},
	}
}
