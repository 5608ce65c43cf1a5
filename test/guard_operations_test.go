package test_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestAnOperatorReplacesAGuardAndIsToldWhatIsWrongWithIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Guard: true}})
	run, useGuard, asOwner, key, owner := c.operate, c.useGuard, c.asOwner(), c.info.Addresses[0].Hex(), c.info.GuardOwner.Hex()
	run("guard", true, "endpoint 1: it has the published code", owner)
	run("guard deploy --owner "+key, false, "none of the cluster's keys")

	c.confirm(c.trades("before", 3)...)
	useGuard(common.Address{1})
	c.troubled("there is no code at the guard's address")
	useGuard(perps.PullAddress)
	run("doctor", false, "has the hash")
	c.troubled("is not the guard's: its hash is 0x")
	plain := c.trade("plain")
	plain.Signer = c.info.Addresses[0]
	c.submit(c.trade("waits"))
	c.confirm(plain)
	c.unsigned("waits")

	run("guard keeper "+key+asOwner, false, "nothing was sent", "has the hash")
	useGuard(c.deployGuard())
	c.finish()
	if status := must.Get(c.api.Status(c.ctx())); warnsOf(status, "degraded", "there is no code") {
		t.Errorf("a former guard is still warned of: %+v", status.Warnings)
	}
	run("guard keeper --remove "+key+asOwner, true)
	run("doctor", false, key+" is no keeper")
	c.submit(c.trade("waits again"))
	c.troubled(key + " is no keeper")
	call := run("guard keeper "+key, true, "data  0x")
	if advice := run("guard verify", false, key+" is no keeper", "retire it"); strings.Contains(advice, call) {
		t.Errorf("it offers to list a removed key again:\n%s", advice)
	}
	run("guard verify --at "+c.deployGuard().Hex(), false, key+" is no keeper")
	run("guard call --to "+key+" --data 0x095ea7b3"+asOwner, false, "has no code")
	run("guard keeper "+key+asOwner, true)
	c.finish()
	run("guard call --to "+perps.Address.Hex()+" --data 0x"+common.Bytes2Hex(c.trade("by hand").Data)+asOwner, true)
	run("doctor", true, "every key is a keeper")
	if c.fills() != len(c.keys)+1 {
		t.Errorf("%d orders and the owner's call made %d trades", len(c.keys), c.fills())
	}

	heirKey, heirFile := must.Get(crypto.GenerateKey()), filepath.Join(t.TempDir(), "heir")
	heir := crypto.PubkeyToAddress(heirKey.PublicKey)
	must.Do(t, crypto.SaveECDSA(heirFile, heirKey))
	must.Get(c.control().SetBalance(c.ctx(), heir, coins(1)))
	run("guard owner "+key, false, "none of the cluster's keys")
	run("guard owner "+heir.Hex()+asOwner, true)
	run("guard accept"+asOwner, false, "accepted only by the next")
	run("guard accept --key-file "+heirFile, true)
	run("guard keeper "+key+asOwner, false, "obeys only its owner")
	run("guard", true, "its owner is "+heir.Hex())
	run("guard --at "+c.info.Chains[0].Guard.Hex(), true, "its owner is "+owner)
}

func TestOpenOrdersOfTwoShardsMoveBetweenGuardsAndKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Guard: true, Shards: 2, Keys: 2}})
	first, second, stop := c.info.Chains[0].Guard, c.deployGuard(), c.submit(c.stopAtZero("stop"))
	for i, guard := range []common.Address{{}, first, second} {
		c.submit(c.trades(fmt.Sprint("before-", i), 10)...)
		c.useGuard(guard)
		eventually(t, "orders take the new route", func() bool {
			return guardOf(c.reach(client.Sent, c.submit(c.trade(fmt.Sprint("after-", len(c.keys))))...)) == guard
		})
	}

	added := c.addKey()
	c.troubled(added.Hex() + " is no keeper")
	c.confirm(c.trades("beside", 10)...)
	c.operate("guard keeper "+added.Hex()+c.asOwner(), true)
	retired := c.info.Addresses[0] // It is in the new key's shard.
	must.Get(c.api.SetLane(c.ctx(), simulatedID, retired, client.Settings{Mode: client.Draining}))
	eventually(t, "the lane has drained", func() bool {
		return slices.ContainsFunc(c.lanes(), func(l client.Lane) bool { return l.Signer == retired && l.FinalNonce == l.NextNonce })
	})
	c.operate("guard keeper --remove "+retired.Hex()+c.asOwner(), true)
	c.removeKey(retired)
	c.operate("doctor", true, "every key is a keeper")
	c.crashPrice()
	if o := c.reach(client.Confirmed, stop...); guardOf(o) != second {
		t.Errorf("the stop went through %s", guardOf(o))
	}
	c.submit(c.trades("last", 10)...)
	c.finish()
	c.awaitStatus("no word of the retired key", func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Troubles, func(w client.Warning) bool { return w.Kind == "guard_unverified" })
	})
}

