package audit

import (
	"slices"
	"testing"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestUpdateCalls(t *testing.T) {
	for name, tc := range map[string]struct {
		broken  rule
		falsify func(a, b *client.Order, c *fakeCarrier)
	}{
		"a fair share":    {rule{}, func(_, _ *client.Order, _ *fakeCarrier) {}},
		"a wei too few":   {wrongShares, func(a, _ *client.Order, _ *fakeCarrier) { a.UpdateFee = "5" }},
		"an unfair share": {wrongShares, func(a, b *client.Order, _ *fakeCarrier) { a.UpdateFee, b.UpdateFee = "7", "4" }},
		"a second one":    {wrongCall, func(_, _ *client.Order, c *fakeCarrier) { c.Updates = append(c.Updates, c.Updates[0]) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := new(world)
			fed := func(q *client.Request) { q.Preconditions[0].Append = &client.Feed{Source: "prices", ID: "0"} }
			a, b := w.accept("a", 10, fed), w.accept("b", 10, fed)
			c := w.carry(10, a, b).run(11, carried.Succeeded, carried.Succeeded)
			for i := range c.Members {
				c.Members[i].Needs = c.Need(contracts.Update{Call: contracts.Call{To: perps.PaidAddress}, Value: uint256.Int{11}})
			}
			made := carried.Record{Outcome: carried.Succeeded, OfUpdate: true}
			c.tx.logs = slices.Insert(c.tx.logs, 0, history.Log{Address: testGuard, Data: made.AppendTo(nil)})
			a.final.UpdateFee, b.final.UpdateFee = "6", "5"
			tc.falsify(&a.final, &b.final, c)
			c.encode()
			report := must.Get(Check(w.record(t)))
			if sound := tc.broken == (rule{}); sound != report.OK() || !sound && report.ByRule[tc.broken.name] == 0 {
				t.Errorf("want the rule %q broken:\n%s", tc.broken.name, report)
			}
		})
	}
}
