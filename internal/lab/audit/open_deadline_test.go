package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The audit accepts these no-ops, since runs of real processes would meet them by chance while their bug is open.
// See journal/wall-clock-read-again.md.

const acceptsTheNoop = "the audit accepts the sound call's no-op"

func TestOpenBug341TheAuditStartsACallsTimeAfreshAfterAnOutage(t *testing.T) {
	knownbug.Expect(t, 341, acceptsTheNoop)
	objectsToClearing(t, 4, Fault{Start: moment(100, 0), End: moment(160, 0), Blocking: true})
}

func TestOpenBug341TheAuditLetsOneStuckCallCostNoOtherItsTry(t *testing.T) {
	knownbug.Expect(t, 341, acceptsTheNoop)
	objectsToClearing(t, 1)
}

// objectsToClearing gives a no-op to a sound call after 40 s, together with so many ahead of it.
func objectsToClearing(t *testing.T, ahead int, faults ...Fault) {
	t.Helper()
	w := &world{faults: faults}
	var line []*fakeOrder
	for _, key := range []string{"a", "b", "c", "d", "e"}[:ahead+1] {
		o := w.accept(key, 2, unguarded)
		w.sign(o, original, 2)
		line = append(line, o)
	}
	for _, o := range line {
		w.sign(o, noop, 162)
		o.mine(163, client.Failed, "delayed")
	}
	switch report := must.Get(Check(w.record(t))); {
	case report.OK():
		t.Error(acceptsTheNoop)
	case report.Violations != report.ByRule[falseReason.name]:
		t.Errorf("it objects to something else:\n%s", report)
	}
}
