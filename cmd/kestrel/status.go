package main

import (
	"context"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
)

type statusCommand struct{ apiFlags }

func (c *statusCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Status, func(ctx context.Context, api *client.Client) (*client.Status, error) {
		return api.Status(ctx)
	})
}
