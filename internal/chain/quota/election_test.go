package quota

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 770. The budget grows past the quota while an endpoint is not asked for all of it, and is cut for a moment after refusals.
func TestElectionsNeitherRaiseNorLowerALearntLimit(t *testing.T) {
	for name, c := range map[string]struct {
		// An election comes so long after each other, and the cluster meanwhile wants so much of the quota.
		every time.Duration
		wants float64
	}{"probes that are not refused": {20 * time.Second, 0.9}, "refusals": {1300 * time.Millisecond, 2}} {
		const quota = 10_000
		var a Account
		pool, now, credit := new(Pool), time.Unix(1e9, 0), 0.0
		run := func(d time.Duration, wants float64) {
			for range d / step {
				now, credit = now.Add(step), min(credit+quota*step.Seconds(), quota)
				asked := wants * quota * step.Seconds()
				through := min(asked, credit)
				credit -= through
				a.Hold(Check, now)
				a.Answered(Check, through, asked-through, false)
				a.Shared(pool.Hear("", new(a.Use(now)), now), now)
			}
		}
		run(3*time.Second, 0)
		run(3*time.Second, 2)
		for range 8 {
			run(c.every, c.wants)
			pool = new(Pool)
			if run(step, c.wants); pool.limit < 0.85*quota || pool.limit > 1.15*quota {
				t.Fatalf("after %s, a new leader begins at %.0f", name, pool.limit)
			}
		}
	}
}

func TestAFewRefusalsCorrectAnInheritedLimitThatIsFarTooHigh(t *testing.T) {
	pool, now, use := new(Pool), time.Unix(1e9, 0), wire.Use{Learnt: 2e6, CallWeight: 26}
	use.Held[Check] = true
	for range 15 {
		pool.Hear("", &use, now)
		now, use.Through[Check], use.Refused = now.Add(roundPeriod), use.Through[Check]+2000, use.Refused+300
	}
	if pool.limit == 0 || pool.limit > 10_000 {
		t.Errorf("where 10,000 get through, it is %.0f", pool.limit)
	}
}
