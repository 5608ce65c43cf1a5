package custom

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

func TestCustomErrorsAreSpelt(t *testing.T) {
	word := func(hex string) string { return string(common.LeftPadBytes(common.FromHex(hex), 32)) }
	text := func(s string) string { return string(common.RightPadBytes([]byte(s), 32)) }
	minusOne := "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"
	for _, c := range []struct{ signature, arguments, want string }{
		{"Halted()", "", "Halted()"},
		{"Closed(uint256,int24,bool)", word("07") + word(minusOne) + word("01"), "Closed(7, -1, true)"},
		{"NoRole(address,bytes4)", word("aa") + text("\x01\x02\x03\x04"), "NoRole(0x00000000000000000000000000000000000000AA, 0x01020304)"},
		{"Says(string)", word("20") + word("03") + text("a\nb"), `Says("a\nb")`},
		{"Nested((uint8,uint64),uint16[2])", word("01") + word("02") + word("03") + word("04"), "Nested((1, 2), [3, 4])"},
		{"Cut(uint256,uint256)", word("01"), "Cut(...)"},
		{"Vast(uint256[])", word("20") + word("ffffffffffff"), "Vast(...)"},
	} {
		known := Errors{}
		if err := known.Add(c.signature); err != nil {
			t.Fatalf("%s: %v", c.signature, err)
		}
		if got := known.Spell(append(crypto.Keccak256([]byte(c.signature))[:4], c.arguments...)); got != c.want {
			t.Errorf("%s is spelt %s", c.want, got)
		}
		if got := known.Spell([]byte{1, 2, 3, 4}) + known.Spell([]byte{1}); got != "" {
			t.Errorf("an unknown error is spelt %s", got)
		}
	}
}
