package lane

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var ownContract = common.Address{1}

// lineOfOwnCalls signs calls of ownContract, each of another function, that miners ignore.
func lineOfOwnCalls(chainID uint64, count int) *rig {
	r := newRig(chainID)
	r.state.Lane.Balance.SetUint64(10 * params.Ether)
	r.tell()
	for r.mines = onlyNoops; len(r.orders) < count; {
		r.offer(min(count-len(r.orders), maxBatch))
	}
	r.state.Progress = &wire.Progress{Cursor: 1}
	r.tell()
	for i, o := range r.orders {
		o.Spec.Call = order.Call{To: ownContract, Data: []byte{byte(i), byte(i >> 8)}}
	}
	return r
}

// clears requires the lane to be empty within 60 s of the rig's beginning, and so of its first signature.
func (r *rig) clears(t *testing.T) {
	t.Helper()
	if r.run(began + time.Minute - r.clock); r.state.Lane.Mined < r.state.Lane.Next {
		t.Errorf("after 60 s, %d of %d are cleared", r.state.Lane.Mined, r.state.Lane.Next)
	}
}

var bars = map[string]func(r *rig){
	"forbidden": func(r *rig) { r.forbidsBumps = true },
	"unreadable": func(r *rig) {
		r.alter = spoil("refused", func(q *chain.Query) bool { return q.Call.To == ownContract })
	},
}

func TestALineOfBarredCallsIsClearedTogether(t *testing.T) {
	for name, bar := range bars {
		for chainID, count := range map[uint64]int{simulatedID: 256, baseID: 64, ethereumID: 16} {
			for _, feeRises := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", chainID, "/", feeRises), func(t *testing.T) {
					r := lineOfOwnCalls(chainID, count)
					if bar(r); feeRises {
						r.head.BaseFee = r.orders[0].Newest().Fees.Cap * 11 / 10
					}
					r.clears(t)
				})
			}
		}
	}
}

func TestOneRefusalBarsEveryCallOfThatFunction(t *testing.T) {
	r := lineOfOwnCalls(simulatedID, 1000)
	for _, o := range r.orders {
		o.Spec.Call.Data = nil
	}
	r.forbidsBumps = true
	r.clears(t)
}

func TestALineOfBarredCallsBetweenSoundOnesIsClearedInTime(t *testing.T) {
	for _, sound := range []func(order.Nonce) bool{
		func(nonce order.Nonce) bool { return nonce%7 == 3 },
		func(nonce order.Nonce) bool { return nonce%2 == 1 },
	} {
		r := lineOfOwnCalls(simulatedID, 60)
		for _, o := range r.orders {
			if sound(o.Nonce) {
				o.Spec.Call.To = common.Address{2}
			}
		}
		bars["unreadable"](r)
		r.mines = func(o *order.Order) bool { return sound(o.Nonce) || onlyNoops(o) }
		r.clears(t)
	}
}

func TestSoundCallsBetweenAFewBarredOnesRun(t *testing.T) {
	r := lineOfOwnCalls(simulatedID, 60)
	sound := func(o *order.Order) bool { return o.Nonce%20 != 0 }
	for _, o := range r.orders {
		if sound(o) {
			o.Spec.Call.To = common.Address{2}
		}
	}
	bars["unreadable"](r)
	r.mines = func(o *order.Order) bool { return sound(o) || onlyNoops(o) }
	if r.clears(t); len(r.whys) != 3 {
		t.Errorf("the no-ops are %v", r.whys)
	}
}

// The second call's check rests on the first's effect, so it cannot have its raise before its turn.
func TestACallThatWaitsForAnotherIsNotClearedWithBarredOnes(t *testing.T) {
	r := lineOfOwnCalls(simulatedID, 3)
	waiter := common.Address{3}
	r.orders[1].Spec.Call.To, r.orders[2].Spec.Call.To, r.state.Progress.Behind = common.Address{2}, waiter, []order.Nonce{2}
	r.alter = func(q *chain.Query, a *chain.Answer) {
		switch q.Call.To {
		case ownContract:
			*a = chain.Answer{Detail: "refused"}
		case waiter:
			a.Status = chain.Reverted
		}
	}
	r.mines = func(o *order.Order) bool { return o.Nonce > 0 || onlyNoops(o) && r.clock > time.Hour+35*time.Second }
	if r.clears(t); r.hasNoop(1) || r.hasNoop(2) {
		t.Errorf("they have %d and %d attempts", len(r.orders[1].Attempts), len(r.orders[2].Attempts))
	}
}

func TestChecksThatFailByChanceClearNoSoundCall(t *testing.T) {
	for _, seed := range []uint64{14, 32, 62, 76, 168, 365, 393} { // Each has runs of bad luck at the worst time.
		r, chance := lineOfOwnCalls(simulatedID, 60), rand.New(rand.NewPCG(seed, 0))
		for _, o := range r.orders[1:] {
			o.Spec.Call.To = common.Address{2}
		}
		r.alter = spoil("busy", func(q *chain.Query) bool { return q.Call.To == ownContract })
		r.slowQuery = func(q chain.Query) bool { return ofOrders(&q) && chance.IntN(5) == 0 }
		r.mines = func(o *order.Order) bool { return o.Nonce > 0 || onlyNoops(o) }
		if r.run(2 * time.Minute); len(r.whys) != 1 || !r.hasNoop(0) {
			t.Errorf("seed %d: the no-ops are %v", seed, r.whys)
		}
	}
}

// Behind a quota, their checks and resends would starve the lane.
func TestALongLineOfSoundCallsBehindABarredOneIsNotRaised(t *testing.T) {
	r := lineOfOwnCalls(simulatedID, 60)
	for _, o := range r.orders[1:] {
		o.Spec.Call.To = common.Address{2}
	}
	bars["unreadable"](r)
	if r.run(20 * time.Second); len(r.orders[10].Attempts) > 1 {
		t.Error("the tenth is raised")
	}
}

// Bug 33. Each check takes all the time that one may, and one is made at a time.
func TestALineOfCallsWhoseChecksAllTimeOutIsClearedTogether(t *testing.T) {
	r := lineOfOwnCalls(simulatedID, 400)
	r.slowChecks, r.slowTo = true, &ownContract
	r.clears(t)
}

// Bug 208. The pools keep losing the stop, so it is checked again and again while the call ahead of it gets its no-op.
func TestAStopBehindANoopOutlivesACheckThatFailsForAMoment(t *testing.T) {
	for from := 22 * time.Second; from < 28*time.Second; from += time.Second / 2 {
		r, venue := lineOfOwnCalls(simulatedID, 2), common.Address{2}
		stop := r.orders[1].Spec
		stop.Call.To, stop.Trigger = venue, &order.Condition{}
		pool := r.node
		r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
			sent, hangs := pool(nonces)
			sent.Pending = min(sent.Pending, 1)
			return sent, hangs
		}
		r.alter = func(q *chain.Query, a *chain.Answer) {
			since := r.clock - began - from
			if q.Call.To == venue && since >= 0 && since < 2*time.Second {
				a.Status = chain.Reverted
			}
		}
		r.mines = func(o *order.Order) bool { return o.Nonce > 0 || onlyNoops(o) }
		if r.clears(t); !r.hasNoop(0) || r.hasNoop(1) {
			t.Errorf("failing from %s, the no-ops are %v", from, r.whys)
		}
	}
}
