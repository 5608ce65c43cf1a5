package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug84TheAuditNoticesAGapThatAShortFaultDivides(t *testing.T) {
	knownbug.Expect(t, 84)
	w := new(world)
	w.faults = []Fault{{Name: "one endpoint of two is down", Start: moment(150, 0), End: moment(154, 0), Blocking: true}}
	o := w.accept("k", 2, unguarded)
	w.sign(o, original, 2)
	o.mine(300, client.Confirmed, "")
	if report := must.Get(Check(w.record(t))); report.ByRule[longGap.name] != 1 {
		t.Errorf("the 60 s only stand still for that:\n%s", report)
	}
}

func TestOpenBug86TheAuditNoticesAStaleCheckBesideAHarmlessFaultOfItsChain(t *testing.T) {
	knownbug.Expect(t, 86)
	if report := checkedBefore(t, 9, Fault{Name: "sends are lost", ChainID: testChain, End: moment(30, 0), Start: moment(1, 0)}); report.ByRule[staleCheck.name] != 1 {
		t.Errorf("a check is of the newest block, and lasts 500 ms:\n%s", report)
	}
}
