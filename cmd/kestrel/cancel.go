package main

import (
	"context"
	"errors"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/api/tables"
)

func init() {
	register("cancel", groupOrders, "Cancel orders by key or by prefix.", &cancelCommand{})
}

type cancelCommand struct {
	Keys   []string `arg:"" optional:"" name:"key" sep:"none" help:"The keys. One that is unknown is barred for ever."`
	Prefix string   `help:"Cancel every open order whose key starts with this."`
	apiFlags
}

func (c *cancelCommand) Run(ctx context.Context) error {
	if (len(c.Keys) == 0) == (c.Prefix == "") {
		return errors.New("give either keys or a --prefix that is not empty")
	}
	if c.Prefix != "" {
		return askAPI(ctx, &c.apiFlags, tables.CancelSummary, func(ctx context.Context, api *client.Client) (*client.CancelSummary, error) {
			return api.CancelPrefix(ctx, c.Prefix)
		})
	}
	return c.withClient(func(api *client.Client) error {
		results := make([]client.Result, len(c.Keys))
		for i, key := range c.Keys {
			ctx, cancel := c.trying(ctx)
			results[i], _ = api.Cancel(ctx, key) // The result has the error.
			cancel()
		}
		return printResults(&c.apiFlags, tables.Cancelled, results)
	})
}
