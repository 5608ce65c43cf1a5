// Package preload gives stopped stores a past of ended orders, so that a benchmark or a test can start from full
// ones. It writes their files from outside, around the log, and so restates the parts of the disk format that it needs.
package preload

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
	"github.com/kestrel-perps/kestrel/internal/store"
)

// Run is how many consecutive IDs, from 1, share a table of about the size that compaction makes.
const Run = 1 << 18

// Fill gives all the cleanly stopped voters of a new shard the same past of count ended orders.
// Their directories must be on one filesystem, since they share the tables by hard links. The orders of each
// Run must be in lanes of their own, which the cluster does not have.
func Fill(ctx context.Context, voters []*config.Node, count int, ended func(order.ID) *order.Order) (err error) {
	scratch, err := os.MkdirTemp(filepath.Dir(voters[0].DataDir), "preload-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	cluster := voters[0].Cluster
	past := NewPast(cluster.Store(voters[0].Name).Shard, cluster.Shards)
	newTable := func(kind string, i int) *table {
		return &table{path: filepath.Join(scratch, fmt.Sprint(kind, i, ".sst"))}
	}
	err = inParallel(ctx, (count+Run-1)/Run, func(i int) (err error) {
		tables := []*table{newTable("orders-", i)}
		slots := func(chainID uint64) Writer {
			tables = append(tables, newTable(fmt.Sprint("slots-", chainID, "-"), i))
			return tables[len(tables)-1]
		}
		past.Orders(order.ID(1+i*Run), min(Run, count-i*Run), ended, tables[0], slots)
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
		err = dropLog(voters[i], oldest)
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
func adopt(ctx context.Context, node *config.Node, scratch string, past *Past) (durable uint64, err error) {
	db, err := pebble.Open(filepath.Join(node.DataDir, "state"), store.PebbleOptions(node.Log))
	if err != nil {
		return 0, err
	}
	d := &disk{db: db}
	defer func() { err = errors.Join(err, d.err, db.Close()) }()
	if durable, err = past.Adopt(d, d); err != nil {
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
	return durable, cmp.Or(db.Ingest(ctx, tables), db.Flush())
}
