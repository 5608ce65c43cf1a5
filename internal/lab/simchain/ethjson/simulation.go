package ethjson

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"
)

// SimulatedBlock is one block of an eth_simulateV1.
type SimulatedBlock struct {
	// Number and Time are zero unless they are overridden.
	Number, Time hexutil.Uint64
	Calls        []*Message
}

// CodeOverrides reads the state overrides of eth_call. It refuses all but those of code.
func (p *Params) CodeOverrides(i int) map[common.Address][]byte {
	if !present(p.at(i)) {
		return nil
	}
	codes := map[common.Address][]byte{}
	p.at(i).GetObject().Visit(func(name []byte, account *fastjson.Value) {
		var address common.Address
		var code hexutil.Bytes
		if account.Get("code") == nil || account.GetObject().Len() > 1 {
			p.note(i, errors.New("only an account's code can be overridden"))
		}
		p.note(i, errors.Join(address.UnmarshalText(name), text(account.Get("code"), &code)))
		codes[address] = code
	})
	return codes
}

// Simulation reads the options of eth_simulateV1. It refuses every override but those of a block's number and time.
func (p *Params) Simulation(i int, chainID uint64) (blocks []SimulatedBlock) {
	for _, v := range p.at(i).GetArray("blockStateCalls") {
		var block SimulatedBlock
		if present(v.Get("stateOverrides")) {
			p.note(i, errors.New("state overrides are not supported"))
		}
		v.GetObject("blockOverrides").Visit(func(name []byte, value *fastjson.Value) {
			switch string(name) {
			case "number":
				p.note(i, text(value, &block.Number))
			case "time":
				p.note(i, text(value, &block.Time))
			default:
				p.note(i, errors.New("only a block's number and time can be overridden"))
			}
		})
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
