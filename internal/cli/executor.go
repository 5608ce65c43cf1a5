package cli

import (
	"context"
	"io"
	"log"

	"github.com/kestrel-perps/kestrel/internal/executor"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
)

const executorSlackMiB = 48

type executorCmd struct {
	NodeFlags
	ProcessFlags
	Port uint16 `placeholder:"N" help:"Listen on this port in place of the configured one, for members of a pool that share a host."`
}

func (c *executorCmd) Run(ctx context.Context) error {
	node, err := c.load(pki.Executor)
	if err != nil {
		return err
	}
	node.Port = c.Port
	quietHTTP()
	for _, chain := range node.Cluster.Chains {
		if !chain.Preset {
			node.Log.Warn("this chain has no preset, so generic defaults apply: review its fee_ceiling, block_time and finality", "chain", chain.ID)
		}
	}
	return c.Serve(executorSlackMiB, func() error {
		go threads.Fit(ctx)
		return executor.Run(ctx, node)
	})
}

// quietHTTP silences the standard logger. net/http quotes there what a server sends out of turn, which may repeat a secret URL.
func quietHTTP() { log.SetOutput(io.Discard) }
