package ethjson

import (
	"encoding/json"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"
)

// SimulatedBlock is one block of an eth_simulateV1.
type SimulatedBlock struct {
	// Number, Time and GasLimit are zero unless they are overridden.
	Number, Time, GasLimit hexutil.Uint64
	// BaseFee is nil unless it is overridden.
	BaseFee *hexutil.Uint64
	// State is overridden before its calls.
	State map[common.Address]Override
	Calls []*Message
}

// Override is what an eth_call is to see of an account. Each field is nil unless it was given.
type Override struct {
	Code      *hexutil.Bytes
	Balance   *hexutil.U256
	StateDiff map[common.Hash]common.Hash
}

// Overrides reads the state overrides of eth_call. It refuses all but those of code, balances and single slots.
func (p *Params) Overrides(i int) map[common.Address]Override { return p.stateOverrides(i, p.at(i)) }

func (p *Params) stateOverrides(i int, v *fastjson.Value) (overrides map[common.Address]Override) {
	if !present(v) {
		return nil
	}
	overrides = map[common.Address]Override{}
	v.GetObject().Visit(func(name []byte, account *fastjson.Value) {
		var address common.Address
		var override Override
		p.note(i, address.UnmarshalText(name))
		account.GetObject().Visit(func(field []byte, value *fastjson.Value) {
			switch string(field) {
			case "code":
				override.Code = new(hexutil.Bytes)
				p.note(i, text(value, override.Code))
			case "balance":
				override.Balance = new(hexutil.U256)
				p.note(i, text(value, override.Balance))
			case "stateDiff":
				p.note(i, json.Unmarshal(value.MarshalTo(nil), &override.StateDiff))
			default:
				p.note(i, errors.New("only an account's code, balance and stateDiff can be overridden"))
			}
		})
		overrides[address] = override
	})
	return overrides
}

// Simulation reads the options of eth_simulateV1. It refuses every override but those of Overrides, and a block's number, time, gas limit and base fee.
func (p *Params) Simulation(i int, chainID uint64) (blocks []SimulatedBlock) {
	for _, v := range p.at(i).GetArray("blockStateCalls") {
		block := p.blockOverrides(i, v.Get("blockOverrides"))
		block.State = p.stateOverrides(i, v.Get("stateOverrides"))
		calls := Params{values: v.GetArray("calls")}
		for k := range calls.values {
			block.Calls = append(block.Calls, calls.Message(k, chainID))
		}
		p.note(i, calls.err)
		blocks = append(blocks, block)
	}
	if len(blocks) == 0 {
		p.note(i, errors.New("empty input"))
	}
	return blocks
}

// BlockOverrides reads those of eth_call. The result has no calls.
func (p *Params) BlockOverrides(i int) SimulatedBlock { return p.blockOverrides(i, p.at(i)) }

func (p *Params) blockOverrides(i int, v *fastjson.Value) (block SimulatedBlock) {
	v.GetObject().Visit(func(name []byte, value *fastjson.Value) {
		switch string(name) {
		case "number":
			p.note(i, text(value, &block.Number))
		case "time":
			p.note(i, text(value, &block.Time))
		case "gasLimit":
			p.note(i, text(value, &block.GasLimit))
		case "baseFeePerGas":
			block.BaseFee = new(hexutil.Uint64)
			p.note(i, text(value, block.BaseFee))
		default:
			p.note(i, errors.New("only a block's number, time, gas limit and base fee can be overridden"))
		}
	})
	return block
}
