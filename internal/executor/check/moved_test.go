package check

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 322: behind relays, an empty call was also run with one gas, and its failure was taken for the member's.
func TestAMemberThatWasAcceptedAsPlainAddsOnlyTheReadsOfItsConditions(t *testing.T) {
	stop := &order.Spec{Key: "stop", Trigger: &order.Condition{Probe: order.Probe{To: common.Address{1}}, Op: order.Lte}}
	for _, private := range []bool{false, true} {
		got, want := &Plan{Private: private}, &Plan{Private: private}
		got.moved(stop, common.Address{2})
		want.Probe(&stop.Trigger.Probe)
		if !reflect.DeepEqual(got.Queries, want.Queries) {
			t.Errorf("private %t: it reads %+v", private, got.Queries)
		}
	}
}
