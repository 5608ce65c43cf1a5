package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var newA, newB = order.LaneID{ChainID: 2, Signer: laneA.Signer}, order.LaneID{ChainID: 2, Signer: laneB.Signer}

// readNewLanes shows the agreed nonces of newA and then newB.
func (r *rig) readNewLanes(nonces ...order.Nonce) {
	seen := &wire.Observation{ChainID: 2, Epoch: r.Chain(2).Epoch, At: r.Chain(2).Cursor}
	for i, nonce := range nonces {
		seen.Accounts = append(seen.Accounts, wire.Account{Signer: []order.LaneID{newA, newB}[i].Signer, Nonce: nonce, Quiet: true})
	}
	r.do(ledger.Op{Observation: seen})
}

func (r *rig) accept(id order.LaneID, nonce order.Nonce) {
	r.do(ledger.Op{Configure: &wire.Configure{Lane: id, AcceptNonce: nonce}})
}

func (r *rig) awaits(id, awaited order.LaneID) {
	r.Helper()
	if got, waits := r.AwaitedLane(id); !waits || got != awaited || r.newLane(id).Started || r.Chain(id.ChainID).Halt != "" {
		r.Fatalf("lane %s awaits %s, and is %+v", id, got, r.newLane(id))
	}
}

func (r *rig) startedAt(id order.LaneID, nonce order.Nonce) {
	r.Helper()
	if ln := r.newLane(id); !ln.Started || ln.First != nonce || ln.Halt+r.Chain(id.ChainID).Halt != "" {
		r.Fatalf("lane %s is %+v, and its chain %+v", id, ln, r.Chain(id.ChainID))
	}
}

// Bugs 376, 377, 426 and 491.
func TestAUsedKeyWaitsForAnOperatorWhateverCameBefore(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"nothing":                       func(*rig) {},
		"a restart":                     func(r *rig) { r.do(ledger.Op{Restarted: true, RestartedIn: 2}) },
		"a restart beside a dead chain": (*rig).restartBesideASilentChain,
		"a restart after it was added": func(r *rig) {
			r.do(ledger.Op{AddLanes: []order.LaneID{newA}})
			r.do(ledger.Op{Restarted: true, RestartedIn: 2})
		},
		"a restart that has cleared": func(r *rig) {
			r.do(ledger.Op{Restarted: true, RestartedIn: 2})
			r.do(ledger.Op{Observation: &wire.Observation{ChainID: 1, Epoch: r.Chain(1).Epoch, At: r.Chain(1).Cursor, Compared: true}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, ledger.Format, true)
			before(r)
			r.startChain(2, 3)
			r.awaits(newA, newA)
			r.accept(newA, 3)
			r.readNewLanes(3)
			r.startedAt(newA, 3)
		})
	}
}

func TestALaneStartsOnlyAtTheNonceThatWasAccepted(t *testing.T) {
	r := newRig(t, ledger.Format, true)
	r.startChain(2, 3)
	r.accept(newA, 3)
	r.readNewLanes(4)
	r.awaits(newA, newA)
	r.accept(newA, 4)
	r.readNewLanes(4)
	r.accept(newA, 3)
	r.readNewLanes(4)
	r.startedAt(newA, 4)
}

func TestAnUnusedKeyWaitsForAUsedOneOnlyOnANewChain(t *testing.T) {
	for name, goOn := range map[string]func(*rig){
		"it is accepted": func(r *rig) {
			r.accept(newB, 3)
			r.readNewLanes(0, 3)
		},
		"it is removed, and then accepted": func(r *rig) {
			r.do(ledger.Op{KeyMove: &ledger.KeyMove{Lane: newB, To: order.Retired}})
			r.readNewLanes(0)
			r.awaits(newA, newB)
			r.accept(newB, 3)
			r.readNewLanes(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, ledger.Format, true)
			r.do(ledger.Op{AddLanes: []order.LaneID{newB}})
			r.startChain(2, 0)
			r.readNewLanes(0, 3)
			r.awaits(newA, newB)
			r.do(ledger.Op{Configure: &wire.Configure{Lane: newB, Mode: order.Paused}}) // That is not enough.
			r.readNewLanes(0, 3)
			r.awaits(newA, newB)
			goOn(r)
			r.startedAt(newA, 0)
			if r.newLane(newB).Started != (name == "it is accepted") {
				t.Errorf("the used lane is %+v", r.newLane(newB))
			}
		})
	}
}

// Bug 581.
func TestAKeyThatIsPausedBeforeItIsReadHoldsANewChain(t *testing.T) {
	r := newRig(t, ledger.Format, true)
	r.do(ledger.Op{AddLanes: []order.LaneID{newB}})
	r.do(ledger.Op{Configure: &wire.Configure{Lane: newB, Mode: order.Paused}})
	r.startChain(2, 0)
	r.readNewLanes(0)
	r.readNewLanes(0, 3)
	r.awaits(newA, newB)
	r.accept(newB, 3)
	r.readNewLanes(0, 3)
	r.startedAt(newA, 0)
}

// A lost history may have added and accepted the key, and its calls may wait where no endpoint shows them.
func TestARestartWaitsForAUsedKeyOnlyIfItIsNew(t *testing.T) {
	for _, known := range []bool{false, true} {
		r := newRig(t, ledger.Format, true)
		r.startChain(2, 0)
		if r.do(ledger.Op{AddLanes: []order.LaneID{newB}}); known {
			r.readNewLanes(0, 3)
		}
		r.do(ledger.Op{Restarted: true, RestartedIn: 2})
		if r.readNewLanes(0, 3); r.WaitedBeforeRestart(newB) != known {
			t.Errorf("its use was known: %t, and the restart takes it otherwise", known)
		}
	}
}

func TestARecoveryStartsAUsedKeyAndAsksAboutItBeforeItEnds(t *testing.T) {
	r := newRig(t, ledger.Format, true)
	r.startChain(2, 3)
	r.do(ledger.BeginRecovery("a test", 1, 0))
	r.readNewLanes(3)
	lanes := r.Recovery([]wire.LaneWindow{{Lane: newA, Window: 4}}).Lanes
	if last := lanes[len(lanes)-1]; !r.newLane(newA).Started || last.Lane != newA || last.Unwatched == "" {
		t.Errorf("the lane is %+v, and in the recovery %+v", r.newLane(newA), last)
	}
}

func (r *rig) newLane(id order.LaneID) *order.Lane {
	return r.Lanes()[slices.IndexFunc(r.Lanes(), func(ln *order.Lane) bool { return ln.ID == id })]
}

// Bug 766.
func TestADelayedAcceptanceDoesNotUndoALaterOne(t *testing.T) {
	r := newRig(t, ledger.Format, true)
	r.startChain(2, 3)
	r.readNewLanes(5)
	r.accept(newA, 5)
	r.accept(newA, 3)
	r.readNewLanes(5)
	r.startedAt(newA, 5)
}
