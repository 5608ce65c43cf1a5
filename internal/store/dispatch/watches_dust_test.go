package dispatch_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 864.
func TestOnlyAQuickSecondVersionWithTheSameConditionsWaitsForItsRunsCheck(t *testing.T) {
	version := func(n byte, edit func(*wire.Answer)) wire.Answer {
		a := owed(trader, "a", nil)
		a.Version[0] = n
		a.Spec = stops.RunSpec(trader, a.Version, a.Spec)
		edit(&a)
		return a
	}
	same := func(*wire.Answer) {}
	for name, c := range map[string]struct {
		isFirst bool
		after   time.Duration
		edit    func(*wire.Answer)
		waits   bool
	}{
		"dust":          {edit: same, waits: true},
		"the first":     {edit: same, isFirst: true},
		"a late second": {edit: same, after: 2 * time.Second},
		"closed":        {edit: func(a *wire.Answer) { *a = nothing }},
		"an intent":     {edit: func(a *wire.Answer) { a.Intent = common.Hash{1} }},
		"another call":  {edit: func(a *wire.Answer) { a.Spec.Call.Data = append([]byte{1}, a.Spec.Call.Data...) }},
		"a later start": {edit: func(a *wire.Answer) { a.Spec.NotBefore = 1 << 62 }},
		"a condition":   {edit: func(a *wire.Answer) { a.Spec.Preconditions = []order.Condition{{Probe: oracle, Op: order.Eq}} }},
	} {
		s := newWatchedShard(t)
		if !c.isFirst {
			s.resolve(version(0, func(a *wire.Answer) { a.Spec.NotBefore = s.now.Wall.Add(time.Hour) }))
			s.wait(100 * time.Millisecond)
		}
		s.resolve(version(1, same))
		s.expectHanded(itsRun)
		s.wait(c.after)
		before := s.ledger.Watch(stops.Name).Subject(trader)
		s.resolve(version(2, c.edit))
		due := s.wait(100 * time.Millisecond)
		if waits := s.ledger.Watch(stops.Name).Subject(trader) == before; waits != c.waits || waits && len(due) == 0 {
			t.Errorf("%s: it waits: %t, and the follower is asked for %v", name, waits, due)
		}
	}
}
