package audit

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func mayTryAgain(q *client.Request) { q.Once, q.Preconditions = false, nil }

// void puts the newest attempt in a block, and makes the order unsigned again when that is final.
func (o *fakeOrder) void(block uint64, reason string) *fakeOrder {
	f, final := &o.final, moment(block+finalAfter, 5)
	o.tx.minedIn = block
	o.become(client.Included, "", moment(block, 5))
	f.Tries = append(f.Tries, client.EarlierTry{
		Failure: client.Failure{Reason: reason}, Revision: f.Revision, ChainID: f.ChainID, Signer: f.Signer, Nonce: *f.Nonce, TxHash: f.TxHash, BlockNumber: block,
		EndedAt: final, Attempts: f.Attempts,
	})
	f.Nonce, f.Attempts = nil, nil
	o.become(client.Queued, reason, final)
	return o
}

// givenUp makes an order whose call is shunned until its no-op is signed, after block 101.
func (w *world) givenUp(changes ...func(*client.Request)) *fakeOrder {
	o := w.accept("k", 2, append([]func(*client.Request){mayTryAgain}, changes...)...)
	w.sign(o, original, 2)
	w.sign(o, noop, 101)
	return o
}

func (w *world) run(o *fakeOrder, block uint64) {
	w.sign(o, original, block)
	o.mine(block+1, client.Confirmed, "")
}

