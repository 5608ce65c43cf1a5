package test_test

import (
	"cmp"
	"os"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The kept state has a change of the chain's settings that is newer than its newest order.
func TestAPauseOutlastsARestoreOfABackupThatEndsInARecovery(t *testing.T) {
	t.Parallel()
	b := startBackedUp(t, devnet.Layout{Stores: 1})
	restore := func(want string) {
		must.Do(t, cmp.Or(b.Kill("store-1"), os.RemoveAll(b.Paths().Data("store-1"))))
		b.expect(true, want, "restore", "--name", "store-1", "--key-file", b.keyFile)
		must.Do(t, b.Restart("store-1"))
		b.leaders()
	}
	b.submit(b.stopAtZero("first"))
	must.Get(b.api.SetChain(b.ctx(), simulatedID, client.Settings{FeeCeiling: "30000000000"}))
	b.awaitBackup()
	b.killBackup()
	restore("")
	b.restartBackup()
	b.awaitBackup()
	b.killBackup()
	must.Get(b.api.SetChain(b.ctx(), simulatedID, client.Settings{Mode: client.Paused}))
	restore("ends in a recovery")
	b.awaitAdvice("is halted")
	b.step(true, "", "fence", "--wait")
	b.step(true, "is paused", "resume")
	if chain := must.Get(b.api.Chain(b.ctx(), simulatedID)); chain.Mode != client.Paused {
		t.Errorf("the chain is %+v", chain)
	}
}
