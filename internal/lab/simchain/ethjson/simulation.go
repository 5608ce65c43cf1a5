package ethjson

import (
	"errors"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"
)

// SimulatedBlock is one block of an eth_simulateV1.
type SimulatedBlock struct {
	// Number and Time are zero unless they are overridden.
	Number, Time hexutil.Uint64
	Calls        []*Message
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
