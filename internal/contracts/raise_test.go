package contracts_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTheGuardRaisesALimitByExactlyWhatThoseAheadHaveSpared(t *testing.T) {
	onEachNode(t, func(r *rig) {
		using := func(uses uint64, m contracts.Member) contracts.Member { m.Uses = uses; return m }
		late, unmet, undone, needy := r.member(r.call("idle")), r.member(r.call("idle")), r.member(r.call("idle")), r.member(r.call("idle"))
		late.Until, late.Needs, needy.Needs = 1, 1, 2|4
		unmet.Conditions, undone.Postconditions = r.cellIs(0, contracts.Greater, 0), r.cellIs(0, contracts.Greater, 0)
		dry := r.member(r.call("spew", 250_000)) // It uses most of its limit.
		c := carrierOf(
			r.member(r.call("logGas")), using(100_000, late), using(20_000, unmet), using(3_000, undone), using(400, r.member(r.call("fail", 0, 0))), using(50, needy),
			using(500_000, r.member(r.call("idle"))), using(1, r.member(r.call("trade", 1, 1))), using(7, dry), r.member(r.call("logGas")),
		)
		for _, m := range r.bothWays(r.call("logGas")) {
			m.Raisable = true
			c.Members = append(c.Members, m)
		}
		c.Raise, c.Updates = 6, []contracts.Update{{Call: r.call("idle"), Uses: 70_000}, {Call: r.call("trade", 2, 0), Uses: 200_000}, {Call: r.call("fail", 2, 0), Uses: 9_000}}
		all, _ := r.carry(c, ample)
		reports := must.Get(c.MemberReports(all))
		want := uint64(6+70_000+200_000+9_000+100_000+20_000+3_000+400+50+500_000+7) - reports[6].GasUsed
		for _, report := range all {
			if report.Mark == nil && report.Outcome == ran {
				want -= report.GasUsed
			}
		}
		got := func(place int) uint64 { return new(big.Int).SetBytes(reports[place].Logs[0].Data).Uint64() }
		if stated, raised, framed := got(9)-got(0), got(10)-got(0), got(11)-got(0); stated != 0 || raised != want || framed != want {
			r.Errorf("a stated limit is raised by %d, and the others by %d and %d, want %d", stated, raised, framed, want)
		}
	})
}

func TestAMemberThatCannotHaveItsRaiseIsNotReached(t *testing.T) {
	onEachNode(t, func(r *rig) {
		for _, uses := range []uint64{ample, 1<<31 - 1} {
			late := r.member(r.call("idle"))
			late.Until, late.Uses = 1, uses
			for _, m := range r.bothWays(r.call("trade", 1, 1)) {
				m.Raisable = true
				const skipped = contracts.TimePassed
				r.expect(carrierOf(late, late, late, r.member(r.call("idle")), m), skipped, skipped, skipped, ran, notReached)
			}
		}
	})
}

func TestEachGuardRefusesTheOthersCarriersAndTheFirstTakesAnOpener(t *testing.T) {
	onEachNode(t, func(r *rig) {
		c := carrierOf(r.member(r.call("trade", 1, 1)))
		allowed := func(layout contracts.Layout) bool {
			c.Layout = layout
			return r.allowed(keeper, must.Get(c.Encode()))
		}
		if allowed(contracts.First) {
			r.Error("the second guard takes a carrier of the first")
		}
		r.guard = r.send(stranger, nil, 0, ample, contracts.First.DeployGuard(owner.address, []common.Address{keeper.address})).ContractAddress
		if allowed(contracts.Second) {
			r.Error("the first guard takes a carrier of the second")
		}
		c.Layout = contracts.FirstOpened
		if simulated := must.Get(r.simulate(c, ample)); len(simulated) != 1 {
			r.Errorf("the simulation has the reports %+v", simulated)
		}
		if logs := r.expect(c, ran)[0].Logs; len(logs) != 1 || r.cell(1) != 1 {
			r.Errorf("the member has the logs %+v", logs)
		}
	})
}
