package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/store"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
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
	c.expect(ctx, &reading, store.HearWitnesses(ctx, node), "signer or executor")
	restored, err := store.Restore(ctx, node, reading, c.Partial)
	if restored != nil && restored.Reached != nil {
		printReached(shard, restored.Reached)
	}
	if fork, ok := errors.AsType[*backup.ForkError](err); ok {
		fmt.Printf("Reading each of %d histories, to find its newest order.\n", len(fork.Histories))
		for i, history := range fork.Histories {
			reading.Series = history.Series
			fork.Histories[i].About += "\n    " + describe(store.Preview(ctx, node, reading))
		}
		return fmt.Errorf("nothing was restored: %w", fork)
	} else if errors.Is(err, backup.ErrDamaged) {
		return fmt.Errorf("nothing was restored: %w. Put back what is named above, or add --partial to lose all that follows it", err)
	} else if err != nil {
		return err
	}
	fmt.Printf(`Restored %s as generation %d. %s

Orders and cancellations that were accepted after the time that the backup reaches are LOST, and some of those orders may have run.
So every chain of the shard is halted, and its open orders are held.

Next:
  1. Start %[1]s.
  2. Start the shard's other stores on EMPTY data directories. They copy this one: do not restore them too.
  3. Have every client call replay, and run `+"`kestrel recover`"+`, which leads you through what the backup lacks.
`, c.Name, restored.NewGeneration, describe(restored, nil))
	return nil
}

func describe(state *store.Restored, err error) string {
	if err != nil {
		return "It cannot be read: " + tables.Escape(err.Error())
	}
	text := fmt.Sprintf("It has %d order keys, and its newest order was accepted at %s.", state.Keys, when(state.NewestOrder))
	if state.NewestOrder == 0 {
		text = "It has no client's order."
	}
	if state.Recovering {
		text += " It ends in a recovery that was not finished."
	}
	if len(state.Damage) > 0 {
		text += " It is damaged."
	}
	return text
}
