package follow

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestABlockOfCarriersIsCutByItsMembers(t *testing.T) {
	carriers := slices.Repeat([]wire.Receipt{{Members: make([]wire.MemberReceipt, PartSize)}}, 3*partStretch)
	if parts := inParts([]wire.Block{{Receipts: carriers}}, PartSize); len(parts) != 3 || parts[2].Skipped != 2*partStretch {
		t.Fatalf("it has %d parts", len(parts))
	}
}

func TestABlocksDigestCoversItsMembersOutcomes(t *testing.T) {
	with := func(outcome contracts.Outcome) []wire.Receipt {
		return []wire.Receipt{{Members: []wire.MemberReceipt{{Record: order.Record{Outcome: outcome}}}}}
	}
	if digest(with(contracts.Succeeded)) == digest(with(contracts.ConditionFalse)) {
		t.Fatal("a second endpoint would confirm an outcome that it has not shown")
	}
}
