package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// ForceRecover makes a stopped node its shard's only voter, and returns how far its data reaches. It is unsafe, since whatever
// only the others held is lost, so it pauses every chain. With a target, it refuses unless the backup there is known to have no more.
func ForceRecover(ctx context.Context, node *config.Node, target backup.Target) (kept wire.LogPlace, err error) {
	self, cfg, err := replicaConfig(node)
	if err != nil {
		return kept, err
	}
	release, err := claimDataDir(ctx, node.DataDir)
	if err != nil {
		return kept, err
	}
	defer release()
	s, err := open(node, self.Shard)
	if err != nil {
		return kept, err
	}
	halt := ledger.Encode(&ledger.Command{
		Time: order.TimeOf(time.Now()), Margin: order.Margin{Disputed: true},
		Ops: []ledger.Op{ledger.BeginRecovery("the store was force-recovered, so the journal may have lost data", order.TimeOf(time.Now()), 0)},
	})
	err = replica.ForceRecover(cfg, s.Durable(), halt, func(generation, index uint64) error {
		if kept = (wire.LogPlace{Generation: generation, Index: index}); target == nil {
			return nil
		}
		return notBehind(ctx, kept, backup.ShelfOf(target, node.Cluster.ID, self.Shard))
	})
	return kept, errors.Join(err, s.disk.close())
}

// notBehind keeps a store that was away, or was catching up, from taking the place of a backup that has more.
func notBehind(ctx context.Context, kept wire.LogPlace, shelf backup.Shelf) error {
	reach := fmt.Sprintf("nothing was changed: this store reaches log index %d of generation %d", kept.Index, kept.Generation)
	switch saved, err := shelf.Furthest(ctx); {
	case err != nil:
		return fmt.Errorf("%s, and the backup, which may have more, cannot be read from here: %w. "+
			"See how far `kestrel backup verify` gets. If that is no further, add --ignore-backup", reach, err)
	case kept.Before(saved):
		return fmt.Errorf("%s, and the backup has more: index %d of generation %d. Recover from a store with newer data, "+
			"or move this directory away and run `kestrel restore`. If the backup cannot be restored, add --ignore-backup", reach, saved.Index, saved.Generation)
	}
	return nil
}
