package audit

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func exclusive(q *client.Request)   { q.Exclusive = true }
func alternative(q *client.Request) { q.OCO = "exit" }
func stopLoss(q *client.Request)    { q.Trigger, q.Preconditions = new(priceIs(client.Lte, 2000)), nil }
func unguarded(q *client.Request)   { q.Preconditions = nil }

func expiring(block uint64) func(*client.Request) {
	return func(q *client.Request) { q.ExpiresAt = moment(block, 0) }
}

func conflict(code string, o client.Order) client.Problem {
	return client.Problem{Code: code, Order: &o}
}

// honest builds a run that uses every feature and keeps every promise.
func honest() *world {
	w := new(world)
	first := w.confirm("plain", 2)
	// A try that was never answered may land at any later time, or never.
	first.submit(first.final.Request, moment(1, 0), 0, nil)
	first.read(moment(1, 100), http.StatusNotFound, client.Problem{Code: client.CodeNotFound})
	first.submit(request("plain"), moment(20, 0), http.StatusOK, first.final)
	first.cancel(moment(21, 0), http.StatusConflict, conflict(client.CodeAlreadyConfirmed, first.final))
	first.events = append(first.events, first.events[1:]...)

	w.confirm("{a}1", 3, exclusive)
	w.confirm("{a}2", 4, exclusive)
	w.confirm("{b}stop", 5, alternative)
	w.accept("{b}profit", 5, alternative).become(client.Failed, "superseded", moment(14, 5))

	bumped := w.accept("bumped", 6)
	w.sign(bumped, original, 6)
	w.sign(bumped, feeBump, 8)
	bumped.mine(9, client.Confirmed, "")

	trapped := w.accept("trapped", 42)
	w.sign(trapped, original, 42).reverted = true
	trapped.mine(43, client.Failed, "reverted")

	revised := w.accept("revised", 44)
	old := revised.final.Request
	revised.final.Revision, revised.final.Data = 1, perps.Execute(perps.KeyHash("revised"), common.Address{1}, 0, 2, 0)
	revised.become(client.Queued, "", moment(45, 2))
	revised.submit(revised.final.Request, moment(45, 0), http.StatusAccepted, revised.in(client.Queued))
	w.sign(revised, original, 46)
	revised.mine(47, client.Confirmed, "")
	revised.submit(old, moment(60, 0), http.StatusConflict, conflict(client.CodeStaleRevision, revised.final))

	dropped := w.accept("cancelled", 48)
	dropped.become(client.Failed, "cancelled", moment(48, 22))
	dropped.cancel(moment(48, 20), http.StatusOK, dropped.final)

	w.accept("expired", 50, expiring(51)).become(client.Failed, "expired", moment(51, 1))
	w.accept("false", crashBlock+1).become(client.Failed, "precondition_failed", moment(crashBlock+1, 20))
	w.confirm("fired", crashBlock, stopLoss)

	stuck := w.accept("stuck", 110, unguarded)
	w.sign(stuck, original, 110)
	w.sign(stuck, noop, 210)
	stuck.mine(211, client.Failed, "unincludable")

	w.accept("resting", 2, func(q *client.Request) { q.Trigger = new(priceIs(client.Lte, 10)) })

	refused := w.accept("refused", 2)
	refused.tries, refused.events, refused.gone = nil, nil, true
	refused.submit(refused.final.Request, moment(2, 0), http.StatusTooManyRequests, client.Problem{Code: client.CodeOverloaded})
	return w
}

