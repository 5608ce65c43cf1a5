package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// PreloadRun is how many consecutive IDs, from 1, share a table of about the size that compaction makes.
const PreloadRun = 1 << 18

// Preload gives all the cleanly stopped voters of a new shard the same past of count ended orders, for benchmarks.
// Their directories must be on one filesystem, since they share the tables by hard links. The orders of each
// PreloadRun must be in lanes of their own, which the cluster does not have.
func Preload(ctx context.Context, voters []*config.Node, count int, ended func(order.ID) *order.Order) (err error) {
	scratch, err := os.MkdirTemp(filepath.Dir(voters[0].DataDir), "preload-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	cluster := voters[0].Cluster
	past := ledger.NewPreload(cluster.Store(voters[0].Name).Shard, cluster.Shards)
	newTable := func(kind string, i int) *table { return newTable(filepath.Join(scratch, fmt.Sprint(kind, i, ".sst"))) }
	err = inParallel(ctx, (count+PreloadRun-1)/PreloadRun, func(i int) (err error) {
		tables := []*table{newTable("orders-", i)}
		slots := func(chainID uint64) ledger.Batch {
			tables = append(tables, newTable(fmt.Sprint("slots-", chainID, "-"), i))
			return tables[len(tables)-1]
		}
		past.Orders(order.ID(1+i*PreloadRun), min(PreloadRun, count-i*PreloadRun), ended, tables[0], slots)
		for _, t := range tables {
			err = errors.Join(err, t.close())
		}
		return err
	})
	if err != nil {
		return err
	}
	err = inParallel(ctx, order.Buckets, func(bucket int) error {
		keys := newTable("keys-", bucket)
		past.Keys(bucket, keys)
		return keys.close()
	})
	// Voters stop at different indexes. One that is behind the others' logs would be sent the whole state.
	oldest := uint64(math.MaxUint64)
	for i := 0; err == nil && i < len(voters); i++ {
		var durable uint64
		durable, err = adopt(ctx, voters[i], scratch, past)
		oldest = min(oldest, durable)
	}
	for i := 0; err == nil && i < len(voters); i++ {
		var cfg replica.Config
		if _, cfg, err = replicaConfig(voters[i]); err == nil {
			err = replica.Forget(cfg, oldest)
		}
	}
	return err
}

func inParallel(ctx context.Context, count int, work func(int) error) error {
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < count && running.Err() == nil; i++ {
		workers.Go(func() error { return work(i) })
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}

// adopt returns the log index of the voter's state.
func adopt(ctx context.Context, node *config.Node, scratch string, past *ledger.Preload) (durable uint64, err error) {
	s, err := open(node, node.Cluster.Store(node.Name).Shard)
	if err != nil {
		return 0, err
	}
	d := s.disk
	defer func() { err = errors.Join(err, d.close()) }()
	writes := batch{d.db.NewBatch()}
	if err := past.Adopt(d, writes); err != nil {
		return 0, err
	}
	tables, err := filepath.Glob(filepath.Join(scratch, "*.sst"))
	// Ingesting removes the names that it is given.
	for i := 0; err == nil && i < len(tables); i++ {
		err = os.Link(tables[i], tables[i]+".link")
		tables[i] += ".link"
	}
	if err != nil {
		return 0, err
	}
	return s.Durable(), cmp.Or(d.db.Ingest(ctx, tables), writes.Commit(pebble.NoSync), d.db.Flush())
}
