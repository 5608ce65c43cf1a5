package treasury

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var start = order.TimeOf(time.Unix(1e9, 0))

func payment(nonce order.Nonce, value uint64, after time.Duration) wire.Payment {
	return wire.Payment{Slot: order.Slot{Lane: order.LaneID{ChainID: 1}, Nonce: nonce}, Value: uint256.Int{value}, At: start.Add(after)}
}

func TestTheCapCountsEachNonceOnceForADay(t *testing.T) {
	elsewhere := payment(0, 100, 0)
	elsewhere.Slot.Lane.ChainID = 2
	var book Book
	for _, step := range []struct {
		name string
		wire.Payment
		want bool
	}{
		{"the first", payment(0, 60, 0), true},
		{"another chain's", elsewhere, true},
		{"a wei too many", payment(1, 41, time.Hour), false},
		{"most of the rest", payment(1, 30, time.Hour), true},
		{"more at that nonce", payment(1, 40, time.Hour), true},
		{"still more", payment(1, 41, time.Hour), false},
		{"a bump", payment(0, 60, time.Hour), true},
		{"less at a nonce, which gives nothing back", payment(0, 1, time.Hour), true},
		{"at the day's end", payment(2, 1, Day-time.Second), false},
		{"more than has lapsed", payment(2, 61, Day), false},
		{"what has lapsed", payment(2, 60, Day), true},
	} {
		if got := book.Charge(step.Payment, capped(100, common.Address{})); got != step.want {
			t.Errorf("%s: got %v", step.name, got)
		}
	}
	if !book.Charge(payment(2, 60, Day), capped(0, common.Address{})) {
		t.Error("a lower cap forbids a bump")
	}
}

func TestBooksSettleAndForgetThoughOneClockIsWrong(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Hour, 365 * Day} {
		var leader, signer Book
		signer.Merge(start.Add(skew), payment(0, 5, skew))
		news := 0
		for at := time.Duration(0); at <= 2*Day; at += time.Minute {
			signer.Merge(start.Add(at+skew), leader.Payments()...)
			if leader.Merge(start.Add(at), signer.Payments()...) {
				news++
			}
			if at < Day && len(leader.Payments()) != 1 {
				t.Fatalf("with a skew of %s, after %s the leader has %v", skew, at, leader.Payments())
			}
		}
		if left := len(leader.Payments()) + len(signer.Payments()); news != 1 || left > 0 {
			t.Errorf("with a skew of %s it was news %d times, and %d are left", skew, news, left)
		}
	}
}

func TestPlan(t *testing.T) {
	rules := &policy.Treasury{Below: uint256.Int{100}, Target: uint256.Int{300}}
	key := func(name byte, balance uint64, perSecond, due float64) Key {
		return Key{common.Address{name}, uint256.Int{balance}, perSecond, due}
	}
	much := uint256.Int{1e6}
	ample, poor := Purse{Balance: much, CapLeft: much}, []Key{key(1, 90, 0, 0), key(2, 0, 0, 700)}
	for name, c := range map[string]struct {
		purse Purse
		keys  []Key
		want  map[byte]uint64
		short Shortage
	}{
		"only under the mark":      {ample, []Key{key(1, 100, 0, 0), key(2, 99, 0, 0)}, map[byte]uint64{2: 201}, None},
		"ahead of pace and queue":  {ample, []Key{key(1, 1000, 10, 0), key(2, 1000, 0, 950), key(3, 1000, 1, 700)}, map[byte]uint64{1: 500, 2: 250}, None},
		"nothing due, none to pay": {Purse{}, []Key{key(1, 100, 0, 0)}, nil, None},
		"the cap is shared":        {Purse{Balance: much, CapLeft: uint256.Int{500}, Unsigned: uint256.Int{100}}, poor, map[byte]uint64{1: 200, 2: 200}, OfCap},
		"none gets too much":       {Purse{Balance: much, CapLeft: uint256.Int{1000}}, poor, map[byte]uint64{1: 210, 2: 790}, OfCap},
		"gas is kept back":         {Purse{Balance: uint256.Int{400}, Unmined: uint256.Int{100}, CapLeft: much}, poor, map[byte]uint64{1: 100, 2: 100}, OfFunds},
		"the poorest has the last": {Purse{Balance: much, CapLeft: uint256.Int{30}}, poor, map[byte]uint64{2: 30}, OfCap},
		"no dust":                  {Purse{Balance: uint256.Int{20}, CapLeft: much}, poor, nil, OfFunds},
	} {
		transfers, short := Plan(rules, c.purse, c.keys)
		got := map[byte]uint64{}
		for _, call := range transfers {
			got[call.To[0]] = call.Value.Uint64()
		}
		if !maps.Equal(got, c.want) || short != c.short {
			t.Errorf("%s: got %v and shortage %d", name, got, short)
		}
	}
}

func TestAPaceSeesACascadeSoonAndForgetsItSlowly(t *testing.T) {
	var pace Pace
	for _, step := range []struct {
		seconds         int
		perSecond, want float64
	}{{1, 60, 1.6}, {600, 60, 60}, {7200, 60, 60}, {60, 6000, 3800}, {600, 0, 140}} {
		for range step.seconds {
			pace.Spend(Spending{Transactions: 1, Orders: 1, Fees: step.perSecond})
			pace.Pass(time.Second)
		}
		if got := pace.PerSecond(); math.Abs(got/step.want-1) > 0.05 {
			t.Errorf("after %+v: got %.1f", step, got)
		}
	}
}

func capped(dailyCap uint64, keys ...common.Address) *policy.Treasury {
	return &policy.Treasury{Keys: keys, DailyCap: uint256.Int{dailyCap}}
}

// Bug 240.
func TestANewTreasuryKeyDoesNotRenewTheCap(t *testing.T) {
	var book Book
	old, next := payment(0, 60, 0), payment(0, 60, time.Hour)
	next.Slot.Lane.Signer = common.Address{1}
	book.Merge(start, old)
	if book.Charge(next, capped(100, next.Slot.Lane.Signer)) {
		t.Error("the old key's payment is forgotten")
	}
	if !book.Charge(next, capped(100, old.Slot.Lane.Signer, next.Slot.Lane.Signer)) {
		t.Error("another shard's payment counts")
	}
}

// Bug 236.
func TestWhatABacklogIsExpectedToCost(t *testing.T) {
	for name, c := range map[string]struct {
		Spending
		Backlog
		want float64
	}{
		"like many before":    {Spending{1000, 1000, 5000, 0}, Backlog{Unmined: 10, Queued: 90}, 500},
		"after one dear call": {Spending{1, 1, 5000, 0}, Backlog{Queued: 1000}, 2500},
		"in carriers":         {Spending{10, 1000, 5000, 0}, Backlog{Unmined: 1, Queued: 100}, 1000},
		"after a deposit":     {Spending{1, 1, 0, 5000}, Backlog{Queued: 1000, Value: 7}, 7},
		"a value without any": {Spending{1, 1, 0, 0}, Backlog{Queued: 1, Value: 5000}, 0},
	} {
		if got := c.Expect(c.Backlog, 2); math.Abs(got-c.want) > 0.01 {
			t.Errorf("%s: got %.2f", name, got)
		}
	}
}
