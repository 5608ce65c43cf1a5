package endpoint

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

func (r *rig) send(signer byte, from, to order.Nonce, retry bool) int {
	e := r.Route(common.Address{signer}, Span{from, to}, retry, nil, r.now)
	r.Sent(common.Address{signer}, e, Span{from, to}, Answered, r.now)
	return e.Place
}

func TestSendsLeaveAnEndpointThatGetsNoneMined(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: 200 * ms})
	expect := func(got, want int) {
		t.Helper()
		if got != want {
			t.Fatalf("it went to endpoint %d", got)
		}
	}
	for signer := range byte(2) {
		expect(r.send(signer, 0, 5, false), 0)
	}
	for signer := range byte(2) {
		expect(r.send(signer, 5, 9, false), 0)
		r.Missed(common.Address{signer})
		expect(r.send(signer, 0, 4, false), 1)
		expect(r.send(signer, 4, 9, false), 1)
		r.Mined(common.Address{signer}, 9, r.now)
		expect(r.send(signer, 9, 10, false), 1)
	}
	if expect(r.send(3, 0, 1, false), 1); !r.warns("endpoint 0 loses or refuses transactions") {
		t.Error(r.Warnings(r.now))
	}
	r.pass(time.Minute)
	expect(r.send(0, 10, 11, false), 1)
}

func TestAnEndpointIsNotBlamedForARepeatThatTheOtherHadAlready(t *testing.T) {
	for _, fromUs := range []bool{false, true} {
		r := newRig(t, &node{trip: ms}, &node{trip: 200 * ms})
		for signer := range byte(2) {
			r.send(signer, 0, 5, false)
		}
		for signer := range byte(2) {
			if r.Missed(common.Address{signer}); fromUs {
				r.send(signer, 0, 5, false)
			}
			address := common.Address{signer}
			e := r.Route(address, Span{0, 5}, false, nil, r.now)
			r.Known(address)
			r.Sent(address, e, Span{0, 5}, Answered, r.now)
			r.Mined(address, 5, r.now)
		}
		if r.warns("endpoint 0 loses") != fromUs {
			t.Errorf("the other had it from us: %t, and the warnings are %v", fromUs, r.Warnings(r.now))
		}
	}
}

func TestRepeatsThatTheMarketCausesBlameNoEndpoint(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: 200 * ms})
	for signer := range byte(2 * maxLost) {
		r.send(signer, 0, 5, false)
		r.send(signer, 3, 5, false)
	}
	for signer := range byte(2 * maxLost) {
		r.Mined(common.Address{signer}, 5, r.now)
	}
	if r.warns("loses or refuses") {
		t.Error(r.Warnings(r.now))
	}
}

func TestASendThatHangsNowAndThenDoesNotMoveItsSigner(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: 2 * ms})
	for nonce := order.Nonce(0); nonce < 20; nonce += 2 {
		home := r.Route(common.Address{1}, Span{nonce, nonce + 1}, false, nil, r.now).Place
		if repeat, next := r.send(1, nonce, nonce+1, true), r.send(1, nonce+1, nonce+2, false); home != 0 || repeat != 1 || next != 0 {
			t.Fatalf("nonce %d went to %d and %d, and the next to %d", nonce, home, repeat, next)
		}
	}
}

func TestABatchLimitIsBelievedForLongerEachTime(t *testing.T) {
	var b Budget
	now := start
	for _, lasts := range []time.Duration{time.Second, 4 * time.Second, 16 * time.Second} {
		b.Calls.Halve(20, now, now)
		if now = now.Add(lasts); b.Batch(100, now.Add(-ms)) != 10 || b.Batch(100, now) != 20 {
			t.Fatalf("it did not last %s", lasts)
		}
	}
}

func TestABumpRightAfterAResendBlamesNoSoundEndpoint(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	home := r.send(0, 0, 1, false)
	r.Missed(common.Address{})
	if resend, bump := r.send(0, 0, 1, false), r.send(0, 0, 1, false); resend == home || bump != resend {
		t.Fatalf("the sends went to endpoints %d, %d and %d", home, resend, bump)
	}
	if r.Mined(common.Address{}, 1, r.now); r.all[home].lost != 1 || r.all[1-home].lost != 0 {
		t.Errorf("the endpoints have lost %d and %d", r.all[home].lost, r.all[1-home].lost)
	}
}

func TestAStuckNonceReachesEvenAnEndpointWithABadName(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	r.all[1].sends = sends{lost: maxLost, lostAt: r.now}
	if first, resend := r.send(0, 0, 1, false), r.send(0, 0, 1, false); first != 0 || resend != 0 {
		t.Fatalf("the sends went to endpoints %d and %d", first, resend)
	}
	if r.pass(r.trial()); r.send(0, 0, 1, false) != 1 {
		t.Error("the other endpoint is never tried")
	}
}

// Bug 175.
func TestANonceThatTwoEndpointsLoseGoesToAThird(t *testing.T) {
	r := newRig(t, &node{trip: 30 * ms}, &node{trip: 70 * ms}, &node{trip: 150 * ms})
	var given [3]bool
	for range given {
		given[r.send(1, 0, 1, false)] = true
		r.Missed(common.Address{1})
		r.pass(r.trial())
	}
	if given != [3]bool{true, true, true} {
		t.Errorf("those that got it are %v", given)
	}
}
