package lane

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// declared marks an order as its leader would, whose function reverts without gas.
func (r *guardRig) declared(spec *order.Spec) *order.Spec {
	if r.sparesTrial == nil {
		r.sparesTrial = map[*order.Spec]bool{}
	}
	r.sparesTrial[spec] = true
	return spec
}

// wanting is a declared trade that reverts unless it has so much gas in hand.
func (r *guardRig) wanting(cell, gas int64) *order.Spec {
	return r.declared(r.spec(0, "accrueAndTrade", cell, 0, cellNeverSet, gas))
}

func TestOnlyTheHeadOfDeclaredMembersHasATrial(t *testing.T) {
	r, members := newGuardRig(t), 0
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if r.answer(q, a); q.Carrier {
			members += len(must.Get(guards.DecodeCarrier(q.Call.Data)).Members)
		}
	}
	var specs []*order.Spec
	for i := range int64(40) {
		specs = append(specs, with(r.wanting(100+i, 0), payingAtMost(params.Ether*uint64(i%10/9))))
	}
	if signed := r.carry(specs...); len(signed) != len(specs) || r.carried != 2 || members != len(specs)+1 {
		t.Errorf("it signed %d, after %d runs of %d members in all", len(signed), r.carried, members)
	}
}

func TestADeclaredMembersRevertIsNotItsOwnThoughNoneRanAhead(t *testing.T) {
	r := newGuardRig(t)
	untrue := with(r.wanting(101, 0), func(s *order.Spec) { s.Preconditions = []order.Condition{r.cellIs(7)} })
	r.expectSigned(r.carry(r.declared(r.spec(0, "fail", 100, 0)), untrue, r.wanting(102, 1_500_000)))
	if r.verdicts[1].InCompany || r.verdicts[2].InCompany || !r.verdicts[3].InCompany {
		t.Errorf("the verdicts are %+v", r.verdicts)
	}
}

func TestADeclaredMemberThatComesToTheHeadHasAMargin(t *testing.T) {
	r := newGuardRig(t)
	r.setCell(r.evm, 0, 850_000/55)
	r.expectSigned(r.carry(r.spec(0, "fail", 100, 0), r.declared(r.spec(0, "accrueAndTrade", 101, 1, cellNeverSet, 0))), 2)
	if m := r.signed[0].Manifest.Members[0]; m.Gas < 2*m.Uses || m.Gas-m.Raise != 1_000_000 {
		t.Errorf("it signed %+v", m)
	}
}

func TestADeclaredMemberWithATightMaxFeeGetsItsLeastLimit(t *testing.T) {
	r := newGuardRig(t)
	specs := []*order.Spec{r.trade(), with(r.wanting(100, 0), payingAtMost(params.Ether/10_000))}
	if r.expectSigned(r.carry(specs...), 1); r.verdicts[2].Gas == 0 || r.verdicts[2].Gas > 200_000 {
		t.Errorf("its verdict is %+v", r.verdicts[2])
	}
}

// queued is what a leader knows of an order.
type queued struct {
	spec     *order.Spec
	cell     int64
	doomed   bool
	gas      uint64
	setBacks int
}

// drawMixed returns orders for markets with work due. Most revert without gas and are declared, and the others swallow the lack.
func (v quietVenue) drawMixed() (queue []*queued) {
	const markets = 2
	for market := range int64(markets) {
		v.setCell(v.evm, market, (600_000+v.Int64N(1_000_000))/55)
	}
	for i := range int64(4 + v.IntN(8)) {
		o, market, spare := &queued{cell: 100 + 2*i}, v.Int64N(markets), []int64{0, 0, 600_000, 1_500_000}[v.IntN(4)]
		switch kind := v.IntN(6); {
		case kind < 2 || i == 0:
			o.spec = v.declared(v.spec(0, "waiveAndTrade", o.cell, market))
		case kind < 5:
			o.spec = v.declared(v.spec(0, "accrueAndTrade", o.cell, 1<<market, cellNeverSet, spare))
		default:
			o.spec = v.spec(0, "tradeQuietly", o.cell, 1<<market, cellNeverSet, cellNeverSet, 0, spare)
		}
		if o.doomed = v.sparesTrial[o.spec] && v.IntN(6) == 0; o.doomed {
			v.setCell(v.evm, o.cell, 1)
		}
		o.spec.Preconditions = []order.Condition{{Probe: order.Probe{To: v.puppet, Data: v.data("cells", o.cell+1)}, Op: order.Eq}}
		if v.IntN(4) == 0 {
			payingAtMost(params.Ether / 100 << v.IntN(5))(o.spec)
		}
		queue = append(queue, o)
	}
	return queue
}

