package ethrpc

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func (r *request) series(s *chain.Series, at order.BlockRef) {
	r.method("eth_simulateV1").text(`{"blockStateCalls":[`)
	for i := range s.Calls {
		if i > 0 {
			r.text(",")
		}
		// Unless it is told the number, anvil runs the first in the block that it starts from.
		r.text(`{"blockOverrides":{"number":`).quantity(at.Number + 1 + uint64(i)).text(`,"time":`).quantity(s.Start + uint64(i))
		r.text(`},"calls":[`).call(&s.Calls[i]).text("]}")
	}
	r.text("]}").pin(at.Hash)
}

// slotPricer is creation code that returns what filling an empty storage slot cost it, apart from the first access.
// A test assembles it, since the assembler would link an EVM into every node.
var slotPricer = common.FromHex("6000545060085a60016000555a90030360005260206000f3")

func (r *request) slotPrice(at order.BlockRef) {
	const gas = 1_000_000
	r.method("eth_call").text(`{"data":`).hex(slotPricer).text(`,"gas":`).quantity(gas).text("}").pin(at.Hash)
}

func (d *decoder) runs(blocks *fastjson.Value, count int) []chain.Run {
	runs := make([]chain.Run, 0, count)
	for _, block := range blocks.GetArray() {
		call := block.Get("calls", "0")
		runs = append(runs, chain.Run{Succeeded: d.uint64(call.Get("status")) == 1, GasUsed: d.uint64(call.Get("gasUsed"))})
	}
	d.require(len(runs) == count)
	return runs
}
