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
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A run shows how much gas a call used, unless the least charge for its data hides that.

// ballast is an access list of addresses that nothing touches. A call with much data is charged a floor, whatever it does below that.
// The list's price lifts a run off the floor, and the run is given that much more gas, so that the contract sees no difference.
type ballast struct {
	addresses uint64
	// gas is the run's limit. floor is more than any chain's floor for the data, with some slack.
	gas, floor uint64
}

// capLasts is how long a node is believed to refuse runs over the cap.
const capLasts = time.Minute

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
	if s.Capped { // Ballast would have to come out of the call's own gas, and hide work that needs it all.
		return b
	}
	b.addresses = (b.floor-charged)/params.TxAccessListAddressGas + 1
	b.gas += b.price()
	if s.Ample {
		b.gas += b.price() // Amsterdam charges nearly twice the price.
	}
	return b
}

// refusedOverCap reports whether a run that was over the cap may not have been made for that.
func refusedOverCap(q *chain.Query, a *chain.Answer) bool {
	if !isSimulation(q) || q.Series.Capped || len(q.Series.Calls) == 0 || ballastFor(&q.Series.Calls[0], q.Series).gas <= max(gasCap(q.Series), q.Series.Calls[0].Gas) {
		return false
	}
	return a.Limit == chain.BadSeries || len(a.Runs) > 0 && (a.Runs[0] == chain.Run{Floored: true} || a.Runs[0] == chain.Run{GasUsed: q.Series.Calls[0].Gas})
}

// queryAtAnyCap is queryWithLens, but makes the runs again within the cap if the node may have refused one for being over it.
func (c *Client) queryAtAnyCap(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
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
	answers, err := c.queryWithLens(ctx, e, at, queries, canaries)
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
	r.call(&call)
	if b.addresses == 0 {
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
	blocks := result.GetArray()
	d.require(len(blocks) == len(s.Calls)+1)
	if d.err != nil {
		return nil
	}
	d.echo(blocks[0].Get("calls", "0"), s)
	for i, block := range blocks[1:] {
		call := block.Get("calls", "0")
		runs = append(runs, runOf(&s.Calls[i], s, d.uint64(call.Get("status")) == 1, d.uint64(call.Get("gasUsed"))))
	}
	return runs
}

// neededGas is what a node must give a call for a series to count. An ample run needs its ballast's on top.
func neededGas(s *chain.Series) uint64 {
	if s.Ample && s.AllGas != 0 {
		return max(s.AllGas, ballastFor(&s.Calls[0], s).gas)
	}
	return s.AllGas
}

// echo requires the call of termsEcho to have found what the series asked for. A node cuts a call's gas to its own cap in silence.
func (d *decoder) echo(call *fastjson.Value, s *chain.Series) {
	returned, used := d.bytes(call.Get("returnData")), d.uint64(call.Get("gasUsed"))
	if d.require(len(returned) == 2*common.HashLength); d.err != nil {
		return
	}
	given := new(uint256.Int).SetBytes(returned[common.HashLength:]).Uint64() + used
	// From Glamsterdam on, no call sees the gas that it has over the chain's own cap.
	atChainsCap := given >= params.MaxTxGas && given < params.MaxTxGas+params.TxGas
	switch {
	case s.BaseFee != 0 && common.Hash(returned) == common.Hash{}:
		d.err = errNoBaseFee
	case given < neededGas(s) && !atChainsCap:
		d.err = errGasCut
	}
}
