package ledger

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/keyindex"
)

func TestAKeyIsNotMistakenForAnotherWithItsHash(t *testing.T) {
	l := &Ledger{orders: orderCache{byID: entries{}}}
	l.orders.byID.add(&order.Order{ID: 1, Spec: &order.Spec{Key: "other"}})
	l.orders.byKey.Add(keyindex.Hash("key"), 1)
	l.orders.add(&order.Order{ID: 2, Spec: &order.Spec{Key: "key"}})
	if o := l.Order("key"); o.ID != 2 {
		t.Fatalf("it found order %d", o.ID)
	}
}
