package bench

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

func TestThePlainAuditExcusesOnlyWhatWasNeverAcknowledged(t *testing.T) {
	a := new(run).usePlainAudit()
	want := map[string]audit.Verdict{
		"refused": audit.NotSaved, "unanswered": audit.NotSaved, "refused in a batch": audit.NotSaved,
		"saved once": audit.Lost, "saved in a batch": audit.Lost, "unreadable": audit.Lost, "never submitted": audit.Lost,
		"called invalid": audit.Lost, "unanswered, and in the journal": audit.Lost,
	}
	for key := range want {
		a.Intend(key, time.Unix(1, 0))
	}
	const batch = "/v1/orders/batch"
	for _, try := range []client.Try{
		{Keys: []string{"refused"}, Status: 429},
		{Keys: []string{"unanswered", "unanswered, and in the journal"}},
		{Keys: []string{"called invalid"}, Status: 422},
		{Keys: []string{"saved once"}, Status: 202},
		{Keys: []string{"saved once"}, Status: 503},
		{Keys: []string{"saved in a batch", "refused in a batch"}, Path: batch, Status: 200, Reply: []byte(`{"results":[{"status":202},{"status":429}]}`)},
		{Keys: []string{"unreadable"}, Path: batch, Status: 200, Reply: []byte(`{"status":429`)},
	} {
		a.observe(&try)
	}
	a.orders[perps.KeyHash("unanswered, and in the journal")].Ended = 1
	report := a.judge(nil)
	for _, o := range report.Orders {
		if o.Verdict != want[o.Key] {
			t.Errorf("%q is %s", o.Key, o.Verdict)
		}
	}
	if report.Violations != 6 {
		t.Errorf("%d violations", report.Violations)
	}
}
