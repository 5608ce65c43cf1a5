package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The gap lasts from block 2 to block 300, which is 74.5 s.
func TestAFaultThatSuspendsTheSixtySecondsDoesNotStartThemAgain(t *testing.T) {
	outage := func(from, to uint64, suspends bool) Fault {
		return Fault{Start: moment(from, 0), End: moment(to, 0), Blocking: true, Suspends: suspends}
	}
	for name, c := range map[string]struct {
		faults []Fault
		gaps   int
	}{
		"a short outage":                {[]Fault{outage(150, 154, true)}, 1},
		"two short ones":                {[]Fault{outage(100, 104, true), outage(200, 204, true)}, 1},
		"two that overlap count once":   {[]Fault{outage(100, 140, true), outage(110, 150, true)}, 1},
		"a long one":                    {[]Fault{outage(100, 170, true)}, 0},
		"a fault that starts them anew": {[]Fault{outage(150, 154, false)}, 0},
	} {
		w := &world{faults: c.faults}
		o := w.accept("k", 2, unguarded)
		w.sign(o, original, 2)
		o.mine(300, client.Confirmed, "")
		if report := must.Get(Check(w.record(t))); report.ByRule[longGap.name] != c.gaps {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}
