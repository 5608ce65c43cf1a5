package market

import (
	"math"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// play runs slots in which the sender adds this much gas.
func play(w *World, slots int, ours uint64) {
	for range slots {
		if w.Open() {
			w.Seal(ours)
		}
	}
}

func TestEthereumsFeeIsGeths(t *testing.T) {
	w := New(Ethereum, Spec{Seed: 1, Shape: Waves})
	for range 500 {
		if !w.Open() {
			continue
		}
		parent := &types.Header{Number: big.NewInt(1), GasLimit: w.Limit, BaseFee: new(big.Int).SetUint64(w.BaseFee)}
		parent.GasUsed = 1e6 + w.Seal(1e6)
		if want := eip1559.CalcBaseFee(params.MergedTestChainConfig, parent).Uint64(); w.BaseFee != want {
			t.Fatalf("slot %d: the base fee is %d, want %d", w.Slot, w.BaseFee, want)
		}
	}
}

func TestFullBlocksDoubleTheFee(t *testing.T) {
	for _, c := range []struct {
		rules  Rules
		blocks int
	}{{Ethereum, 6}, {Base, 174}, {Arbitrum, 14}} {
		w, blocks := New(c.rules, Spec{Shape: Empty}), 0
		for w.BaseFee < 2*w.Floor {
			if w.Open() {
				w.Seal(w.Limit)
				blocks++
			}
		}
		if blocks != c.blocks {
			t.Errorf("%s: it took %d blocks, want %d", c.rules.Name, blocks, c.blocks)
		}
	}
}

func TestOthersLeaveByTheirElasticity(t *testing.T) {
	for _, elasticity := range []float64{0.3, 1.2} {
		alone := New(Ethereum, Spec{Seed: 7, Elasticity: elasticity})
		beside := alone
		// To make room for half the target, half of the others must leave.
		play(&beside, 300, beside.Target/2)
		play(&alone, 300, 0)
		var lift float64
		for range 1000 {
			play(&alone, 1, 0)
			play(&beside, 1, beside.Target/2)
			lift += math.Log2(float64(beside.BaseFee)/float64(alone.BaseFee)) / 1000
		}
		if want := 1 / elasticity; math.Abs(lift/want-1) > 0.1 {
			t.Errorf("at an elasticity of %g the fee doubled %.2f times, want %.2f", elasticity, lift, want)
		}
	}
}

func TestASpikePassesTheCeilingBeforeACascadeDrains(t *testing.T) {
	for _, rules := range []Rules{Ethereum, Base, Arbitrum} {
		for seed := range uint64(24) {
			w := New(rules, Spec{Seed: seed, Shape: Shapes[seed%8], Spike: true, Lead: 3})
			drain, above := rules.Stops*int(rules.OrderGas)/int(rules.Limit), 0
			for w.BaseFee <= w.Ceiling && w.Slot <= drain {
				play(&w, 1, 0)
			}
			if w.Slot < 0 || w.Slot > drain {
				t.Fatalf("%s, seed %d: it passed in slot %d, want 0 to %d", rules.Name, seed, w.Slot, drain)
			}
			for range 2000 {
				if w.BaseFee > w.Ceiling {
					above++
				}
				play(&w, 1, 0)
			}
			if above < w.SpikeBlocks || w.BaseFee > w.Ceiling {
				t.Errorf("%s, seed %d: it stayed for %d slots", rules.Name, seed, above)
			}
		}
	}
}

func TestTheLeadDoesNotChangeTheMarket(t *testing.T) {
	early, late := New(Base, Spec{Seed: 3, Shape: Drift, Lead: 20}), New(Base, Spec{Seed: 3, Shape: Drift})
	play(&early, 20, 0)
	if early.Lead = 0; early != late {
		t.Errorf("they differ at slot 0:\n%+v\n%+v", early, late)
	}
}
