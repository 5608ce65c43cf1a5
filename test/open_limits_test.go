package test_test

import (
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug79ARollbackOfTheStoresAndTheSignersIsNoticed(t *testing.T) {
	knownbug.Expect(t, 79)
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: 3, Signers: 1, Executors: 1}})
	stop := c.trade("stop")
	stop.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	c.submit(stop)
	rollBack := c.snapshotStores()
	must.Get(c.api.Cancel(c.ctx(), stop.Key))
	all := c.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
	must.Do(t, c.Kill(all...))
	rollBack()
	must.Do(t, os.RemoveAll(c.Paths().Data("signer-1")))
	must.Do(t, c.Restart(all...))
	if o := c.order(stop.Key); o.State != client.Failed && !o.Held {
		t.Errorf("the cancelled stop is %s, and not held", o.State)
	}
}
