package endpoint

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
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

func TestALargeCheckAsksTheThirdEndpointOnlyIfAnotherIsSlow(t *testing.T) {
	var asked int
	counting := func(uint64) byte { asked++; return 1 }
	r := newRig(t, &node{trip: 10 * ms}, &node{trip: 20 * ms}, &node{trip: 30 * ms, price: counting})
	large := slices.Repeat([]chain.Query{probe}, largeCheck)
	r.nextBlock()
	r.pass(50 * ms)
	a, _ := r.read(Check, large...)
	if r.pass(230 * ms); !a.Agreed || asked > 0 {
		t.Errorf("it gives %+v, and the third was asked %d queries", a, asked)
	}
	r.nodes[1].stalls = 1
	if a, took := r.read(Check, large...); !a.Agreed || took > maxAge/3 {
		t.Errorf("with one slow, %+v took %s", a, took)
	}
}

// backlogged has three endpoints with a quota, and a signer that has taken all the room for checks.
func backlogged(t *testing.T, signer common.Address) *rig {
	r := newRig(t, &node{trip: 30 * ms}, &node{trip: 70 * ms}, &node{trip: 150 * ms})
	for place := range r.all {
		r.limit(place, 400)
	}
	r.Reserve(signer, r.CheckRoom(signer, r.now), false, r.now)
	return r
}

func TestABacklogsSendsGoToTheEndpointsInTurnButNeverAheadOfAnUnminedNonce(t *testing.T) {
	var signer common.Address
	r := backlogged(t, signer)
	send := func(nonce order.Nonce) int {
		e := r.Route(signer, Span{nonce, nonce + 1}, false, nil, r.now)
		r.Sent(signer, e, Span{nonce, nonce + 1}, Answered, r.now)
		return e.Place
	}
	var turns [3]int
	for nonce := order.Nonce(0); nonce < 60; nonce += 2 {
		first, second := send(nonce), send(nonce+1)
		if turns[first]++; second != first {
			t.Errorf("nonce %d went to endpoint %d, and the next to %d", nonce, first, second)
		}
		r.Mined(signer, nonce+2, r.now)
		r.pass(10 * ms)
	}
	if slices.Min(turns[:]) < 9 {
		t.Errorf("they had %v turns", turns)
	}
	r.Reserve(signer, 1, true, r.now)
	if place := send(60); place == 2 {
		t.Error("an urgent order went to the farthest")
	}
}

func TestAnExecutorWithASmallShareStillChecksABacklogInLargeBatches(t *testing.T) {
	signer := common.Address{19: 255}
	r := backlogged(t, signer)
	share := wire.Share{Limit: 4000}
	share.Rates[quota.Check] = 10
	for _, e := range r.all {
		e.Budget.Shared(share, r.now)
	}
	if r.pass(time.Second); r.CheckRoom(signer, r.now) < thriftyBatch/2 {
		t.Errorf("it has room for %d", r.CheckRoom(signer, r.now))
	}
	if each := r.OrderTime(r.now); each != 3*time.Second/(3*4000) {
		t.Errorf("two simulations and a send take %s of the quotas", each)
	}
	share.Limit = 10
	if r.all[0].Budget.Shared(share, r.now); r.CheckRoom(signer, r.now) < thriftyBatch/2 {
		t.Errorf("beside one endpoint's brown-out it has room for %d", r.CheckRoom(signer, r.now))
	}
}

func TestALargeCheckAsksTheThirdEndpointAsSoonAsTwoDisagree(t *testing.T) {
	r := newRig(t, &node{trip: 10 * ms}, &node{trip: 60 * ms}, &node{trip: 70 * ms})
	r.nextBlock()
	r.pass(80 * ms)
	r.nodes[0].price = func(uint64) byte { return 2 }
	const trips = (60 + 70 + 60) * ms // The second is asked again with canaries, since the one that passed them has proved wrong.
	if a, took := r.read(Check, slices.Repeat([]chain.Query{probe}, largeCheck)...); !a.Agreed || took > trips {
		t.Errorf("%+v took %s", a, took)
	}
}

func TestTheCreditOfAnEndpointThatLagsMakesNoRoomForChecks(t *testing.T) {
	r := newRig(t, &node{trip: ms, lag: time.Second}, &node{trip: ms}, &node{trip: ms})
	r.pass(10 * time.Second)
	if r.limit(2, 10); r.CheckRoom(common.Address{}, r.now) > 100 {
		t.Errorf("there is room for %d, where one of the two that answer takes 10 calls a second", r.CheckRoom(common.Address{}, r.now))
	}
}

func TestABacklogOfUrgentOrdersIsNotCheckedOneAtATime(t *testing.T) {
	signer := common.Address{19: 255}
	r := backlogged(t, signer)
	share := wire.Share{Limit: 4000}
	share.Rates[quota.Urgent] = 1
	for checks := 1; checks <= urgentBacklog; checks++ {
		for _, e := range r.all {
			e.Budget.Shared(share, r.now)
		}
		r.Reserve(signer, 1, true, r.now)
		r.pass(500 * ms)
		if room := r.CheckRoom(signer, r.now); room == 0 || (room > 1) != (checks == urgentBacklog) {
			t.Errorf("after %d checks it has room for %d", checks, room)
		}
	}
}
