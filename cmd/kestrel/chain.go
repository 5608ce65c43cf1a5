package main

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func init() {
	register("chain", groupNodes, "Run a simulated chain, such as --name chain-9001.", &chainCmd{})
}

const chainSlackMiB = 192

type chainCmd struct {
	nodeFlags
	processFlags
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
	return c.run(chainSlackMiB, func() error {
		chain, err := simchain.Start(settings, cmp.Or(c.DataDir, paths.Data(c.Name)))
		if err != nil {
			return err
		}
		c.logger().Info("chain serving", "chain", settings.ChainID, "rpc", chain.URLs(), "control", chain.ControlURL())
		select {
		case <-ctx.Done():
		case <-chain.Done():
		}
		return chain.Close()
	})
}
