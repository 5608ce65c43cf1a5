package ethrpc

import (
	"bytes"
	"encoding/binary"
	"slices"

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

// ballastShare is the part of a block that ballast may take, since a run with all of the block has that much less left.
const ballastShare = 16

func ballastFor(call *chain.Query, s *chain.Series) ballast {
	b, size, zeros := ballast{gas: call.Gas}, uint64(len(call.Call.Data)), uint64(bytes.Count(call.Call.Data, []byte{0}))
	if size == 0 {
		return b
	}
	// Amsterdam has the dearest bytes in its floor, and the lowest base.
	b.floor = (params.TxGas + params.TxCostFloorPerToken7976*params.TxTokenPerNonZeroByte*size) / 50 * 51
	charged := params.TxBaseCost2780 + params.TxDataZeroGas*zeros + params.TxDataNonZeroGasEIP2028*(size-zeros)
	if b.addresses = (b.floor-charged)/params.TxAccessListAddressGas + 1; b.price() > s.BlockGas/ballastShare {
		b.addresses = 0
	}
	b.gas = max(call.Gas, min(call.Gas+b.price(), s.BlockGas, params.MaxTxGas))
	return b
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

// go-ethereum and reth run a call with all the gas that an estimate allows, and search from what it used. So two estimates that
// allow different gas are equal only if the call did the same with each. Other nodes look for the least gas that does not revert,
// and their estimates show nothing. The two probes tell which kind a node is: they are creation code that reverts alike when gas
// is short, and differs only in how much memory it touches when gas is plentiful.
var workProbes = []*chain.Query{workProbe(0x01), workProbe(0x10)}

func workProbe(memory byte) *chain.Query {
	const gas = 1_000_000
	code := slices.Concat(common.FromHex("620186a05a11600d57600080fd5b"+"62061a805a1161"), []byte{memory}, common.FromHex("01025100"))
	return &chain.Query{Kind: chain.Estimate, From: keyless, Call: order.Call{Data: code}, Gas: gas}
}

func isEstimatedRun(q *chain.Query) bool { return q.Kind == chain.Simulate && q.Series.Estimated }

// doubtEstimates takes back the estimated runs among some answers, unless the probes' answers show that they can be believed.
func doubtEstimates(queries []*chain.Query, answers, probes []chain.Answer) {
	doubt := chain.Answer{Limit: chain.NoMethod, Detail: "its estimates do not show how much work a call does"}
	switch {
	case probes[0].Status == chain.Answered && probes[1].Status == chain.Answered && probes[0].Number != probes[1].Number:
		return
	case probes[0].Status != chain.Answered || probes[1].Status != chain.Answered:
		doubt = chain.Answer{Limit: chain.BadSeries, Detail: "it gave no estimate for a test: " + probes[0].Detail + probes[1].Detail}
	}
	for i, q := range queries {
		if isEstimatedRun(q) && answers[i].Status == chain.Answered {
			answers[i] = doubt
		}
	}
}
