package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const chainSlackMiB = 192

type chainCmd struct {
	cli.NodeFlags
	cli.ProcessFlags
	DataDir string `type:"path" placeholder:"DIR" help:"Where the chain keeps its blocks (default: data/NAME beside the configuration)."`
}

func (c *chainCmd) Run(ctx context.Context) error {
	paths := config.PathsOf(c.Config)
	var settings simchain.Config
	if err := config.ReadTOML(paths.Simulator(c.Name), &settings); err != nil {
		return err
	}
	if err := settings.Validate(); err != nil {
		return fmt.Errorf("%s: %w", paths.Simulator(c.Name), err)
	}
	return c.Serve(chainSlackMiB, func() error {
		chain, err := simchain.Start(settings, cmp.Or(c.DataDir, paths.Data(c.Name)))
		if err != nil {
			return err
		}
		c.Logger().Info("chain serving", "chain", settings.ChainID, "rpc", chain.URLs(), "control", chain.ControlURL())
		select {
		case <-ctx.Done():
		case <-chain.Done():
		}
		return chain.Close()
	})
}