// checkAll hands out one carrier, as the leader would, and returns the orders that have failed by their own fault.
func (v quietVenue) checkAll(queue []*queued) (failed []*queued) {
	slices.SortStableFunc(queue, func(a, b *queued) int { return b.setBacks - a.setBacks })
	specs := make([]*order.Spec, len(queue))
	v.verdicts = map[order.ID]wire.Verdict{}
	for i, o := range queue {
		specs[i], v.verdicts[order.ID(i+1)] = o.spec, wire.Verdict{Gas: o.gas}
	}
	v.carry(specs...)
	for i, o := range queue {
		switch verdict := v.verdicts[order.ID(i+1)]; {
		case verdict.Gas != 0:
			o.gas = verdict.Gas
			delete(v.sparesTrial, o.spec)
		case verdict.InCompany:
			o.setBacks++
			delete(v.sparesTrial, o.spec)
		case verdict.Failure.Reason != order.Undecided:
			failed = append(failed, o)
		}
	}
	return failed
}

// mineSkipping mines a carrier, some of whose members' conditions are false for that moment. It returns the outcomes.
func (v quietVenue) mineSkipping(tx *wire.Unsigned, queue []*queued) []guards.Report {
	for _, o := range queue {
		v.setCell(v.evm, o.cell+1, v.Int64N(3)/2)
	}
	v.evm.Finalise(params.Rules{IsEIP158: true})
	returned, _, err := runtime.Call(v.guard, tx.Call.Data, &runtime.Config{State: v.evm, Origin: v.keeper, Time: v.head.Time, GasLimit: tx.Fees.Gas - chain.IntrinsicGas(tx.Call.Data)})
	must.Do(v.t, err)
	for _, o := range queue {
		v.setCell(v.evm, o.cell+1, 0)
	}
	v.evm.Finalise(params.Rules{IsEIP158: true})
	v.state.Lane.NextTicket.Series++
	v.tell()
	return must.Get(guards.ReportsOfCall(returned))
}

func TestEveryDeclaredMemberTradesOrTrulyFails(t *testing.T) {
	t.Parallel()
	var traded, failed, starved int
	for seed := range uint64(*quietSeeds) {
		v := quietVenue{newGuardRig(t), rand.New(rand.NewPCG(seed, 1))}
		queue := v.drawMixed()
		for round := 0; len(queue) > 0; round++ {
			if round == 60 {
				t.Fatalf("seed %d: %d orders are left, with the verdicts %+v", seed, len(queue), v.verdicts)
			}
			ended := v.checkAll(queue)
			if failed += len(ended); slices.ContainsFunc(ended, func(o *queued) bool { return !o.doomed }) {
				t.Fatalf("seed %d: a sound order fails its check: %+v", seed, v.verdicts)
			}
			for _, tx := range v.signed {
				for place, report := range v.mineSkipping(&tx, queue) {
					switch o := queue[tx.Manifest.Members[place].Order-1]; {
					case report.Outcome == guards.Succeeded && v.evm.GetState(v.puppet, cellOfPuppet(o.cell)) != common.Hash{31: 1}:
						t.Fatalf("seed %d: a member succeeds without its one trade", seed)
					case report.Outcome == guards.Succeeded:
						traded, ended = traded+1, append(ended, o)
					case report.Outcome == guards.Reverted && place == 0:
						t.Fatalf("seed %d: the head reverts, which costs it a try", seed)
					case report.Outcome == guards.Reverted:
						starved, o.setBacks = starved+1, round+100
					}
				}
			}
			queue = slices.DeleteFunc(queue, func(o *queued) bool { return slices.Contains(ended, o) })
		}
	}
	if t.Logf("%d traded, %d failed, and %d ran out of gas on chain", traded, failed, starved); traded < 200 || failed < 20 || starved < 5 {
		t.Error("too few to show anything")
	}
}
