package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// An order's first carrier is mined in an orphan, and in the end as a skip. Its second gets a no-op, and its third succeeds.
func TestOnlyALastRevertInSightExplainsACarriersNoop(t *testing.T) {
	const skipped, reverted = carried.ConditionFalse, carried.Reverted
	for name, c := range map[string]struct {
		orphanIn, signedIn, noopIn uint64
		outcome                    carried.Outcome
		retries                    client.Retries
		behind, explained          bool
	}{
		"its last revert":                {orphanIn: 13, signedIn: 12, noopIn: 13, outcome: reverted, explained: true},
		"the no-op is signed late":       {orphanIn: 13, signedIn: 12, noopIn: 70, outcome: reverted, explained: true},
		"it was removed a moment before": {orphanIn: 11, signedIn: 12, noopIn: 13, outcome: reverted, explained: true},
		"it was removed long before":     {orphanIn: 11, signedIn: 69, noopIn: 70, outcome: reverted},
		"it comes after the no-op":       {orphanIn: 15, signedIn: 12, noopIn: 13, outcome: reverted},
		"it may be retried":              {orphanIn: 13, signedIn: 12, noopIn: 13, outcome: reverted, retries: 1},
		"it was behind another member":   {orphanIn: 13, signedIn: 12, noopIn: 13, outcome: reverted, behind: true},
		"it was a skip":                  {orphanIn: 13, signedIn: 12, noopIn: 13, outcome: skipped},
	} {
		w := &world{wickIn: c.orphanIn, wickFor: 100 * time.Millisecond}
		o := w.accept("a", 10, mayTryAgain, func(q *client.Request) { q.RetryReverts = c.retries })
		members, inOrphan, inTheEnd := []*fakeOrder{o}, []carried.Outcome{c.outcome}, []carried.Outcome{skipped}
		if c.behind {
			members = slices.Insert(members, 0, w.accept("b", 10))
			inOrphan, inTheEnd = slices.Insert(inOrphan, 0, carried.Succeeded), slices.Insert(inTheEnd, 0, carried.Succeeded)
		}
		first := w.carry(10, members...).run(80, inTheEnd...)
		for _, outcome := range inOrphan {
			first.tx.orphanLogs = append(first.tx.orphanLogs, history.Log{Address: testGuard, Data: (&carried.Record{Outcome: outcome}).AppendTo(nil)})
		}
		earlier := o.leave().final.Tries[0]
		o.events = o.events[:len(o.events)-1]
		o.become(client.Queued, "delayed", moment(11, 90))

		second := w.carry(c.signedIn, o)
		w.sign(second.fakeOrder, noop, c.noopIn)
		second.mine(81, client.Failed, "delayed").events = nil
		o.final.Attempts, o.final.TxHash, o.final.BlockNumber = second.final.Attempts, second.final.TxHash, 81
		o.final.FeePaid = client.Int(fakeGas * fakePrice)
		o.leave().final.Tries[0].Failure.Reason = "delayed"
		o.final.Tries[0].Outcome, o.final.FeePaid = "noop", client.Int(fakeGas*fakePrice+int64(low64(wordOf(earlier.FeePaid))))
		o.final.Tries = slices.Insert(o.final.Tries, 0, earlier)
		w.carry(90, o).run(91, carried.Succeeded)

		if report := must.Get(Check(w.record(t))); report.OK() != c.explained || report.Violations != report.ByRule[falseReason.name] {
			t.Errorf("%s, explained should be %t:\n%s", name, c.explained, report)
		}
	}
}
