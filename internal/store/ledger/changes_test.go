package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestWhoSetTheModeOutlastsAChangeOfACeiling(t *testing.T) {
	run(t, func(r *rig) {
		chain := order.WholeChain(1)
		r.do(ledger.Op{Configure: &wire.Configure{Lane: chain, Mode: order.Paused, By: "ada"}})
		r.do(ledger.Op{Configure: &wire.Configure{Lane: chain, CallCeiling: new(uint64(7)), By: "bob"}})
		if changed := r.Chain(1).Changed; changed.By != "bob" || changed.ModeBy != "ada" {
			r.Fatalf("after a pause and a ceiling: %+v", changed)
		}
		r.do(ledger.Op{Configure: &wire.Configure{Lane: chain, Mode: order.Active, By: "cy"}})
		r.says(r.Chain(1).Changed.ModeBy, "cy")
	})
}
