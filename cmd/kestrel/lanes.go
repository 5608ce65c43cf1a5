package main

import (
	"context"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/api/tables"
)

func init() {
	register("lanes", groupOrders, "Show each lane, and what to do about any that is unhealthy.", &lanesCommand{})
}

type lanesCommand struct {
	ChainID   uint64 `aliases:"chain" placeholder:"ID" help:"Only this chain's lanes."`
	Unhealthy bool   `help:"Only lanes that are not healthy."`
	apiFlags
}

func (c *lanesCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Lanes, func(ctx context.Context, api *client.Client) (client.LaneList, error) {
		lanes, err := api.Lanes(ctx)
		return client.LaneList{Lanes: slices.DeleteFunc(lanes, func(lane client.Lane) bool {
			return (c.ChainID != 0 && lane.ChainID != c.ChainID) || (c.Unhealthy && lane.Health == client.Healthy)
		})}, err
	})
}
