package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
)

type cancelCommand struct {
	Keys   []string `arg:"" optional:"" name:"key" sep:"none" help:"The keys. One that is unknown is barred for ever."`
	Prefix string   `help:"Cancel every open order whose key starts with this."`
	apiFlags
}

func (c *cancelCommand) Run(ctx context.Context) error {
	switch {
	case (len(c.Keys) == 0) == (c.Prefix == ""):
		return errors.New("give either keys or a --prefix that is not empty")
	case slices.Contains(c.Keys, ""):
		return errors.New("one of the keys is empty, so nothing was sent")
	case c.Prefix != "":
		return askAPI(ctx, &c.apiFlags, tables.CancelSummary, c.sweep)
	}
	return c.withClient(func(api *client.Client) error {
		results := make([]client.Result, len(c.Keys))
		callEach(len(results), func(i int) {
			ctx, cancel := c.trying(ctx)
			defer cancel()
			results[i], _ = api.Cancel(ctx, c.Keys[i]) // The result has the error.
		})
		return printResults(&c.apiFlags, tables.Cancelled, results)
	})
}

// sweep says when nothing matched, since a mistyped prefix leaves its orders live.
func (c *cancelCommand) sweep(ctx context.Context, api *client.Client) (*client.CancelSummary, error) {
	summary, err := api.CancelPrefix(ctx, c.Prefix)
	if errors.Is(err, client.ErrUnknown) {
		return nil, fmt.Errorf("%w; some of the orders may still be live, so run the same command again", err)
	}
	if err == nil && *summary == (client.CancelSummary{}) {
		fmt.Fprintf(os.Stderr, "kestrel: no open order's key starts with %q; case counts, and * is no wildcard\n", c.Prefix)
	}
	return summary, err
}
