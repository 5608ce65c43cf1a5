package audit

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAnOrderShowsTheLogsOfItsOwnCall(t *testing.T) {
	for route, confirm := range map[string]func(*world) *fakeOrder{
		"plain": func(w *world) *fakeOrder { return w.confirm("b", 10) },
		"second in a carrier": func(w *world) *fakeOrder {
			_, b, c := w.pair(10)
			c.run(11, carried.Succeeded, carried.Succeeded)
			return b
		},
	} {
		for name, trades := range map[string][]string{"its own": {"b"}, "another's": {"{t}a"}, "the whole carrier's": {"{t}a", "b"}, "none": {}} {
			w := new(world)
			o := confirm(w)
			shown := o.final
			shown.Logs = []client.Log{}
			for _, key := range trades {
				log := executed(perps.KeyHash(key))
				shown.Logs = append(shown.Logs, client.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
			}
			o.read(moment(30, 0), http.StatusOK, shown)
			report := must.Get(Check(w.record(t)))
			if report.Logs != 1 || report.OK() != (name == "its own") || report.ByRule[wrongLogs.name] != report.Violations {
				t.Errorf("%s, with %s:\n%s", route, name, report)
			}
		}
	}
}
