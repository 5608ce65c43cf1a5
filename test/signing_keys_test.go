package test_test

import (
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

func TestANewKeyTakesNoOrderUntilTheBackupHasIt(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Keys: 1})
	b.awaitBackup()
	b.killBackup()
	added := b.addKey()
	eventually(t, "the lane waits for the backup", func() bool {
		return slices.ContainsFunc(b.lanes(), func(l client.Lane) bool {
			return l.Signer == added && strings.Contains(l.Detail, "once the backup holds")
		})
	})
	tied := b.trade("tied")
	tied.Signer = added
	b.submit(tied)
	b.reach(client.Confirmed, b.submit(b.trades("others", 20)...)...)
	if o := b.order(tied.Key); len(o.Attempts) > 0 {
		t.Fatalf("a restore would not know of the key that signed %+v", o)
	}
	b.restartBackup()
	b.reach(client.Confirmed, tied.Key)
}

func (c *cluster) addKey() common.Address {
	key := must.Get(setup.AddKey(c.info.Config, "", must.Get(crypto.GenerateKey()), setup.KeyOptions{}, keys.Light))
	must.Get(c.control().SetBalance(c.ctx(), key.Address, big.NewInt(params.Ether)))
	for _, name := range c.Names(devnet.RoleExecutor) { // Until then it refuses orders that name the key.
		eventually(c.t, name+" has read the file", func() bool { return c.logged(name, fmt.Sprint("keys=", len(c.info.Addresses)+1)) })
	}
	return key.Address
}

// removeKey deletes a key's table and its file. It returns what puts both back.
func (c *cluster) removeKey(address common.Address) (putBack func()) {
	c.t.Helper()
	file := filepath.Join(c.Paths().Keystore(), strings.ToLower(address.Hex())+".json")
	text, key := must.Get(os.ReadFile(c.info.Config)), must.Get(os.ReadFile(file))
	table := regexp.MustCompile(`(?i)\[\[key\]\]\naddress = .` + address.Hex() + `.\n(shard = \d+\n)?`)
	must.Do(c.t, textfile.Replace(c.info.Config, table.ReplaceAll(text, nil)))
	must.Do(c.t, os.Remove(file))
	eventually(c.t, "the key has left", func() bool {
		return slices.ContainsFunc(c.lanes(), func(l client.Lane) bool {
			return l.Signer == address && strings.Contains(l.Detail, "has left the configuration")
		})
	})
	return func() {
		must.Do(c.t, textfile.Replace(file, key))
		must.Do(c.t, textfile.Replace(c.info.Config, text))
	}
}

// tradeWithANewKey adds a key, and confirms an order from it. Endpoints then forget the state in which that key was unused.
func (c *cluster) tradeWithANewKey() (client.Request, common.Hash) {
	lost := c.trade("lost")
	lost.Signer, lost.Revision = c.addKey(), 3
	eventually(c.t, "the key has a lane", func() bool {
		return slices.ContainsFunc(c.lanes(), func(l client.Lane) bool { return l.Signer == lost.Signer })
	})
	c.confirm(lost)
	must.Get(c.control().Mine(c.ctx(), 200))
	return lost, c.order(lost.Key).TxHash
}

// recoverAndFind ends a recovery with no flag, after which a lost order must have its hash and make no other trade.
func (c *cluster) recoverAndFind(lost client.Request, ran common.Hash) {
	c.t.Helper()
	fills := c.fills()
	c.recover()
	if o := c.order(lost.Key); o.TxHash != ran || o.Revision != lost.Revision {
		c.t.Errorf("before its replay the lost order is %+v", o)
	}
	if c.confirm(lost); c.order(lost.Key).TxHash != ran || c.fills() != fills {
		c.t.Errorf("%d more trades followed, and the lost order is %+v", c.fills()-fills, c.order(lost.Key))
	}
}

func TestAKeyThatIsAddedAndRetiredAfterASnapshotIsStillRead(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 1)
	rollBack := c.snapshot()
	lost, ran := c.tradeWithANewKey()
	putBack := c.removeKey(lost.Signer)
	c.confirm(c.trade("later"))
	rollBack()
	c.awaitAdvice("fence")
	c.step(true, lost.Signer.Hex(), "fence", "--wait")
	c.step(false, "unwatched", "resume")
	putBack()
	c.awaitAdvice("Run `kestrel recover fence")
	c.recoverAndFind(lost, ran)
}

// Every witness goes back too, so only the new key's mark shows the rollback.
func TestAKeyThatIsAddedAfterASnapshotRevealsTheRollback(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 1)
	putBack := c.snapshotStores()
	lost, ran := c.tradeWithANewKey()
	c.loseEveryWitness(putBack)
	c.awaitAdvice("gone back in time")
	c.recoverAndFind(lost, ran)
}

// loseEveryWitness restarts all nodes on empty disks, but for what putBack restores.
func (c *cluster) loseEveryWitness(putBack func()) {
	nodes := c.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
	must.Do(c.t, c.Kill(nodes...))
	for _, name := range nodes {
		must.Do(c.t, os.RemoveAll(c.Paths().Data(name)))
	}
	putBack()
	must.Do(c.t, c.Restart(nodes...))
}

// Bug 435.
func TestAKeyThatIsRetiredAfterASnapshotRevealsTheRollback(t *testing.T) {
	t.Parallel()
	c := startToRollBack(t, 1)
	kept, _ := c.tradeWithANewKey()
	putBack, lost := c.snapshotStores(), c.trade("later")
	lost.Signer = kept.Signer
	c.confirm(lost)
	c.removeKey(lost.Signer)
	c.loseEveryWitness(putBack)
	c.awaitAdvice("gone back in time")
}

// One key is retired before the backup ends. Another trades after that and is deleted, and then every witness is lost with the stores.
func TestARestoreKnowsEveryKeyThatCanHaveTraded(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Stores: 1, Keys: 3})
	retired, deleted := b.info.Addresses[0], b.info.Addresses[1]
	first, lost := b.trade("first"), b.trade("lost")
	first.Signer, lost.Signer = retired, deleted
	b.confirm(first)
	b.removeKey(retired)
	b.confirm(b.trade("second"))
	b.awaitBackup()
	b.killBackup()
	b.confirm(lost)
	ran := b.order(lost.Key).TxHash
	b.removeKey(deleted)

	nodes := b.Names(devnet.RoleStore, devnet.RoleSigner, devnet.RoleExecutor)
	must.Do(t, b.Kill(nodes...))
	for _, name := range nodes {
		must.Do(t, os.RemoveAll(b.Paths().Data(name)))
	}
	b.expect(true, "are LOST", "restore", "--name", "store-1", "--key-file", b.keyFile)
	must.Do(t, b.Restart(nodes...))
	b.awaitAdvice(deleted.Hex())
	var unwatched []common.Address
	for _, lane := range must.Get(b.api.Recovery(b.ctx())).Shards[0].Lanes {
		if lane.Unwatched != "" {
			unwatched = append(unwatched, lane.Signer)
		}
	}
	if !slices.Equal(unwatched, []common.Address{deleted}) {
		t.Fatalf("%v are unwatched, want only %s", unwatched, deleted)
	}

	b.step(true, "", "fence")
	eventually(t, "the fence is final", func() bool {
		_, err := b.tryRecover("resume", "--accept-unwatched")
		return err == nil
	})
	b.setMode(client.Active)
	lost.Signer = common.Address{}
	if b.confirm(lost); b.order(lost.Key).TxHash != ran || b.fills() != 3 {
		t.Errorf("three orders made %d trades, and the lost one is %+v", b.fills(), b.order(lost.Key))
	}
}
