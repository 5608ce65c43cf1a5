package simchain

import (
	"cmp"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
)

// These are geth's limit on the blocks of an eth_simulateV1, and the seconds between them unless it is told otherwise.
const maxSimulatedBlocks, simulatedSlot = 256, 12

type simulatedBlock struct {
	Calls []simulatedCall `json:"calls"`
}

type simulatedCall struct {
	Status     hexutil.Uint64 `json:"status"`
	GasUsed    hexutil.Uint64 `json:"gasUsed"`
	ReturnData hexutil.Bytes  `json:"returnData"`
	Logs       []simulatedLog `json:"logs"`
}

type simulatedLog struct {
	Address common.Address `json:"address"`
	Topics  []common.Hash  `json:"topics"`
	Data    hexutil.Bytes  `json:"data"`
	Index   hexutil.Uint64 `json:"logIndex"`
}

// simulate answers eth_simulateV1 with its calls' results and logs, and no headers. As in geth, they share one cap on gas.
func (x *exchange) simulate(p *ethjson.Params, out []byte) ([]byte, error) {
	blocks := p.Simulation(0, x.cfg.ChainID)
	ref, state, err := x.state(p, 1)
	if err != nil {
		return nil, err
	} else if len(blocks) > maxSimulatedBlocks {
		return nil, errors.New("too many blocks")
	}
	machine := x.machines.Get().(*evm.Machine)
	defer x.retire(machine)
	machine.Begin(state, evm.Env{
		Number: ref.Number, Seconds: ref.Seconds, GasLimit: ref.GasLimit, ExtraGas: x.terms.Load().ExtraGas, Random: ref.Parent, ShowsBaseFee: true,
		HashOf: func(number uint64) common.Hash { return x.blocks.Ancestor(ref, min(number, ref.Number)) },
	})
	results, seconds, gasLeft := make([]simulatedBlock, len(blocks)), ref.Seconds, x.gasCap()
	for i, block := range blocks {
		next := cmp.Or(uint64(block.Time), seconds+simulatedSlot)
		if next <= seconds || block.Number != 0 && uint64(block.Number) != ref.Number+1+uint64(i) {
			return nil, errors.New("blocks must be consecutive, and their timestamps in order")
		}
		seconds = next
		baseFee := uint64(*cmp.Or(block.BaseFee, new(hexutil.Uint64)))
		machine.Advance(seconds, baseFee)
		for address, override := range block.State {
			applyOverride(machine, address, override)
		}
		var logIndex hexutil.Uint64
		for _, call := range block.Calls {
			msg := call.Priced(baseFee)
			msg.Nonce = machine.Nonce(msg.From)
			if msg.GasLimit > cmp.Or(uint64(block.GasLimit), ref.GasLimit) {
				return nil, errors.New("block gas limit reached")
			}
			msg.GasLimit = min(cmp.Or(msg.GasLimit, ref.GasLimit), gasLeft)
			result, logs, err := machine.Apply(msg)
			if err != nil {
				return nil, err
			}
			gasLeft -= result.UsedGas
			ran := simulatedCall{GasUsed: hexutil.Uint64(result.UsedGas), ReturnData: result.Return(), Logs: []simulatedLog{}}
			for _, log := range logs {
				ran.Logs = append(ran.Logs, simulatedLog{log.Address, append([]common.Hash{}, log.Topics...), log.Data, logIndex})
				logIndex++
			}
			if !result.Failed() {
				ran.Status = 1
			}
			results[i].Calls = append(results[i].Calls, ran)
		}
	}
	return ethjson.AppendJSON(out, results)
}
