package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one with %q", err, text)
	}
}

func TestReplicates(t *testing.T) {
	for _, voters := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			c := newCluster(t, voters, nil)
			c.commit(200, 100)
			c.agree(c.commit(1, MaxEntryBytes))
			h, term := c.leader()
			if !errors.Is(h.node.Propose(term-1, []byte("x")), ErrNotLeader) {
				t.Error("an old term was served")
			}
		})
	}
}

func TestKilledLeaderIsReplacedWithoutATimeout(t *testing.T) {
	c := newCluster(t, 5, func(cfg *Config) { cfg.ElectionTimeout = 20 * time.Second })
	c.agree(c.commit(10, 10))
	old, _ := c.leader()
	silent := time.AfterFunc(15*time.Second, func() { t.Error("the followers waited for their timeout") })
	defer silent.Stop()
	c.kill(old)
	c.agree(c.commit(10, 10))
}

func TestIsolatedLeaderServesNothing(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(10, 10))
	old, term := c.leader()
	c.isolate(old)
	_ = old.node.Propose(term, []byte("never committed"))
	eventually(t, "it follows", func() bool { _, leads := old.machine.state(); return leads == 0 })
	want := c.commit(10, 10)
	old.cut.Store(false)
	c.agree(want)
}

func TestRestarts(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(10, 100))
	for _, name := range []string{"intact", "old", "empty"} {
		for _, pick := range []func() *host{c.follower, func() *host { h, _ := c.leader(); return h }} {
			h, backup := pick(), t.TempDir()
			h.machine.save()
			c.kill(h)
			must.Succeed(os.CopyFS(backup, os.DirFS(h.dir)))
			c.start(h)
			c.agree(c.commit(10, 100))
			c.kill(h)
			if name != "intact" {
				must.Succeed(os.RemoveAll(h.dir))
			}
			if name == "old" {
				must.Succeed(os.CopyFS(h.dir, os.DirFS(backup)))
			}
			c.start(h)
			c.agree(c.commit(10, 100))
		}
	}
}

// The only intact copy of the last commits is on one node. The other two would elect a leader without them.
func TestTotalRestartWaitsForEveryVoter(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(5, 10))
	behind, emptied, intact := c.hosts[0], c.hosts[1], c.hosts[2]
	c.kill(behind)
	want := c.commit(5, 10)
	c.kill(emptied)
	c.kill(intact)
	must.Succeed(os.RemoveAll(emptied.dir))
	c.start(behind)
	c.start(emptied)
	for _, h := range c.running() {
		eventually(t, h.Name+" waits for the last voter alone", func() bool {
			s := h.node.Status()
			return s.Gate == GateWaiting && fmt.Sprint(s.Awaited) == "[store-3]"
		})
	}
	c.start(intact)
	c.agree(want)
}

func TestEmptyDisksFoundNothing(t *testing.T) {
	c := newCluster(t, 0, nil)
	h := c.addHost()
	c.start(h)
	for range 1000 {
		h.node.with((*consensus.Core).Tick)
	}
	if s := h.node.Status(); s.Gate != GateWaiting || s.Term != 0 {
		t.Errorf("status %+v", s)
	}
}

func TestSnapshotReachesALaggardAndAnEmptyDisk(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(5, 10))
	h := c.follower()
	for _, empty := range []bool{false, true} {
		c.kill(h)
		if empty {
			must.Succeed(os.RemoveAll(h.dir))
		}
		c.truncate(c.commit(1, 10).Index)
		c.start(h)
		c.agree(c.commit(5, 10))
		if c.kill(h); h.machine.restores == 0 {
			t.Error("caught up without a snapshot")
		}
		c.start(h)
		c.agree(c.commit(5, 10))
	}
}

func TestLogIsKeptUntilTheMachineIsDurable(t *testing.T) {
	c := newCluster(t, 1, nil)
	h := c.hosts[0]
	c.truncate(1)
	durable := h.machine.Durable()
	for range 30 {
		c.commit(1, 256<<10)
		time.Sleep(chorePeriod / 10)
	}
	want := c.commit(1, 10)
	if s := h.node.Status(); s.First > durable+1 {
		t.Errorf("the log starts at %d, and the machine is durable at %d", s.First, durable)
	}
	c.kill(h)
	c.start(h)
	c.agree(want)

	c.kill(h)
	must.Succeed(os.RemoveAll(h.machine.dir))
	_, err := Open(c.config(h), &counter{})
	wantError(t, err, "empty this node's data directory")
}

