package storeclient

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOnlyAStandingBacklogRefuses(t *testing.T) {
	const ms = time.Millisecond
	type answer struct{ at, took time.Duration }
	late := []answer{{50 * ms, 5 * ms}, {100 * ms, 60 * ms}, {150 * ms, 80 * ms}, {200 * ms, 100 * ms}}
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
		"one that has caught up":             {100_000, append(late[:4:4], answer{250 * ms, 10 * ms}), false},
	} {
		var b backlog
		b.admit(c.waiting + len(c.answers))
		for _, a := range c.answers {
			now := time.Unix(1e9, 0).Add(a.at)
			b.done(1, 0, now.Add(-a.took), now)
		}
		if refuses := !b.admit(1); refuses != c.refuses {
			t.Errorf("%s: refuses is %t", name, refuses)
		}
	}
}

func TestALeadersRefusalsCountAsLateAndNotAsItsQuickest(t *testing.T) {
	var b backlog
	b.admit(100_000)
	began := time.Unix(1e9, 0)
	for _, now := range []time.Time{began, began.Add(behindAfter)} {
		b.done(1, wire.Busy, now.Add(-time.Millisecond), now)
	}
	if admits := b.admit(1); admits || b.quickest != 0 {
		t.Errorf("admits is %t, and the quickest answer took %s", admits, b.quickest)
	}
}
