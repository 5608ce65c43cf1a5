package dispatch

import (
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/clock"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// clockPatience is how long a clock must stay wrong, or the time disputed, before a warning says so.
// A report that was held up looks like a clock that is behind, but the ones after it do not.
const clockPatience = 2 * wire.ReportPeriod

// Clock is a reading of the leader's clocks.
type Clock = schedule.Clock

// skew is how a node's clock has stood against the agreed time.
type skew struct {
	by time.Duration
	// lasted is how long its reports have been off without a break, and since is when the first came.
	since, lasted time.Duration
}

func (s *skew) measure(wall order.Time, now Clock) {
	if s.by = wall.Sub(now.Wall); now.Margin.Disputed || s.by.Abs() <= clock.Tolerance {
		*s = skew{}
		return
	}
	if s.since == 0 {
		s.since = now.Monotonic
	}
	s.lasted = now.Monotonic - s.since
}

// reviewClocks names the nodes whose clocks are wrong, or says that nobody can tell.
func (l *Leader) reviewClocks() {
	if !l.now.Margin.Disputed {
		l.agreedAt = l.now.Monotonic
	}
	var warnings []wire.Warning
	if lasting := l.now.Monotonic-l.agreedAt >= clockPatience; lasting && l.leap.by != 0 {
		warnings = append(warnings, wire.Warning{Kind: wire.ClocksDisagree, Detail: fmt.Sprintf(
			"the clocks of shard %d's stores have leapt by %s, and no chain's blocks bear that out, so not_before, expiry and orders with expires_at wait", l.cfg.Shard, l.leap.by.Round(time.Second))})
	} else if lasting {
		warnings = append(warnings, wire.Warning{Kind: wire.ClocksDisagree, Detail: fmt.Sprintf(
			"no majority of shard %d's stores agrees on the time, so not_before, expiry and orders with expires_at wait", l.cfg.Shard)})
	}
	for _, r := range l.reports {
		if r.skew.lasted >= clockPatience {
			way := "ahead"
			if r.skew.by < 0 {
				way = "behind"
			}
			warnings = append(warnings, wire.Warning{Kind: wire.ClockWrong, Node: r.Name, Detail: fmt.Sprintf(
				"the clock of %s is %s %s", r.Name, r.skew.by.Abs().Round(time.Second), way)})
		}
	}
	l.warnings.Set("clocks", warnings...)
}
