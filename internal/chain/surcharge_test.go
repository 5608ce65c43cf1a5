package chain

import (
	"testing"

	"github.com/holiman/uint256"
)

func TestTheSurchargeCoversWhatTheOracleCharges(t *testing.T) {
	// These follow the OP Stack's formulas: a floor and a line for the L1 fee, and a line for the operator's.
	l1 := func(size uint64) uint64 { return max(100, (size+68+(size+68)/255+16)*8365/10_000-42) * 1e9 }
	operator := func(gas uint64) uint64 { return gas*3/2 + 5000 }
	word := func(n uint64) Answer { return Answer{Status: Answered, Data: uint256.NewInt(n).PaddedBytes(32)} }
	s, known := SurchargeOf([]Answer{word(l1(sampleBytes)), word(operator(0)), word(operator(sampleGas))})
	for _, size := range []uint64{0, 100, 1000, 100_000} {
		const unsigned, gas = 60, 3_000_000
		if most, charged := s.Most(int(size), gas), l1FeeRise*l1(size+unsigned)+operator(gas); !known || most < charged || most > 2*charged {
			t.Errorf("for %d bytes it sets %d aside, and may be charged %d", size, most, charged)
		}
	}
	if s, known := SurchargeOf([]Answer{{Status: Answered}, {Status: Reverted}, {Status: Reverted}}); !known || s != (Surcharge{}) {
		t.Errorf("with no oracle it is %+v", s)
	}
	if _, known := SurchargeOf([]Answer{{}, word(0), word(0)}); known {
		t.Error("it is known without an answer")
	}
}
