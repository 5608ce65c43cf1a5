package ethrpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A run shows how much gas a call used. Two things can hide that: the least charge for its data, and a node without eth_simulateV1.

// ballast is an access list of addresses that nothing touches. A call with much data is charged a floor, whatever it does below that.
// The list's price lifts a run off the floor, and the run is given that much more gas, so that the contract sees no difference.
type ballast struct {
	addresses uint64
	// gas is the run's limit. floor is more than any chain's floor for the data, with an estimate's slack.
	gas, floor uint64
}

const (
	// ballastShare is the part of the most gas for a call that ballast may take from a capped run, which has so much less left.
	ballastShare = 32
	// capLasts is how long a node is believed to refuse runs over the cap.
	capLasts = time.Minute
)

// gasCap is the most that a transaction may have. Nodes hold estimates to it, and most do not hold simulations to it.
func gasCap(s *chain.Series) uint64 { return min(s.BlockGas, params.MaxTxGas) }

func ballastFor(call *chain.Query, s *chain.Series) ballast {
	b, size, zeros := ballast{gas: call.Gas}, uint64(len(call.Call.Data)), uint64(bytes.Count(call.Call.Data, []byte{0}))
	if size == 0 {
		return b
	}
	// Amsterdam has the dearest bytes in its floor, and the lowest base.
	b.floor = (params.TxGas + params.TxCostFloorPerToken7976*params.TxTokenPerNonZeroByte*size) / 50 * 51
	charged := params.TxBaseCost2780 + params.TxDataZeroGas*zeros + params.TxDataNonZeroGasEIP2028*(size-zeros)
	if b.addresses = (b.floor-charged)/params.TxAccessListAddressGas + 1; !s.Capped && !s.Estimated {
		if b.gas += b.price(); s.Ample {
			b.gas += b.price() // Amsterdam charges nearly twice the price.
		}
		return b
	}
	if b.price() > gasCap(s)/ballastShare {
		b.addresses = 0
	}
	b.gas = max(call.Gas, min(call.Gas+b.price(), gasCap(s)))
	return b
}

// refusedOverCap reports whether a run that was over the cap may not have been made for that.
func refusedOverCap(q *chain.Query, a *chain.Answer) bool {
	if !isSimulation(q) || q.Series.Capped || len(q.Series.Calls) == 0 || ballastFor(&q.Series.Calls[0], q.Series).gas <= max(gasCap(q.Series), q.Series.Calls[0].Gas) {
		return false
	}
	return a.Limit == chain.BadSeries || len(a.Runs) > 0 && (a.Runs[0] == chain.Run{Floored: true} || a.Runs[0] == chain.Run{GasUsed: q.Series.Calls[0].Gas})
}

// queryAtAnyCap is queryWithBaseFee, but makes the runs again within the cap if the node may have refused one for being over it.
func (c *Client) queryAtAnyCap(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, watched bool) ([]chain.Answer, error) {
	capped := func(q *chain.Query) *chain.Query {
		if isSimulation(q) {
			q = new(*q)
			q.Series = new(*q.Series)
			q.Series.Capped = true
		}
		return q
	}
	if until := e.cappedUntil.Load(); until != nil && time.Now().Before(*until) {
		queries = slices.Clone(queries)
		for i, q := range queries {
			queries[i] = capped(q)
		}
	}
	answers, err := c.queryWithBaseFee(ctx, e, at, queries, canaries, watched)
	var runs []*chain.Query
	var places []int
	for i, q := range queries {
		// A call's ample run is followed by its run with less. The two must have the same ballast.
		if refusedOverCap(q, &answers[i]) || slices.Contains(places, i-1) && isSimulation(q) && !q.Series.Ample {
			runs, places = append(runs, capped(q)), append(places, i)
		}
	}
	if len(runs) == 0 {
		return answers, err
	}
	again, failure := c.query(ctx, e, at, runs, canaries)
	for k, i := range places {
		// On a distant endpoint the check ends before the second answer, which must not keep the next from being capped.
		if refusedOverCap(queries[i], &answers[i]) && (ctx.Err() != nil || len(again[k].Runs) > 0 && again[k].Runs[0].Succeeded) {
			e.cappedUntil.Store(new(time.Now().Add(capLasts)))
		}
		answers[i] = again[k]
	}
	return answers, cmp.Or(err, failure)
}

// price is the least that any chain charges for it.
func (b ballast) price() uint64 { return b.addresses * params.TxAccessListAddressGas }

