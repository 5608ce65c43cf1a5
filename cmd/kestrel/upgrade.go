package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const upgradePause = 100 * time.Millisecond

type upgradeCmd struct {
	cli.ConfigFlag
	DryRun  bool          `help:"Only say whether it could be raised."`
	Timeout time.Duration `default:"15s" help:"How long to wait for a shard's leader."`
}

func (c *upgradeCmd) Run(ctx context.Context) error {
	node, err := config.LoadNode(c.Config, config.Operator, slog.Default())
	if err != nil {
		return err
	}
	stores := storeclient.New(node, nil)
	var connected sync.WaitGroup
	defer connected.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connected.Go(func() { stores.Run(ctx) })

	// No shard is raised unless all can be, or the others could not go back either.
	var outdated []*storeclient.Shard
	for _, shard := range stores.Shards {
		now, problem := c.ask(ctx, shard, true)
		switch err = errors.Join(err, problem); {
		case problem != nil:
		case now >= version.Newest:
			fmt.Printf("Shard %d is at version %d already.\n", shard.Number, now)
		default:
			outdated = append(outdated, shard)
		}
	}
	if err != nil {
		return fmt.Errorf("nothing was raised: %w", err)
	}
	for _, shard := range outdated {
		if c.DryRun {
			fmt.Printf("Shard %d can be raised to version %d.\n", shard.Number, version.Newest)
		} else if _, err := c.ask(ctx, shard, false); err != nil {
			return fmt.Errorf("%w; it is safe to run this again", err)
		} else {
			fmt.Printf("Shard %d is now at version %d.\n", shard.Number, version.Newest)
		}
	}
	return nil
}

// ask returns the version at which a shard then runs.
func (c *upgradeCmd) ask(ctx context.Context, shard *storeclient.Shard, dryRun bool) (uint8, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	for {
		reply, _, err := shard.Do(ctx, wire.Request{Upgrade: &wire.Upgrade{To: version.Newest, DryRun: dryRun}})
		switch {
		case err == nil && reply.Problem == 0:
			return reply.Overview.Versions.Cluster, nil
		case err == nil:
			return 0, fmt.Errorf("shard %d cannot go to version %d: %s", shard.Number, version.Newest, reply.Detail)
		case ctx.Err() != nil:
			return 0, fmt.Errorf("shard %d: %w", shard.Number, err)
		}
		time.Sleep(upgradePause)
	}
}
