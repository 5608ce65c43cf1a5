package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAnOnlyAttemptIsFoundByItsHashWithoutTheChain(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	r.submit(spec("k"), wire.Saved)
	receipt := r.sign(laneA, "k", order.Original)
	r.mine(receipt)
	r.finalize()
	r.expect("k", order.Confirmed, "")
	if r.save(); len(ledger.Scan(r.disk, &wire.Request{Find: &receipt.Hash}).Orders) == 0 {
		t.Error("only the chain's nodes could find it")
	}
}
