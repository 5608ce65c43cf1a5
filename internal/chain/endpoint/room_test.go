package endpoint

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// limit configures an endpoint's quota, in calls a second.
func (r *rig) limit(place int, perSecond float64) {
	r.all[place].Budget.Plan = quota.Plan{PerSecond: perSecond}
	r.pass(2 * time.Second)
}

func TestNoSignerIsStarvedOfABudget(t *testing.T) {
	r := newRig(t, &node{trip: ms})
	r.limit(0, 20)
	var sent [2]int
	for range 100 {
		r.pass(100 * ms)
		for i := range sent {
			signer := common.Address{byte(i)}
			count := r.Allow(signer, r.Route(signer, Span{}, false, nil, r.now), 64, r.now)
			r.all[0].Budget.Spend(quota.Send, float64(count), r.now)
			sent[i] += min(count, 1)
		}
	}
	if sent[1] < 4 {
		t.Errorf("in 10 s they sent %v times", sent)
	}
}

func TestSignersTakeTurnsAtCheckingWhatAQuorumHasCreditFor(t *testing.T) {
	const callsEach = 3
	r := newRig(t, &node{trip: ms}, &node{trip: ms}, &node{trip: ms})
	if r.limit(0, 10); r.CheckRoom(common.Address{}, r.now) != math.MaxInt {
		t.Error("two endpoints without a limit are not counted on")
	}
	r.limit(1, 100)
	var turns [5]int
	var orders int
	for range 60 {
		for i := range turns {
			signer := common.Address{19: byte(60 * i)}
			if count := r.CheckRoom(signer, r.now); count > 0 {
				r.Reserve(signer, count, false, r.now)
				r.all[0].Budget.Spend(quota.Check, float64(callsEach*count), r.now)
				r.all[1].Budget.Spend(quota.Check, float64(callsEach*count), r.now)
				r.all[1].Budget.Answered(quota.Check, float64(callsEach*count), 0, false)
				turns[i], orders = turns[i]+1, orders+count
			}
			r.pass(60 * ms)
		}
	}
	if calls := callsEach * orders / 18; slices.Min(turns[:]) < 4 || calls < 90 || calls > 110 {
		t.Errorf("in 18 s they had %v turns, and made %d calls a second", turns, calls)
	}
}

func TestACheckSparesAThirdEndpointThatIsInDebtUntilAnotherFails(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: 20 * ms}, &node{trip: 30 * ms})
	r.limit(0, 100)
	r.all[0].Budget.Spend(quota.Check, 300, r.now)
	r.nextBlock()
	r.pass(50 * ms)
	if a, took := r.read(Check, probe); !a.Agreed || took < 30*ms || r.nodes[0].canaries > 0 {
		t.Errorf("%+v took %s, and the endpoint in debt led %d reads", a, took, r.nodes[0].canaries)
	}
	r.nodes[1].fails = Failed
	if a, took := r.read(Check, probe); !a.Agreed || took > 40*ms {
		t.Errorf("with another failing, %+v took %s", a, took)
	}
}

func TestOneEndpointOfThreeThatRefusesAllHoldsUpNothing(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms}, &node{trip: ms, fails: Limited})
	r.pass(10 * time.Second)
	if a, _ := r.read(Check, probe); !a.Agreed || r.CheckRoom(common.Address{}, r.now) != math.MaxInt || !r.MaySweep(r.now) {
		t.Errorf("a check gives %+v, and may have %d orders", a, r.CheckRoom(common.Address{}, r.now))
	}
}

func TestACheckThatHasWaitedForCreditBeginsOnAFreshHead(t *testing.T) {
	r := newRig(t, &node{trip: 10 * ms})
	e := r.all[0]
	r.Subscribed(e, false)
	r.limit(0, 20)
	for range 4 {
		e.Budget.Spend(quota.Check, 100, r.now)
		e.Budget.Spend(quota.Heads, 100, r.now)
		for r.CheckRoom(common.Address{}, r.now) == 0 {
			r.pass(ms)
		}
		if age := r.now.Sub(e.lastPoll); age > r.profile.BlockTime/2 || e.polling {
			t.Errorf("the last poll began %s ago", age)
		}
	}
}

func TestAFollowerThatIsFarBehindReadsWhatAQuorumCanPayForInASecond(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms}, &node{trip: ms})
	if r.limit(0, 2); r.MostBlocks(100) != math.MaxInt {
		t.Errorf("with two endpoints free it reads %d", r.MostBlocks(100))
	}
	if r.limit(1, 5); r.MostBlocks(100) < 2 || r.MostBlocks(100) > 5 || r.MostBlocks(10) < 11 {
		t.Errorf("it reads %d far behind, and %d near the head", r.MostBlocks(100), r.MostBlocks(10))
	}
}
