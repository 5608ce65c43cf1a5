package main

import (
	"context"

	"github.com/kestrel-perps/kestrel/internal/executor"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
)

func init() {
	register("executor", groupNodes, "Run an executor, which serves the API and works the lanes that it leases.", &executorCmd{})
}

const executorSlackMiB = 48

type executorCmd struct {
	nodeFlags
	processFlags
}

func (c *executorCmd) Run(ctx context.Context) error {
	node, err := c.load(pki.Executor)
	if err != nil {
		return err
	}
	for _, chain := range node.Cluster.Chains {
		if !chain.Preset {
			node.Log.Warn("this chain has no preset, so generic defaults apply: review its fee_ceiling, block_time and finality", "chain", chain.ID)
		}
	}
	return c.run(executorSlackMiB, func() error { return executor.Run(ctx, node) })
}
