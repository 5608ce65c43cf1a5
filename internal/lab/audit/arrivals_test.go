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
