package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/backup"
	"github.com/kestrel-perps/kestrel/internal/store"
)

type restoreCmd struct {
	storeFlags
	readingFlags
	Partial bool `help:"If the backup is damaged, restore what comes before the damage."`
}

func (c *restoreCmd) Run(ctx context.Context) error {
	node, err := c.open()
	if err != nil {
		return err
	}
	shard := node.Cluster.Store(c.Name).Shard
	reading, err := c.reading(c.Config, node.Cluster, shard)
	if err != nil {
		return err
	}
	restored, err := store.Restore(ctx, node, reading, c.Partial)
	if restored != nil && restored.Reached != nil {
		printReached(shard, restored.Reached)
	}
	if errors.Is(err, backup.ErrDamaged) {
		return fmt.Errorf("nothing was restored: %w. Put back what is named above, or add --partial to lose all that follows it", err)
	} else if err != nil {
		return err
	}
	fmt.Printf(`Restored %s, with %d order keys, as generation %d.

Orders and cancellations that were accepted after that time are LOST, and some of those orders may have run.
So every chain of the shard is halted, and its open orders are held.

Next:
  1. Start %[1]s.
  2. Start the shard's other stores on EMPTY data directories. They copy this one: do not restore them too.
  3. Run `+"`kestrel recover`"+`, which leads you through what the backup lacks.
`, c.Name, restored.Keys, restored.NewGeneration)
	return nil
}
