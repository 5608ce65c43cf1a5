package ethrpc

import (
	"cmp"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// rehearsal runs a series of carriers in one block, so that all see the same number and time.
func (r *request) rehearsal(s *chain.Series, at order.BlockRef, validated bool) {
	// Members may use twice their carrier's gas when apart, and the block must then still have room for a whole limit.
	const room = 3
	r.beginSeries(s, at, validated, s.Calls[0].Gas)
	r.text(",").simulatedBlock(s, at, 1, room*s.Calls[0].Gas).text(`},"calls":[`)
	for i := range s.Calls {
		if i > 0 {
			r.text(",")
		}
		r.call(&s.Calls[i])
	}
	r.text("]}]}").pin(at.Hash)
}

// rehearsed returns the records of all their members.
func (d *decoder) rehearsed(result *fastjson.Value, s *chain.Series) (records []byte) {
	calls := result.GetArray("1", "calls")
	if d.require(len(calls) == len(s.Calls)); d.err != nil {
		return nil
	}
	d.requireBaseFee(result, s)
	for i, call := range calls {
		var logs []*types.Log
		for _, log := range d.logs(call) {
			logs = append(logs, &types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
		}
		reports, err := contracts.ReportsOfLogs(s.Calls[i].Call.To, s.Calls[i].From, logs)
		records, d.err = contracts.AppendRehearsed(records, reports), cmp.Or(d.err, err)
	}
	return records
}
