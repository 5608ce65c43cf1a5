package ethrpc

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// members returns the records in a carrier's receipt. It goes by their form, since no file need name the guard any more.
// The ledger reads them only for a transaction that it knows to be a carrier, and refuses the block if any is missing.
func (d *decoder) members(receipt *fastjson.Value, keeper common.Address) (members []wire.MemberReceipt, updates []wire.UpdateReceipt) {
	isRecord := func(log *fastjson.Value) bool {
		return len(log.GetArray("topics")) == 0 && bytes.EqualFold(log.GetStringBytes("address"), receipt.GetStringBytes("to"))
	}
	if !slices.ContainsFunc(receipt.GetArray("logs"), isRecord) {
		return nil, nil
	}
	var logs []*types.Log
	for place, log := range d.logs(receipt) {
		logs = append(logs, &types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data, Index: uint(place)})
	}
	reports, err := contracts.ReportsOfLogs(d.address(receipt.Get("to")), keeper, logs)
	if err != nil {
		return nil, nil
	}
	for _, report := range reports {
		if report.Mark != nil {
			members = append(members, memberReceipt(&report))
		} else {
			updates = append(updates, wire.UpdateReceipt{Place: report.Index, Succeeded: report.Outcome == contracts.Succeeded, GasUsed: report.GasUsed})
		}
	}
	return members, updates
}

func memberReceipt(report *contracts.Report) wire.MemberReceipt {
	m := wire.MemberReceipt{
		Mark: order.Mark(*report.Mark), GasUsed: report.GasUsed, Data: string(report.Data),
		Record: order.Record{Outcome: report.Outcome, Condition: report.Index, Logs: len(report.Logs)},
	}
	if len(report.Logs) > 0 {
		m.Record.FirstLog = int(report.Logs[0].Index)
	}
	if o := report.Outcome; o == contracts.Reverted || o == contracts.ConditionUnread || o == contracts.PostconditionUnread {
		m.Revert = (&refusal{message: "execution reverted", data: hexutil.Encode(report.Data)}).reason()
	}
	return m
}
