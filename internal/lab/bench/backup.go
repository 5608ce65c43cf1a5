package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// lagPeriod is no divisor of the backup's second, so that the samples meet its every phase.
const lagPeriod = 370 * time.Millisecond

var (
	backupKeepsUp = atMost("backup_lag_max_ms", 5000)
	backupCase    = benchCase{name: "backup", title: "T1 with a backup going, and then a restore", scenarios: []scenario{
		{name: "steady", prepare: backUp, goals: []goal{p99(25), keptPace, backupKeepsUp}},
		{
			name: "failovers", plan: inTurns, prepare: backUp, goals: []goal{backupKeepsUp},
			episodes: []episode{failure(leader, killed, outage), failure(leader, paused, outage)},
		},
	}}
)

// backUp watches the backup's lag. On a cluster of its own it starts the backup first, and times a restore last.
func backUp(ctx context.Context, r *run) (measure, error) {
	if r.local != nil {
		if err := r.startBackup(ctx); err != nil {
			return nil, err
		}
	}
	if _, reported := r.backupLag(ctx); !reported {
		return nil, errors.New("no store reports a backup: start `kestrel backup` first")
	}
	var lags []float64
	var watcher sync.WaitGroup
	watching, cancel := context.WithCancel(ctx)
	stop := func() { cancel(); watcher.Wait() }
	r.onClose(stop)
	watcher.Go(func() {
		for load.Sleep(watching, lagPeriod) == nil {
			if lag, reported := r.backupLag(watching); reported {
				lags = append(lags, rounded(lag*1000))
			}
		}
	})
	return func(r *run, figures Figures) {
		stop()
		if slices.Sort(lags); len(lags) > 0 {
			figures["backup_lag_p50_ms"], figures["backup_lag_max_ms"] = percentile(lags, 50), percentile(lags, 100)
		}
		if r.local != nil {
			r.timeRestore(ctx, figures)
		}
	}, nil
}

func (r *run) kestrel(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, r.info.Nodes[0].Argv[0], append(args, "--config", r.info.Config)...)
}

func (r *run) backupTarget() string { return filepath.Join(r.dir, "backups") }
func (r *run) backupKey() string    { return filepath.Join(r.dir, "backup.key") }

func (r *run) startBackup(ctx context.Context) error {
	if output, err := r.kestrel(ctx, "backup", "init", "--target", r.backupTarget(), "--key-file", r.backupKey()).CombinedOutput(); err != nil {
		return fmt.Errorf("kestrel backup init: %w: %s", err, output)
	}
	log, err := os.Create(r.local.Log("backup"))
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }() // The process has its own descriptor.
	process := r.kestrel(ctx, "backup")
	process.Stderr = log
	if err := process.Start(); err != nil {
		return err
	}
	r.onClose(func() { _, _ = process.Process.Kill(), process.Wait() }) // The lag shows one that ended early.
	await(ctx, settleLimit, func(ctx context.Context) bool {
		bases, _ := filepath.Glob(filepath.Join(r.backupTarget(), "*", "*", "*", "base-*")) // The pattern is well formed.
		lag, reported := r.backupLag(ctx)
		return len(bases) >= max(r.Layout.Shards, 1) && reported && lag < 1
	})
	return nil
}

// backupLag returns the seconds by which the latest shard's backup is behind.
func (r *run) backupLag(ctx context.Context) (worst float64, reported bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var mu sync.Mutex
	var scrapes sync.WaitGroup
	for _, node := range r.info.Nodes {
		if node.Role != devnet.RoleStore {
			continue
		}
		scrapes.Go(func() {
			// A store that does not answer does not lead.
			_ = fetch(ctx, r.transport(), http.MethodGet, node.Ops+"/metrics", nil, func(body io.Reader) error {
				for lines := bufio.NewScanner(body); lines.Scan(); {
					var shard string
					var lag float64
					if _, err := fmt.Sscanf(lines.Text(), "kestrel_backup_lag_seconds{shard=%q} %g", &shard, &lag); err == nil {
						mu.Lock()
						worst, reported = max(worst, lag), true
						mu.Unlock()
					}
				}
				return nil
			})
		})
	}
	scrapes.Wait()
	return worst, reported
}

func (r *run) timeRestore(ctx context.Context, figures Figures) {
	stores := r.local.Names(devnet.RoleStore)
	_ = r.local.Kill(stores...) // The restore refuses if any still runs.
	var size int64
	_ = filepath.Walk(r.backupTarget(), func(_ string, info fs.FileInfo, err error) error { // The restore meets any failure too.
		if err == nil && strings.HasSuffix(info.Name(), ".age") {
			size += info.Size()
		}
		return nil
	})
	figures["backup_mib"] = ratio(float64(size), mib)
	began := time.Now()
	output, err := r.kestrel(ctx, "restore", "--name", stores[0], "--data-dir", filepath.Join(r.dir, "restored"), "--key-file", r.backupKey()).CombinedOutput()
	if figures["restore_ms"] = millis(time.Since(began)); err != nil {
		figures["restore_ms"] = Forever
		r.say("kestrel restore: %v: %s", err, output)
	}
}
