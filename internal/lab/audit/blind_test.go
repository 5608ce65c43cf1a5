package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug84TheAuditNoticesASoundCallThatIsGivenUpUntried(t *testing.T) {
	knownbug.Expect(t, 84)
	w := new(world)
	stuck, sound := w.accept("stuck", 2), w.accept("sound", 90, unguarded)
	w.sign(stuck, original, 2)
	w.sign(sound, original, 90)
	for _, o := range []*fakeOrder{stuck, sound} {
		w.sign(o, noop, 110)
		o.mine(111, client.Failed, "unincludable")
	}
	if report := must.Get(Check(w.record(t))); report.ByRule[falseReason.name] != 1 {
		t.Errorf("no block could have taken the second call, which had no obstacle of its own:\n%s", report)
	}
}

func TestOpenBug86TheAuditNoticesASendBeforeItsCommit(t *testing.T) {
	knownbug.Expect(t, 86)
	w := new(world)
	o := w.confirm("k", 2)
	// The leader dates an attempt when it proposes it. Here the chain has it at that moment, before any other store can.
	o.tx.arrived = o.final.Attempts[0].At
	if report := must.Get(Check(w.record(t))); report.OK() {
		t.Errorf("the call was sent before a majority had it:\n%s", report)
	}
}
