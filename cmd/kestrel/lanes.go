package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
)

type lanesCommand struct {
	ChainID   uint64 `aliases:"chain" placeholder:"ID" help:"Only this chain's lanes."`
	Unhealthy bool   `help:"Only lanes that are not healthy."`
	apiFlags
}

func (c *lanesCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Lanes, func(ctx context.Context, api *client.Client) (client.LaneList, error) {
		lanes, err := api.Lanes(ctx)
		lanes = slices.DeleteFunc(lanes, func(lane client.Lane) bool { return c.ChainID != 0 && lane.ChainID != c.ChainID })
		// With --unhealthy, an empty table for a mistyped chain would read as good news.
		if err == nil && c.ChainID != 0 && len(lanes) == 0 {
			err = fmt.Errorf("chain %d has no lanes; `kestrel status` lists the chains", c.ChainID)
		}
		lanes = slices.DeleteFunc(lanes, func(lane client.Lane) bool { return c.Unhealthy && lane.Health == client.Healthy })
		return client.LaneList{Lanes: lanes}, err
	})
}
