package order

import (
	"testing"

	"github.com/holiman/uint256"
)

func TestAnUpdateFeeComesOutOfAMaxFeeThatCountsTheOverhead(t *testing.T) {
	for want, overhead := range map[uint64]*Overhead{900: nil, 870: {}} {
		reverted := Try{Seat: &Seat{Overhead: overhead}, Inclusion: Inclusion{Outcome: CallReverted, Fee: *uint256.NewInt(100), UpdateFee: uint256.NewInt(30)}}
		o := Order{Spec: &Spec{MaxFee: *uint256.NewInt(1000)}, Tries: []Try{reverted}}
		if left := o.Unspent().Uint64(); left != want {
			t.Errorf("with the overhead %v, %d wei are left", overhead, left)
		}
	}
}
