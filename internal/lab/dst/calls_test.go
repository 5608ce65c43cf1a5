package dst

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// callFaults make a sound call fail, or seem to, in one place only.
type callFaults struct {
	// gasCapped nodes give a call too little gas, and feeCapped refuses every send for its own cap.
	gasCapped bool
	feeCapped *node
	// overCap has the slots whose call that node has refused.
	overCap []order.Slot
	// unreadable nodes refuse to run any trade.
	unreadable bool
	// refusesCode means that a trade reverts for a sender that has code, as each has in a sift.
	refusesCode bool
	// rehearsalTime is what a node takes for each trade in a sift.
	rehearsalTime time.Duration
	source        source
}

var verdictFaults = []fault{
	sourceFault,
	{"address without rights", 2, onChain(func(w *world, c *modelChain) {
		var denied, none [keyRoom]bool
		denied[w.rand.IntN(w.keys)] = w.keys > 1
		change(w, &c.denied, denied, none)
	})},
	{"every node lags", 2, onChain(func(w *world, c *modelChain) {
		lag, span := c.BlockTime+w.upTo(3*c.BlockTime), w.outage()
		for _, n := range c.nodes {
			n.lag = lag
			w.after(span, func() { n.lag = 0 })
		}
	})},
	{"node's cap on gas", 1, onChain(func(w *world, c *modelChain) { change(w, &c.gasCapped, true, false) })},
	{"node's cap on fees", 1, onChain(func(w *world, c *modelChain) { change(w, &c.feeCapped, c.anyNode(), nil) })},
}

// sendTo is node.send, unless the node's own cap refuses.
func (c *modelChain) sendTo(n *node, id order.LaneID, raws [][]byte) chain.Sent {
	c.requireNoLeak(id, raws)
	if n != c.feeCapped {
		return n.send(id.Signer, raws)
	}
	for _, raw := range raws {
		var tx types.Transaction // The chain's own decoding would count it as seen.
		must.Succeed(tx.UnmarshalBinary(raw))
		if slot := (order.Slot{Lane: id, Nonce: order.Nonce(tx.Nonce())}); *tx.To() != id.Signer && !slices.Contains(c.overCap, slot) {
			c.overCap = append(c.overCap, slot)
		}
	}
	sent := n.send(id.Signer, nil)
	sent.Classes = slices.Repeat([]chain.Class{chain.NodeLimit}, len(raws))
	return sent
}

// completeCalls completes the answers that a lane gets with what only lanes ask.
func (h *heldLane) completeCalls(answers []chain.Answer, at order.BlockRef, queries []chain.Query) []chain.Answer {
	if h.failsChecks {
		return make([]chain.Answer, len(queries))
	}
	b := h.chain.blocks[at.Hash]
	for i := range queries {
		q := &queries[i]
		trades := q.Kind != chain.Codeless && q.Call.To == exchange && q.Call.Data[0] >= trade
		switch {
		case answers[i].Status == chain.Unknown:
		case q.Kind == chain.SlotPrice:
			answers[i].Number.SetUint64(params.SstoreSetGas)
		case q.Kind == chain.Simulate:
			answers[i].Runs = h.chain.simulate(b, q.Series)
		case trades && h.chain.unreadable:
			answers[i] = chain.Answer{Detail: "contract not allowed"}
		case trades && h.chain.gasCapped:
			answers[i] = chain.Answer{Detail: "out of gas", Limit: chain.OutOfGas}
		case trades && b.denies(q.From):
			h.w.counts["calls denied"]++
			answers[i] = chain.Answer{Status: chain.Reverted, Detail: "not a keeper", Agreed: answers[i].Agreed}
		}
	}
	return answers
}

func (c *modelChain) simulate(b *block, series *chain.Series) (runs []chain.Run) {
	for _, q := range series.Calls {
		if q.Call.To == guard {
			run, used := b.carry(q.From, q.Call, q.Gas, false)
			runs = append(runs, chain.Run{Succeeded: !run.reverted, GasUsed: used})
			continue
		}
		_, ok := b.market.execute(q.Call, q.Gas, false)
		runs = append(runs, chain.Run{Succeeded: ok && !b.denies(q.From), GasUsed: min(tradeGas, q.Gas)})
	}
	return runs
}

// ownFailure reports whether a failure is the order's own, beyond what justified asks. A failed check
// must be of a block that was no older than the head when the order came.
func (k *checker) ownFailure(r *record, came time.Duration) bool {
	o := r.order()
	if reason := o.Failure.Reason; reason != order.PreconditionFailed && reason != order.SimulationReverted || o.HasSlot() || o.Spec.MinBlock != 0 {
		return true
	}
	c := k.w.chain(o.Spec.ChainID)
	// Stores that are behind alike date the order too early. The second allowed for a chain's clock makes up
	// for as much, since the model's is exact.
	came -= max(k.w.majorityBehind()-time.Second, 0)
	overtaken := slices.ContainsFunc(c.atHeight[r.ruledAt+1], func(b *block) bool { return b.minedAt < came })
	return slices.ContainsFunc(c.atHeight[r.ruledAt], func(b *block) bool {
		return !b.market.permits(c.asChecked(o.Spec)) && (!overtaken || b.minedAt >= came)
	})
}
