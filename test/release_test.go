package test_test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/store"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// releasedData holds the data directories of a store and its chain, as one format wrote them. Every
// later version must finish its orders. This command makes the file for a new format:
//
//	go test ./test -run TestMakeReleasedData -make-released-data
func releasedData(format int) string {
	return fmt.Sprintf("../internal/store/testdata/format-%d.zip", format)
}

// lastReleased is the newest format that has such a file.
const lastReleased = 8

var makeReleasedData = flag.Bool("make-released-data", false, "overwrite "+releasedData(ledger.Format))

// releasedOrders gives each order's state in the data, and how it must end: confirmed, or a reason.
var releasedOrders = map[string]struct {
	state client.State
	end   string
}{
	"confirmed":  {client.Confirmed, "confirmed"},
	"untrue":     {client.Failed, "precondition_failed"},
	"triggered":  {client.Waiting, "confirmed"},
	"included":   {client.Included, "confirmed"},
	"sent":       {client.Sent, "confirmed"},
	"stopping":   {client.Sent, "cancelled"},
	"{tag}first": {client.Queued, "confirmed"},
	"{tag}other": {client.Queued, "superseded"},
}

func (u *user) releasedOrder(key string) client.Request {
	o := u.trade(key)
	o.ExpiresAt = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	switch key {
	case "untrue":
		o.Preconditions[0].Op = client.Lt
	case "triggered":
		o.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
	case "{tag}first", "{tag}other":
		o.OCO, o.Exclusive = "set", true
	}
	return o
}

// throwawayKey is one that anyone can derive.
func throwawayKey(use string) *ecdsa.PrivateKey {
	return must.Get(crypto.ToECDSA(crypto.Keccak256([]byte("a throwaway key for " + use))))
}

func saveThrowawayKey(paths config.Paths, use string) common.Address {
	return must.Get(must.Get(keys.Open(paths.Keystore(), paths.Passphrase())).Save(throwawayKey(use), keys.Light))
}

// layOutReleased makes a stopped cluster with new ports and certificates, the data's cluster ID and
// a throwaway key. It has no data.
func layOutReleased(t *testing.T) (dir string, paths config.Paths) {
	c := startCluster(t, devnet.Options{Configure: func(f *config.File) { f.ID = "released" }})
	must.Do(t, c.Stop())
	paths = c.Paths()
	for _, unused := range must.Get(filepath.Glob(filepath.Join(paths.Keystore(), "*"))) { // The released cluster never had it.
		must.Do(t, os.Remove(unused))
	}
	address := saveThrowawayKey(paths, "tests")
	editTOML(t, paths.Config(), func(f *config.File) { f.Keys[0].Address = config.Address(address) })
	editTOML(t, paths.Simulator(simulatedChain), func(f *simchain.Config) { f.Fund = []common.Address{address} })
	must.Do(t, os.RemoveAll(paths.Data("")))
	return c.Dir(), paths
}

func TestReleasedDataIsOpenedAndFinished(t *testing.T) {
	t.Parallel()
	for format := 1; format <= lastReleased; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { finishReleasedData(t, format) })
	}
}

func startOnReleasedData(t *testing.T, format int) *cluster {
	dir, paths := layOutReleased(t)
	archive := must.Get(zip.OpenReader(releasedData(format)))
	must.Do(t, cmp.Or(os.CopyFS(paths.Data(""), archive), archive.Close()))
	editTOML(t, paths.Config(), func(f *config.File) { f.Chains[0].MaxInFlightPerSigner = new(16) }) // For a short fence.
	if format >= 6 {
		layOutFormat6(t, paths, laterSourcePrice)
		must.Do(t, cmp.Or(os.Rename(paths.Data(secretFile), paths.MarkSecret()), os.Chmod(paths.MarkSecret(), 0o600)))
	}
	return startCluster(t, devnet.Options{Dir: dir})
}

func finishReleasedData(t *testing.T, format int) {
	t.Parallel()
	c := startOnReleasedData(t, format)
	if format < 6 {
		c.upgradeOutdated()
	}

	// The chain was left draining, and its pool is gone.
	c.unsigned("{tag}first", "{tag}other")
	c.setMode(client.Active)
	must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(1, 5)}))
	confirmed := 0
	for key, want := range releasedOrders {
		if again := must.Get(c.api.Submit(c.ctx(), new(c.releasedOrder(key)))); again.Status != http.StatusOK {
			t.Errorf("a repeat of %s was answered %+v", key, again)
		}
		if want.end != "confirmed" {
			c.fails(key, want.end)
			continue
		}
		c.reach(client.Confirmed, key)
		confirmed++
	}
	if late, _ := c.api.Submit(c.ctx(), new(c.trade("forestalled"))); late.Status != http.StatusConflict {
		t.Errorf("a key that was cancelled in advance was answered %+v", late)
	}
	if c.confirm(c.trade("new")); c.fills() != confirmed+1 {
		t.Errorf("%d orders made %d trades", confirmed+1, c.fills())
	}
	if format >= 6 {
		c.finishFormat6()
	}
}

