package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// startChain adds a chain on which a key has used so many nonces.
func (r *rig) startChain(id uint64, used order.Nonce) {
	r.do(ledger.Op{AddLanes: []order.LaneID{{ChainID: id, Signer: laneA.Signer}}})
	r.do(ledger.Op{Grant: &ledger.Grant{Lane: order.WholeChain(id), Holder: "executor"}})
	first := r.block(firstBlock)
	r.do(ledger.Op{Observation: &wire.Observation{
		ChainID: id, Epoch: r.Chain(id).Epoch, Blocks: []wire.Block{first}, At: first.Ref, Final: &order.BlockRef{Number: firstBlock - 8},
		Accounts: []wire.Account{{Signer: laneA.Signer, Nonce: used, Quiet: true}},
	}})
}

// Bug 426. Version 7 asks no operator.
func TestAChainThatIsNewerThanARestartsStateIsFencedOrHalted(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, used := range []order.Nonce{0, 3} {
			r := newRig(t, 7, true)
			if restarts {
				r.do(ledger.Op{Restarted: true, RestartedIn: 2})
			}
			r.startChain(2, used)
			if halt := r.Chain(2).Halt; r.Restarted(2) != restarts || (halt != "") != (restarts && used > 0) || r.Chain(1).Halt != "" {
				t.Errorf("restart: %t, %d nonces used: it is to be fenced: %t, and its halt is %q", restarts, used, r.Restarted(2), halt)
			}
		}
	}
}

// restartBesideASilentChain leaves chain 1 alone with a restart to clear.
func (r *rig) restartBesideASilentChain() {
	r.startChain(3, 0)
	r.do(ledger.Op{Restarted: true, RestartedIn: 2})
	r.do(ledger.Op{VouchedRestart: 3})
}

func (r *rig) removeFirstChain() {
	for _, ln := range r.Lanes() {
		if ln.ID.ChainID == 1 {
			r.do(ledger.Op{KeyMove: &ledger.KeyMove{Lane: ln.ID, To: order.Retired}})
		}
	}
}

// Bug 377.
func TestARemovedChainPassesNoOldRestartToANewOne(t *testing.T) {
	r := newRig(t, 7, true)
	r.restartBesideASilentChain()
	r.removeFirstChain()
	if r.startChain(2, 3); r.Restarted(2) || r.Chain(2).Halt != "" {
		t.Errorf("it is to be fenced: %t, and its halt is %q", r.Restarted(2), r.Chain(2).Halt)
	}
}

func TestAChainThatReplacesEveryOtherInARestartIsHalted(t *testing.T) {
	r := newRig(t, 7, true)
	r.do(ledger.Op{Restarted: true, RestartedIn: 2})
	r.removeFirstChain()
	if r.startChain(2, 3); r.Chain(2).Halt == "" {
		t.Error("it trades past nonces that nothing explains")
	}
}

// Bug 491. The configuration may have gone back with the disks.
func TestAChainThatIsPutBackWhileAnotherIsUncomparedIsHalted(t *testing.T) {
	r := newRig(t, 7, true)
	r.restartBesideASilentChain()
	if r.startChain(2, 3); r.Chain(2).Halt == "" {
		t.Error("it trades past nonces that nothing explains")
	}
}

// Bug 376.
func TestAChainIsFencedHoweverLongAfterARestartItIsAdded(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRig(t, ledger.Format, true)
		if restarts {
			r.do(ledger.Op{Restarted: true, RestartedIn: 2})
		}
		r.do(ledger.Op{Observation: &wire.Observation{ChainID: 1, Epoch: r.Chain(1).Epoch, At: r.Chain(1).Cursor, Compared: true}})
		r.startChain(2, 0)
		r.do(ledger.Op{Outlived: 1})
		if r.Restarted(1) || r.Restarted(2) != restarts || r.Chain(2).Halt != "" {
			t.Errorf("restart: %t. The old chain is to be fenced: %t, and the new one: %t", restarts, r.Restarted(1), r.Restarted(2))
		}
	}
}

// Bug 376.
func TestAKeyThatIsRemovedInARestartBeforeItIsReadHoldsUpItsChain(t *testing.T) {
	r := newRig(t, ledger.Format, true)
	r.do(ledger.Op{AddLanes: []order.LaneID{newA, newB}})
	r.do(ledger.Op{Restarted: true, RestartedIn: 2})
	r.do(ledger.Op{KeyMove: &ledger.KeyMove{Lane: newB, To: order.Retired}})
	if r.startChain(2, 0); r.newLane(newA).Started {
		t.Fatal("the other lane starts before the removed key has been read")
	}
	r.readNewLanes(0, 3)
	r.awaits(newA, newB)
	r.accept(newB, 3)
	r.readNewLanes(0, 3)
	r.startedAt(newA, 0)
	if r.do(ledger.Op{KeyMove: &ledger.KeyMove{Lane: newB, To: order.Retired}}); r.newLane(newB).Key != order.Retired {
		t.Error("the key gets no tombstone once it has been answered for")
	}
}
