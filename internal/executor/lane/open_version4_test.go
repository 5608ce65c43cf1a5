package lane

import (
	"testing"
	"time"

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

func TestOpenBug46ARefusedCallIsClearedBeforeItsShardIsAtVersion5(t *testing.T) {
	knownbug.Expect(t, 46)
	r := newRig(simulatedID)
	r.world, r.refuses = version4Rig{r}, ofCalls
	r.offer(1)
	if r.run(time.Minute); !r.hasNoop(0) {
		t.Error("it keeps its nonce")
	}
}
