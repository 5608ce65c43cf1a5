package ethrpc

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOnlyTheGuardsOwnLogsTellOfMembers(t *testing.T) {
	guard, venue := common.Address{0xab}, common.Address{0xcd}
	record := func(by common.Address, outcome contracts.Outcome, mark order.Mark, data string) string {
		return fmt.Sprintf(`{"address":"%#x","topics":[],"logIndex":"0x9","data":"0x%02x00%08x%04x%x%x"}`, by, uint8(outcome), 700, len(mark)+len(data), mark[:], data)
	}
	logs := []string{
		record(guard, contracts.Reverted, order.Mark{1}, "\x01\x02\x03\x04"),
		record(venue, contracts.Reverted, order.Mark{2}, ""), // The second member's call imitates a record.
		record(guard, contracts.Succeeded, order.Mark{2}, ""),
		fmt.Sprintf(`{"address":"%#x","topics":[],"logIndex":"0x9","data":"0x0183%08x0000"}`, guard, 900),
	}
	var d decoder
	got, updates := d.members(fastjson.MustParse(fmt.Sprintf(`{"to":%q,"logs":[%s]}`, guard.Hex(), strings.Join(logs, ","))), common.Address{1})
	want := []wire.MemberReceipt{
		{Mark: order.Mark{1}, Record: order.Record{Outcome: contracts.Reverted}, GasUsed: 700, Data: "\x01\x02\x03\x04", Revert: "0x01020304"},
		{Mark: order.Mark{2}, Record: order.Record{Outcome: contracts.Succeeded, FirstLog: 1, Logs: 1}, GasUsed: 700},
	}
	if d.err != nil || !slices.Equal(got, want) || !slices.Equal(updates, []wire.UpdateReceipt{{Place: 3, Succeeded: true, GasUsed: 900}}) {
		t.Fatalf("got %+v and %+v, %v", got, updates, d.err)
	}
}
