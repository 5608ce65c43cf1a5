package endpoint

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// quota is a bucket of 20 calls that gains 100 a second. All endpoints share it.
type quota struct {
	tokens float64
	at     time.Time
}

func (q *quota) take(calls int, now time.Time) int {
	q.tokens, q.at = min(q.tokens+100*now.Sub(q.at).Seconds(), 20), now
	calls = min(calls, int(q.tokens))
	q.tokens -= float64(calls)
	return calls
}

// checkBehind checks so many orders, and reports whether all passed. Calls that are refused go again every 20 ms.
func (r *rig) checkBehind(q *quota, orders int) bool {
	queries := slices.Repeat([]chain.Query{probe}, 2+callsPerOrder*orders)
	reading, began := r.Read(Check, r.head.BlockRef, queries, maxAge, r.now), r.now
	part, left := reading.Parts[0], map[*Try]int{}
	for ; r.now.Sub(began) < maxAge; r.pass(20 * ms) {
		tries, _, done := part.Step(r.now)
		if done {
			break
		}
		for _, try := range tries {
			left[try] = len(queries)
		}
		for _, try := range part.tries {
			if !try.running {
				continue
			}
			taken := q.take(left[try], r.now)
			left[try] -= taken
			if try.Budget.Took(taken, false, left[try] > 0, 0, r.now); left[try] == 0 {
				_, indexes := part.Asks(try)
				part.Enter(try, indexes, slices.Repeat([]chain.Answer{{Status: chain.Answered}}, len(indexes)), r.now)
				part.End(try, Answered, r.now)
			}
		}
	}
	answers := make([]chain.Answer, len(queries))
	reading.Answers(answers, r.now)
	return !slices.ContainsFunc(answers, func(a chain.Answer) bool { return !a.Agreed })
}

func TestChecksShrinkUntilTheyFitAQuota(t *testing.T) {
	r, q, due := newRig(t, &node{trip: ms}, &node{trip: ms}), new(quota), 40
	for end := r.now.Add(20 * time.Second); due > 0 && r.now.Before(end); r.pass(10 * ms) {
		if count := min(r.Room(common.Address{}, r.now), due); count > 0 && r.checkBehind(q, count) {
			due -= count
		}
	}
	if due > 0 {
		t.Errorf("after 20 s, %d orders of 40 have passed no check", due)
	}
	if r.pass(limitLasts); r.Room(common.Address{}, r.now) != math.MaxInt {
		t.Error("checks stay small")
	}
}

func TestOneEndpointOfThreeThatRefusesAllHoldsUpNothing(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms, declines: true}, &node{trip: ms, fails: Limited})
	r.read(Check, probe)
	if room := r.Room(common.Address{}, r.now); room != math.MaxInt || r.BulkRationed(r.now) {
		t.Errorf("a check may have %d orders, and confirmations wait: %v", room, r.BulkRationed(r.now))
	}
}

func TestConfirmationsOfFailuresLeaveRoomForChecks(t *testing.T) {
	r, calls := newRig(t, &node{trip: ms}), 0
	r.all[0].Budget.Took(1000, false, true, 0, r.now)
	for range 2000 {
		count, _ := r.BulkTurn(math.MaxInt, r.now)
		calls += count
		r.pass(ms)
	}
	if calls < 2*400 || calls > 2*600 {
		t.Errorf("of 2,000 calls they take %d", calls)
	}
}
