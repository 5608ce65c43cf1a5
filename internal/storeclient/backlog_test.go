package storeclient

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const ms = time.Millisecond

var began = time.Unix(1e9, 0)

type answer struct{ at, took time.Duration }

var late = []answer{{50 * ms, 5 * ms}, {150 * ms, 110 * ms}, {200 * ms, 130 * ms}, {250 * ms, 150 * ms}}

// answered returns a backlog that has had answers for one order each, and in which others still wait.
func answered(waiting int, answers ...answer) *backlog {
	b := new(backlog)
	b.admit(waiting + len(answers))
	for _, a := range answers {
		b.done(1, 0, began.Add(a.at-a.took), began.Add(a.at))
	}
	return b
}

func TestOnlyAStandingBacklogRefuses(t *testing.T) {
	for name, c := range map[string]struct {
		waiting int
		answers []answer
		refuses bool
	}{
		"a leader that keeps answering late": {minBacklog, late, true},
		"a slow one with little to do":       {minBacklog - 1, late, false},
		"one whose disks are always slow":    {100_000, late[1:], false},
		"one that is slower than its best":   {100_000, []answer{{50 * ms, ms}, {100 * ms, 30 * ms}, {300 * ms, 30 * ms}}, false},
		"one that has stopped":               {100_000, nil, false},
		"one that wakes from a pause":        {100_000, []answer{late[0], {300 * ms, 300 * ms}, {305 * ms, 200 * ms}, {310 * ms, 100 * ms}}, false},
		"one that has caught up":             {100_000, append(late[:4:4], answer{300 * ms, 10 * ms}), false},
	} {
		if refuses := !answered(c.waiting, c.answers...).admit(1); refuses != c.refuses {
			t.Errorf("%s: refuses is %t", name, refuses)
		}
	}
}

func TestTheLimitFollowsWhatIsServed(t *testing.T) {
	b := answered(4000, late...)
	expect := func(at, took time.Duration, limit int) {
		t.Helper()
		if b.done(1000, 0, began.Add(at-took), began.Add(at)); b.limit != limit {
			t.Fatalf("at %s the limit is %d, want %d", at, b.limit, limit)
		}
	}
	expect(350*ms, 200*ms, 2000)
	expect(550*ms, 200*ms, 1000)
	expect(600*ms, 10*ms, 0)
}

func TestALeadersRefusalsCountAsLateAndNotAsItsQuickest(t *testing.T) {
	var b backlog
	b.admit(100_000)
	for _, now := range []time.Time{began, began.Add(behindAfter)} {
		b.done(1, wire.Busy, now.Add(-time.Millisecond), now)
	}
	if admits := b.admit(1); admits || b.quickest != 0 {
		t.Errorf("admits is %t, and the quickest answer took %s", admits, b.quickest)
	}
}

// A leader that hangs is found out after 400 ms. Its requests end unanswered and go to the next,
// whose first answer is slow too.
func TestAFailoverSetsNoLimit(t *testing.T) {
	b := answered(1000, late[0])
	b.done(1000, wire.Indeterminate, began.Add(100*ms), began.Add(500*ms))
	b.admit(1000)
	b.done(1, 0, began.Add(500*ms), began.Add(620*ms))
	if !b.admit(1) {
		t.Fatalf("one late answer from a new leader sets the limit %d", b.limit)
	}
}

// Time in which nothing waited says nothing of what the leader can serve.
func TestAHiccupBeforeABurstSetsNoLimit(t *testing.T) {
	b := answered(0, late[:2]...)
	b.admit(6000)
	b.done(500, 0, began.Add(900*ms), began.Add(1010*ms))
	if !b.admit(500) {
		t.Fatalf("the first answer to a burst sets the limit %d", b.limit)
	}
}
