package audit

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// shunned makes an order with rearm that a no-op ends in block 102.
func (w *world) shunned() *fakeOrder {
	o := w.accept("k", 2, func(q *client.Request) { q.Rearm, q.Preconditions = 1, nil })
	w.sign(o, original, 2)
	w.sign(o, noop, 101)
	return o.mine(102, client.Failed, "unincludable")
}

// rearm gives an order its successor.
func (w *world) rearm(o *fakeOrder) *fakeOrder {
	next := &fakeOrder{final: client.Order{Request: o.final.Request}}
	next.final.Key, next.final.Rearm, o.final.Successor = "k/1", 0, "k/1"
	next.become(client.Queued, "", o.final.EndedAt)
	w.orders = append(w.orders, next)
	return next
}

func (w *world) run(o *fakeOrder, block uint64) {
	w.sign(o, original, block)
	o.mine(block+1, client.Confirmed, "")
}

func TestSuccessors(t *testing.T) {
	for _, c := range []struct {
		name  string
		rule  rule
		plant func(*world)
	}{
		{"it takes over", rule{}, func(w *world) { w.run(w.rearm(w.shunned()), 120) }},
		{"cancelling the first key stops it", rule{}, func(w *world) {
			o := w.shunned()
			next := w.rearm(o)
			next.become(client.Failed, "cancelled", moment(120, 2))
			o.cancel(moment(120, 0), http.StatusOK, next.final)
		}},
		{"none is made", lostOrder, func(w *world) { w.shunned() }},
		{"it vanishes", lostOrder, func(w *world) { w.rearm(w.shunned()).gone = true }},
		{"it is signed before the no-op is final", unchecked, func(w *world) { w.run(w.rearm(w.shunned()), 104) }},
		{"it has other terms", unrequested, func(w *world) {
			next := w.rearm(w.shunned())
			next.final.Rearm = 1
			w.run(next, 120)
		}},
		{"a cancel during the no-op is dropped", ranAfterCancel, func(w *world) {
			o := w.shunned()
			sent := o.final
			sent.State = client.Sent
			o.cancel(moment(101, 100), http.StatusAccepted, sent)
			w.run(w.rearm(o), 120)
		}},
		{"a reverted call gets one", unrequested, func(w *world) {
			o := w.accept("k", 2, func(q *client.Request) { q.Rearm = 1 })
			w.sign(o, original, 2).reverted = true
			w.run(w.rearm(o.mine(3, client.Failed, "reverted")), 20)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := &world{upgraded: true}
			c.plant(w)
			if report := must.Get(Check(w.record(t))); report.OK() != (c.rule == rule{}) || !report.OK() && report.ByRule[c.rule.name] == 0 {
				t.Errorf("want %q:\n%s", c.rule.name, report)
			}
		})
	}
}
