package main

import (
	"context"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
)

type eventsCommand struct {
	Cursor string `help:"Start after an event's cursor, or at 'oldest'. The default is now."`
	Prefix string `help:"Only keys that start with this."`
	apiFlags
}

func (c *eventsCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		// The stream retries in silence, which would hide a wrong address; this gives up.
		trying, cancel := c.trying(ctx)
		defer cancel()
		start, err := api.CursorOf(trying, c.Prefix, c.Cursor)
		if err != nil {
			return err
		}
		ctx, stop := c.waiting(ctx)
		defer stop()
		for event, err := range api.EventsOf(ctx, c.Prefix, start) {
			if err == nil {
				err = printAnswer(&c.apiFlags, tables.Event, event)
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
}
