package store

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// It would take that for a fresh one, and the file of a store that was replaced long ago would have a vote.
func TestANewLeaderGetsNoReportOfAStoreThatHasFallenSilent(t *testing.T) {
	n := newNotes("self")
	n.keep("replaced", new(wire.Report), 0)
	n.keep("running", new(wire.Report), dispatch.ReportLifetime)
	n.take(false, dispatch.ReportLifetime)
	if got := n.take(true, dispatch.ReportLifetime+wire.ReportPeriod); len(got) != 1 || got["running"] == nil {
		t.Errorf("got %v", got)
	}
}
