package test_test

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// alterFirstOrder changes a stopped store's state behind its log's back, with sound checksums on
// the disk, as a bug would. It reports whether the order had reached the state.
func alterFirstOrder(dataDir string, alter func(*order.Order)) bool {
	db := must.Get(pebble.Open(filepath.Join(dataDir, "state"), &pebble.Options{DisableWAL: true}))
	defer func() { must.Succeed(db.Close()) }()
	key := []byte("o\x00\x00\x00\x00\x00\x00\x00\x01")
	value, closer, err := db.Get(key)
	if err != nil {
		return false
	}
	var o order.Order
	must.Get(o.UnmarshalMsg(bytes.Clone(value)))
	alter(&o)
	must.Succeed(cmp.Or(closer.Close(), db.Set(key, must.Get(o.MarshalMsg(nil)), pebble.NoSync), db.Flush()))
	return true
}

func warns(status *client.Status, kind wire.WarningKind, node string) bool {
	return slices.ContainsFunc(status.Warnings, func(w client.Warning) bool { return w.Kind == string(kind) && w.Node == node })
}

func TestAStoreWhoseStateDiffersStopsForGood(t *testing.T) {
	t.Parallel()
	var ended exits
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3}, OnExit: ended.add})
	stop := c.trade("stop")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	must.Get(c.api.Submit(c.ctx(), &stop))
	const odd = "store-2"
	eventually(t, "the stop is in the store's state", func() bool {
		time.Sleep(time.Second)
		must.Do(t, c.Terminate(odd))
		altered := alterFirstOrder(c.Paths().Data(odd), func(o *order.Order) { o.MinBlock++ })
		must.Do(t, c.Restart(odd))
		c.awaitReady(odd)
		return altered
	})
	must.Get(c.api.Cancel(c.ctx(), stop.Key))
	ended.await(t, odd)
	must.Do(t, c.Restart(odd))
	ended.await(t, odd)
	if log := must.Get(os.ReadFile(c.Log(odd))); bytes.Count(log, []byte("differs from that of store-1 and store-3. That is a bug")) != 2 {
		t.Errorf("it did not say twice why it stopped:\n%s", log)
	}
	c.awaitStatus("it is named", func(s *client.Status) bool { return warns(s, wire.StateDiffers, odd) })
	c.confirm(c.trade("meanwhile"))

	must.Do(t, cmp.Or(os.RemoveAll(c.Paths().Data(odd)), c.Restart(odd)))
	c.awaitStatus("it agrees again", func(s *client.Status) bool { return nodesOf(s)[odd].Healthy && !warns(s, wire.StateDiffers, odd) })
	c.finish()
	ended.await(t)
}
