package follow

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestPartsKeepEachSignersReceiptsTogetherAndInOrder(t *testing.T) {
	var large wire.Block
	for i, signer := range []byte("bacabad") {
		large.Receipts = append(large.Receipts, wire.Receipt{Signer: common.Address{signer}, GasUsed: uint64(i)})
	}
	var got []string
	for _, part := range inParts([]wire.Block{{}, large}, 2) {
		text := fmt.Sprint(part.Part, part.More)
		for _, receipt := range part.Receipts {
			text += fmt.Sprintf(" %c%d", receipt.Signer[0], receipt.GasUsed)
		}
		got = append(got, text)
	}
	if want := []string{"0 false", "0 true a1 a3 a5", "1 true b0 b4", "2 false c2 d6"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
