package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAnEventNamesItsOwnerFromVersion5(t *testing.T) {
	for version, want := range map[uint8]order.Owner{4: 0, 5: order.OfClient} {
		runAt(t, version, func(r *rig) {
			r.submit(spec("fence-0000000000000000-0"), wire.Saved)
			r.save()
			if got := ledger.Scan(r.disk, &wire.Request{Events: &wire.Events{After: wire.Oldest, Limit: 1}}).Events[0].Owner; got != want {
				r.Errorf("at version %d, the owner is %d", version, got)
			}
		})
	}
}
