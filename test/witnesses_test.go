package test_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// snapshotStores copies the stores' disks at one instant, as a cloud does. The function that it
// returns puts them back, once the stores are dead.
func (c *cluster) snapshotStores() (rollBack func()) {
	dir, stores := c.t.TempDir(), c.Names(devnet.RoleStore)
	must.Do(c.t, c.Pause(stores...))
	for _, name := range stores {
		must.Do(c.t, os.CopyFS(filepath.Join(dir, name), os.DirFS(c.Paths().Data(name))))
	}
	must.Do(c.t, c.Resume(stores...))
	return func() {
		for _, name := range stores {
			must.Do(c.t, cmp.Or(os.RemoveAll(c.Paths().Data(name)), os.CopyFS(c.Paths().Data(name), os.DirFS(filepath.Join(dir, name)))))
		}
	}
}

// awaitAlarm waits until the chain is halted for a rollback. Nothing may trade meanwhile.
func (c *cluster) awaitAlarm(fills int) {
	c.t.Helper()
	c.awaitStatus("the chain is halted", func(s *client.Status) bool {
		if now := c.fills(); now != fills {
			c.t.Fatalf("%d orders traded after the rollback", now-fills)
		}
		return len(s.Chains) > 0 && strings.Contains(s.Chains[0].Halt, "gone back in time")
	})
}

// recover takes every step of a recovery but the release.
func (c *cluster) recover() {
	c.t.Helper()
	c.step(true, "", "fence", "--wait")
	c.resume("")
}

func TestCancelledStopsDoNotTradeAfterARollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3, Signers: 2, Executors: 2}})
	stops := c.trades("stop", 101)
	for i := range stops {
		stops[i].Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	}
	keys := c.submit(stops...)
	kept, cancelled := keys[0], keys[1:]
	cancel := func() {
		for _, key := range cancelled {
			must.Get(c.api.Cancel(c.ctx(), key))
		}
	}
	rollBack := c.snapshotStores()
	cancel()
	c.awaitWitnesses()

	// No transaction was sent since the snapshot, and only the signers' files outlast the restart.
	all := c.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
	must.Do(t, c.Kill(all...))
	rollBack()
	must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(1, 5)}))
	must.Do(t, c.Restart(all...))
	c.awaitAlarm(0)

	cancel()
	c.recover()
	must.Get(c.api.ReleaseAll(c.ctx(), must.Get(c.api.Recovery(c.ctx())).Held))
	c.keys = []string{kept}
	c.confirm(c.trade("new"))
	c.finish()
}

// awaitWitnesses waits until every signer's file has the newest commit, or a later one.
func (c *cluster) awaitWitnesses() {
	c.t.Helper()
	applied := must.Get(c.api.Status(c.ctx())).Shards[0].Applied
	for _, name := range c.Names(devnet.RoleSigner) {
		eventually(c.t, fmt.Sprint(name, " has seen entry ", applied), func() bool {
			var commit wire.Commit
			data, _ := os.ReadFile(filepath.Join(c.Paths().Data(name), "witness-shard-0")) // It may not be there yet.
			_, err := commit.UnmarshalMsg(data)
			return err == nil && commit.Index >= applied
		})
	}
}

func TestARetriedKeyDoesNotRunAgainAfterARollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	rollBack := c.snapshotStores()
	c.confirm(c.trade("once"))

	// The signer loses its file, so only the executor remembers.
	must.Do(t, cmp.Or(c.Kill("store-1", "signer-1"), os.RemoveAll(c.Paths().Data("signer-1"))))
	rollBack()
	must.Do(t, c.Restart("store-1", "signer-1"))
	c.awaitAlarm(1)
	if answer := c.post(c.trade("once")); answer.code != client.CodeRecovering {
		t.Fatalf("the retry was answered %+v", answer)
	}
	c.recover()
	c.confirm(c.trade("once"), c.trade("new"))
	if c.fills() != 2 {
		t.Errorf("two keys made %d trades", c.fills())
	}
}

func TestNeitherRestartsNorAnInventedCommitRaiseTheAlarm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Executors: 2}})
	c.confirm(c.trade("before"))
	all := c.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
	must.Do(t, cmp.Or(c.Kill(all...), c.Restart(slices.DeleteFunc(all, func(name string) bool { return name == bystanderID.Name })...)))
	c.confirm(c.trade("restarted"))

	faulty := c.dial(bystanderID, pki.Identity{Name: "store-1", Role: pki.Store})
	faulty.send(&wire.Message{Commit: new(wire.Commit)})
	invented := *faulty.await("a commit", func(m *wire.Message) bool { return m.Commit != nil }).Commit
	invented.Index += 1_000_000
	faulty.send(&wire.Message{Commit: &invented})
	faulty.ask(wire.Request{Overview: true})
	c.confirm(c.trade("after"))
	if c.finish(); !c.logged("store-1", "ignoring a commit") {
		t.Error("the invented commit was not logged")
	}
}

func TestASignerThatCannotKeepItsFileSignsNothingUntilItCan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Signers: 1}})
	file := filepath.Join(c.Paths().Data("signer-1"), "witness-shard-0")
	must.Do(t, cmp.Or(c.Kill("signer-1"), os.RemoveAll(file), os.Mkdir(file, 0o700), c.Restart("signer-1")))
	c.awaitStatus("it is named", func(s *client.Status) bool { return warns(s, wire.WitnessUnsaved, "signer-1") })
	trade := c.trade("order")
	c.submit(trade)
	if time.Sleep(time.Second); len(c.order(trade.Key).Attempts) > 0 {
		t.Error("it has signed")
	}
	must.Do(t, os.Remove(file))
	c.confirm(trade)
	c.awaitStatus("the warning ends", func(s *client.Status) bool { return !warns(s, wire.WitnessUnsaved, "signer-1") })
}
