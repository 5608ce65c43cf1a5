package contracts_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestACarrierDecodesFromItsOwnBytesAndFromNoOthers(t *testing.T) {
	testDecoding(t, false)
	testDecoding(t, true)
}

func testDecoding(t *testing.T, opened bool) {
	call := contracts.Call{To: common.Address{1}, Gas: 2, Data: []byte{3, 4}, Tail: []byte{5, 6}}
	condition := contracts.Condition{Call: contracts.Call{To: common.Address{7}, Gas: 8}, Word: 9, Accepts: contracts.Less, Bound: uint256.Int{1, 2, 3, 4}}
	want := &contracts.Carrier{Opened: opened, Reserve: 10, Updates: []contracts.Update{{Call: call, Value: uint256.Int{11}}}, Members: []contracts.Member{{Call: call}, {
		Mark: contracts.Mark{12}, Ticket: contracts.Ticket{Series: 13, Number: 14}, Set: contracts.Ticket{Series: 15}, Prerequisite: contracts.Ticket{Number: 16},
		Until: 17, Needs: 1, Conditions: []contracts.Condition{condition, condition}, Call: call, Value: uint256.Int{18, 19}, Postconditions: []contracts.Condition{condition},
	}}}
	data := must.Get(want.Encode())
	if got, err := contracts.DecodeCarrier(data); !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v and %v", got, err)
	}
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 0x81
		for _, other := range [][]byte{changed, data[:i]} {
			if got, _ := contracts.DecodeCarrier(other); reflect.DeepEqual(got, want) {
				t.Errorf("byte %d makes no difference", i)
			}
		}
	}
}
