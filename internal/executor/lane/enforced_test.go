package lane

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	guards "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func enforced(c order.Condition) order.Condition {
	c.Enforced = true
	return c
}

func (r *guardRig) servePrices() {
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if r.answer(q, a); q.Kind == chain.Fetch {
			a.Data = []byte("a price")
		}
	}
}

// Each condition reads storage that its call goes on to use, which a run with both would find warm.
// They may warm it for the runs alone, whose limits then have what that took.
func TestEnforcedConditionsChangeNothingOfWhatIsSignedButALittleOfItsLimits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		signed := func(enforces bool) []wire.Unsigned {
			v := quietVenue{newGuardRig(t), rand.New(rand.NewPCG(seed, 0))}
			v.servePrices()
			specs := v.draw()
			for i, spec := range specs {
				for cell := int64(cellTraded); enforces && cell <= cellRefused; cell++ {
					untouched := order.Condition{Probe: order.Probe{To: v.puppet, Data: v.data("cells", baseOf(order.ID(i+1))+cell), Append: spec.Append}, Op: order.Eq}
					spec.Preconditions = slices.Insert(spec.Preconditions, int(cell%2), enforced(untouched))
				}
			}
			v.checkUntilSigned(specs)
			return v.signed
		}
		alike := func(with, without wire.Unsigned) bool {
			const threeViews = 20_000
			carrier, gas := must.Get(guards.DecodeCarrier(with.Call.Data)), max(with.Fees.Gas, without.Fees.Gas)-min(with.Fees.Gas, without.Fees.Gas)
			for i, m := range without.Manifest.Members {
				more := with.Manifest.Members[i].Gas - m.Gas
				if carrier.Members[i].Call.Gas = m.Gas; more > threeViews {
					return false
				}
			}
			return bytes.Equal(must.Get(carrier.Encode()), without.Call.Data) && gas <= threeViews
		}
		if with, without := signed(true), signed(false); len(with) == 0 || !slices.EqualFunc(with, without, alike) {
			t.Errorf("seed %d: it signed %+v with them, and %+v without", seed, with, without)
		}
	}
}

func TestAllOfACarriersEnforcedConditionsTakeOneSimulation(t *testing.T) {
	r := newGuardRig(t)
	var specs []*order.Spec
	for i := range int64(40) {
		specs = append(specs, with(r.spec(0, "trade", 2+i, 1), func(s *order.Spec) { s.Trigger = new(enforced(r.cellIs(0))) }))
	}
	if signed := r.carry(specs...); len(signed) != len(specs) || r.carried != 2+2*len(specs) { // Storage is warmed, and all but the first run twice alone.
		t.Errorf("it signed %d after %d simulations", len(signed), r.carried)
	}
}

// The puppet enforces nothing, so only the reading can show that a condition is false.
func TestAFalseConditionIsNamedByItsPlaceWhoeverEnforcesIt(t *testing.T) {
	for enforcedBits := range 8 {
		for untrue, name := range []string{"trigger", "preconditions[0]", "preconditions[1]"} {
			r := newGuardRig(t)
			conditions := []order.Condition{r.cellIs(0), r.cellIs(0), r.cellIs(0)}
			conditions[untrue] = r.cellIs(7)
			for i := range conditions {
				conditions[i].Enforced = enforcedBits>>i&1 == 1
			}
			r.expectSigned(r.carry(with(r.trade(), func(s *order.Spec) { s.Trigger, s.Preconditions = &conditions[0], conditions[1:] })))
			if r.expect(1, order.PreconditionFailed, wire.Confirmed, name+": read 0"); r.verdicts[1].TriggerFalse != (untrue == 0) {
				t.Errorf("with %03b enforced, a false %s gives %+v", enforcedBits, name, r.verdicts[1])
			}
		}
	}
}

func TestAnEnforcedConditionThatIsFalseBehindOthersIsItsMembersOwnFault(t *testing.T) {
	r := newGuardRig(t)
	r.setCell(r.evm, 7, 1)
	refused := with(r.spec(0, "tradeQuietly", 5, 1, 6, 7, 0, 0), func(s *order.Spec) { s.Preconditions = []order.Condition{enforced(r.cellIs(9))} })
	r.expectSigned(r.carry(r.trade(), refused, r.trade()), 1, 3)
	if r.expect(2, order.PreconditionFailed, wire.Confirmed, "preconditions[0]: read 0"); r.verdicts[2].InCompany {
		t.Error("it is to be checked again alone")
	}
}

func TestAnUpdateThatOnlyAnEnforcedConditionNamesIsMadeInTheCheckAndOnChain(t *testing.T) {
	r := newGuardRig(t)
	r.servePrices()
	feed := order.Feed{Source: "prices", ID: "a"}
	r.cfg.Policy.Updates = append(r.cfg.Policy.Updates, policy.Update{Feed: feed, Call: order.Call{To: r.puppet, Data: r.data("trade", 1, 5)}})
	stored := enforced(r.cellIs(5))
	stored.Probe.Append = &feed
	r.expectSigned(r.carry(with(r.trade(), func(s *order.Spec) { s.Trigger = &stored })), 1)
	if carrier := must.Get(guards.DecodeCarrier(r.signed[0].Call.Data)); carrier.Members[0].Needs != 1 || len(carrier.Members[0].Conditions) != 0 {
		t.Errorf("it signed %+v", carrier)
	}
}

// outrunRig is a world whose endpoints have a newer block than the lane knows of, whenever they are asked.
type outrunRig struct{ *guardRig }

func (r outrunRig) AskServed(id uint64) { (&behindRig{rig: r.rig}).AskServed(id) }

// Bug 600.
func TestNoEnforcedConditionPassesOnABlockThatTheEndpointsHaveLeft(t *testing.T) {
	r := newGuardRig(t)
	r.world = outrunRig{r}
	onChain := with(r.spec(0, "trade", 2, 1), func(s *order.Spec) { s.Preconditions = []order.Condition{r.cellIs(0)} })
	leftOut := with(r.spec(0, "trade", 3, 1), func(s *order.Spec) { s.Preconditions = []order.Condition{enforced(r.cellIs(0))} })
	if r.expectSigned(r.carry(onChain, leftOut), 1); r.verdicts[2].Served != r.head.Number {
		t.Errorf("it says %+v", r.verdicts[2])
	}
}

func TestOnlyAnOrderThatIsNotNewMayMissTheBlockThatHasJustCome(t *testing.T) {
	for age, want := range map[time.Duration]int{0: 0, time.Hour: 1} {
		r := newGuardRig(t)
		r.world, r.cfg.Profile.BlockTime, r.head.Number = outrunRig{r}, r.cfg.MaxCheckAge/2, 10
		r.run(tick)
		spec := with(r.trade(), func(s *order.Spec) { s.Key, s.Preconditions = "0", []order.Condition{enforced(r.cellIs(0))} })
		r.hand(&wire.Work{Carriers: []int{1}, Items: []wire.Item{{Order: 1, Spec: spec, Came: r.stamp.Wall.Add(-age)}}}, nil)
		if len(r.signed) != want || want == 0 && r.verdicts[1].Served == 0 {
			t.Errorf("at an age of %s it signed %d, and says %+v", age, len(r.signed), r.verdicts)
		}
	}
}
