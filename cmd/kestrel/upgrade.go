package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/cli"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const upgradePause = 100 * time.Millisecond

type upgradeCmd struct {
	cli.ConfigFlag
	DryRun    bool          `help:"Only say whether it could be raised."`
	NewSecret bool          `help:"In a recovery, make operator/marks.secret if it is missing, or accept one that the lost history did not use. Use it only if the cluster has never run at version 6, or its secret is lost: transactions that another secret marked must then be adopted by hand."`
	Timeout   time.Duration `default:"15s" help:"How long to wait for a shard's leader."`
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
	var all []*wire.Overview
	for _, shard := range stores.Shards {
		now, problem := c.ask(ctx, shard, wire.Upgrade{To: version.Newest, DryRun: true})
		switch err = errors.Join(err, problem); {
		case problem != nil:
			continue
		case now.Versions.Cluster >= version.Newest:
			fmt.Printf("Shard %d is at version %d already.\n", shard.Number, now.Versions.Cluster)
		default:
			outdated = append(outdated, shard)
		}
		all = append(all, now)
	}
	if err != nil {
		return fmt.Errorf("nothing was raised: %w", err)
	}
	if len(outdated) == 0 {
		return nil
	}
	secret, err := c.markSecret(node.Paths(), all)
	if err != nil {
		return fmt.Errorf("nothing was raised: %w", err)
	}
	for _, shard := range outdated {
		if c.DryRun {
			fmt.Printf("Shard %d can be raised to version %d.\n", shard.Number, version.Newest)
		} else if _, err := c.ask(ctx, shard, wire.Upgrade{To: version.Newest, MarkSecret: secret}); err != nil {
			return fmt.Errorf("%w; it is safe to run this again", err)
		} else {
			fmt.Printf("Shard %d is now at version %d.\n", shard.Number, version.Newest)
		}
	}
	return nil
}

// markSecret returns the operator's copy of the secret, which must be the one that any shard has. It makes one only if none can be in use.
func (c *upgradeCmd) markSecret(paths config.Paths, shards []*wire.Overview) (*order.MarkSecret, error) {
	const remedy = "copy it from the machine on which the cluster was made or upgraded, or from your backup of operator/"
	secret, err := paths.ReadMarkSecret()
	missing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !missing {
		return nil, err
	}
	for _, shard := range shards {
		switch inUse, lost := shard.Versions.MarkSecret, shard.Versions.WitnessedSecret; {
		case missing && inUse != 0:
			return nil, fmt.Errorf("%s is missing, and shard %d uses it: %s", paths.MarkSecret(), shard.Shard, remedy)
		case missing && shard.Recovering && !c.NewSecret:
			return nil, fmt.Errorf("%s is missing, and the history that shard %d has lost may have used it: %s. If the cluster has never run at version 6, add --new-secret", paths.MarkSecret(), shard.Shard, remedy)
		case inUse != 0 && inUse != secret.Fingerprint():
			return nil, fmt.Errorf("%s is not the secret that shard %d uses: %s", paths.MarkSecret(), shard.Shard, remedy)
		case lost != 0 && !missing && lost != secret.Fingerprint() && !c.NewSecret:
			return nil, fmt.Errorf("%s is not the secret that shard %d used in the history that it has lost: %s. If that one is gone for good, add --new-secret", paths.MarkSecret(), shard.Shard, remedy)
		}
	}
	if !missing || c.DryRun {
		return secret, nil
	}
	secret = config.NewMarkSecret()
	if err := paths.WriteMarkSecret(secret); err != nil {
		return nil, err
	}
	fmt.Printf("Wrote %s. Back it up with the rest of operator/: a recovery may need it to read the marks of lost transactions.\n", paths.MarkSecret())
	return secret, nil
}

// ask returns how a shard then stands.
func (c *upgradeCmd) ask(ctx context.Context, shard *storeclient.Shard, upgrade wire.Upgrade) (*wire.Overview, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	for {
		reply, _, err := shard.Do(ctx, wire.Request{Upgrade: &upgrade})
		switch {
		case err == nil && reply.Problem == 0:
			return reply.Overview, nil
		case err == nil:
			return nil, fmt.Errorf("shard %d cannot go to version %d: %s", shard.Number, version.Newest, reply.Detail)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("shard %d: %w", shard.Number, err)
		}
		time.Sleep(upgradePause)
	}
}