// weighted writes a series' call with its ballast.
func (r *request) weighted(call chain.Query, s *chain.Series) *request {
	b := ballastFor(&call, s)
	call.Gas = b.gas
	if r.call(&call); b.addresses == 0 {
		return r
	}
	r.buf = bytes.TrimSuffix(r.buf, []byte("}"))
	r.text(`,"accessList":[`)
	for i := range b.addresses {
		if i > 0 {
			r.text(",")
		}
		address := keyless
		binary.BigEndian.PutUint64(address[:], i)
		r.text(`{"address":`).hex(address[:]).text(`,"storageKeys":[]}`)
	}
	return r.text("]}")
}

// runOf takes the ballast off the gas that a series' call used.
func runOf(call *chain.Query, s *chain.Series, succeeded bool, used uint64) chain.Run {
	b := ballastFor(call, s)
	if used == b.gas {
		return chain.Run{Succeeded: succeeded, GasUsed: call.Gas}
	}
	return chain.Run{Succeeded: succeeded, GasUsed: used - min(used, b.price()), Floored: used < b.floor}
}

func (d *decoder) runs(result *fastjson.Value, s *chain.Series) (runs []chain.Run) {
	if s.Estimated {
		return []chain.Run{runOf(&s.Calls[0], s, true, d.uint64(result))}
	}
	blocks := result.GetArray()
	blocks = blocks[min(1, len(blocks)):]
	if d.require(len(blocks) == len(s.Calls)); d.err != nil {
		return nil
	}
	for i, block := range blocks {
		call := block.Get("calls", "0")
		runs = append(runs, runOf(&s.Calls[i], s, d.uint64(call.Get("status")) == 1, d.uint64(call.Get("gasUsed"))))
	}
	return runs
}

// estimatedRun estimates a series' call in the block in which eth_simulateV1 would run it.
func (r *request) estimatedRun(s *chain.Series, at order.BlockRef, byNumber bool) {
	r.method("eth_estimateGas").weighted(s.Calls[0], s).block(at, byNumber)
	r.text(`,{},{"number":`).quantity(at.Number + 2).text(`,"time":`).quantity(s.Start + 1).text("}")
}

// go-ethereum and reth run a call with all the gas that an estimate allows, and search from what it used. So two estimates that
// allow different gas are equal only if the call did the same with each. Other nodes look for the least gas that does not revert, or
// ignore the block's overrides, and their estimates show nothing. Two probes tell which kind a node is: they are creation code that
// reverts alike when gas is short, and differs only in how much memory it touches when gas is plentiful and the block is the coming one.
func workProbes(s *chain.Series, at order.BlockRef) (probes []*chain.Query) {
	const gas = 1_000_000
	for _, memory := range []byte{0x01, 0x10} {
		call := chain.Query{From: keyless, Call: order.Call{To: chain.Creation, Data: workProbe(at.Number+2, s.Start+1, memory)}, Gas: gas}
		probes = append(probes, &chain.Query{Kind: chain.Simulate, Series: &chain.Series{Calls: []chain.Query{call}, Start: s.Start, Estimated: true}})
	}
	return probes
}

func workProbe(number, seconds uint64, memory byte) []byte {
	code := common.FromHex("620186a05a11600d57600080fd5b" + "62061a805a11")
	code = binary.BigEndian.AppendUint64(append(code, common.FromHex("4367")...), number)
	code = binary.BigEndian.AppendUint64(append(code, common.FromHex("14164267")...), seconds)
	return slices.Concat(code, common.FromHex("141661"), []byte{memory}, common.FromHex("01025100"))
}

func isEstimatedRun(q *chain.Query) bool { return q.Kind == chain.Simulate && q.Series.Estimated }

// doubtEstimates takes back the estimated runs among some answers, unless the probes' answers show that they can be believed.
func doubtEstimates(queries []*chain.Query, answers, probes []chain.Answer) {
	doubt := chain.Answer{Limit: chain.NoMethod, Detail: "its estimates do not show how much work a call does in a coming block"}
	switch a, b := &probes[0], &probes[1]; {
	case a.Status != chain.Answered || b.Status != chain.Answered:
		doubt = chain.Answer{Limit: chain.BadSeries, Detail: "it gave no estimate for a test: " + cmp.Or(a.Detail, b.Detail)}
	case a.Runs[0].Succeeded && a.Runs[0].GasUsed != b.Runs[0].GasUsed && b.Runs[0].Succeeded:
		return
	}
	for i, q := range queries {
		if isEstimatedRun(q) && answers[i].Status == chain.Answered {
			answers[i] = doubt
		}
	}
}
