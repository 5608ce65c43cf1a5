package check

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A raised limit stays with its order, whose max_fee may then never cover it.
func TestRunsOfDifferentEndpointsRaiseNoMembersLimit(t *testing.T) {
	terms := &Carriage{Gas: Gas{Head: &chain.Head{GasLimit: 30_000_000}, Most: 16_000_000}, Cap: 16_000_000, Bytes: 100_000, Manifest: order.Manifest{Guard: common.Address{1}}}
	rider := must.Get(terms.Board(&wire.Item{Spec: &order.Spec{Key: "k", Call: order.Call{To: common.Address{2}, Data: []byte("call")}}}))
	tried, plan := rider.member.Call.Gas, new(Plan)
	check := plan.Carrier(terms, common.Address{3}, []*Rider{rider})
	record := (&carried.Record{Outcome: carried.Succeeded, GasUsed: 50_000, Mark: carried.Mark(rider.member.Mark)}).AppendTo(nil)
	voices := []chain.Voice{{Source: 1, Records: string(record)}, {Source: 2, Records: string(record)}, {Source: 3, Records: string(record)}}
	answers := []chain.Answer{{Status: chain.Answered, Data: record, Voices: voices[:1]}, {Status: chain.Answered, Data: record, Voices: voices[1:]}}
	if p := check.Passages(answers)[0]; !p.Untried || p.Result.Gas > tried {
		t.Errorf("after %d gas was enough, it has the limit %d, and untried is %t", tried, p.Result.Gas, p.Untried)
	}
}
