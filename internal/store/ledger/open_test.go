package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A leader doubts only a leap that it has seen. One that begins with such clocks gives the ledger their time.
func TestOpenBug80ClocksThatAreADayAheadOfTheChainExpireNothing(t *testing.T) {
	knownbug.Expect(t, 80)
	r := newRig(t, ledger.Format, false)
	r.submit(spec("k"), wire.Saved)
	b := r.block(firstBlock + 1)
	b.Time, r.now = uint64(r.now.Std().Unix()), r.now.Add(24*time.Hour)
	r.observe(wire.Observation{Blocks: []wire.Block{b}})
	r.expect("k", order.Queued, "")
}
