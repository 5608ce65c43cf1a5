package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug80AnOrderWhoseFinalBlockWasUndoneIsNotConfirmed(t *testing.T) {
	knownbug.Expect(t, 80)
	r := newRig(t, ledger.Format, false)
	r.submit(spec("k"), wire.Saved)
	r.mine(r.sign(laneA, "k", order.Original))
	r.finalize()
	r.forkFinal(r.block(firstBlock + 1))
	r.mine(r.sign(laneA, "k", order.Noop))
	r.finalize()
	if r.Order("k").State == order.Confirmed {
		t.Fatal("a final no-op has its nonce, and it is still confirmed")
	}
}

func TestOpenBug80ClocksThatAreADayAheadOfTheChainExpireNothing(t *testing.T) {
	knownbug.Expect(t, 80)
	r := newRig(t, ledger.Format, false)
	r.submit(spec("k"), wire.Saved)
	b := r.block(firstBlock + 1)
	b.Time, r.now = uint64(r.now.Std().Unix()), r.now.Add(24*time.Hour)
	r.observe(wire.Observation{Blocks: []wire.Block{b}})
	r.expect("k", order.Queued, "")
}
