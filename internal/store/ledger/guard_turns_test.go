package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestNoCarrierIsJournaledBeforeVersion6(t *testing.T) {
	r := newGuardRig(newRig(t, 5, false))
	r.accept(spec("a"))
	m, specs := r.manifest(laneA, guardA, "a")
	m.Members[0].Tickets.Own.Number = 1
	r.refuses(r.offerCarrier(laneA, m, specs).Refusal, ledger.ErrOrder)
}

func TestAMemberIsHeldToItsOrdersTerms(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(
			spec("gas", func(s *order.Spec) { s.GasLimit = 5000 }),
			spec("fee", func(s *order.Spec) { s.MaxFee.SetUint64(99) }),
			spec("undone", func(s *order.Spec) { s.Postconditions = []order.Condition{{Probe: price, Op: order.Eq}} }),
		)
		r.refuses(r.try(laneA, guardA, "gas", "undone"), ledger.ErrCall) // Only one that rides alone may have less.
		m, specs := r.manifest(laneA, guardA, "gas")
		m.Members[0].Gas = 5001
		r.refuses(r.offerCarrier(laneA, m, specs).Refusal, ledger.ErrCall)
		r.refuses(r.try(laneA, guardA, "fee"), ledger.ErrFees)
		r.refuses(r.try(laneA, noGuard, "undone"), ledger.ErrOrder)
	})
}

func TestAMemberMustNameTheTicketsThatItsOrderHas(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("{t}entry"), spec("{t}exit", after("{t}entry"), oco, acceptedGuarded))
		r.fates(outcomes{"{t}exit": contracts.ConditionFalse})
		for _, key := range []string{"{t}entry", "{t}exit"} {
			r.carry(laneA, key)
			r.include(laneA)
		}
		for which := range 3 {
			m, specs := r.manifest(laneA, guardA, "{t}exit")
			named := &m.Members[0].Tickets
			*[]*order.Ticket{&named.Own, &named.Set, &named.Prerequisite}[which] = r.lane(laneA).NextTicket
			r.refuses(r.offerCarrier(laneA, m, specs).Refusal, ledger.ErrTicket)
		}
	})
}

func TestAnExclusiveMemberFollowsOnlyAnAgreedSuccessInTurnOnItsGuard(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("{t}a", exclusive), spec("{t}b", exclusive), spec("{t}c", exclusive))
		r.carry(laneA, "{t}a")
		b := r.block(firstBlock+1, r.grow(func(txs []signedTx) signedTx { return txs[0] }, laneA)...)
		r.showAlone(b, b.Digest)
		r.refuses(r.try(laneB, guardA, "{t}b"), ledger.ErrGroup)
		r.agree(b)
		r.finalize()
		r.carry(laneB, "{t}b")
		r.fates(outcomes{"{t}b": contracts.ConditionFalse})
		r.include(laneB)
		r.fates(nil)
		r.accept(spec("{t}b", revisedOnce))
		r.carry(laneB, "{t}b")
		r.include(laneB)
		r.refuses(r.try(laneA, guardA, "{t}c"), ledger.ErrGroup)

		r.accept(spec("{u}plain", exclusive), spec("{u}guarded", exclusive))
		r.refuses(r.try(laneA, noGuard, "{u}plain"), nil)
		r.include(laneA)
		r.refuses(r.try(laneA, guardA, "{u}guarded"), ledger.ErrGroup)
		r.finalize()
		r.carry(laneB, "{u}guarded", "{t}c")
	})
}

func TestAKeyAdoptsNothingWhileACarrierCanRunIt(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		r.do(ledger.Op{Stuck: []order.ID{r.At(r.carry(laneB, "a")).ID}})
		hash := r.ranOutside(spec("a"))
		r.finalize()
		r.adopt("a", hash, "may still run")
	})
}

func TestNoMemberFailsDuringARecovery(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		slot := r.carry(laneA, "a")
		r.restore()
		r.cancel("a", wire.MayExecute)
		r.refuses(r.replace(slot, order.Noop), nil)
		r.include(laneA)
		r.finalize()
		r.expect("a", order.Waiting, order.Cancelled) // The lost history may have carried it again.
		r.fenceAndResume()
		r.expect("a", order.Failed, order.Cancelled)
	})
}
