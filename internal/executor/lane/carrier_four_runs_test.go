package lane

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The slots of a choosy venue. slotWants and slotDear are followed by those that count once slotMoved is set.
const slotDeclined, slotTraded, slotMoved, slotWants, slotDear, slotShut = 0, 1, 2, 3, 5, 7

// choosyCode sets slotMoved for a call with one byte, unless it is shut. Any other call trades if it has the gas that the venue wants,
// and otherwise declines. Both take the same gas, unless the trade is dear.
func choosyCode() []byte {
	load := func(p *program.Program, slot int) { p.Push(slotMoved).Op(vm.SLOAD).Push(slot).Op(vm.ADD, vm.SLOAD) }
	move := program.New().Push(slotShut).Op(vm.SLOAD, vm.ISZERO).Push(slotMoved).Op(vm.SSTORE, vm.STOP).Bytes()
	p := program.New().Push(1).Op(vm.CALLDATASIZE, vm.GT)
	p.Push(p.Size() + 3 + len(move)).Op(vm.JUMPI).Append(move).Op(vm.JUMPDEST)
	load(p, slotWants)
	p.Op(vm.GAS, vm.GT).Push(1).Op(vm.DUP2, vm.SSTORE)
	load(p, slotDear)
	p.Op(vm.MUL, vm.PUSH0, vm.LOG0)
	return p.Bytes()
}

// choosy is a lane that has a member ahead and then a trade to check, at such a venue.
type choosy struct {
	*guardRig
	// records are what the runs of its first check returned.
	records [][]byte
}

// checkChoosy has the venue want so much gas for a trade, either before the member ahead has moved it or after. It wants none otherwise.
func checkChoosy(t *testing.T, moved int, wants, dear uint64) *choosy {
	c := &choosy{guardRig: newGuardRig(t)}
	c.evm.SetCode(c.puppet, choosyCode(), tracing.CodeChangeUnspecified)
	c.set(slotWants+moved, wants)
	c.set(slotDear+moved, dear)
	c.alter = func(q *chain.Query, a *chain.Answer) {
		if c.answer(q, a); q.Carrier && len(c.records) < 4 {
			c.records = append(c.records, a.Data)
		}
	}
	ahead, trade := c.spec(0, "idle"), c.spec(0, "idle")
	ahead.Call.Data = ahead.Call.Data[:1]
	quietVenue{guardRig: c.guardRig}.checkUntilSigned([]*order.Spec{ahead, trade})
	if len(c.signed) != 1 || len(c.signed[0].Manifest.Members) != 2 {
		t.Fatalf("the verdicts are %+v", c.verdicts)
	}
	return c
}

func (c *choosy) set(slot int, value uint64) {
	c.evm.SetState(c.puppet, common.Hash{31: byte(slot)}, common.Hash(new(uint256.Int).SetUint64(value).Bytes32()))
	c.evm.Finalise(params.Rules{IsEIP158: true})
}

// trades reports whether a carrier trades on the checked state.
func (c *choosy) trades(tx *wire.Unsigned) bool {
	state := c.evm.Copy()
	_, _, err := runtime.Call(c.guard, tx.Call.Data, &runtime.Config{State: state, Origin: c.keeper, Time: c.head.Time, GasLimit: tx.Fees.Gas - chain.IntrinsicGas(tx.Call.Data)})
	must.Do(c.t, err)
	return state.GetState(c.puppet, common.Hash{31: slotTraded}) != common.Hash{}
}

// For each of a member's four runs, two venues differ in that run alone, and what is signed for the one does not trade on the other.
// So no run's answer follows from the rest. See journal/four-runs.md.
func TestEachRunOfAMemberShowsAVenueThatNoOtherDoes(t *testing.T) {
	const wants, dear = wideGas + 500_000, 100
	for run, is := range []struct {
		moved int
		ample bool
	}{{1, false}, {1, true}, {0, true}, {0, false}} {
		t.Run(fmt.Sprintf("%+v", is), func(t *testing.T) {
			choosy, easy := checkChoosy(t, is.moved, wants, dear), checkChoosy(t, is.moved, 0, dear)
			if is.ample {
				easy = checkChoosy(t, is.moved, 0, 0)
			}
			for i := range choosy.records {
				if alike := bytes.Equal(choosy.records[i], easy.records[i]); alike == (i == run) {
					t.Errorf("in run %d they give %x and %x", i, choosy.records[i], easy.records[i])
				}
			}
			choosy.set(slotShut, uint64(1-is.moved))
			if own, other := choosy.trades(&choosy.signed[0]), choosy.trades(&easy.signed[0]); !own || other {
				t.Errorf("its own carrier trades: %t, and the other venue's: %t", own, other)
			}
		})
	}
}
