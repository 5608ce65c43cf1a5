package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAListingOfOpenOrdersGivesTheNextID(t *testing.T) {
	run(t, func(r *rig) {
		for _, key := range []string{"a", "b", "c"} {
			r.save()
			next := ledger.Scan(r.disk, &wire.Request{List: &wire.List{Prefix: "none"}}).Cursor
			if r.submit(spec(key), wire.Saved); uint64(r.Order(key).ID) != next {
				r.Errorf("%s has the ID %d, not %d", key, r.Order(key).ID, next)
			}
		}
	})
}
