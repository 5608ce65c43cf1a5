package order_test

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

type stored interface {
	msgp.Marshaler
	msgp.Unmarshaler
}

func TestStoredTypesCanGainFields(t *testing.T) {
	lane := order.LaneID{ChainID: 1, Signer: common.Address{2}}
	for _, value := range []stored{
		&lane, &order.Slot{Lane: lane, Nonce: 3}, &order.BlockRef{Number: 4, Hash: common.Hash{5}}, &order.Fees{Gas: 6, Tip: 7, Cap: 8},
		&order.Call{To: common.Address{9}, Data: []byte{10}}, &order.Probe{To: common.Address{11}, Data: []byte{12}, Word: 13},
	} {
		fields, body, err := msgp.ReadArrayHeaderBytes(must.Get(value.MarshalMsg(nil)))
		must.Do(t, err)
		read := reflect.New(reflect.TypeOf(value).Elem()).Interface().(stored)
		longer := msgp.AppendString(append(msgp.AppendArrayHeader(nil, fields+1), body...), "a later build's field")
		if rest, err := read.UnmarshalMsg(longer); err != nil || len(rest) > 0 || !reflect.DeepEqual(read, value) {
			t.Errorf("%T with one more field reads as %+v, %v", value, read, err)
		}
		shorter := append(msgp.AppendArrayHeader(nil, 1), body[:len(body)-len(must.Get(msgp.Skip(body)))]...)
		if _, err := read.UnmarshalMsg(shorter); err != nil {
			t.Errorf("%T from before its second field: %v", value, err)
		}
	}
}

func TestAProbesNameNeverChanges(t *testing.T) {
	if got := (order.Probe{To: common.Address{1}, Data: []byte{2, 3}, Word: 300}).Digest().Hex(); got != "0x64d923937700a58be1ea4e1f4b795c67d62ea6cfb1c7df958eb20ea194355a1c" {
		t.Errorf("released logs name this probe otherwise than %s", got)
	}
}
