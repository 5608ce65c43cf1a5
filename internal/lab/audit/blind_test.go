package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestOpenBug84TheAuditNoticesAGapThatFullBlocksOfCheaperGasHide(t *testing.T) {
	knownbug.Expect(t, 84)
	w := &world{change: full(105)}
	o := w.accept("k", 2, unguarded)
	w.sign(o, original, 2)
	o.mine(245, client.Confirmed, "")
	if report := must.Get(Check(w.record(t))); report.ByRule[longGap.name] != 1 {
		t.Errorf("the nonce stood for over 60 s, while blocks took gas that paid less:\n%s", report)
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