func TestHonestRunPassesAfterSavingAndLoading(t *testing.T) {
	dir := t.TempDir()
	must.Get(0, honest().record(t).Save(dir))
	report := must.Get(Check(must.Get(Load(dir))))
	if !report.OK() {
		t.Fatal(report)
	}
	if got, want := listCounts(report.Verdicts), "7 confirmed, 1 not_saved, 1 resting, 6 rightly_failed"; got != want {
		t.Errorf("verdicts: got %s, want %s", got, want)
	}
	if want := moment(211, 0).Sub(moment(110, 20)); report.LongestGap != want {
		t.Errorf("longest gap: got %s, want %s", report.LongestGap, want)
	}
	got := report.Orders[slices.IndexFunc(report.Orders, func(o Order) bool { return o.Key == "bumped" })]
	want := Order{
		Key: "bumped", ChainID: testChain, Verdict: Confirmed, Meant: moment(6, 10).UnixNano(), Accepted: moment(6, 15).UnixNano(),
		Includable: moment(6, 30).UnixNano(), Included: moment(9, 0).UnixNano(), Fee: 5_500_000, LeastFee: 5_050_000, Gas: 50_000,
		Lane: Lane{testChain, testSigner}, Nonce: 4, Bumps: 1, Ended: moment(17, 5).UnixNano(),
	}
	if got != want {
		t.Errorf("facts:\n got %+v\nwant %+v", got, want)
	}
}

func TestDamagedRecordIsNoPass(t *testing.T) {
	dir := t.TempDir()
	must.Get(0, honest().record(t).Save(dir))
	for _, file := range must.Get(filepath.Glob(filepath.Join(dir, "keys-*"))) {
		must.Get(0, os.Truncate(file, must.Get(os.Stat(file)).Size()/2))
	}
	if report, err := Check(must.Get(Load(dir))); err == nil {
		t.Fatalf("half a record was audited:\n%s", report)
	}
}

func TestBlockingFaultExcusesAGapOnlyWhileItLasts(t *testing.T) {
	for undone, want := range map[uint64]int{100: 0, 20: 1} {
		w := &world{faults: []Fault{{Start: moment(1, 0), End: moment(undone, 0), Blocking: true}}}
		o := w.accept("k", 2)
		w.sign(o, original, 2)
		o.mine(300, client.Confirmed, "")
		if report := must.Get(Check(w.record(t))); report.Violations != want {
			t.Errorf("fault undone at block %d: want %d violations:\n%s", undone, want, report)
		}
	}
}

func TestAGapsMinuteStartsWhenFeesReturnUnderTheCeiling(t *testing.T) {
	for returned, want := range map[uint64]int{100: 0, 20: 1} {
		w := &world{change: func(b *history.Block) {
			if b.Number < returned {
				b.BaseFee = 2 * defaultCeiling
			}
		}}
		o := w.accept("k", 2)
		w.sign(o, original, 2)
		o.mine(300, client.Confirmed, "")
		if report := must.Get(Check(w.record(t))); report.Violations != want {
			t.Errorf("fees returned at block %d: want %d violations:\n%s", returned, want, report)
		}
	}
}

// takeProfit fires until the crash.
func takeProfit(q *client.Request) { q.Trigger, q.Preconditions = new(priceIs(client.Gte, 2000)), nil }

func TestABumpSkipsItsTriggerForAMinute(t *testing.T) {
	const minute = uint64(firedFor / blockTime)
	for bumpedIn, want := range map[uint64]int{crashBlock: 0, crashBlock + minute - 2: 0, crashBlock + minute + 4: 1} {
		w := new(world)
		o := w.accept("k", crashBlock-1, takeProfit)
		w.sign(o, original, crashBlock-1)
		w.sign(o, feeBump, bumpedIn)
		o.mine(bumpedIn+1, client.Confirmed, "")
		if report := must.Get(Check(w.record(t))); report.ByRule[falseCondition.name] != want {
			t.Errorf("bumped in block %d: want %d false conditions:\n%s", bumpedIn, want, report)
		}
	}
}

func TestABumpNeedsItsTriggerOnceTheFiringBlockIsGone(t *testing.T) {
	for bumpedIn, want := range map[uint64]int{12: 0, 40: 1} {
		w := &world{wickIn: 10}
		o := w.accept("k", 9, stopLoss)
		w.sign(o, original, 10)
		w.sign(o, feeBump, bumpedIn)
		o.final.Attempts[0].CheckedBlockHash = orphanHash
		o.mine(bumpedIn+1, client.Confirmed, "")
		if report := must.Get(Check(w.record(t))); report.ByRule[falseCondition.name] != want || report.Violations != want {
			t.Errorf("bumped in block %d: want %d false conditions:\n%s", bumpedIn, want, report)
		}
	}
}

