package main

import (
	"context"
	"iter"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type laneArguments struct {
	ChainID uint64         `arg:"" help:"The lane's chain."`
	Signer  config.Address `arg:"" help:"The lane's signer address."`
}

type journalCommand struct {
	laneArguments
	From  uint64 `placeholder:"NONCE" help:"The first nonce to show."`
	Limit uint   `default:"100" help:"The most slots to show; 0 shows all."`
	apiFlags
}

func (c *journalCommand) Run(ctx context.Context) error {
	return listAPI(ctx, &c.apiFlags, c.Limit, tables.Journal, func(ctx context.Context, api *client.Client) iter.Seq2[*client.Order, error] {
		return api.Journal(ctx, c.ChainID, common.Address(c.Signer), c.From)
	})
}
