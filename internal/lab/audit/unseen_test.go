package audit

import (
	"maps"
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// So a harness must show the audit all of an order's requests, or none.
func TestACancellationOfAnOrderFromBeforeTheRecordBreaksTwoRules(t *testing.T) {
	w := new(world)
	o := w.accept("k", 2)
	o.tries = nil
	o.become(client.Failed, "cancelled", moment(3, 2))
	o.cancel(moment(3, 0), http.StatusOK, o.final)
	record := w.record(t)
	record.run.Setup.Used = true
	if report := must.Get(Check(record)); !maps.Equal(report.ByRule, map[string]int{notLinearizable.name: 1, unrequested.name: 1}) {
		t.Error(report)
	}
}
