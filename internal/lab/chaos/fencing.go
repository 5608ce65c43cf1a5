package chaos

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

// longPatience outlasts a takeover, so that no write is refused for its age, and a frozen holder keeps its lease.
const longPatience = 30 * time.Second

// wakeStaleWrite has a signer hold a write while its lane changes hands, and freezes the new holder before it uses the nonce.
// Only the epoch can then refuse that write.
func wakeStaleWrite(t *trial) {
	signers, executors := t.cluster.Names(devnet.RoleSigner), t.cluster.Names(devnet.RoleExecutor)
	signer, spares := signers[0], signers[1:]
	var before []client.Lane
	var head uint64
	t.fault(blocking("freeze %s with a signature, and kill every executor", signer), func() {
		t.check(t.cluster.Kill(spares...))
		t.tell(signer, arm(failpoint.AfterSign))
		t.await(signer+" has signed", func(ctx context.Context) error { return unless(t.frozen(ctx, signer), "it still answers") })
		before, _ = t.awaitLanes("the lane is listed", anyLane)
		status, err := t.chains[t.chainIDs[0]].Status(t.ctx)
		if t.check(err) {
			head = status.Head
		}
		t.restart(false, 0, executors...)
		for _, name := range executors {
			t.tell(name, arm(failpoint.AfterCheck))
		}
		t.check(t.cluster.Restart(spares...))
		t.await("a new holder has checked", func(ctx context.Context) error {
			return unless(slices.ContainsFunc(executors, func(name string) bool { return t.frozen(ctx, name) }), "each still answers")
		})
		t.thaw(signer)
		t.sleep(time.Second)
		t.thaw(executors...)
	})
	if t.awaitRecovery(); t.failed() {
		return
	}
	// The write was checked over a second before head, and whatever the new holder checks comes after it.
	t.await("the next slot is read", func(ctx context.Context) error {
		for slot, err := range t.api.Journal(ctx, before[0].ChainID, before[0].Signer, before[0].NextNonce) {
			if err == nil {
				checked := slot.Attempts[0].CheckedBlock
				t.expect(checked+1 >= head, "nonce %d was checked in block %d, by a holder that was killed after block %d", *slot.Nonce, checked, head)
			}
			return err
		}
		return unless(false, "there is none")
	})
}

// loseProposals lets orders gather behind paused signers, whose writes then reach a leader that can commit nothing.
// The audit finds any of them that reached the chain.
func loseProposals(t *trial) {
	const gathering = 100 * time.Millisecond
	signers := t.cluster.Names(devnet.RoleSigner)
	for range size(t, 5, 2) {
		leader := t.leader(0)
		followers := without(t.voters(0), leader)
		t.fault(blocking("cut %s from its followers while calls are at the signers", leader), func() {
			t.check(t.cluster.Pause(signers...))
			t.sleep(gathering)
			t.partition([]string{leader}, "<->", followers)
			t.check(t.cluster.Pause(followers...)) // That puts off the election, so that what is lost is not soon made again.
			t.check(t.cluster.Resume(signers...))
			t.sleep(time.Second)
			t.check(t.cluster.Resume(followers...))
			t.awaitOtherLeader(leader)
			t.network.Heal()
		})
		t.awaitCaughtUp(0, leader)
		t.awaitRecovery()
	}
}
