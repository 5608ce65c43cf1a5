package perps

import (
	"bytes"
	"math/big"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
)

func TestHelpersMatchTheCompiledABI(t *testing.T) {
	source, err := os.ReadFile("perps.abi.json")
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := abi.JSON(bytes.NewReader(source))
	if err != nil {
		t.Fatal(err)
	}
	key, trader, n := KeyHash("k"), common.Address{7}, big.NewInt
	for name, c := range map[string]struct {
		got  []byte
		args []any
	}{
		"price":        {Price(3), []any{n(3)}},
		"position":     {Position(trader, 3), []any{trader, n(3)}},
		"fills":        {Fills(trader, 3), []any{trader, n(3)}},
		"collateral":   {Collateral(trader), []any{trader}},
		"setPrice":     {SetPrice(3, 9), []any{n(3), n(9)}},
		"setPrices":    {SetPrices(3, []uint64{8, 9}), []any{n(3), []*big.Int{n(8), n(9)}}},
		"execute":      {Execute(key, trader, 3, -5, 9), []any{key, trader, n(3), n(-5), n(9)}},
		"executeHeavy": {Heavy(Execute(key, trader, 3, -5, 9), 0), []any{key, trader, n(3), n(-5), n(9), n(0)}},
		"trap":         {Trap(key, true), []any{key, true}},
	} {
		if want, err := compiled.Pack(name, c.args...); err != nil || !bytes.Equal(c.got, want) {
			t.Errorf("%s: got %x, want %x, %v", name, c.got, want, err)
		}
	}
	if compiled.Events["Executed"].ID != ExecutedTopic {
		t.Error("the event's topic differs")
	}
}