// A ticket that was given twice would show as an order that is skipped for ever, or as a halt.
func TestTwoShardsOnOneGuardAreRolledBackAndRestored(t *testing.T) {
	t.Parallel()
	b := backUp(startCluster(t, devnet.Options{
		Layout:    devnet.Layout{Guard: true, Shards: 2, Keys: 2},
		Configure: func(f *config.File) { f.Chains[0].MaxInFlightPerSigner = new(16) },
	}))
	lose := func(name string, goBack func()) {
		lost, hashes := b.trades(name, 10), map[string]common.Hash{}
		b.confirm(lost...)
		for _, o := range lost {
			hashes[o.Key] = b.order(o.Key).TxHash
		}
		goBack()
		b.awaitAdvice("Shard 0 is halted")
		b.awaitAdvice("Shard 1 is halted")
		b.recover()
		for _, result := range must.Get(b.api.Replay(b.ctx(), client.History{Orders: lost})) {
			if result.Err != nil || result.Order.State != client.Confirmed || result.Order.TxHash != hashes[result.Key] {
				t.Fatalf("%s is replayed as %+v: %v", result.Key, result.Order, result.Err)
			}
		}
		b.submit(b.trades("after-"+name, 10)...)
		b.finish()
	}
	b.confirm(b.trades("kept", 10)...)
	b.awaitBackup()
	b.killBackup()
	lose("restore", func() {
		stores := b.Names(devnet.RoleStore)
		must.Do(t, b.Kill(stores...))
		for _, name := range stores {
			must.Do(t, os.RemoveAll(b.Paths().Data(name)))
			b.expect(true, "are LOST", "restore", "--name", name, "--key-file", b.keyFile)
		}
		must.Do(t, b.Restart(stores...))
	})
	lose("rollback", b.snapshot())
}

// operate runs a command line, which must end as told and print some words.
func (c *cluster) operate(line string, succeeds bool, words ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.ctx(), c.info.Nodes[0].Argv[0], append(strings.Fields(line), "--config", c.info.Config)...).CombinedOutput()
	if (err == nil) != succeeds {
		c.t.Fatalf("%s ended with %v:\n%s", line, err, output)
	}
	contains(c.t, string(output), words...)
	return string(output)
}

func (c *cluster) asOwner() string {
	return " --key-file " + c.Paths().Resolve("operator/guard-owner.key")
}

func (c *cluster) deployGuard() common.Address {
	deployed := c.operate("guard deploy --owner "+c.info.GuardOwner.Hex()+c.asOwner(), true, "guard = ")
	return common.HexToAddress(regexp.MustCompile(`guard = "(\w+)"`).FindStringSubmatch(deployed)[1])
}

// useGuard sends the perps contract's orders through a guard, or plain if that is zero.
func (c *cluster) useGuard(guard common.Address) {
	editTOML(c.t, c.info.Config, func(f *config.File) {
		chain, guarded := &f.Chains[0], guard != common.Address{}
		if guarded {
			chain.Guard = new(config.Address(guard))
		}
		for i, entry := range chain.Allow {
			chain.Allow[i].Guarded = guarded && common.Address(entry.To) == perps.Address
			chain.Allow[i].Batched = chain.Allow[i].Guarded
		}
	})
}

func guardOf(o *client.Order) common.Address {
	if o.Carrier == nil {
		return common.Address{}
	}
	return o.Carrier.Guard
}

// troubled waits until the status says that a lane's guard is not verified, and why.
func (c *cluster) troubled(why string) {
	c.t.Helper()
	eventually(c.t, "the status says: "+why, func() bool {
		return slices.ContainsFunc(must.Get(c.api.Status(c.ctx())).Troubles, func(w client.Warning) bool {
			return w.Kind == "guard_unverified" && strings.Contains(w.Detail, why)
		})
	})
}
