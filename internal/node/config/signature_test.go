package config

import (
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
)

func TestASignatureLoadsAsTheFunctionThatWasMeantOrNotAtAll(t *testing.T) {
	for text, meant := range map[string]string{
		"close (address, (uint256, bool)[])":    "close(address,(uint256,bool)[])",
		"f()":                                   "f()",
		"f(bytes,bytes32[2][],int8,((string)))": "f(bytes,bytes32[2][],int8,((string)))",
	} {
		var got Selector
		if err := got.UnmarshalText([]byte(text)); err != nil || got.Bytes != [4]byte(crypto.Keccak256([]byte(meant))) {
			t.Errorf("%s: got %x, %v", text, got.Bytes, err)
		}
	}
	for _, text := range []string{
		"f(address,)", "f(,address)", "f(address,,bool)", "f(address))", "f((address)", "f(address)(bool)", "f(address),(bool)", "f((address)bool)", "f(())",
		"f(uint265)", "f(uint0)", "f(uint08)", "f(uint)", "f(bytes33)", "f(bytes0)", "f([])", "f(bool[0])", "f(bool[02])", "f(bool[]bool)", "f(T)", "f(bool who)", "f(tuple(bool))",
	} {
		if new(Selector).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%s was taken", text)
		}
	}
}
