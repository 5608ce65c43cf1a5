package ethrpc

import (
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func needsSimulateV1(q *chain.Query) bool { return isSimulation(q) || q.Kind == chain.Mendable }

// mendable runs a whole sequence in one block. As in a series, that is not the next one.
func (r *request) mendable(q *chain.Query, at order.BlockRef) {
	calls := q.Sequence()
	var gas uint64
	for i := range calls {
		gas += calls[i].Gas
	}
	r.method("eth_simulateV1").text(`{"blockStateCalls":[{"blockOverrides":{"number":`).quantity(at.Number + 1).text(`,"time":`).quantity(q.Prelude.Start)
	r.text(`},"calls":[]},{"blockOverrides":{"number":`).quantity(at.Number + 2).text(`,"time":`).quantity(q.Prelude.Start + 1)
	r.text(`,"gasLimit":`).quantity(gas).text(`},"calls":[`)
	for i := range calls {
		if i > 0 {
			r.text(",")
		}
		r.call(&calls[i])
	}
	r.text("]}]}").pin(at.Hash)
}

func (d *decoder) outcomes(result *fastjson.Value, p *chain.Prelude) (outcomes []chain.Outcome) {
	calls := result.GetArray("1", "calls")
	d.require(len(calls) == 2*len(p.Calls)+1)
	for _, call := range calls {
		o := chain.Outcome{Succeeded: d.uint64(call.Get("status")) == 1, Result: string(d.bytes(call.Get("returnData")))}
		if failure := call.Get("error"); failure != nil { // geth has the revert's data only there.
			o.Error = failure.String()
		}
		outcomes = append(outcomes, o)
	}
	return outcomes
}
