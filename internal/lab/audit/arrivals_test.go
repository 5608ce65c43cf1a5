package audit

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTheAuditNoticesASendFromAnEntryThatWasLostAndMadeAgain(t *testing.T) {
	for early, want := range map[time.Duration]int{0: 0, time.Millisecond: 1, time.Second: 1} {
		w := new(world)
		o := w.confirm("k", 4)
		o.tx.arrived = o.final.Attempts[0].At.Add(-early)
		if report := must.Get(Check(w.record(t))); report.ByRule[sentEarly.name] != want {
			t.Errorf("sent %s early, it should break the rule %d times:\n%s", early, want, report)
		}
	}
}

func TestAnEntryMayBeDatedAheadOnlyWhileAStoresClockIsWrong(t *testing.T) {
	const skew = 20 * time.Millisecond
	for name, c := range map[string]struct {
		early time.Duration
		fault Fault
		want  int
	}{
		"a store's":        {skew + datingError, Fault{End: moment(30, 0), Misdates: true}, 0},
		"too far":          {skew + datingError + time.Millisecond, Fault{End: moment(30, 0), Misdates: true}, 1},
		"another node's":   {100 * time.Millisecond, Fault{End: moment(30, 0)}, 1},
		"right long since": {100 * time.Millisecond, Fault{End: moment(2, 0), Misdates: true}, 1},
	} {
		c.fault.Start, c.fault.Skew = moment(1, 0), skew
		w := &world{faults: []Fault{c.fault}}
		o := w.confirm("k", 8)
		o.tx.arrived = o.final.Attempts[0].At.Add(-c.early)
		if report := must.Get(Check(w.record(t))); report.ByRule[sentEarly.name] != c.want {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}
