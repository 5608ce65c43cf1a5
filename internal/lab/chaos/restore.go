package chaos

import (
	"cmp"
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/drill"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	// drillLimit leaves time for fences of the simulated chains' full length, and drillBlocks for a model chain's finality.
	drillLimit, drillBlocks = 10 * time.Minute, 40
	// shortWindow is max_in_flight_per_signer on a small machine, which then sends few no-ops.
	shortWindow = 128
)

// tradeOn judges a drill, sends new orders, and stops the cluster. Those have a record of their own, which follows the new history's events.
func (t *trial) tradeOn(drilled Scenario) (*Result, error) {
	options, calm := t.Options, Scenario{play: (*trial).awaitFlow}
	options.Dir, options.Seed = filepath.Join(t.Dir, "recovered"), t.Seed+1
	next := newTrial(t.ctx, options)
	next.cluster, next.configs = t.cluster, t.configs
	result, err := t.judge(drilled)
	if err == nil && result.OK() {
		err = next.play(calm, t.info, audit.Setup{Used: true, Prompt: true, RecoveredAt: time.Now().UnixNano()})
	}
	if t.check(t.cluster.Stop()); err != nil {
		return nil, err
	}
	if result.OK() {
		later, err := next.judge(calm)
		if err != nil {
			return nil, err
		}
		t.expect(later.OK(), "after the recovery:\n%s", later)
	}
	result.Findings = t.findings
	return result, nil
}

func shortenFences(f *config.File) {
	for i := range f.Chains {
		f.Chains[i].MaxInFlightPerSigner = new(shortWindow)
	}
}

// drill trades while lose takes the stores back in time, and then recovers.
func (t *trial) drill(lose func()) {
	ctx, cancel := context.WithTimeout(t.ctx, drillLimit+drillBlocks*t.blockTime())
	defer cancel()
	t.awaitLanes("every lane has started", func(lane client.Lane) error { return unless(lane.Health == client.Healthy, "it should be healthy") })
	done := make(chan *drill.Result)
	go func() {
		result, err := drill.Run(ctx, drill.Options{Cluster: t.info, Seed: t.Seed, Rate: t.Rate, OnTry: t.record.Observe, Log: t.Log})
		if !t.check(err) {
			result = new(drill.Result)
		}
		done <- result
	}()
	t.awaitConfirmed(t.Rate)
	if lose(); t.failed() {
		cancel()
	}
	t.drilled = <-done
	t.record.NoteRecovery(t.drilled.ResumedAt)
	t.expect(len(t.drilled.Findings) == 0, "the drill failed")
	t.expect(t.drilled.Adopted > 0 && t.drilled.LostCancellations > 0,
		"the stores lost too little to show anything: %d adopted transactions and %d cancellations", t.drilled.Adopted, t.drilled.LostCancellations)
	t.awaitRecovery()
}

// awaitConfirmed waits until so many more orders have confirmed.
func (t *trial) awaitConfirmed(more int) {
	var goal uint64
	t.finalizing(func() {
		t.awaitStatus("orders confirm", func(s *client.Status) error {
			if goal == 0 {
				goal = s.Counts.Confirmed + uint64(more)
			}
			return unless(s.Counts.Confirmed >= goal, "%d of %d have", s.Counts.Confirmed, goal)
		})
	})
}

// loseStores lets trading go on past the backup, and kills every store with signed transactions in
// the pools, some of them behind a gap. kept is a time whose commits the backup is known to hold, or zero.
func (t *trial) loseStores(stores []string, kept time.Time) {
	t.awaitConfirmed(3 * t.Rate)
	t.check(second(t.record.ReadJournals(t.ctx, t.api)))
	chain, signer := t.chains[t.chainIDs[0]], t.info.Addresses[0]
	if t.Model != "" { // A backlog keeps one lane free for urgent orders, so it must be a busy one.
		if lanes, ok := t.awaitLanes("the lanes are listed", anyLane); ok {
			signer = slices.MaxFunc(lanes, func(a, b client.Lane) int { return cmp.Compare(a.NextNonce, b.NextNonce) }).Signer
		}
	}
	nonce, err := chain.Drop(t.ctx, simchain.Drop{Sender: signer, Times: math.MaxInt32})
	t.check(err)
	t.awaitLanes("a nonce blocks its lane", func(lane client.Lane) error {
		return unless(lane.ChainID != t.chainIDs[0] || lane.Signer != signer || lane.NextNonce > nonce, "it has not reached %d", nonce)
	})
	t.check(t.cluster.Kill(stores...))
	t.record.NoteLoss(kept, time.Now())
	t.check(chain.Heal(t.ctx))
}

func restoreFromBackup(t *trial) {
	stores, keyFile := t.cluster.Names(devnet.RoleStore), filepath.Join(t.Dir, "backup.key")
	t.kestrel("backup", "init", "--target", filepath.Join(t.Dir, "backup"), "--key-file", keyFile)
	ctx, killBackup := context.WithCancel(t.ctx)
	defer killBackup()
	backup := exec.CommandContext(ctx, t.info.Nodes[0].Argv[0], "backup", "--config", t.info.Config)
	if !t.check(backup.Start()) {
		return
	}
	t.drill(func() {
		t.awaitConfirmed(2 * t.Rate)
		t.fault(blocking("lose the backup process, and later every store"), func() {
			killBackup()
			_ = backup.Wait() // It ends by a signal.
			t.loseStores(stores, time.Time{})
			for _, name := range stores {
				t.check(os.RemoveAll(t.dataDir(name)))
			}
			for shard := range max(t.Layout.Shards, 1) {
				t.kestrel("restore", "--name", t.voters(shard)[0], "--key-file", keyFile)
			}
			t.check(t.cluster.Restart(stores...))
		})
	})
}

func rollBackStores(t *trial) {
	stores := t.cluster.Names(devnet.RoleStore)
	t.drill(func() {
		kept := time.Now()
		t.fault(blocking("take a snapshot of every disk"), func() { t.withDisks(stores, backUp) })
		t.fault(blocking("roll every disk back"), func() {
			t.loseStores(stores, kept)
			t.withDisks(stores, restore)
		})
	})
}

// recoverFromOneVoter keeps a voter that has been away, and so lacks accepted orders.
func recoverFromOneVoter(t *trial) {
	voters := t.voters(0)
	survivor := without(voters, t.leader(0))[0]
	others := without(voters, survivor)
	t.drill(func() {
		t.fault(blocking("lose every voter but %s, which has been down", survivor), func() {
			t.check(t.cluster.Terminate(survivor))
			t.loseStores(others, time.Time{})
			t.kestrel("store", "force-recover", "--name", survivor, "--data-dir", t.dataDir(survivor), "--unsafe")
			t.check(t.cluster.Restart(survivor))
		})
	})
	for _, name := range others {
		t.fault(survivable("add %s again, with an empty disk", name), func() {
			t.withDisks([]string{name}, os.RemoveAll)
			t.kestrel("store", "replace", "--new", name)
			t.awaitCaughtUp(0, name)
		})
	}
	t.awaitRecovery()
}
