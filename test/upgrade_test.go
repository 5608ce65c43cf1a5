package test_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/version"
)

const thisVersion, nextVersion = version.Newest, version.Newest + 1

// exits collects the nodes that have ended by themselves.
type exits struct {
	mu    sync.Mutex
	names []string
}

func (e *exits) add(name string, _ error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.names = append(e.names, name)
}

// await waits until exactly these have ended since it was last called.
func (e *exits) await(t *testing.T, want ...string) {
	t.Helper()
	eventually(t, fmt.Sprint(want, " have ended"), func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		if len(e.names) < len(want) {
			return false
		}
		if !slices.Equal(e.names, want) {
			t.Fatalf("%v ended by themselves, want %v", e.names, want)
		}
		e.names = nil
		return true
	})
}

// upgradable is a cluster whose nodes start from a link to one of two builds.
type upgradable struct {
	*cluster
	exits
	builds map[uint8]string
	newest uint8
	link   string
}

func buildNextVersion(t *testing.T) string {
	next := filepath.Join(t.TempDir(), "next")
	if output, err := exec.Command("go", "build", "-tags", "faults,nextversion", "-buildvcs=false", "-o", next, "../cmd/kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return next
}

// startUpgradable starts on a build of one version. The other is of the next.
func startUpgradable(t *testing.T, from uint8, older, newer string, reshape ...func(*devnet.Layout)) *upgradable {
	layout := devnet.Layout{Stores: 3, Signers: 2, Executors: 2, Keys: 2}
	for _, change := range reshape {
		change(&layout)
	}
	u := &upgradable{link: filepath.Join(t.TempDir(), "kestrel"), builds: map[uint8]string{from: older, from + 1: newer}, newest: from + 1}
	must.Do(t, os.Symlink(older, u.link))
	u.cluster = startCluster(t, devnet.Options{
		Binary: u.link, ChainBinary: newer, OnExit: u.add, Layout: layout,
	})
	return u
}

func (u *upgradable) restart(name string, build uint8) {
	u.t.Helper()
	must.Do(u.t, cmp.Or(os.Remove(u.link), os.Symlink(u.builds[build], u.link), u.Terminate(name), u.Restart(name)))
}

// roll restarts nodes one at a time, as docs/upgrade.md says. New orders confirm after each.
func (u *upgradable) roll(build uint8, names ...string) {
	u.t.Helper()
	for _, name := range names {
		u.restart(name, build)
		u.awaitStatus(name+" is back", func(s *client.Status) bool {
			nodes := nodesOf(s)
			return nodes[name].Version == build && !slices.ContainsFunc(u.nodes(), func(name string) bool { return !nodes[name].Healthy })
		})
		if process, _ := u.info.Node(name); process.Role != devnet.RoleExecutor {
			u.awaitReady(name)
		}
		u.reach(client.Sent, u.submit(u.trade(fmt.Sprint("after-", len(u.keys))))...)
	}
}

func (u *upgradable) nodes() []string {
	return u.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
}

func (u *upgradable) upgrade(flags ...string) (output string, err error) {
	printed, err := exec.Command(u.builds[u.newest], append([]string{"upgrade", "--timeout", patience.String(), "--config", u.Paths().Config()}, flags...)...).CombinedOutput()
	return string(printed), err
}

func (u *user) awaitStatus(what string, holds func(*client.Status) bool) {
	u.t.Helper()
	eventually(u.t, what, func() bool {
		status, err := u.api.Status(u.ctx())
		return err == nil && holds(status)
	})
}

func nodesOf(status *client.Status) map[string]client.Node {
	nodes := map[string]client.Node{}
	for _, node := range slices.Concat(status.Executors, status.Signers) {
		nodes[node.Name] = node
	}
	for _, store := range status.Shards[0].Stores {
		nodes[store.Name] = store.Node
	}
	return nodes
}

// load submits orders without pause, until the function that it returns has added their keys to the user's.
func (u *user) load() (stop func()) {
	ctx, cancel := context.WithCancel(u.t.Context())
	var keys []string
	var running sync.WaitGroup
	running.Go(func() {
		for round := 0; ctx.Err() == nil; round++ {
			results, err := u.api.SubmitBatch(u.t.Context(), u.trades(fmt.Sprint("load-", round), 5))
			for _, result := range results {
				keys, err = append(keys, result.Key), cmp.Or(err, result.Err)
			}
			if err != nil && ctx.Err() == nil {
				u.t.Errorf("under load: %v", err)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
	stop = sync.OnceFunc(func() { cancel(); running.Wait(); u.keys = append(u.keys, keys...) })
	u.t.Cleanup(stop)
	return stop
}

func TestAnUpgradeRollsForwardAndBackUntilItIsRaised(t *testing.T) {
	t.Parallel()
	u := startUpgradable(t, thisVersion, devnettest.Binary(t), buildNextVersion(t))
	stop, all := u.load(), u.nodes()
	runsAt := func(want uint8) {
		t.Helper()
		u.awaitStatus(fmt.Sprint("the shard runs at version ", want), func(s *client.Status) bool { return s.Shards[0].Version == want })
	}
	last := len(all) - 1
	u.roll(nextVersion, all[:last]...)
	if output, err := u.upgrade(); err == nil || !strings.Contains(output, fmt.Sprint(all[last], " runs a build of version ", thisVersion)) {
		t.Fatalf("with one old node, upgrade gave %v: %s", err, output)
	}
	u.roll(nextVersion, all[last])
	if output, err := u.upgrade("--dry-run"); err != nil || !strings.Contains(output, "can be raised") {
		t.Fatalf("the dry run gave %v: %s", err, output)
	}
	// Its last report has the new version, but it may come back with either build.
	must.Do(t, u.Kill("store-3"))
	if output, err := u.upgrade(); err == nil || !strings.Contains(output, "store-3 has not been heard from") {
		t.Fatalf("with a store that has just stopped, upgrade gave %v: %s", err, output)
	}
	u.roll(nextVersion, "store-3")
	runsAt(thisVersion)
	u.roll(thisVersion, all...)
	u.roll(nextVersion, all...)
	if output, err := u.upgrade(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	runsAt(nextVersion)
	u.await(t)

	for _, name := range []string{"executor-2", "signer-2"} {
		u.restart(name, thisVersion)
		refusal := fmt.Sprintf("raised to version %d, and %s runs a build of version %d: upgrade it", nextVersion, name, thisVersion)
		eventually(t, "both ends log the refusal", func() bool { return u.logged(name, refusal) && u.logged("store-1", refusal) })
		u.roll(nextVersion, name)
	}
	u.restart("store-3", thisVersion)
	if u.await(t, "store-3"); !u.logged("store-3", fmt.Sprintf("version %d, and this build of Kestrel reads up to version %d: upgrade it", nextVersion, thisVersion)) {
		t.Error("the old store did not say why it stopped")
	}
	u.roll(nextVersion, "store-3")
	stop()
	u.finish()
	u.await(t)
	t.Log(len(u.keys), "orders ran once each")
}

func TestANodeOfAnotherClusterIsRefusedByName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Executors: 2}})
	editTOML(t, c.Paths().Config(), func(f *config.File) { f.ID = "staging" })
	must.Do(t, cmp.Or(c.Kill("executor-2"), c.Restart("executor-2")))
	refusal := fmt.Sprintf(`executor-2 speaks versions %d to %d in cluster \"staging\"`, version.Oldest, thisVersion)
	eventually(t, "every end logs the refusal", func() bool {
		return c.logged("executor-2", refusal) && c.logged("store-1", refusal) && c.logged("signer-1", refusal)
	})
}
