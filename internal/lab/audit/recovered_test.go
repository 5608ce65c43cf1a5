package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestARecoveryExcusesOnlyTheSendsBeforeItsEnd(t *testing.T) {
	for sentIn, want := range map[uint64]int{10: 0, 30: 1} {
		w := new(world)
		w.confirm("k", 2)
		w.send(1, perps.Address, request("lost").Data, sentIn)
		record := w.record(t)
		record.NoteRecovery(moment(20, 0))
		if report := must.Get(Check(record)); report.ByRule[notJournaled.name] != want {
			t.Errorf("sent in block %d, it should break the rule %d times:\n%s", sentIn, want, report)
		}
	}
}