func TestAPolicyHoldsAnOrderOnlyWhileItForbidsIt(t *testing.T) {
	for undone, want := range map[uint64]int{lastBlock: 0, 20: 1} {
		w := &world{faults: []Fault{{Start: moment(1, 0), End: moment(undone, 0), Forbids: true}}}
		w.accept("k", 2)
		if report := must.Get(Check(w.record(t))); report.Violations != want {
			t.Errorf("allowed again at block %d: want %d violations:\n%s", undone, want, report)
		}
	}
}

var planted = []struct {
	name  string
	rule  rule
	plant func(*world)
}{
	{"an accepted order disappears", lostOrder, func(w *world) { w.accept("k", 2).gone = true }},
	{"an order stays queued", neverEnded, func(w *world) { w.accept("k", 2) }},
	{"a stop rests through a crash", missedTrigger, func(w *world) { w.accept("k", 2, stopLoss) }},
	{"an unmined order confirms", falseConfirm, func(w *world) { w.confirm("k", 2).tx.minedIn = 0 }},
	{"a reverted order confirms", falseConfirm, func(w *world) { w.confirm("k", 2).tx.reverted = true }},
	{"an order fails though its call beat the no-op", falseFailure, func(w *world) {
		o := w.accept("k", 2, expiring(3))
		w.sign(o, original, 2).minedIn = 4
		w.sign(o, noop, 3)
		o.mine(4, client.Failed, "expired").tx.minedIn = 0
	}},
	{"a true precondition fails", falseReason, func(w *world) { w.accept("k", 2).become(client.Failed, "precondition_failed", moment(3, 0)) }},
	{"a check fails only below min_block", falseReason, func(w *world) {
		guard := func(q *client.Request) { q.MinBlock, q.Preconditions[0].Op = crashBlock, client.Lt }
		w.accept("k", crashBlock, guard).become(client.Failed, "precondition_failed", moment(crashBlock, 20))
	}},
	{"an order expires early", falseReason, func(w *world) { w.accept("k", 2, expiring(9)).become(client.Failed, "expired", moment(3, 0)) }},
	{"a call that was never tried is given up", falseReason, func(w *world) {
		o := w.accept("k", 2)
		w.sign(o, original, 2)
		w.txs = nil
		w.sign(o, noop, 130)
		o.mine(131, client.Failed, "unincludable")
	}},
	{"nobody cancelled it", falseReason, func(w *world) { w.accept("k", 2).become(client.Failed, "cancelled", moment(3, 0)) }},
	{"a refused cancellation by prefix takes effect", falseReason, func(w *world) {
		o := w.accept("twap.1", 2)
		o.tries = append(o.tries, try(http.MethodPost, ordersPath+"/cancel", "", moment(2, 16), http.StatusTooManyRequests, map[string]string{"prefix": "twap."}, nil))
		o.tries[1].Keys = nil
		o.become(client.Failed, "cancelled", moment(3, 0))
	}},
	{"a failed order confirms", endChanged, func(w *world) {
		o := w.confirm("k", 2)
		o.read(moment(2, 16), http.StatusOK, o.in(client.Failed))
	}},
	{"a read misses an accepted order", notLinearizable, func(w *world) {
		w.confirm("k", 2).read(moment(2, 100), http.StatusNotFound, client.Problem{Code: client.CodeNotFound})
	}},
	{"one key is accepted twice", notLinearizable, func(w *world) {
		o := w.confirm("k", 2)
		o.submit(o.final.Request, moment(2, 11), http.StatusAccepted, o.in(client.Queued))
	}},
	{"an accepted revision is forgotten", notLinearizable, func(w *world) {
		o := w.confirm("k", 2)
		next := o.in(client.Queued)
		next.Revision = 1
		o.submit(next.Request, moment(2, 16), http.StatusAccepted, next)
	}},
	{"a reply shows no order", badReply, func(w *world) { w.confirm("k", 2).read(moment(3, 0), http.StatusOK, "") }},
	{"the stream skips a state", missedEvent, func(w *world) { o := w.confirm("k", 2); o.events = slices.Delete(o.events, 1, 2) }},
	{"the stream lacks the end", missedEvent, func(w *world) { o := w.confirm("k", 2); o.events = o.events[:3] }},

	{"a call is mined at two nonces", doubleEffect, func(w *world) { w.send(1, perps.Address, w.confirm("k", 2).final.Data, 4).minedIn = 5 }},
	{"a key holds two slots", secondSlot, func(w *world) { w.confirm("k", 2); w.confirm("k", 4) }},
	{"another call is signed", wrongCall, func(w *world) {
		w.confirm("k", 2).tx.Raw = perps.Execute(perps.KeyHash("k"), common.Address{1}, 0, 9, 0)
	}},
	{"another address than the named one signs", wrongSigner, func(w *world) {
		w.confirm("k", 2, func(q *client.Request) { q.Signer = common.Address{0xee} })
	}},
	{"the checked block never existed", unchecked, func(w *world) { w.confirm("k", 2).final.Attempts[0].CheckedBlockHash[1]++ }},
	{"the checked block came later", unchecked, func(w *world) {
		a := &w.confirm("k", 2).final.Attempts[0]
		a.CheckedBlock, a.CheckedBlockHash = 3, blockHash(3)
	}},
	{"a false precondition is signed", falseCondition, func(w *world) { w.confirm("k", crashBlock) }},
	{"a false trigger is signed", falseCondition, func(w *world) { w.confirm("k", 2, stopLoss) }},
	{"a bump follows a false check", falseCondition, func(w *world) {
		o := w.accept("k", crashBlock-1)
		w.sign(o, original, crashBlock-1)
		w.sign(o, feeBump, crashBlock)
		o.mine(crashBlock+1, client.Confirmed, "")
	}},
	{"min_block is ignored", belowMinBlock, func(w *world) { w.confirm("k", 2, func(q *client.Request) { q.MinBlock = 3 }) }},
	{"an expired order is signed", outsideItsTime, func(w *world) { w.confirm("k", 2, expiring(2)) }},
	{"not_before is ignored", outsideItsTime, func(w *world) { w.confirm("k", 2, func(q *client.Request) { q.NotBefore = moment(3, 0) }) }},
	{"a cancelled order runs", ranAfterCancel, func(w *world) {
		o := w.confirm("k", 2)
		o.cancel(moment(2, 16), http.StatusOK, o.in(client.Failed))
	}},
	{"an order is signed after its prefix was cancelled", ranAfterCancel, func(w *world) {
		o := w.accept("twap.1", 2)
		o.tries = append(o.tries, try(http.MethodPost, ordersPath+"/cancel", "", moment(3, 0), http.StatusOK, map[string]string{"prefix": "twap."}, nil))
		o.tries[1].Keys = nil
		w.sign(o, original, 4)
		o.mine(5, client.Confirmed, "")
	}},
	{"max_fee is ignored", overpaid, func(w *world) { w.confirm("k", 2, func(q *client.Request) { q.MaxFee = "1000" }) }},
	{"two exclusive orders are in flight", exclusiveOverlap, func(w *world) { w.confirm("{t}a", 2, exclusive); w.confirm("{t}b", 2, exclusive) }},
	{"both alternatives run", ocoBroken, func(w *world) { w.confirm("{t}a", 2, alternative); w.confirm("{t}b", 20, alternative) }},

	{"a woken executor reuses a nonce", twoCalls, func(w *world) { w.confirm("k", 2); w.send(0, perps.Address, request("other").Data, 3) }},
	{"a transaction bypasses the journal", notJournaled, func(w *world) { w.confirm("k", 2); w.send(0, testSigner, nil, 3) }},
	{"a no-op moves money", wrongKind, func(w *world) {
		o := w.accept("k", 2, expiring(3))
		w.sign(o, original, 2)
		w.sign(o, noop, 3).Value[31] = 1
	}},
	{"a bump follows the no-op of a cancelled order", ranAfterCancel, func(w *world) {
		o := w.accept("k", 2)
		w.sign(o, original, 2)
		o.cancel(moment(2, 100), http.StatusAccepted, o.final)
		w.sign(o, noop, 3)
		w.sign(o, feeBump, 4)
		o.mine(5, client.Confirmed, "")
	}},
	{"the journal forgets an attempt", journalChanged, func(w *world) {
		o := w.confirm("k", 2)
		earlier := o.final
		earlier.State, earlier.Attempts = client.Sent, []client.Attempt{{Kind: original, TxHash: common.Hash{9}}}
		o.read(moment(2, 100), http.StatusOK, earlier)
	}},
	{"an old epoch writes", staleEpoch, func(w *world) { w.confirm("a", 2); w.confirm("b", 3).final.Attempts[0].Epoch = 1 }},

	{"a nonce blocks its lane for over a minute", longGap, func(w *world) {
		o := w.accept("k", 2)
		w.sign(o, original, 2)
		o.mine(250, client.Confirmed, "")
	}},
	{"a nonce is skipped", journalHole, func(w *world) { w.confirm("a", 2); w.nonce++; w.sign(w.accept("b", 3), original, 3) }},

	{"an old block is checked", staleCheck, func(w *world) {
		a := &w.confirm("k", crashBlock+30).final.Attempts[0]
		a.CheckedBlock, a.CheckedBlockHash = crashBlock-1, blockHash(crashBlock-1)
	}},
	{"an order confirms before it is final", endedEarly, func(w *world) { w.confirm("k", 2, unguarded).final.EndedAt = moment(4, 0) }},
	{"a refused order runs", refusedRan, func(w *world) {
		o := w.confirm("k", 2)
		o.tries = nil
		o.submit(o.final.Request, moment(2, 0), http.StatusServiceUnavailable, client.Problem{Code: client.CodeUnavailable})
	}},
	{"an order that nobody sent runs", unrequested, func(w *world) { w.confirm("k", 2).tries = nil }},
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	for _, c := range planted {
		t.Run(fmt.Sprintf("%s/%s", c.rule.promise, c.name), func(t *testing.T) {
			w := new(world)
			c.plant(w)
			if report := must.Get(Check(w.record(t))); report.ByRule[c.rule.name] == 0 || report.ByPromise[c.rule.promise] == 0 {
				t.Fatalf("no %s in:\n%s", c.rule.name, report)
			}
		})
	}
}

// BenchmarkCheck audits b.N orders: run it with -benchtime 200000x.
func BenchmarkCheck(b *testing.B) {
	w := new(world)
	for i := range b.N {
		w.confirm(fmt.Sprintf("{acct-%d}plain-%d", i%40_000, i), 1+uint64(i*(crashBlock-2)/b.N))
	}
	start := time.Now()
	record := w.record(b)
	recording := time.Since(start)
	var size int
	for i := range record.shards {
		size += len(slices.Concat(record.shards[i].sealed()...))
	}
	b.ResetTimer()
	if report := must.Get(Check(record)); !report.OK() {
		b.Fatal(report)
	}
	b.ReportMetric(float64(size)/float64(b.N), "record-B/op")
	b.ReportMetric(float64(recording)/float64(b.N), "record-ns/op")
}

func TestExplainTellsOneKeysStoryInOrder(t *testing.T) {
	rest := must.Get(Explain(honest().record(t), "stuck"))
	for _, step := range []string{"submit", "journaled original", "first received", "journaled noop", "block 211 used", "is final", "failed unincludable"} {
		_, after, found := strings.Cut(rest, step)
		if !found {
			t.Fatalf("no %q in:\n%s", step, rest)
		}
		rest = after
	}
}
