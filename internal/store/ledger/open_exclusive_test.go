package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Until the first one's block is final, a reorg can make it a trade that the second's check has not seen.
func TestOpenBug139AnExclusiveOrderWaitsUntilANoopOrRevertBeforeItIsFinal(t *testing.T) {
	knownbug.Expect(t, 139)
	for _, outcome := range []string{"revert", "no-op"} {
		r := newRig(t, ledger.Format, false)
		r.submit(spec("{p}1", exclusive), wire.Saved)
		r.submit(spec("{p}2", exclusive), wire.Saved)
		receipt := r.sign(laneA, "{p}1", order.Original)
		if receipt.Reverted = outcome == "revert"; !receipt.Reverted {
			r.cancel("{p}1", wire.MayExecute)
			receipt = r.sign(laneA, "{p}1", order.Noop)
		}
		r.mine(receipt)
		if _, blockedBy := r.Item(r.Order("{p}2")); blockedBy == "" {
			t.Errorf("the second may be signed behind a %s that is not final", outcome)
		}
		r.finalize()
		if _, blockedBy := r.Item(r.Order("{p}2")); blockedBy != "" {
			t.Errorf("the second still waits behind a %s that is final", outcome)
		}
	}
}
