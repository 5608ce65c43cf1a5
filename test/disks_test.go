package test_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/preload"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const pastOrders = 2000

func pastKey(id order.ID) string { return fmt.Sprint("past-", id) }

// givePast gives the stores orders that are in no log, and truncates their logs, so that an empty
// disk can be filled only by a snapshot.
func (c *cluster) givePast() {
	stores := c.Names(devnet.RoleStore)
	c.rest()
	var voters []*config.Node
	for _, name := range stores {
		voters = append(voters, loadNode(c.Paths(), pki.Identity{Name: name, Role: pki.Store}))
	}
	must.Do(c.t, preload.Fill(c.ctx(), voters, pastOrders, func(id order.ID) *order.Order {
		return &order.Order{
			ID: id, Spec: &order.Spec{Key: pastKey(id), ChainID: simulatedID, Call: tradeCall(pastKey(id))}, State: order.Confirmed,
			Signer: common.Address{1}, Nonce: order.Nonce(id), Attempts: []order.Attempt{{Kind: order.Original}},
			Inclusion: &order.Inclusion{Outcome: order.CallSucceeded},
		}
	}))
	must.Do(c.t, c.Restart(append(stores, "executor-1")...))
}

// rest stops the executor and the stores cleanly.
func (c *cluster) rest() {
	must.Do(c.t, c.Terminate("executor-1"))
	must.Do(c.t, c.Terminate(c.Names(devnet.RoleStore)...))
}

func (c *cluster) remembersPast() {
	c.t.Helper()
	for id := order.ID(1); id <= pastOrders; id += 97 {
		c.reach(client.Confirmed, pastKey(id))
	}
}

// By the end, no disk that ever saw the first orders is left.
func TestEachWipedStoreCatchesUpThroughASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}})
	c.givePast()
	for _, name := range c.Names(devnet.RoleStore) {
		c.submit(c.trades(name, 30)...)
		for _, other := range c.Names(devnet.RoleStore) {
			c.awaitReady(other)
		}
		must.Do(t, c.Kill(name))
		must.Do(t, os.RemoveAll(c.Paths().Data(name)))
		must.Do(t, c.Restart(name))
		c.awaitReady(name)
		eventually(t, name+" has had a snapshot", func() bool { return c.logged(name, "snapshot received") })
	}
	c.finish()
	c.remembersPast()
}

// The node has a complete snapshot beside its old state, and a log that knows nothing of it.
func TestAStoreThatCrashedWhileSwappingInASnapshotCarriesOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}})
	c.submit(c.trades("before", 30)...)
	must.Do(t, c.Kill("store-3"))
	c.confirm(c.trades("missed", 30)...)
	c.rest()
	data := c.Paths().Data
	must.Do(t, os.CopyFS(filepath.Join(data("store-3"), "state.new"), os.DirFS(filepath.Join(data("store-1"), "state"))))
	must.Do(t, c.Restart(append(c.Names(devnet.RoleStore), "executor-1")...))

	// With each of the others gone in turn, nothing commits without it.
	for _, name := range []string{"store-1", "store-2"} {
		for _, other := range c.Names(devnet.RoleStore) {
			c.awaitReady(other)
		}
		must.Do(t, c.Kill(name))
		c.submit(c.trades("without-"+name, 10)...)
		c.finish()
		must.Do(t, c.Restart(name))
	}
}

// A store that took damage for absence would accept a key a second time.
func TestADamagedTableStopsTheStore(t *testing.T) {
	t.Parallel()
	exited := make(chan string, 1)
	c := startCluster(t, devnet.Options{OnExit: func(name string, _ error) { exited <- name }})
	var keys []string
	for id := range pastOrders {
		keys = append(keys, pastKey(order.ID(id)))
	}
	c.setMode(client.Draining)
	for batch := range slices.Chunk(keys, client.MaxBatch) {
		var orders []client.Request
		for _, key := range batch {
			orders = append(orders, c.trade(key))
		}
		c.submit(orders...)
	}
	must.Get(c.api.CancelPrefix(c.ctx(), "past-"))
	must.Do(t, c.Terminate("store-1"))
	for _, path := range must.Get(filepath.Glob(filepath.Join(c.Paths().Data("store-1"), "state", "*.sst"))) {
		table := must.Get(os.ReadFile(path))
		table[len(table)/2] ^= 1
		must.Do(t, os.WriteFile(path, table, 0o600))
	}

	must.Do(t, c.Restart("store-1"))
	eventually(t, "the store has met the damage", func() bool {
		switch got := c.post(c.trade(keys[0])); got.status {
		case http.StatusOK:
			if keys = keys[min(len(keys), 20):]; len(keys) == 0 {
				t.Fatal("every order was read from damaged tables")
			}
		case http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		default:
			t.Fatalf("%s, which is saved, was answered %+v", keys[0], got)
		}
		return len(exited) > 0
	})
	if name := <-exited; name != "store-1" || !c.logged(name, "cannot be trusted") || !c.logged(name, "empty this node's data directory") {
		t.Fatalf("%s ended without the cause and the remedy", name)
	}
}