func TestStalledLeaderStepsDown(t *testing.T) {
	for name, lock := range map[string]func(*host) *sync.RWMutex{
		"disk":  func(h *host) *sync.RWMutex { return &h.disk },
		"apply": func(h *host) *sync.RWMutex { return &h.machine.stall },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, nil)
			c.agree(c.commit(5, 10))
			old, term := c.leader()
			lock(old).Lock()
			_ = old.node.Propose(term, []byte("x"))
			c.leader(old)
			want := c.commit(5, 10)
			lock(old).Unlock()
			c.agree(want)
		})
	}
}

func TestPausedFollowerHoldsNothingUp(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(5, 10))
	h := c.follower()
	others := &cluster{t: t}
	for _, other := range c.hosts {
		if other != h {
			others.hosts = append(others.hosts, other)
		}
	}
	h.node.mu.Lock() // It neither reads nor ticks, and its socket fills.
	want := others.commit(24, 1<<20)
	h.node.mu.Unlock()
	c.agree(want)
}

func TestSyncErrorStopsTheNode(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.agree(c.commit(5, 10))
	h := c.follower()
	h.diskErr.Store(true)
	c.commit(5, 10)
	wantError(t, c.wait(h), "empty this node's data directory")
}

func TestAStartOnAFullDiskAsksOnlyForRoom(t *testing.T) {
	full := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, err := Open(Config{Name: "store-1", Dir: t.TempDir(), fs: full}, nil)
	if wantError(t, err, "make room"); strings.Contains(err.Error(), "empty") {
		t.Error(err)
	}
}

// Its state may be the only copy of what the logs have lost.
func TestAStateAheadOfEveryLogIsNotToBeEmptied(t *testing.T) {
	c := newCluster(t, 1, nil)
	h := c.hosts[0]
	c.agree(c.commit(5, 10))
	h.machine.save()
	c.kill(h)
	must.Succeed(os.RemoveAll(c.config(h).Dir))
	must.Succeed(Bootstrap(c.config(h)))
	c.start(h)
	if err := c.wait(h); !errors.Is(err, consensus.ErrLostCommits) || strings.Contains(err.Error(), "empty") {
		t.Error(err)
	}
}

func TestShutdownHandsOver(t *testing.T) {
	c := newCluster(t, 3, func(cfg *Config) { cfg.ElectionTimeout = patience / 4 })
	before := c.commit(5, 10)
	c.agree(before)
	old, term := c.leader()
	for range 50 {
		must.Succeed(old.node.Propose(term, []byte("x")))
	}
	old.cancel()
	must.Succeed(c.wait(old))
	if s := old.serving.Load().Status(); s.Leader == "" || s.Leader == old.Name {
		t.Errorf("stopped with leader %q", s.Leader)
	}
	got, leads := old.machine.state()
	if leads != 0 || got.Count != before.Count+50 {
		t.Errorf("stopped at %+v, leading term %d", got, leads)
	}
	c.agree(got)
}

func TestReplace(t *testing.T) {
	c := newCluster(t, 3, nil)
	c.truncate(c.commit(5, 10).Index)
	dead := c.follower()
	c.kill(dead)
	fresh := c.addHost()
	c.start(fresh)
	c.replace(dead.Name, fresh)
	c.replace(dead.Name, fresh) // as an operator does who missed the reply
	c.agree(c.commit(5, 10))

	c.start(dead)
	if err := c.wait(dead); !errors.Is(err, ErrRemoved) {
		t.Errorf("the removed node ended with %v", err)
	}
	leader, _ := c.leader()
	next := c.addHost()
	c.start(next)
	c.replace(leader.Name, next)
	if err := c.wait(leader); !errors.Is(err, ErrRemoved) {
		t.Errorf("the replaced leader ended with %v", err)
	}
	want := c.commit(5, 10)
	c.agree(want)

	for _, h := range c.running() {
		eventually(t, h.Name+" knows of the removal", func() bool { return len(h.node.Status().Members) == 3 })
	}
	hosts := c.running()
	for _, h := range hosts {
		h.cancel()
		must.Succeed(c.wait(h))
	}
	for _, h := range hosts {
		c.start(h)
	}
	c.agree(want)
}

func TestReplaceRefuses(t *testing.T) {
	c := newCluster(t, 3, func(cfg *Config) { cfg.ElectionTimeout = patience })
	c.agree(c.commit(1, 10))
	h, _ := c.leader()
	fresh := Member{Name: "store-9", Address: c.hosts[0].Address}
	wantError(t, h.node.Replace(t.Context(), "store-7", fresh), "not a voter")
	wantError(t, h.node.Replace(t.Context(), "store-1", c.hosts[0].Member), "needs a new name")
	wantError(t, h.node.Replace(t.Context(), "store-1", c.hosts[1].Member), "already a voter")
	wantError(t, h.node.Replace(t.Context(), "store-1", Member{Name: "store-9"}), "address")
	wantError(t, c.follower().node.Replace(t.Context(), "store-1", fresh), "not the leader")
}

