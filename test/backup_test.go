package test_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// backedUp is a cluster with a backup to a directory.
type backedUp struct {
	*cluster
	target, keyFile string
	process         *exec.Cmd
}

func (b *backedUp) command(args ...string) *exec.Cmd {
	return exec.CommandContext(b.t.Context(), b.info.Nodes[0].Argv[0], append(args, "--config", b.info.Config)...)
}

// expect runs a command, which must end as ok says and print want.
func (b *backedUp) expect(ok bool, want string, args ...string) {
	b.t.Helper()
	output, err := b.command(args...).CombinedOutput()
	if (err == nil) != ok || !strings.Contains(string(output), want) {
		b.t.Fatalf("%q: want %q, got %v\n%s", args, want, err, output)
	}
}

func (b *backedUp) restartBackup() {
	b.killBackup()
	b.process = b.command("backup")
	b.process.Stderr = b.t.Output()
	must.Do(b.t, b.process.Start())
}

func (b *backedUp) killBackup() {
	if b.process != nil {
		_, _ = b.process.Process.Kill(), b.process.Wait() // It ends by a signal.
	}
}

// awaitBackup waits until a restore would give all that has been applied so far.
func (b *backedUp) awaitBackup() {
	b.t.Helper()
	shards := b.leaders()
	eventually(b.t, "the backup has caught up", func() bool {
		output, err := b.command("backup", "verify", "--key-file", b.keyFile).Output()
		reached := regexp.MustCompile(`log index (\d+)`).FindAllSubmatch(output, -1)
		return err == nil && !slices.ContainsFunc(shards, func(s client.Shard) bool {
			return must.Get(strconv.ParseUint(string(reached[s.Shard][1]), 10, 64)) < s.Applied
		})
	})
}

func (b *backedUp) leaders() (shards []client.Shard) {
	b.t.Helper()
	eventually(b.t, "every shard has a leader", func() bool {
		shards = must.Get(b.api.Status(b.ctx())).Shards
		return !slices.ContainsFunc(shards, func(s client.Shard) bool { return s.Leader == "" })
	})
	return shards
}

func (b *backedUp) late() bool {
	return slices.ContainsFunc(must.Get(b.api.Status(b.ctx())).Warnings, func(w client.Warning) bool { return w.Kind == "backup_late" })
}

func (b *backedUp) stops(prefix string, count int) []client.Request {
	orders := b.trades(prefix, count)
	for i := range orders {
		orders[i].Trigger = &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Lt, Value: "1"}
	}
	return orders
}

func startBackedUp(t *testing.T, layout devnet.Layout) *backedUp {
	return backUp(startCluster(t, devnet.Options{Layout: layout}))
}

func backUp(c *cluster) *backedUp {
	t := c.t
	b := &backedUp{cluster: c, target: t.TempDir(), keyFile: filepath.Join(t.TempDir(), "key")}
	t.Cleanup(b.killBackup)
	b.expect(false, "backup init", "backup")
	b.expect(false, "inside the target", "backup", "init", "--target", b.target, "--key-file", filepath.Join(b.target, "keys", "key"))
	b.expect(false, "cluster's directory", "backup", "init", "--target", b.target, "--key-file", b.Paths().Resolve("key"))
	for range 2 {
		b.expect(true, "Only the key", "backup", "init", "--target", b.target, "--key-file", b.keyFile)
	}
	b.restartBackup()
	return b
}

func TestEveryStoreIsDestroyedAndRestored(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Shards: 2, Stores: 3, Keys: 2})
	b.confirm(b.trades("in-the-base", 20)...)
	b.awaitBackup()
	must.Do(t, b.Restart(b.leaders()[0].Leader))
	b.restartBackup()
	b.confirm(b.trades("in-the-log", 20)...)
	ran := slices.Clone(b.keys)
	stops := b.submit(b.stops("stop", 10)...)
	must.Get(b.api.Cancel(b.ctx(), stops[0]))
	b.awaitBackup()
	b.killBackup()
	lost := b.submit(b.stops("lost", 1)...)[0]
	b.confirm(b.trades("ran-and-lost", 10)...)
	must.Get(b.api.Cancel(b.ctx(), stops[2]))

	shards := b.leaders()
	former := shards[0].Stores[2].Name
	restore := func(shard int, flags ...string) []string {
		return append([]string{"restore", "--name", shards[shard].Stores[0].Name, "--key-file", b.keyFile}, flags...)
	}
	b.expect(false, "is not empty", restore(0)...)
	b.expect(false, "are running, and may have more", restore(0, "--data-dir", t.TempDir())...)
	stores, kept := b.Names(devnet.RoleStore), filepath.Join(b.Dir(), "kept")
	must.Do(t, b.Kill(stores...))
	must.Do(t, os.Rename(b.Paths().Data(former), kept))
	for _, name := range stores {
		must.Do(t, os.RemoveAll(b.Paths().Data(name)))
	}
	for shard := range shards {
		b.expect(true, "are LOST", restore(shard)...)
	}
	must.Do(t, b.Restart(stores...))
	b.leaders()

	for _, key := range ran {
		if o := b.order(key); o.State != client.Confirmed {
			t.Errorf("%s is %s", key, o.State)
		}
	}
	if cancelled, resting := b.order(stops[0]), b.order(stops[1]); cancelled.State != client.Failed || resting.State != client.Waiting || !resting.Held {
		t.Errorf("got %+v and %+v", cancelled, resting)
	}
	if recovery := must.Get(b.api.Recovery(b.ctx())); len(recovery.Shards) != len(shards) {
		t.Errorf("got %+v", recovery)
	}

	// A store that returns with what the backup lacks must not bring that history back, nor help a majority.
	must.Do(t, b.Kill(former))
	must.Do(t, os.RemoveAll(b.Paths().Data(former)))
	must.Do(t, os.Rename(kept, b.Paths().Data(former)))
	must.Do(t, b.Restart(former))
	eventually(t, "the former store says what to do", func() bool { return b.logged(former, "empty its data directory") })
	if listed := b.openKeys(); b.get(former, "/readyz") != "" || slices.Contains(listed, lost) || len(listed) != len(stops)-1 {
		t.Errorf("the former store serves, or the open orders are wrong: %q", listed)
	}

	// Clients replay their cancellations and then their keys, and the operator takes the recovery's steps.
	must.Get(b.api.Cancel(b.ctx(), stops[2]))
	replayed := slices.Concat(b.trades("in-the-log", 20), b.trades("ran-and-lost", 10), b.trades("never-sent", 5))
	if _, err := b.api.SubmitBatch(b.ctx(), replayed); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("unknown keys were answered with %v", err)
	}
	b.recover()
	if b.confirm(replayed...); b.fills() != 20+len(replayed) {
		t.Errorf("%d orders made %d trades", 20+len(replayed), b.fills())
	}

	b.restartBackup()
	b.awaitBackup()
	if output, err := b.command("backup", "verify", "--key-file", b.keyFile).Output(); err != nil || strings.Count(string(output), "(series 2,") != len(shards) || strings.Contains(string(output), "will ask") {
		t.Errorf("got %v: %s", err, output)
	}
}

