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

func TestASendThatHangsNowAndThenDoesNotMoveItsSigner(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: 2 * ms})
	for nonce := order.Nonce(0); nonce < 20; nonce += 2 {
		home := r.Route(common.Address{1}, Span{nonce, nonce + 1}, false, nil, r.now).Place
		if repeat, next := r.send(1, nonce, nonce+1, true), r.send(1, nonce+1, nonce+2, false); home != 0 || repeat != 1 || next != 0 {
			t.Fatalf("nonce %d went to %d and %d, and the next to %d", nonce, home, repeat, next)
		}
	}
}

// Each process wants all that it can get, and the provider refuses what its bucket of one second does not hold.
func TestProcessesThatShareAQuotaUseMostOfItAndAreSeldomRefused(t *testing.T) {
	const quota, size, seconds = 250, 5, 120
	for _, processes := range []int{1, 3, 16} {
		budgets, next := make([]Budget, processes), make([]time.Time, processes)
		granted, bucket, through, refused := make([]int, processes), float64(quota), 0, 0
		for now := start; now.Before(at(seconds)); now = now.Add(ms) {
			bucket = min(bucket+quota/1000.0, quota)
			for i := range budgets {
				b := &budgets[i]
				if now.Before(next[i]) {
					continue
				}
				if calls := granted[i]; calls == 0 {
					granted[i] = b.Batch(size, now)
					wait, _ := b.Take(granted[i], false, now)
					next[i] = now.Add(wait)
				} else if granted[i] = 0; bucket >= float64(calls) {
					bucket, through = bucket-float64(calls), through+calls
					b.Took(calls, false, 0, now)
				} else {
					refused += calls
					b.Took(0, true, 0, now)
				}
			}
		}
		if through < quota*seconds*9/10 || refused > through/10 {
			t.Errorf("%d processes got %d calls a second through, and %d were refused", processes, through/seconds, refused/seconds)
		}
	}
}

func TestSendsGoAheadOfReads(t *testing.T) {
	var b Budget
	b.Took(100, true, 0, start)
	now := start.Add(100 * ms)
	if wait, granted := b.Take(160, true, now); wait != 0 || !granted {
		t.Errorf("sends wait %s", wait)
	}
	if wait, _ := b.Take(1, false, now); wait < time.Second {
		t.Errorf("the next read waits %s", wait)
	}
}

func TestABatchLimitIsBelievedForLongerEachTime(t *testing.T) {
	var b Budget
	now := start
	for _, lasts := range []time.Duration{time.Second, 8 * time.Second, time.Minute, time.Minute} {
		b.LearnBatch(10, now)
		if now = now.Add(lasts); b.Batch(100, now.Add(-ms)) != 10 || b.Batch(100, now) != 100 {
			t.Fatalf("it did not last %s", lasts)
		}
	}
}