func anyReach(_, _ uint64) error { return nil }

func TestForceRecover(t *testing.T) {
	c := newCluster(t, 3, nil)
	before := c.commit(5, 10)
	c.agree(before)
	survivor, stale := c.hosts[0], c.hosts[1]
	survivor.machine.save()
	wantError(t, ForceRecover(c.config(survivor), 0, nil, anyReach), "in use")
	for _, h := range c.hosts {
		c.kill(h)
	}
	must.Succeed(ForceRecover(c.config(survivor), survivor.machine.Durable(), []byte("pause"), anyReach))
	c.start(survivor)
	c.leader()
	if got := survivor.machine.atLead; got.Last != "pause" || got.Count != before.Count+1 {
		t.Errorf("led at %+v", got)
	}

	c.start(stale)
	c.commit(5, 10)
	eventually(t, "the stale node is refused", func() bool { return errors.Is(stale.node.Status().Obstacle, consensus.ErrOutdated) })
	if s := stale.node.Status(); s.Gate != GateWaiting {
		t.Errorf("the stale node is at %+v", s)
	}
	c.kill(stale)
	must.Succeed(os.RemoveAll(stale.dir))
	wantError(t, ForceRecover(c.config(stale), 0, nil, anyReach), "disk is empty")
	c.start(stale)
	c.replace("", stale)
	c.agree(c.commit(5, 10))
}

// The survivor's log keeps barriers that name processes of the earlier generation, and new members read them.
func TestNobodyIsSupersededByAProcessFromBeforeAForcedRecovery(t *testing.T) {
	c := newCluster(t, 3, nil)
	survivor, emptied := c.hosts[0], c.hosts[1]
	for _, h := range []*host{survivor, emptied, survivor, emptied} {
		c.agree(c.commit(1, 10))
		c.kill(h)
		c.start(h)
	}
	c.agree(c.commit(1, 10))
	for _, h := range c.hosts {
		c.kill(h)
	}
	must.Succeed(ForceRecover(c.config(survivor), 0, []byte("pause"), anyReach))
	must.Succeed(os.RemoveAll(emptied.dir))
	c.start(survivor)
	c.start(emptied)
	c.replace("", emptied)
	c.agree(c.commit(5, 10))
}

func TestRestoreFoundsANewGeneration(t *testing.T) {
	c := newCluster(t, 3, nil)
	before := c.commit(5, 10)
	c.agree(before)
	first := c.hosts[0]
	first.machine.save()
	at := must.Get(first.node.Committed(first.machine.Durable(), 1))[0]
	for _, h := range c.hosts {
		c.kill(h)
		must.Succeed(os.RemoveAll(c.config(h).Dir))
		if h != first {
			must.Succeed(os.RemoveAll(h.dir))
		}
	}
	generation := must.Get(Restore(c.config(first), Position{Term: at.Term, Index: at.Index}, 1<<60, []byte("pause")))
	for _, h := range c.hosts {
		c.start(h)
	}
	got := c.commit(1, 10)
	if c.agree(got); got.Count != before.Count+2 || generation != 1<<60+1 || c.follower().node.Status().Generation != generation {
		t.Errorf("generation %d is at %+v", generation, got)
	}
	if _, err := first.node.Committed(at.Index, 1); !errors.Is(err, ErrCompacted) {
		t.Errorf("reading below the base: %v", err)
	}
	if entries := must.Get(first.node.Committed(at.Index+1, 1)); string(entries[0].Data) != "pause" {
		t.Errorf("the first entries are %+v", entries)
	}
}

func TestRefusesAWrongDisk(t *testing.T) {
	c := newCluster(t, 1, nil)
	h := c.hosts[0]
	c.commit(5, 10)
	c.commit(5, 10)
	c.kill(h)
	cfg := c.config(h)
	if err := Bootstrap(cfg); !errors.Is(err, ErrBootstrapped) {
		t.Errorf("a second bootstrap: %v", err)
	}
	other := cfg
	other.Shard = 7
	_, err := Open(other, h.machine)
	wantError(t, err, `belongs to node "store-1" of shard 0`)

	path := must.Get(filepath.Glob(filepath.Join(cfg.Dir, "log", "*.log")))[0]
	data := must.Get(os.ReadFile(path))
	data[2*4096+40]++
	must.Succeed(os.WriteFile(path, data, 0o600))
	_, err = Open(cfg, h.machine)
	wantError(t, err, "empty this node's data directory")
}
