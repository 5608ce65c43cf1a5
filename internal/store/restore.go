package store

import (
	"archive/tar"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/backup"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/store/replica/wal"
)

// restoringDir holds a store's disk until it is whole.
const restoringDir = "restoring"

// Restored describes a store that was rebuilt from a backup.
type Restored struct {
	*backup.Reached
	// NewGeneration is the one that the store begins.
	NewGeneration uint64
	Keys          uint64
	// NewestOrder is when the last of its clients' orders was accepted. Recovering means that it has itself lost later ones.
	NewestOrder order.Time
	Recovering  bool
	// lastEntry is the time of the last that was kept. The recovery begins then, so that no kept change passes for a later one.
	lastEntry order.Time
}

// readOrigin returns where in a backup the state was last restored from. That reaches the shard's other stores in
// their copy of the state, and lets the backup name the parent of its next series.
func readOrigin(d *disk) *backup.Point {
	origin := new(backup.Point)
	_ = json.Unmarshal(d.Get(ledger.OriginKey), origin) // Without one it stays zero.
	return origin
}

// Preview says what a restore would give, as far as the backup is sound, and keeps nothing.
func Preview(ctx context.Context, node *config.Node, from backup.Reading) (*Restored, error) {
	if err := os.MkdirAll(node.DataDir, 0o700); err != nil {
		return nil, err
	}
	return rehearse(ctx, node.Cluster, node.Cluster.Store(node.Name).Shard, from, node.DataDir, true, nil)
}

// Rehearse rebuilds a shard's state as Restore does, in a new directory under scratch, and keeps nothing. It needs none of a store's files.
// inspect is given that state, unless it cannot be rebuilt.
func Rehearse(ctx context.Context, cluster *config.Cluster, shard int, from backup.Reading, scratch string, inspect func(ledger.Disk)) (*Restored, error) {
	return rehearse(ctx, cluster, shard, from, scratch, false, inspect)
}

func rehearse(ctx context.Context, cluster *config.Cluster, shard int, from backup.Reading, scratch string, partial bool, inspect func(ledger.Disk)) (*Restored, error) {
	dir, err := os.MkdirTemp(scratch, "kestrel-verify-")
	if err != nil {
		return nil, err
	}
	rehearsals.Store(dir, nil)
	defer rehearsals.Delete(dir)
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})).With("rehearsal", dir)
	r := &rebuilder{node: &config.Node{Cluster: cluster, Log: log, DataDir: filepath.Join(dir, restoringDir)}, shard: shard, inspect: inspect}
	restored, err := r.rebuild(ctx, from, partial)
	return restored, errors.Join(err, os.RemoveAll(dir))
}

// Restore rebuilds one store in its empty data directory. The store begins a new generation with a recovery,
// and the shard's others copy it. With backup.ErrDamaged, which partial overrides, it returns how far it could have got.
func Restore(ctx context.Context, node *config.Node, from backup.Reading, partial bool) (*Restored, error) {
	_, cfg, err := replicaConfig(node)
	if err != nil {
		return nil, err
	}
	home, logDir := node.DataDir, cfg.Dir
	release, inUse := claimDataDir(ctx, home)
	defer release()
	for _, dir := range []string{logDir, filepath.Join(home, stateDir), filepath.Join(home, stagedDir)} {
		if _, err := os.Stat(dir); err == nil {
			return nil, fmt.Errorf("%s is not empty, and may be newer than the backup. To restore anyway, stop the store and move that directory away", home)
		}
	}
	if err := cmp.Or(inUse, noneRunning(ctx, cfg)); err != nil {
		return nil, err
	}
	r := newRebuilder(node)
	defer r.clear()
	work := r.node.DataDir
	restored, err := r.rebuild(ctx, from, partial)
	if err != nil {
		return restored, err
	}
	if err := noneRunning(ctx, cfg); err != nil {
		return nil, err
	}
	begin := ledger.Encode(&ledger.Command{
		Time: restored.lastEntry, Margin: order.Margin{Disputed: true},
		Ops: []ledger.Op{ledger.BeginRecovery("the store was restored from a backup", order.TimeOf(time.Now()), 0)},
	})
	cfg.Dir, restored.At.Term = filepath.Join(work, filepath.Base(logDir)), max(restored.At.Term, 1)
	if restored.NewGeneration, err = replica.Restore(cfg, restored.At, restored.Generation, begin); err != nil {
		return nil, err
	}
	// A crash between these leaves a log without its state, on which a store refuses to start.
	if err := renameDurably(cfg.Dir, logDir); err != nil {
		return nil, err
	}
	return restored, renameDurably(filepath.Join(work, stateDir), filepath.Join(home, stateDir))
}

