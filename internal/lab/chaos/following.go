package chaos

import (
	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

// outsideTxAtRestart uses a key while every store is down, which is how a journal that lost data would look.
func outsideTxAtRestart(t *trial) {
	t.tolerated = []string{"nonce_taken"}
	stores, signer := t.cluster.Names(devnet.RoleStore), t.info.Addresses[0]
	t.fault(blocking("use a nonce of %s while every store is down", signer), func() {
		t.check(t.cluster.Kill(stores...))
		t.useKey(t.chainIDs[0], signer, false)
		t.check(t.cluster.Restart(stores...))
		t.expectHalt(func(client.Lane) bool { return true })
		t.resumeLane(t.chainIDs[0], signer)
		for _, chainID := range t.chainIDs {
			t.setChain(chainID, client.Active)
		}
	})
	t.finalizing(t.awaitRecovery)
}
