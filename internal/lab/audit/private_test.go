package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTheAuditNoticesACallThatWentPastTheRelays(t *testing.T) {
	for relay, want := range map[int]int{0: 0, 1: 1} {
		w := &world{relays: []int{relay}}
		w.confirm("k", 4) // It arrives by endpoint 0.
		if report := must.Get(Check(w.record(t))); report.ByRule[madePublic.name] != want {
			t.Errorf("with endpoint %d as the relay, it should break the rule %d times:\n%s", relay, want, report)
		}
	}
}