// openKeys returns those that the stores know of, in a recovery too.
func (b *backedUp) openKeys() (keys []string) {
	for o, err := range b.api.Orders(b.ctx(), "") {
		if !errors.Is(err, client.ErrIncomplete) {
			keys = append(keys, must.Get(o, err).Key)
		}
	}
	return keys
}

func TestALateBackupIsNamedAndADamagedOneIsNotRestoredUnasked(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{})
	b.awaitBackup()
	away := filepath.Join(t.TempDir(), "away")
	must.Do(t, os.Rename(b.target, away))
	b.confirm(b.trades("during-the-outage", 20)...)
	eventually(t, "status names the backup", b.late)
	metrics := b.get("store-1", "/metrics")
	if !strings.Contains(metrics, `kind="backup_late",node="backup",severity="warn"} 1`) || !strings.Contains(metrics, "kestrel_backup_lag_seconds") {
		t.Error("the metrics do not show it")
	}
	must.Do(t, os.Rename(away, b.target))
	eventually(t, "the warning ends", func() bool { return !b.late() })
	b.awaitBackup()
	b.killBackup()

	must.Do(t, b.Kill("store-1"))
	logs := must.Get(filepath.Glob(filepath.Join(b.target, "*", "*", "*", "log-*")))
	torn := logs[len(logs)-1]
	must.Do(t, os.Truncate(torn, 300))
	restore := []string{"restore", "--name", "store-1", "--data-dir", t.TempDir(), "--key-file", b.keyFile}
	b.expect(false, filepath.Base(torn), "backup", "verify", "--key-file", b.keyFile)
	b.expect(false, "--partial", restore...)
	b.expect(true, fmt.Sprint(filepath.Base(torn), ": it is torn"), append(restore, "--partial")...)
}

func TestARestoreAsksWhereHistoriesFork(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Stores: 1})
	accepted := func(key string) string {
		b.submit(b.stopAtZero(key))
		b.awaitBackup()
		return b.order(key).AcceptedAt.UTC().Format(time.RFC3339)
	}
	restore := func(ok bool, want string, flags ...string) {
		t.Helper()
		b.killBackup()
		must.Do(t, cmp.Or(b.Kill("store-1"), os.RemoveAll(b.Paths().Data("store-1"))))
		b.expect(ok, want, append([]string{"restore", "--name", "store-1", "--key-file", b.keyFile}, flags...)...)
	}
	early, stale := accepted("early"), t.TempDir()
	b.killBackup()
	must.Do(t, os.CopyFS(stale, os.DirFS(b.target)))
	b.restartBackup()
	late := accepted("late")

	restore(true, "accepted at "+early, "--from", stale)
	must.Do(t, b.Restart("store-1"))
	b.restartBackup()
	eventually(t, "the new series has its base", func() bool {
		output, err := b.command("backup", "verify", "--key-file", b.keyFile).Output()
		return err == nil && strings.Contains(string(output), "reaches") && strings.Contains(string(output), "(series 2,")
	})
	restore(false, "2 order keys, and its newest order was accepted at "+late)
	b.expect(false, "accepted at "+early+". It ends in a recovery", "restore", "--name", "store-1", "--key-file", b.keyFile)
	b.expect(true, "reaches "+early, "restore", "--name", "store-1", "--key-file", b.keyFile, "--series", "2")
}

func TestARunningBackupFollowsANewKeyAndANewTarget(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Stores: 1})
	b.awaitBackup()
	b.keyFile = filepath.Join(t.TempDir(), "new-key")
	b.expect(true, "KEEP THE EARLIER KEY", "backup", "init", "--target", b.target, "--key-file", b.keyFile)
	b.awaitBackup()
	editTOML(t, b.Paths().Config(), func(f *config.File) { f.Backup.Target = t.TempDir() })
	b.awaitBackup()
}
