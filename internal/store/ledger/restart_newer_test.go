package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// startSecondChain adds a chain on which a key has used so many nonces.
func (r *rig) startSecondChain(used order.Nonce) {
	r.do(ledger.Op{AddLanes: []order.LaneID{{ChainID: 2, Signer: laneA.Signer}}})
	r.do(ledger.Op{Grant: &ledger.Grant{Lane: order.WholeChain(2), Holder: "executor"}})
	first := r.block(firstBlock)
	r.do(ledger.Op{Observation: &wire.Observation{
		ChainID: 2, Epoch: r.Chain(2).Epoch, Blocks: []wire.Block{first}, At: first.Ref, Final: &order.BlockRef{Number: firstBlock - 8},
		Accounts: []wire.Account{{Signer: laneA.Signer, Nonce: used, Quiet: true}},
	}})
}

// Bug 426.
func TestAChainThatIsNewerThanARestartsStateIsFencedOrHalted(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, used := range []order.Nonce{0, 3} {
			r := newRig(t, ledger.Format, true)
			if restarts {
				r.do(ledger.Op{Restarted: true, RestartedIn: 2})
			}
			r.startSecondChain(used)
			if halt := r.Chain(2).Halt; r.Restarted(2) != restarts || (halt != "") != (restarts && used > 0) || r.Chain(1).Halt != "" {
				t.Errorf("restart: %t, %d nonces used: it is to be fenced: %t, and its halt is %q", restarts, used, r.Restarted(2), halt)
			}
		}
	}
}

// The snapshot may be from between the two, or the power may only have failed then.
func TestOpenBug376AChainThatWasAddedButNotStartedIsHaltedToo(t *testing.T) {
	knownbug.Expect(t, 376, `it trades past nonces that nothing explains`)
	r := newRig(t, ledger.Format, false)
	r.restartEveryStore()
	if r.startSecondChain(3); r.Chain(2).Halt == "" {
		t.Error("it trades past nonces that nothing explains")
	}
}
