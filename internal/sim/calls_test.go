package sim

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// callFaults make a sound call fail, or seem to, in one place only.
type callFaults struct {
	// gasCapped nodes give a call too little gas, and feeCapped refuses every send for its own cap.
	gasCapped bool
	feeCapped *node
	// oddSigner has oddPolicy in its file.
	oddSigner *host
	oddPolicy policy.Rules
}

// serveCalls completes the answers that serve gives a lane with what only lanes ask.
func (h *heldLane) serveCalls(serve func(order.BlockRef, []chain.Query) []chain.Answer, at order.BlockRef, queries []chain.Query) []chain.Answer {
	answers, b := serve(at, queries), h.chain.blocks[at.Hash]
	for i := range queries {
		if q := &queries[i]; q.Kind == chain.Simulate && answers[i].Status == chain.Answered {
			answers[i].Runs = b.simulate(q.Series.Calls)
		}
	}
	return answers
}

func (b *block) simulate(calls []chain.Query) (runs []chain.Run) {
	for _, q := range calls {
		_, ok := b.market.execute(q.Call, q.Gas, false)
		runs = append(runs, chain.Run{Succeeded: ok, GasUsed: min(tradeGas, q.Gas)})
	}
	return runs
}
