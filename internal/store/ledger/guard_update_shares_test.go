package ledger

import (
	"cmp"
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOnlyTheMembersThatNeedAnUpdatePayForIt(t *testing.T) {
	receipt := &wire.Receipt{Updates: []wire.UpdateReceipt{{Place: 0, Succeeded: true, GasUsed: 601}, {Place: 1, GasUsed: 50}}}
	for range 4 {
		receipt.Members = append(receipt.Members, wire.MemberReceipt{Record: order.Record{Outcome: contracts.Succeeded}, GasUsed: 100})
	}
	// The second has failed, and the third was never made.
	bills := []wire.UpdateBill{{Value: uint256.Int{11}, Payers: []int{0, 2}}, {Value: uint256.Int{5}, Payers: []int{1}}, {Value: uint256.Int{5}, Payers: []int{3}}}
	whole := &order.Inclusion{Outcome: order.CallSucceeded, GasUsed: 1091, Fee: uint256.Int{3 * 1091}}
	parts := splitInclusion(whole, receipt, bills, 4)
	for place, want := range []struct{ gas, forUpdates uint64 }{{411, 6}, {160, 0}, {410, 5}, {110, 0}} {
		part := &parts[place]
		if part.GasUsed != 100 || part.Fee.Uint64() != 3*want.gas || cmp.Or(part.UpdateFee, new(uint256.Int)).Uint64() != want.forUpdates {
			t.Errorf("member %d has %+v", place, part)
		}
	}
}
