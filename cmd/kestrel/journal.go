package main

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/api/tables"
	"github.com/kestrel-perps/kestrel/internal/config"
)

func init() {
	register("journal", groupOrders, "Show a lane's slots and their attempts.", &journalCommand{})
}

type laneArguments struct {
	ChainID uint64         `arg:"" help:"The lane's chain."`
	Signer  config.Address `arg:"" help:"The lane's signer address."`
}

type journalCommand struct {
	laneArguments
	From  uint64 `placeholder:"NONCE" help:"The first nonce to show."`
	Limit int    `default:"100" help:"The most slots to show; 0 shows all."`
	apiFlags
}

func (c *journalCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		ctx, cancel := c.trying(ctx)
		defer cancel()
		slots, err := collectOrders(api.Journal(ctx, c.ChainID, common.Address(c.Signer), c.From), c.Limit)
		if err != nil {
			return err
		}
		return printAnswers(&c.apiFlags, tables.Journal, slots)
	})
}
