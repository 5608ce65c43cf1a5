package chaos

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	halted = "halted"
	// watchTime is how long a halt is watched, to see that it holds.
	watchTime = 3 * time.Second
)

// kestrel runs an operator's command.
func (t *trial) kestrel(args ...string) {
	ctx, cancel := context.WithTimeout(t.ctx, endLimit)
	defer cancel()
	binary := t.cluster.Info().Nodes[0].Argv[0]
	output, err := exec.CommandContext(ctx, binary, append(args, "--config", t.info.Config)...).CombinedOutput()
	t.expect(err == nil, "kestrel %v: %v: %s", args, err, output)
}

// expectHalt waits until exactly the chosen lanes are halted, and sees that they then open no slot
// though orders wait.
func (t *trial) expectHalt(chosen func(client.Lane) bool) {
	before, ok := t.awaitLanes("the right lanes halt", func(lane client.Lane) error {
		return unless((lane.Health == halted) == chosen(lane), "halted should be %t", chosen(lane))
	})
	if !ok {
		return
	}
	t.sleep(watchTime)
	after, _ := t.awaitLanes("the lanes are listed", anyLane)
	for i, lane := range after {
		if !chosen(lane) {
			continue
		}
		t.expect(lane.Health == halted, "lane %s halted, and is now %s", idOf(lane), lane.Health)
		// Its next nonce may move on, past those that an outside transaction used.
		t.await("a halted lane has no new slot", func(ctx context.Context) error {
			for order, err := range t.api.Journal(ctx, lane.ChainID, lane.Signer, before[i].NextNonce) {
				if err != nil {
					return err
				}
				return fmt.Errorf("lane %s gave nonce %v to %s", idOf(lane), nonceOf(order), order.Key)
			}
			return nil
		})
	}
}

func (t *trial) setChain(chainID uint64, mode client.Mode) {
	t.await("the chain is set "+string(mode), func(ctx context.Context) error {
		seen, err := t.api.Chain(ctx, chainID)
		if err != nil {
			return err
		}
		return second(t.api.SetChain(ctx, chainID, client.Settings{Mode: mode, Version: seen.Version}))
	})
}

func (t *trial) resumeLane(chainID uint64, signer common.Address) {
	t.await("the lane is resumed", func(ctx context.Context) error {
		seen, err := t.api.Lane(ctx, chainID, signer)
		if err != nil {
			return err
		}
		return second(t.api.SetLane(ctx, chainID, signer, client.Settings{Mode: client.Active, Version: seen.Version}))
	})
}

// stealNonce sends an outside transaction, and resumes the lane once it has halted.
func (t *trial) stealNonce(chainID uint64, signer common.Address, byDelegation bool) {
	t.fault(onChain(chainID, true, "use a nonce of %s, by delegation=%t", signer, byDelegation), func() {
		t.useKey(chainID, signer, byDelegation)
		t.expectHalt(func(lane client.Lane) bool { return lane.ChainID == chainID && lane.Signer == signer })
		if len(t.info.Addresses) > 1 {
			t.awaitFlow()
		}
		t.resumeLane(chainID, signer)
	})
}

func haltOneLane(t *trial) {
	t.tolerated = []string{"nonce_taken"}
	for i, byDelegation := range []bool{false, true} {
		t.stealNonce(t.chainIDs[0], t.info.Addresses[i%len(t.info.Addresses)], byDelegation)
		t.finalizing(t.awaitRecovery)
	}
}

func haltTwoLanes(t *trial) {
	t.tolerated = []string{"nonce_taken"}
	chainID, signers := t.chainIDs[0], t.info.Addresses[:min(2, len(t.info.Addresses))]
	t.fault(onChain(chainID, true, "use a nonce of each of %v", signers), func() {
		for _, signer := range signers {
			t.useKey(chainID, signer, false)
		}
		t.expectHalt(func(client.Lane) bool { return true })
		for _, signer := range signers {
			t.resumeLane(chainID, signer)
		}
		t.setChain(chainID, client.Active)
	})
	t.finalizing(t.awaitRecovery)
}

// orphanFinalBlock drains the chain first. Orphaning a confirmed order is outside the fault model,
// and would rightly fail the audit.
func orphanFinalBlock(t *trial) {
	chainID := t.chainIDs[0]
	depth := 2 * t.finality(chainID)
	t.fault(onChain(chainID, true, "reorg of %d, past finality", depth), func() {
		t.setChain(chainID, client.Draining)
		t.finalizing(func() {
			t.awaitStatus("every signed order ends", func(s *client.Status) error { return unless(s.Counts.Sent+s.Counts.Included == 0, "%+v", s.Counts) })
		})
		head, err := t.chains[chainID].Mine(t.ctx, int(depth))
		t.check(err)
		t.awaitStatus("the empty blocks are followed", func(s *client.Status) error {
			return unless(s.Chains[0].FinalBlock >= head-t.finality(chainID), "only %d is final", s.Chains[0].FinalBlock)
		})
		t.check(t.chains[chainID].SetFaults(t.ctx, simchain.Faults{Halt: true}))
		status, err := t.chains[chainID].Status(t.ctx)
		t.check(err)
		t.check(second(t.chains[chainID].Reorg(t.ctx, simchain.Reorg{Depth: depth + status.Head - head})))
		t.check(t.chains[chainID].Heal(t.ctx))
		t.expectHalt(func(client.Lane) bool { return true })
		t.setChain(chainID, client.Active)
	})
	t.awaitRecovery()
}

// editStores changes the voters in the configuration, as an operator would.
func (t *trial) editStores(change func([]config.StoreFile) []config.StoreFile) {
	var file config.File
	if t.check(config.ReadTOML(t.info.Config, &file)) {
		file.Stores = change(file.Stores)
		t.check(config.WriteTOML(t.info.Config, &file))
	}
}

func replaceStore(t *trial) {
	const fresh = "store-new"
	dead := t.leader(0)
	t.fault(survivable("replace %s with %s", dead, fresh), func() {
		t.check(t.cluster.Kill(dead))
		t.check(os.RemoveAll(t.dataDir(dead)))
		address, err := t.cluster.FreeAddress()
		t.check(err)
		ops, err := t.cluster.FreeAddress()
		t.check(err)
		t.editStores(func(stores []config.StoreFile) []config.StoreFile {
			i := slices.IndexFunc(stores, func(s config.StoreFile) bool { return s.Name == dead })
			stores[i] = config.StoreFile{NodeFile: config.NodeFile{Name: fresh, Address: address}, Ops: ops}
			return stores
		})
		t.kestrel("cert", "issue", fresh)
		t.check(t.cluster.Restart(fresh))
		t.kestrel("store", "replace", "--old", dead, "--new", fresh)
		t.awaitCaughtUp(0, fresh)
	})
	// With a whole minority of the old voters down, orders flow only if the new one votes.
	voters := t.voters(0)
	old := without(voters, fresh)[:(len(voters)-1)/2]
	t.fault(survivable("kill %v", old), func() {
		t.check(t.cluster.Kill(old...))
		t.awaitFlow()
		t.check(t.cluster.Restart(old...))
	})
	t.awaitRecovery()
}
