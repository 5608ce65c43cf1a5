package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug84TheAuditNoticesACallThatIsGivenUpAfter21Seconds(t *testing.T) {
	knownbug.Expect(t, 84)
	w := new(world)
	o := w.accept("k", 2, unguarded)
	w.sign(o, original, 2)
	w.sign(o, noop, 86)
	o.mine(87, client.Failed, "unincludable")
	if report := must.Get(Check(w.record(t))); report.OK() {
		t.Errorf("the manual gives a lone call 25 s:\n%s", report)
	}
}

func TestOpenBug86TheAuditNoticesACheckOfABlockThatWasReplacedTwoSecondsBefore(t *testing.T) {
	knownbug.Expect(t, 86)
	w := new(world)
	a := &w.confirm("k", 20, unguarded).final.Attempts[0]
	a.CheckedBlock, a.CheckedBlockHash = 11, blockHash(11)
	if report := must.Get(Check(w.record(t))); report.ByRule[staleCheck.name] != 1 {
		t.Errorf("a check is of the newest block, and lasts 500 ms:\n%s", report)
	}
}