// upgradeOutdated requires that data without a secret of the marks shows its orders, and trades only once an operator has raised it.
func (c *cluster) upgradeOutdated() {
	c.awaitStatus("status asks for an upgrade", func(s *client.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(w client.Warning) bool { return w.Kind == "upgrade_needed" })
	})
	eventually(c.t, "no lane has a holder", func() bool {
		return !slices.ContainsFunc(must.Get(c.api.Lanes(c.ctx())), func(lane client.Lane) bool { return lane.Holder != "" })
	})
	for key, want := range releasedOrders {
		if got := c.order(key).State; got != want.state {
			c.t.Errorf("before the upgrade %s is %s, and was %s", key, got, want.state)
		}
	}
	c.upgradeNow()
}

func (c *cluster) upgradeNow() {
	c.command("upgrade", "--timeout", patience.String(), "--config", c.Paths().Config())
}

func TestAnOrderRunsOnceThroughARollbackToBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	c := startOnReleasedData(t, 3)
	c.setMode(client.Active)
	newer := c.trade("newer")
	newer.Once = true
	if got := c.post(newer); got.code != client.CodeNeedsUpgrade {
		t.Fatalf("before the upgrade the order is answered %+v", got)
	}
	rollBack := c.snapshot()
	c.upgradeNow()
	c.reach(client.Confirmed, "included", "sent", "{tag}first")
	c.confirm(newer)
	fills := c.fills()
	rollBack()

	c.awaitAdvice("is halted")
	c.refused(newer, http.StatusGatewayTimeout, client.CodeRecovering)
	c.step(false, "kestrel upgrade", "fence")
	c.upgradeNow()
	c.step(true, "recover resume", "fence", "--wait")
	c.resume("recover release")
	if again := c.post(newer); again.status != http.StatusOK {
		t.Errorf("its repeat is answered %+v", again)
	}
	if c.confirm(c.trade("after")); c.fills() != fills+1 {
		t.Errorf("%d trades followed the rollback", c.fills()-fills)
	}
}

func TestMakeReleasedData(t *testing.T) {
	if !*makeReleasedData {
		t.Skip("runs only with -make-released-data")
	}
	dir, paths := layOutReleased(t)
	layOutFormat6(t, paths, sourcePrice)
	must.Do(t, store.Bootstrap(loadNode(paths, pki.Identity{Name: "store-1", Role: pki.Store})))
	c := startCluster(t, devnet.Options{Dir: dir})
	c.addFinalOfFormat6()
	submit := func(key string) string { return c.submit(c.releasedOrder(key))[0] }
	c.reach(client.Confirmed, submit("confirmed"))
	c.fails(submit("untrue"), "precondition_failed")
	must.Get(c.api.Cancel(c.ctx(), "forestalled"))
	submit("triggered")
	c.addOpenOfFormat6()
	// What came so far is in the store's tables. What follows is only in its log.
	must.Do(t, cmp.Or(c.Terminate("store-1"), c.Restart("store-1"), c.AwaitLanes(c.ctx())))

	c.reach(client.Included, submit("included"))
	c.addMinedMembers("{logged}", loggedWick)
	must.Do(t, c.control().SetFaults(c.ctx(), simchain.Faults{HaltInclusion: true})) // A new order waits for a block.
	c.addSentMembers()
	c.reach(client.Sent, submit("sent"), submit("stopping"))
	must.Do(t, c.control().SetFaults(c.ctx(), simchain.Faults{Halt: true}))
	must.Get(c.api.Cancel(c.ctx(), "stopping"))
	eventually(t, "the no-op is journaled", func() bool { return len(c.order("stopping").Attempts) > 1 })
	c.setMode(client.Draining)
	submit("{tag}first")
	submit("{tag}other")
	c.submit(c.member("member queued"))
	for _, key := range slices.Sorted(maps.Keys(releasedOrders)) {
		if got := c.order(key).State; got != releasedOrders[key].state {
			t.Fatalf("%s is %s", key, got)
		}
	}
	c.saveShownAndSecret()
	must.Do(t, cmp.Or(c.Kill("store-1", "executor-1"), c.Stop()))
	pack(t, os.DirFS(paths.Data("")))
}

// pack leaves out the zeros with which the log prepares its files.
func pack(t *testing.T, data fs.FS) {
	const logBlock = 4096
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must.Do(t, fs.WalkDir(data, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content := must.Get(fs.ReadFile(data, path))
		if filepath.Dir(path) == "store-1/raft/log" {
			content = content[:(len(bytes.TrimRight(content, "\x00"))+logBlock-1)/logBlock*logBlock]
			if len(content) <= logBlock {
				return nil
			}
		}
		_, err = must.Get(archive.Create(path)).Write(content)
		return err
	}))
	must.Do(t, archive.Close())
	must.Do(t, os.WriteFile(releasedData(ledger.Format), packed.Bytes(), 0o644))
}
