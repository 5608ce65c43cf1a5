package lane

import (
	"flag"
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var quietSeeds = flag.Uint("quiet-seeds", 40, "how many carriers meet a venue that swallows a lack of gas")

func cellOfPuppet(cell int64) common.Hash {
	return crypto.Keccak256Hash(common.BigToHash(big.NewInt(cell)).Bytes(), make([]byte, common.HashLength))
}

func (r *guardRig) setCell(in *state.StateDB, cell, value int64) {
	in.SetState(r.puppet, cellOfPuppet(cell), common.BigToHash(big.NewInt(value)))
}

func payingAtMost(wei uint64) func(*order.Spec) {
	return func(s *order.Spec) { s.MaxFee, s.CountsOverhead = uint256.Int{wei}, wei != 0 }
}

// Each member of a quietVenue has these cells of the puppet, counted from its own base. All but the first spoil it if they are set.
const (
	cellTraded = iota
	cellExcused
	cellRefused
	cellCondition
	cellPostcondition
	cellsEach
	// The markets' cells come first, and then those that excuse their updates.
	quietMarkets = 4
)

// quietVenue draws orders for a venue whose markets have work due, and which swallows a lack of gas.
type quietVenue struct {
	*guardRig
	*rand.Rand
}

func baseOf(id order.ID) int64 { return 10 + cellsEach*int64(id) }

func (v quietVenue) draw() (specs []*order.Spec) {
	const gasPerRound = 55
	for market := range int64(quietMarkets) {
		v.setCell(v.evm, market, (200_000+v.Int64N(1_200_000))/gasPerRound)
		feed := order.Feed{Source: strconv.Itoa(int(market))}
		v.cfg.Policy.Updates = append(v.cfg.Policy.Updates, policy.Update{
			Feed: feed, Call: order.Call{To: v.puppet, Data: v.data("accrue", market, quietMarkets+market)}, GasLimit: 3_000_000,
		})
	}
	isZero := func(cell int64) []order.Condition {
		return []order.Condition{{Probe: order.Probe{To: v.puppet, Data: v.data("cells", cell)}, Op: order.Eq}}
	}
	fed := v.IntN(2) == 0
	for id := range order.ID(4 + v.IntN(8)) {
		base, market := baseOf(id+1), v.Int64N(quietMarkets)
		markets, wary, spare := int64(1)<<market, v.Int64N(2), []int64{0, 0, 600_000, 1_500_000}[v.IntN(4)]
		if v.IntN(3) == 0 {
			markets |= v.Int64N(1 << quietMarkets)
		}
		spec := v.spec(0, "tradeQuietly", base+cellTraded, markets, base+cellExcused, base+cellRefused, wary, spare)
		if v.IntN(6) == 0 {
			spec = v.spec(0, "waiveQuietly", base+cellTraded, market, base+cellRefused)
		}
		spec.Preconditions = isZero(base + cellCondition)
		if v.IntN(3) == 0 {
			spec.Postconditions = isZero(base + cellPostcondition)
		}
		if fed && v.IntN(3) == 0 {
			spec.Append = &order.Feed{Source: strconv.Itoa(int(market))}
		}
		switch v.IntN(8) {
		case 0:
			spec.GasLimit = 8_000_000
		case 1, 2, 3: // From one that only pays for a run alone to one that pays for any raise.
			payingAtMost(params.Ether / 10_000 << v.IntN(5))(spec)
		}
		specs = append(specs, spec)
	}
	return specs
}

// checkUntilSigned hands a carrier out, until no member asks for another limit. Only the first that asks gets one each time,
// so that those behind it keep limits which rest on its work.
func (v quietVenue) checkUntilSigned(specs []*order.Spec) {
	limits := map[order.ID]wire.Verdict{}
	for asked := true; asked; {
		v.verdicts, asked = limits, false
		v.carry(specs...)
		for id := range order.ID(len(specs) + 1) {
			if verdict := v.verdicts[id]; verdict.Gas != 0 && !asked {
				limits[id], asked = verdict, true
			}
		}
	}
}

// mine runs a carrier on a state that differs at random from the checked one, and counts the members that succeed with and without their trade.
func (v quietVenue) mine(tx *wire.Unsigned, data []byte) (traded, cheated int) {
	onChain := v.evm.Copy()
	for market := range int64(quietMarkets) {
		v.setCell(onChain, quietMarkets+market, v.Int64N(2))
	}
	hidden := v.IntN(2) * v.IntN(len(tx.Manifest.Members))
	for i, m := range tx.Manifest.Members {
		switch traded := cellOfPuppet(baseOf(m.Order) + cellTraded); {
		case i < hidden || v.IntN(12) == 0: // Its own trade reverts. So it succeeds, and its work is undone.
			onChain.SetState(v.puppet, traded, common.Hash{31: 1})
		case v.IntN(12) == 0: // The same, but it takes all its gas.
			onChain.SetState(v.puppet, traded, common.MaxHash)
		case v.IntN(2) == 0:
			v.setCell(onChain, baseOf(m.Order)+1+v.Int64N(cellsEach-1), 1)
		}
	}
	onChain.Finalise(params.Rules{IsEIP158: true})
	returned, _, err := runtime.Call(v.guard, data, &runtime.Config{State: onChain, Origin: v.keeper, Time: v.head.Time, GasLimit: tx.Fees.Gas - chain.IntrinsicGas(data)})
	must.Do(v.t, err)
	reports := must.Get(must.Get(guards.DecodeCarrier(data)).MemberReports(must.Get(guards.ReportsOfCall(returned))))
	for i, m := range tx.Manifest.Members {
		switch {
		case reports[i].Outcome != guards.Succeeded:
		case onChain.GetState(v.puppet, cellOfPuppet(baseOf(m.Order)+cellTraded)) == common.Hash{}:
			cheated++
		default:
			traded++
		}
	}
	return traded, cheated
}

// The lane checks and signs as always, on the guard's own bytecode. The same carriers with limits for their company alone show that the venue does cheat.
func TestNoMemberSucceedsWithoutItsTradeWhateverThoseAheadDoOnChain(t *testing.T) {
	t.Parallel()
	var traded, cheatedUnraised, updates int
	for seed := range uint64(*quietSeeds) {
		v := quietVenue{newGuardRig(t), rand.New(rand.NewPCG(seed, 0))}
		v.alter = func(q *chain.Query, a *chain.Answer) {
			if v.answer(q, a); q.Kind == chain.Fetch {
				a.Data = []byte("a price")
			}
		}
		v.checkUntilSigned(v.draw())
		for _, tx := range v.signed {
			unraised := must.Get(guards.DecodeCarrier(tx.Call.Data))
			updates += len(unraised.Updates)
			for i := range unraised.Members {
				const mostSpare = 1_600_000
				m := &tx.Manifest.Members[i]
				unraised.Members[i].Call.Gas = min(m.Gas, m.Uses/4*5+mostSpare)
			}
			for range 8 {
				rightly, wrongly := v.mine(&tx, tx.Call.Data)
				if traded += rightly; wrongly > 0 {
					t.Fatalf("seed %d: %d members succeed without their trade, of %+v", seed, wrongly, tx.Manifest.Members)
				}
				_, wrongly = v.mine(&tx, must.Get(unraised.Encode()))
				cheatedUnraised += wrongly
			}
		}
	}
	if t.Logf("%d traded, and with those limits %d did not", traded, cheatedUnraised); traded < 500 || updates < 20 || cheatedUnraised < 20 {
		t.Error("too few to show anything")
	}
}

func TestEachMemberWithoutALimitRunsAloneAndAllRunsMayShareACall(t *testing.T) {
	for _, c := range []struct {
		value uint64
		calls int
	}{{0, 1}, {1, 3}} {
		r, calls := newGuardRig(t), 0
		r.alter = func(q *chain.Query, a *chain.Answer) {
			if r.answer(q, a); q.Carrier && !q.Joins {
				calls++
			}
		}
		specs := []*order.Spec{r.trade()}
		for i := range int64(40) {
			specs = append(specs, with(r.spec(0, "trade", i, 1), payingAtMost(params.Ether*uint64(i%10/9))))
		}
		specs[1].Call.Value.SetUint64(c.value)
		if signed := r.carry(specs...); len(signed) != len(specs) || len(r.signed) != 1 || r.carried != 2+2*40+1 || calls != c.calls { // One run warms storage.
			t.Errorf("%+v: it signed %d in %d carriers, after %d runs in %d calls", c, len(signed), len(r.signed), r.carried, calls)
		}
	}
}

func TestBeforeVersion8ALimitCoversTheRunAloneWithNoRaise(t *testing.T) {
	const due = 2_000_000
	v := quietVenue{guardRig: newGuardRig(t)}
	v.setCell(v.evm, 0, due/55)
	specs := []*order.Spec{v.spec(0, "waiveQuietly", 10, 0, 99), v.spec(0, "tradeQuietly", 11, 1, 99, 99, 0, 0)}
	at7 := func() []order.ID { return v.hand(&wire.Work{Carriers: []int{2}, Version: 7}, specs) }
	v.expectSigned(at7(), 1)
	v.expectSigned(at7(), 1, 2)
	if m := v.signed[0].Manifest.Members[1]; m.Gas < due || m.Raise != 0 {
		t.Errorf("it signed %+v", m)
	}
}

func TestACarrierHasAnOpenerFromVersion8(t *testing.T) {
	r := newGuardRig(t)
	for version, opened := range map[uint8]bool{7: false, 8: true} {
		if r.expectSigned(r.hand(&wire.Work{Carriers: []int{1}, Version: version}, []*order.Spec{r.trade()}), 1); r.signed[0].Manifest.Opened != opened {
			t.Errorf("at version %d it signed %+v", version, r.signed[0].Manifest)
		}
	}
}
