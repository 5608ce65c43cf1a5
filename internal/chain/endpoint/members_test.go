package endpoint

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestEndpointsMustAgreeOnEachMembersOutcome(t *testing.T) {
	with := func(outcome contracts.Outcome) *wire.Block {
		return &wire.Block{Receipts: []wire.Receipt{{Members: []wire.MemberReceipt{{Record: order.Record{Outcome: outcome}}}}}}
	}
	if compareBlocks(with(contracts.Succeeded), with(contracts.Succeeded)) != same || compareBlocks(with(contracts.Succeeded), with(contracts.Reverted)) != contradictory {
		t.Fatal("blocks are not compared by their members")
	}
}