func TestTries(t *testing.T) {
	reverts := func(w *world, retries client.Retries) *fakeOrder {
		o := w.accept("k", 2, mayTryAgain, func(q *client.Request) { q.RetryReverts = retries })
		w.sign(o, original, 2).reverted = true
		return o
	}
	stopReverts := func(w *world, sent, shown client.Retries) *fakeOrder {
		o := w.accept("k", 2, mayTryAgain, func(q *client.Request) {
			q.RetryReverts, q.Trigger = sent, &client.Condition{To: perps.Address, Data: perps.Price(0), Op: client.Gte, Value: "0"}
		})
		o.final.RetryReverts = shown
		w.sign(o, original, 2).reverted = true
		return o
	}
	tooLarge := func(w *world, reason string) {
		w.accept("k", 2, mayTryAgain, func(q *client.Request) { q.GasLimit = 1 << 40 }).become(client.Failed, reason, moment(3, 0))
	}
	revise := func(o *fakeOrder, block uint64, state client.State) {
		o.final.Revision++
		shown := o.in(state)
		shown.Tries = o.final.Tries
		o.submit(o.final.Request, moment(block, 0), http.StatusAccepted, shown)
		o.become(state, "", moment(block, 2))
	}
	for _, c := range []struct {
		name  string
		rule  rule
		plant func(*world)
	}{
		{"the second runs", rule{}, func(w *world) { w.run(w.givenUp().void(102, "unincludable"), 120) }},
		{"it is revised between them", rule{}, func(w *world) {
			o := w.givenUp()
			o.read(moment(101, 100), http.StatusOK, o.final)
			revise(o.void(102, "unincludable"), 115, client.Queued)
			w.run(o, 120)
		}},
		{"its call outbids its no-op", rule{}, func(w *world) {
			o := w.givenUp()
			w.sign(o, feeBump, 103)
			o.mine(104, client.Confirmed, "")
		}},
		{"it expires before its no-op is final", rule{}, func(w *world) {
			w.givenUp(func(q *client.Request) { q.ExpiresAt = moment(106, 0) }).mine(102, client.Failed, "expired")
		}},
		{"a revert is tried again as asked", rule{}, func(w *world) { w.run(reverts(w, 1).void(3, "reverted"), 20) }},
		{"and a stop's unasked", rule{}, func(w *world) { w.run(stopReverts(w, 0, 0).void(3, "reverted"), 20) }},
		{"unless it is from version 7", rule{}, func(w *world) {
			w.faults = []Fault{{Start: moment(1, 0), End: moment(3, 0), Upgrades: true}}
			stopReverts(w, 0, client.NoRetries).mine(3, client.Failed, "reverted")
		}},

		{"one revert uses up a stop", lostOrder, func(w *world) { stopReverts(w, 0, client.NoRetries).mine(3, client.Failed, "reverted") }},
		{"a stop's 0 is dropped", secondSlot, func(w *world) { w.run(stopReverts(w, client.NoRetries, 0).void(3, "reverted"), 20) }},
		{"a stop shows a 0 that it was not sent", notLinearizable, func(w *world) { w.run(stopReverts(w, 0, client.NoRetries).void(3, "reverted"), 20) }},
		{"a stop hides the 0 that it was sent", notLinearizable, func(w *world) { stopReverts(w, client.NoRetries, 0).mine(3, client.Failed, "reverted") }},
		{"it is called undone, though no final block was", falseReason, func(w *world) {
			w.givenUp(func(q *client.Request) { q.Once = true }).mine(102, client.Failed, "undone")
		}},
		{"it doubts its fee, though nothing was lost", wrongShares, func(w *world) {
			o := w.accept("k", 2)
			o.final.FeeIncomplete = true
			w.run(o, 2)
		}},
		{"there is no second", lostOrder, func(w *world) { w.givenUp().mine(102, client.Failed, "unincludable") }},
		{"nor after a delay, with no rearm", lostOrder, func(w *world) {
			w.givenUp(func(q *client.Request) { q.Rearm = client.NoRearm }).mine(102, client.Failed, "delayed")
		}},
		{"a delay has no cause", falseReason, func(w *world) {
			o := w.accept("k", 2, mayTryAgain)
			w.sign(o, original, 2)
			w.sign(o, noop, 3)
			w.run(o.void(4, "delayed"), 20)
		}},
		{"a delay gives it a try that once forbids", secondSlot, func(w *world) {
			w.run(w.givenUp(func(q *client.Request) { q.Once = true }).void(102, "delayed"), 120)
		}},
		{"it is fenced with no try", falseReason, func(w *world) { w.accept("k", 2).become(client.Failed, "fenced", moment(3, 0)) }},
		{"it is too large for a block", rule{}, func(w *world) { tooLarge(w, "unincludable") }},
		{"and is called delayed", falseReason, func(w *world) { tooLarge(w, "delayed") }},
		{"nor after a revert, though it asked", lostOrder, func(w *world) { reverts(w, 1).mine(3, client.Failed, "reverted") }},
		{"the second is signed before the no-op is final", secondSlot, func(w *world) { w.run(w.givenUp().void(102, "unincludable"), 104) }},
		{"it was to have one", secondSlot, func(w *world) {
			w.run(w.givenUp(func(q *client.Request) { q.Once = true }).void(102, "unincludable"), 120)
		}},
		{"a revert is tried again unasked", secondSlot, func(w *world) { w.run(reverts(w, 0).void(3, "reverted"), 20) }},
		{"the first had run", doubleEffect, func(w *world) {
			o := w.accept("k", 2, mayTryAgain)
			w.sign(o, original, 2)
			w.run(o.void(3, "unincludable"), 20)
		}},
		{"the first is given up without cause", falseReason, func(w *world) {
			o := w.accept("k", 2, mayTryAgain)
			w.sign(o, original, 2)
			w.sign(o, noop, 3)
			w.run(o.void(4, "unincludable"), 20)
		}},
		{"a cancel during the no-op is dropped", ranAfterCancel, func(w *world) {
			o := w.givenUp()
			o.cancel(moment(101, 100), http.StatusAccepted, o.final)
			w.run(o.void(102, "unincludable"), 120)
		}},
		{"a cancelled call outbids its no-op", ranAfterCancel, func(w *world) {
			o := w.givenUp()
			o.cancel(moment(101, 100), http.StatusAccepted, o.final)
			w.sign(o, feeBump, 103)
			o.mine(104, client.Confirmed, "")
		}},
		{"it is revised while the first can run", notLinearizable, func(w *world) {
			o := w.givenUp()
			o.read(moment(50, 0), http.StatusOK, o.final)
			revise(o, 60, client.Queued)
			w.run(o.void(102, "unincludable"), 120)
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
