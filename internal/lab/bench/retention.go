package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// afterShrinking covers the checkpoint that follows the last entry, and the compactions that it starts.
const afterShrinking = 20 * time.Second

var retentionCase = benchCase{name: "H3", title: "Ended orders are archived, and shrink", scenarios: []scenario{
	{
		name: "size", plan: func(p *plan) { p.StoredKeys, p.randomKeys, p.Rate, p.Seconds = 500_000, true, 1, 1 }, prepare: backUpPast,
		episodes: []episode{{name: "shrunk", play: weighShrunk, atOnce: true, goals: []goal{atMost("bytes_per_key", 100)}}},
	},
	{
		name: "load", plan: func(p *plan) { p.StoredKeys, p.Seconds = 15_000, 120 }, prepare: backUpPast, goals: []goal{keptPace, atMost("p99_ratio", 1.25)},
		episodes: []episode{
			{name: "whole", play: standBy, atOnce: true},
			{name: "shrinking", play: shrinkPast, atOnce: true, goals: []goal{atMost("shrunk_ms", millis(overtime))}},
		},
	},
}}

func (r *run) archiveDir() string { return filepath.Join(r.dir, "archive") }

func backUpPast(ctx context.Context, r *run) (measure, error) {
	if r.local == nil {
		return nil, errNotLocal
	}
	if err := cmp.Or(r.startBackup(ctx), os.Mkdir(r.archiveDir(), 0o700)); err != nil {
		return nil, err
	}
	return compareTurns(ctx, r)
}

func standBy(_ context.Context, r *run, part *Part) error {
	r.begin(part, "only the backup runs", false)
	return nil
}

// shrinkPast turns the archive and retention on. The stored orders ended over an hour ago, and the load's stay whole.
func shrinkPast(ctx context.Context, r *run, part *Part) error {
	defer r.begin(part, fmt.Sprintf("%d orders are archived, and shrink", r.StoredKeys), false)()
	p, err := r.past()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(r.info.Config, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "archive = %q\norder_retention = \"50m\"\n", r.archiveDir()) // [backup] is its last table.
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	hasShrunk := func(number uint64) func(context.Context) bool {
		return func(ctx context.Context) bool {
			o, err := r.probe.Order(ctx, p.Order(number).Key)
			return err == nil && o.Shrunk
		}
	}
	part.Figures["archived_ms"] = timeUntil(ctx, part.from, overtime, hasShrunk(1))
	began := time.Now()
	part.Figures["shrunk_ms"] = timeUntil(ctx, began, overtime, hasShrunk(uint64(r.StoredKeys)))
	ended := time.Now()
	part.measure = func(r *run, figures Figures) {
		figures["p99_archiving_ms"] = r.orders().between(part.from, began).waits(timed).ReadyP99
		figures["p99_shrinking_ms"] = r.orders().between(began, ended).waits(timed).ReadyP99
	}
	return r.expectRemembered(ctx, p)
}

// expectRemembered repeats some shrunk orders, and submits others under their keys.
func (r *run) expectRemembered(ctx context.Context, p past) error {
	for i := range uint64(storedSamples) {
		stored := storedRequest(p.Order(1 + i*uint64(r.StoredKeys)/storedSamples))
		if o, err := r.probe.Submit(ctx, stored); err != nil || !o.Order.Shrunk || o.Order.State != client.Confirmed {
			return errors.Join(fmt.Errorf("the repeat of %s is not answered with its end", stored.Key), err)
		}
		stored.MinBlock++
		if _, err := r.probe.Submit(ctx, stored); !errors.Is(err, client.ErrConflict) {
			return errors.Join(fmt.Errorf("another order under %s is no conflict", stored.Key), err)
		}
	}
	return nil
}

// weighShrunk takes a store's state as its own compactions leave it.
func weighShrunk(ctx context.Context, r *run, part *Part) error {
	node, _ := r.info.Node(r.local.Names(devnet.RoleStore)[0])
	weigh := func() float64 {
		return rounded(dirMiB(filepath.Join(node.DataDir, "state")) * mib / float64(r.StoredKeys))
	}
	part.Figures["whole_bytes_per_key"] = weigh()
	if err := cmp.Or(shrinkPast(ctx, r, part), load.Sleep(ctx, afterShrinking)); err != nil {
		return err
	}
	part.Figures["archive_bytes_per_order"] = rounded(dirMiB(r.archiveDir()) * mib / float64(r.StoredKeys))
	part.Figures["bytes_per_key"], part.measure = weigh(), nil
	return nil
}
