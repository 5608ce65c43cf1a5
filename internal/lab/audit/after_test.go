package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAfter(t *testing.T) {
	exit := func(w *world) *fakeOrder {
		return w.accept("{t}exit", 1, func(q *client.Request) { q.After = "{t}entry" })
	}
	reverts := func(w *world) {
		o := w.accept("{t}entry", 2)
		w.sign(o, original, 2).reverted = true
		o.mine(3, client.Failed, "reverted")
	}
	for _, c := range []struct {
		name  string
		rule  rule
		plant func(*world)
	}{
		{"it follows", rule{}, func(w *world) { w.confirm("{t}entry", 2); w.run(exit(w), 3) }},
		{"it waits for a key that never comes", rule{}, func(w *world) { exit(w) }},
		{"it fails with the first", rule{}, func(w *world) { reverts(w); exit(w).become(client.Failed, "dependency_failed", moment(12, 0)) }},
		{"it is checked too soon", afterBroken, func(w *world) { w.confirm("{t}entry", 2); w.run(exit(w), 2) }},
		{"it runs alone", afterBroken, func(w *world) { w.run(exit(w), 3) }},
		{"it follows a revert", afterBroken, func(w *world) { reverts(w); w.run(exit(w), 4) }},
		{"it is never released", neverEnded, func(w *world) { w.confirm("{t}entry", 2); exit(w) }},
		{"it outlives a failure", neverEnded, func(w *world) { reverts(w); exit(w) }},
		{"it blames a success", falseReason, func(w *world) {
			w.confirm("{t}entry", 2)
			exit(w).become(client.Failed, "dependency_failed", moment(12, 0))
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := new(world)
			c.plant(w)
			if report := must.Get(Check(w.record(t))); report.OK() != (c.rule == rule{}) || !report.OK() && report.ByRule[c.rule.name] == 0 {
				t.Errorf("want %q:\n%s", c.rule.name, report)
			}
		})
	}
}
