package chaos

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

const mixedRollback = "mixed-rollback"

// rollBackAmidFaults harms the witnesses while the history that will be lost is made. Then only the
// signers' files remember it, or only the executors' memory.
func rollBackAmidFaults(t *trial) {
	stores := t.cluster.Names(devnet.RoleStore)
	t.drill(func() {
		kept := time.Now()
		t.fault(blocking("take a snapshot of every disk"), func() { t.withDisks(stores, backUp) })
		var playing sync.WaitGroup
		for i, play := range []track{t.harmSigners, t.harmExecutors, t.harmNetwork} {
			playing.Go(func() { play(newDice(t.Seed, uint64(i+1))) })
		}
		playing.Wait()
		forgetful, change := t.cluster.Names(devnet.RoleExecutor), func(string) error { return nil }
		if newDice(t.Seed, 0).coin() {
			forgetful, change = t.cluster.Names(devnet.RoleSigner), os.RemoveAll
		}
		t.fault(blocking("roll every disk back, and make %v forget", forgetful), func() {
			t.loseStores(stores, kept)
			t.withDisks(forgetful, change)
			t.withDisks(stores, restore)
		})
	})
}

// sometimesRollBack ends half of the mixed runs with a rollback. It has a cluster of its own, since
// the audit of the first allows no acknowledged order to be lost.
func sometimesRollBack(ctx context.Context, options Options, result *Result) error {
	if !result.OK() || newDice(options.Seed, math.MaxUint64).coin() {
		return nil
	}
	options.Scenario, options.Dir = mixedRollback, filepath.Join(options.Dir, mixedRollback)
	sequel, err := Run(ctx, options)
	if err != nil {
		return err
	}
	result.Faults += sequel.Faults
	if !sequel.OK() {
		result.Findings = append(result.Findings, mixedRollback+":\n"+sequel.String())
	}
	return nil
}
