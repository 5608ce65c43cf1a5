package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// version4Rig is a world whose ledger, like one at version 4, journals no probe.
type version4Rig struct{ *rig }

func (r version4Rig) Sign(request *wire.Sign, again bool, except []string) bool {
	if tx := request.Txs[0]; tx.Kind != order.Noop || tx.Nonce < r.state.Lane.Next {
		return r.rig.Sign(request, again, except)
	}
	r.replies = append(r.replies, func() {
		unchanged := r.state
		unchanged.Write = request.Write
		r.State(&unchanged, r.clock)
	})
	return true
}

func TestARefusedCallIsClearedBeforeItsShardIsAtVersion5(t *testing.T) {
	for _, chainID := range []uint64{simulatedID, baseID, arbitrumID, ethereumID} {
		for _, outage := range []bool{false, true} {
			r := afterACall(chainID)
			r.world, r.grantsTests = version4Rig{r}, true
			r.refuses = func(tx *types.Transaction) bool { return outage || ofCalls(tx) && tx.Nonce() > 0 }
			r.offer(3)
			if r.run(time.Minute); outage && r.hasNoop(1) || !outage && r.state.Lane.Mined < 2 {
				t.Errorf("on chain %d with outage %v, %d are mined, and it has %d attempts", chainID, outage, r.state.Lane.Mined, len(r.orders[1].Attempts))
			}
		}
	}
}

func TestBeforeVersion5ALaterCallShowsThatTheFirstIsRefused(t *testing.T) {
	r := newRig(simulatedID)
	r.world, r.grantsTests = version4Rig{r}, true
	r.refuses = func(tx *types.Transaction) bool { return ofCalls(tx) && tx.Nonce() == 0 }
	r.offer(2)
	if r.run(55 * time.Second); !r.hasNoop(0) || r.hasNoop(1) {
		t.Errorf("they have %d and %d attempts", len(r.orders[0].Attempts), len(r.orders[1].Attempts))
	}
}

func TestOpenBug46BeforeVersion5TheOnlyCallOfAnAddressIsCleared(t *testing.T) {
	knownbug.Expect(t, 46)
	r := newRig(simulatedID)
	r.world, r.refuses, r.grantsTests = version4Rig{r}, ofCalls, true
	r.offer(1)
	if r.run(time.Minute); !r.hasNoop(0) {
		t.Error("it keeps its nonce")
	}
}

func TestARefusedCallIsClearedUnderALeaderOfVersion4(t *testing.T) {
	r := afterACall(simulatedID)
	r.state.Arbitrates = false
	r.world, r.refuses = version4Rig{r}, func(tx *types.Transaction) bool { return ofCalls(tx) && tx.Nonce() > 0 }
	r.offer(1)
	if r.run(time.Minute); !r.hasNoop(1) {
		t.Error("it keeps its nonce")
	}
}
