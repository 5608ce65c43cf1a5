package ledger_test

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestWhatTheGuardRefundsIsNotSpent(t *testing.T) {
	const value, fee = 1000, 7
	feed := order.Feed{Source: "prices", ID: "ETH"}
	pays := func(s *order.Spec) { s.Call.Value, s.Append = uint256.Int{value}, &feed }
	runGuarded(t, func(r *guardRig) {
		keys := []string{"runs", "skipped", "reverts"}
		for _, key := range keys {
			r.accept(spec(key, pays))
		}
		m, specs := r.manifest(laneA, guardA, keys...)
		m.Supplies = []order.Supply{{Feed: feed, Data: []byte{1}, Update: &order.Update{Call: order.Call{Value: uint256.Int{fee}}}}}
		r.refuses(r.offerCarrier(laneA, m, specs).Refusal, nil)
		r.fates(outcomes{"skipped": contracts.ConditionFalse, "reverts": contracts.Reverted})
		const funds = 1 << 60
		before := &wire.Balances{At: r.Chain(1).Cursor, Accounts: []wire.Account{{Signer: laneA.Signer, Balance: uint256.Int{funds}}}}
		r.observe(wire.Observation{Balances: before})
		r.include(laneA)
		for range 2 { // An older reading comes after the block.
			if left := r.lane(laneA).Balance.Uint64(); funds-left != r.Chain(1).Spent.Uint64()+value+fee {
				r.Errorf("its balance is down by %d", funds-left)
			}
			r.observe(wire.Observation{Balances: before})
		}
		if spent := r.Pace(laneA).Spent[0]; spent.Value != value+fee || spent.Transactions != 1 {
			r.Fatalf("it has spent %+v", spent)
		}
	})
}
