package api

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 295.
func TestAnOrderWithNoTryShowsWhatALostOnePaid(t *testing.T) {
	saved := &order.Order{
		Spec: &order.Spec{Key: "k", ChainID: 1}, State: order.Failed, Failure: &order.Failure{Reason: order.Cancelled},
		Amends: &order.Amends{LostPaid: *uint256.NewInt(7)},
	}
	if paid := as[client.Order](t, reply{body: appendOrder(nil, saved)}).FeePaid; paid != "7" {
		t.Errorf("fee_paid is %q", paid)
	}
}
