package dst

import (
	"bytes"
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	chaintracing "github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// exchangeCode is the model's exchange for a real EVM, in a block. Its positions are the first slots, and the price follows them.
func exchangeCode() []byte {
	const price, position, fail = 0x80, 0xa0, 0xc0
	p := program.New()
	dataByte := func(i int) *program.Program { return p.Push(0).Op(vm.CALLDATALOAD).Push(i).Op(vm.BYTE) }
	jumpIf := func(to int) { p.Push(to).Op(vm.JUMPI) }
	label := func(at int) { p.Append(make([]byte, at-p.Size())).Op(vm.JUMPDEST) }
	p.Push(workGas-100).Op(vm.GAS, vm.SUB) // A trade works until this much is left.
	for function, to := range []int{readPrice: price, readPosition: position, broken: fail, trap: fail} {
		if to != 0 {
			dataByte(0).Push(function).Op(vm.EQ)
			jumpIf(to)
		}
	}
	dataByte(5).Push(0).Op(vm.SIGNEXTEND).Push(positions).Op(vm.SLOAD, vm.SLT)
	jumpIf(fail)
	p.Push(0).Op(vm.DUP2, vm.SLT)
	jumpIf(fail)
	dataByte(4).Op(vm.DUP1, vm.SLOAD).Push(1).Op(vm.ADD, vm.SWAP1, vm.SSTORE)
	_, work := p.Jumpdest()
	p.Op(vm.DUP1, vm.GAS, vm.GT).Push(work).Op(vm.JUMPI, vm.STOP)
	label(price)
	p.Push(positions).Op(vm.SLOAD).Push(0).Op(vm.MSTORE).Return(0, common.HashLength)
	label(position)
	dataByte(4).Op(vm.SLOAD).Push(0).Op(vm.MSTORE).Return(0, common.HashLength)
	label(fail)
	return p.Op(vm.INVALID).Bytes()
}

// realGuard returns an EVM that has the guard's bytecode, with key 0 as its keeper.
func realGuard() *runtime.Config {
	const keepersSlot = 2
	cfg := &runtime.Config{State: must.Get(state.New(types.EmptyRootHash, state.NewDatabaseForTesting())), Origin: keyAddress(0), ChainConfig: params.MergedTestChainConfig, Random: new(common.Hash)}
	for address, code := range map[common.Address][]byte{guard: contracts.GuardCode(), exchange: exchangeCode(), updates[0].Call.To: {byte(vm.STOP)}} {
		cfg.State.SetCode(address, code, chaintracing.CodeChangeUnspecified)
	}
	listed := crypto.Keccak256Hash(common.LeftPadBytes(cfg.Origin[:], common.HashLength), common.LeftPadBytes([]byte{keepersSlot}, common.HashLength))
	cfg.State.SetState(guard, listed, common.BigToHash(common.Big1))
	cfg.State.SetBalance(cfg.Origin, uint256.NewInt(usualFunds), chaintracing.BalanceChangeUnspecified)
	return cfg
}

func (w *world) drawCarrier(now uint64) *contracts.Carrier {
	ticket := func(chance float64) contracts.Ticket {
		if !w.chance(chance) {
			return contracts.Ticket{}
		}
		return contracts.Ticket{Series: 1 + w.rand.Uint64N(2), Number: 240 + w.rand.Uint32N(32)}
	}
	call := func(functions ...byte) contracts.Call {
		c := contracts.Call{To: exchange, Gas: 50_000, Data: callData(pick(w, functions...), byte(w.rand.IntN(positions)), pick[int8](w, anyPrice, anyPrice, 0))}
		if w.chance(0.1) {
			c.To = pick(w, guard, updates[0].Call.To, common.Address{0x99})
		} else if w.chance(0.05) {
			c.Gas = pick[uint64](w, 20, 30_000)
		}
		c.Tail = pick(w, nil, []byte("one"), []byte("other"))
		return c
	}
	conditions := func(chance float64) (list []contracts.Condition) {
		for w.chance(chance) {
			view := call(readPrice, readPrice, readPrice, readPosition, readPosition, readPosition, trade)
			if len(list) > 0 && w.chance(0.5) {
				view = list[len(list)-1].Call
			}
			list = append(list, contracts.Condition{Call: view, Word: uint32(w.rand.IntN(20) / 19), Accepts: contracts.Accepts(w.rand.IntN(16) | w.rand.IntN(8)), Bound: word(w.rand.Int64N(5) - 2)})
		}
		return list
	}
	c := &contracts.Carrier{Opened: w.chance(0.5), Reserve: contracts.ReserveFor(newWordGas)}
	for range w.rand.IntN(3) {
		c.Updates = append(c.Updates, contracts.Update{Call: call(trade, trade, broken), Value: uint256.Int{w.rand.Uint64N(2)}})
	}
	for range 1 + w.rand.IntN(8) {
		c.Members = append(c.Members, contracts.Member{
			Mark: contracts.Mark{byte(w.rand.Uint32()), 51: 1}, Ticket: ticket(0.95), Set: ticket(0.2), Prerequisite: ticket(0.2), Until: now - 1 + w.rand.Uint64N(10),
			Needs: w.rand.Uint32N(1 << len(c.Updates)), Conditions: conditions(0.4), Postconditions: conditions(0.25),
			Call: call(trade, trade, trade, broken), Value: uint256.Int{w.rand.Uint64N(3)},
		})
	}
	return c
}

// With ample gas the two must do the same. With the least that the model needs for that, the bytecode must still do it.
func TestTheModelOfTheGuard(t *testing.T) {
	t.Parallel()
	all := sweep(t, *seedCount/2, func(w *world) {
		evm, b := realGuard(), new(block)
		for range 8 {
			b.Time, b.market.price = 1000, w.rand.Int64N(5)-2
			w.compareGuards(evm, b, w.drawCarrier(b.Time))
		}
	})
	for outcome := carried.Succeeded; all.runs >= 100 && outcome <= carried.PostconditionUnread; outcome++ {
		if all.counts[outcome.String()] == 0 {
			t.Errorf("no member had the outcome %q", outcome)
		}
	}
}

func (w *world) compareGuards(evm *runtime.Config, b *block, carrier *contracts.Carrier) {
	call := order.Call{To: guard, Value: carrier.Value(), Data: must.Get(carrier.Encode())}
	modelled := func(gas uint64) (*carriage, string) {
		run, _ := b.carry(evm.Origin, call, gas, true)
		return run, describeRecords(run.returned())
	}
	const step = 1000
	const ampleGas = 16_000_000
	gas := uint64(ampleGas)
	_, ample := modelled(gas)
	for cut := gas / 2; cut >= step; cut /= 2 {
		if _, did := modelled(gas - cut); did == ample {
			gas -= cut
		}
	}
	if w.chance(0.1) { // The last member asks for more than there is.
		carrier.Members[len(carrier.Members)-1].Call.Gas, gas = 2*ampleGas, ampleGas
		call.Data = must.Get(carrier.Encode())
	}
	run, did := modelled(gas)
	price := word(b.market.price)
	evm.State.SetState(exchange, common.BigToHash(big.NewInt(positions)), price.Bytes32())
	evm.State.Finalise(params.Rules{IsEIP158: true})
	forData, _ := dataGas(call.Data)
	evm.Time, evm.GasLimit, evm.Value = b.Time, gas-plainGas-forData, call.Value.ToBig()
	funds := evm.State.GetBalance(evm.Origin).Uint64()
	returned, left, err := runtime.Call(guard, call.Data, evm)
	require(err == nil && describeRecords(returned) == did, "with %d gas, the model gives\n%s\nand the bytecode, with the error %v,\n%s", gas, did, err, describeRecords(returned))
	require(run.gas <= left, "the model leaves %d gas, and the bytecode only %d", run.gas, left)
	paid := b.keep(run, call.Value.Uint64())
	require(funds-paid == evm.State.GetBalance(evm.Origin).Uint64(), "the model pays %d wei, and the bytecode does not", paid)
	for i, position := range b.market.positions {
		require(evm.State.GetState(exchange, common.BigToHash(big.NewInt(int64(i)))).Big().Int64() == position, "position %d differs", i)
	}
	for _, s := range run.served {
		w.counts[s.Outcome.String()]++
	}
}

// describeRecords leaves out their gas.
func describeRecords(returned []byte) string {
	var text bytes.Buffer
	for _, r := range must.Get(contracts.ReportsOfCall(returned)) {
		fmt.Fprintf(&text, "%s %d %x %x\n", carried.Outcome(r.Outcome), r.Index, r.Mark, r.Data)
	}
	return text.String()
}
