package test_test

import (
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
	key := must.Get(setup.AddKey(b.info.Config, "", must.Get(crypto.GenerateKey()), setup.KeyOptions{}, keys.Light))
	must.Get(b.control().SetBalance(b.ctx(), key.Address, big.NewInt(params.Ether)))
	eventually(t, "the lane waits for the backup", func() bool {
		return slices.ContainsFunc(b.lanes(), func(l client.Lane) bool {
			return l.Signer == key.Address && strings.Contains(l.Detail, "once the backup holds")
		})
	})
	tied := b.trade("tied")
	tied.Signer = key.Address
	b.submit(tied)
	b.reach(client.Confirmed, b.submit(b.trades("others", 20)...)...)
	if o := b.order(tied.Key); len(o.Attempts) > 0 {
		t.Fatalf("a restore would not know of the key that signed %+v", o)
	}
	b.restartBackup()
	b.reach(client.Confirmed, tied.Key)
}

func (b *backedUp) removeKey(address common.Address) {
	b.t.Helper()
	text := must.Get(os.ReadFile(b.info.Config))
	table := regexp.MustCompile(`(?i)\[\[key\]\]\naddress = .` + address.Hex() + `.\n(shard = \d+\n)?`)
	must.Do(b.t, textfile.Replace(b.info.Config, table.ReplaceAll(text, nil)))
	must.Do(b.t, os.Remove(filepath.Join(b.Paths().Keystore(), strings.ToLower(address.Hex())+".json")))
	eventually(b.t, "the key has left", func() bool {
		return slices.ContainsFunc(b.lanes(), func(l client.Lane) bool {
			return l.Signer == address && strings.Contains(l.Detail, "has left the configuration")
		})
	})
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