// noneRunning keeps a restore from taking the place of stores that may still have the data.
func noneRunning(ctx context.Context, cfg replica.Config) error {
	if running := replica.Running(ctx, cfg); len(running) > 0 {
		return fmt.Errorf("these stores of the shard are running, and may have more than the backup: %s. An empty store rejoins them by itself. "+
			"If they are too few to serve, stop them and try `kestrel store force-recover`, which refuses if a restore would lose less", strings.Join(running, ", "))
	}
	return nil
}

// rebuilder is a backup.Sink that builds a store's state.
type rebuilder struct {
	node  *config.Node
	shard int
	// store is opened once the base is known to be sound.
	store *store
	// inspect, unless nil, is given the finished state.
	inspect func(ledger.Disk)
}

func newRebuilder(node *config.Node) *rebuilder {
	scratch := &config.Node{Name: node.Name, Cluster: node.Cluster, Log: node.Log, DataDir: filepath.Join(node.DataDir, restoringDir)}
	return &rebuilder{node: scratch, shard: node.Cluster.Store(node.Name).Shard}
}

// clear ignores a failure, which the next rebuild reports.
func (r *rebuilder) clear() { _ = os.RemoveAll(r.node.DataDir) }

func (r *rebuilder) rebuild(ctx context.Context, from backup.Reading, partial bool) (_ *Restored, err error) {
	if err := os.RemoveAll(r.node.DataDir); err != nil {
		return nil, err
	}
	defer func() {
		if r.store != nil {
			err = errors.Join(err, r.store.disk.close())
		}
	}()
	reached, err := from.Replay(ctx, r)
	if err != nil && (!partial || !errors.Is(err, backup.ErrDamaged)) {
		return &Restored{Reached: reached}, err
	}
	if err := r.Apply(reached.Base, nil); err != nil {
		return nil, err
	}
	state := r.store.ledger
	restored := &Restored{Reached: reached, Keys: state.Keys(), NewestOrder: state.NewestOrder(), Recovering: state.Recovering(), lastEntry: reached.Time}
	if restored.Recovering { // Its later entries hold nothing of what it lost.
		restored.Time = restored.NewestOrder
	}
	origin, err := json.Marshal(reached.From)
	if err != nil {
		return nil, err
	}
	err = errors.Join(r.store.saveDurably(), r.store.disk.db.Set(ledger.OriginKey, origin, pebble.NoSync), r.store.disk.db.Flush())
	if err == nil && r.inspect != nil {
		r.inspect(r.store.disk)
	}
	return restored, err
}

func (r *rebuilder) Base(state io.Reader) error {
	dir := filepath.Join(r.node.DataDir, stateDir)
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	for files := tar.NewReader(state); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return cmp.Or(diskLog{r.node.Log}.opens(dir), wal.SyncDir(vfs.Default, dir))
		} else if err != nil {
			return err
		}
		file, err := os.OpenFile(filepath.Join(dir, filepath.Base(header.Name)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, files)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
}

func (r *rebuilder) Rows(rows iter.Seq2[[]byte, []byte]) error {
	if err := os.RemoveAll(r.node.DataDir); err != nil {
		return err
	}
	d, err := openDisk(r.node.DataDir, r.node.Log)
	if err != nil {
		return err
	}
	err = d.ingestFrom(func(batch ledger.Batch) {
		for key, value := range rows {
			batch.Set(key, value)
		}
	})
	return errors.Join(err, d.close())
}

func (r *rebuilder) Apply(base uint64, entries []replica.Entry) error {
	if r.store == nil {
		s, err := open(r.node, r.shard)
		if err != nil {
			return err
		}
		r.store = s
		if s.ledger.Applied() != base {
			return fmt.Errorf("the base of index %d holds the state of index %d", base, s.ledger.Applied())
		}
	}
	for _, entry := range entries {
		command, err := ledger.Decode(entry.Data)
		if err != nil {
			return err
		}
		r.store.ledger.Apply(entry.Index, command)
	}
	if r.store.ledger.Unsaved() < maxUnsaved {
		return nil
	}
	return r.store.saveDurably()
}
