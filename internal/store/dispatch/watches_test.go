package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var stops = &order.Watch{
	Name: "stops", ChainID: 1, Contract: common.Address{0xc}, Resolver: common.Address{0xd},
	Events:      []order.WatchedEvent{{Topic: common.Hash{1}, Subject: []order.LogWord{{Topic: 1}}}},
	ResolverGas: order.DefaultResolverGas, MaxRuns: order.DefaultMaxRuns, Round: time.Hour,
}

var (
	oracle  = order.Probe{To: common.Address{2}}
	trader  = must.Get(order.ParseSubject("7"))
	itsRun  = order.RunKey(stops.Name, trader, 1)
	nothing = wire.Answer{Subject: trader, Kind: wire.OwesNothing}
)

// watchedShard plays the follower of a watch, which reports only when a test says so.
type watchedShard struct {
	*shard
	t       *testing.T
	told    *wire.Watching
	due     []wire.Due
	handed  []string
	batch   *wire.Work
	reports uint64
}

func newWatchedShard(t *testing.T) *watchedShard {
	s := &watchedShard{shard: startedShard(t), t: t}
	s.request(wire.Request{Watch: &wire.WatchChange{Name: stops.Name, To: stops}})
	s.wait(time.Second)
	return s
}

// wait returns what has been asked for meanwhile, and since the last wait.
func (s *watchedShard) wait(d time.Duration) (due []wire.Due) {
	for end := s.now.Monotonic + d; s.now.Monotonic < end; {
		s.pass(s.t, 20*time.Millisecond)
		for _, m := range s.executor.heard {
			if m.Watching != nil && len(m.Watching.Watches) > 0 {
				s.told, s.due = m.Watching, append(s.due, m.Watching.Watches[0].Due...)
			}
			for i := 0; m.Work != nil && i < len(m.Work.Items); i++ {
				s.batch, s.handed = m.Work, append(s.handed, m.Work.Items[i].Spec.Key)
			}
		}
		s.executor.heard = nil
	}
	due, s.due = s.due, nil
	return due
}

func (s *watchedShard) reportOf(at order.BlockRef, answers ...wire.Answer) *wire.Resolved {
	s.reports++
	return &wire.Resolved{
		ChainID: 1, Epoch: s.told.Epoch, Link: s.told.Link, Number: s.reports, Watch: stops.Name, Generation: s.told.Watches[0].Generation, Stamp: s.told.Stamp, At: at, Answers: answers,
	}
}

func (s *watchedShard) resolveAt(at order.BlockRef, answers ...wire.Answer) {
	s.Receive(s.executor, &wire.Message{Resolved: s.reportOf(at, answers...)}, s.now)
}

func (s *watchedShard) resolve(answers ...wire.Answer) {
	s.resolveAt(s.ledger.Chain(1).Cursor, answers...)
}

// show reports a block, on top of one that is final. It fires the stops if the price has fallen.
func (s *watchedShard) show(b wire.Block, final uint64, fallen bool) {
	seen := &wire.Observation{ChainID: 1, Epoch: s.ledger.Chain(1).Epoch, Blocks: []wire.Block{b}, At: b.Ref, Final: new(block(final).Ref)}
	if fallen {
		seen.Readings = []wire.Reading{{Probe: oracle.Digest()}}
	}
	s.Receive(s.executor, &wire.Message{Observation: seen}, s.now)
	s.pass(s.t, 20*time.Millisecond)
}

func owed(subject order.Subject, terms string, trigger *order.Condition) wire.Answer {
	spec := stops.RunSpec(subject, common.Hash{}, &order.Spec{Call: order.Call{Data: []byte(terms)}, Trigger: trigger})
	return wire.Answer{Subject: subject, Kind: wire.OwesOrder, Spec: spec}
}

func stopOn(terms string) wire.Answer {
	return owed(trader, terms, &order.Condition{Probe: oracle, Op: order.Lte})
}

func (s *watchedShard) expectHanded(keys ...string) {
	s.t.Helper()
	if s.wait(200 * time.Millisecond); !slices.Equal(s.handed, keys) {
		s.t.Fatalf("%q were handed out, want %q", s.handed, keys)
	}
}

func (s *watchedShard) expectDue(within time.Duration, urgent bool) {
	s.t.Helper()
	if due := s.wait(within); len(due) == 0 || due[0].Subject != trader || due[0].Urgent != urgent {
		s.t.Fatalf("the follower was asked for %+v", due)
	}
}

func TestAFiredRunGoesOnlyOnAnAnswerFromTheBlockThatFiredIt(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(stopOn("a"))
	s.wait(100 * time.Millisecond)
	s.show(block(3), 1, true)
	s.expectDue(100*time.Millisecond, true)
	s.resolveAt(block(2).Ref, stopOn("a"))
	s.expectHanded()
	applied := s.ledger.Applied()
	s.resolve(stopOn("a"))
	if s.expectHanded(itsRun); s.ledger.Applied() != applied || s.told.Taken != s.reports {
		t.Errorf("a refresh took %d entries, and %d of %d reports are taken", s.ledger.Applied()-applied, s.told.Taken, s.reports)
	}
}

func TestARunDoesNotGoOnAnOldAnswer(t *testing.T) {
	s := newWatchedShard(t)
	old := s.told
	s.wait(time.Minute)
	s.told = old
	s.resolve(owed(trader, "a", nil))
	s.expectDue(100*time.Millisecond, true)
	s.expectHanded()
	s.resolve(owed(trader, "a", nil))
	s.expectHanded(itsRun)
}

func TestAQueuedRunIsHandedOutOnlyOnItsSubjectsNewVersion(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(owed(trader, "a", nil))
	s.resolve(nextVersion())
	if s.expectHanded(itsRun); s.batch.Items[0].Spec.OCO != nextVersion().Spec.OCO {
		t.Errorf("it is handed out as %+v", s.batch.Items[0].Spec)
	}
}

func nextVersion() wire.Answer {
	next := owed(trader, "b", nil)
	next.Version[0] = 1
	next.Spec = stops.RunSpec(trader, next.Version, next.Spec)
	return next
}

// The first trade may have settled what the second was for.
func TestARunDoesNotGoOnAnAnswerFromBeforeTheLastRunsTrade(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(owed(trader, "", nil))
	s.expectHanded(itsRun)
	signed := original(secret, s.batch.Items[0].Order, s.batch.Items[0].Spec, 0)
	s.Receive(s.signer, &wire.Message{Journal: &wire.Journal{Lane: lane, Epoch: 1, Write: 1, Stamp: s.batch.Stamp, Checked: block(2).Ref, Txs: []wire.Signed{signed}}}, s.now)
	s.wait(100 * time.Millisecond)
	s.Receive(s.executor, &wire.Message{Ready: &wire.Ready{Lane: lane, Epoch: 1, Batch: s.batch.Batch, Room: 256}}, s.now)
	s.resolve(nextVersion())
	s.wait(100 * time.Millisecond)
	s.show(block(3, wire.Receipt{Signer: lane.Signer, Hash: signed.Hash}), 1, false)
	s.expectHanded(itsRun)
	s.resolve(nextVersion())
	s.expectHanded(itsRun, order.RunKey(stops.Name, trader, 2))
}

func TestAnAnswerThatUndoesOneOnItsWayIsSaved(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(stopOn("a"))
	s.wait(100 * time.Millisecond)
	s.resolve(stopOn("b"))
	s.resolve(stopOn("a"))
	if s.wait(100 * time.Millisecond); string(s.ledger.Order(itsRun).Spec.Call.Data) != "a" {
		t.Errorf("the run is %+v", s.ledger.Order(itsRun).Spec)
	}
}

func TestALateAnswerFromAnEarlierBlockIsDropped(t *testing.T) {
	s := newWatchedShard(t)
	s.show(block(3), 1, false)
	s.resolve(stopOn("new"))
	s.wait(time.Minute)
	s.resolveAt(block(2).Ref, stopOn("old"))
	if s.wait(100 * time.Millisecond); string(s.ledger.Order(itsRun).Spec.Call.Data) != "new" {
		t.Errorf("the run is %+v", s.ledger.Order(itsRun).Spec)
	}
}

func TestAClosingIsAskedAgainWhenItsBlockIsReorgedOrFinalEvenAfterAnElection(t *testing.T) {
	for _, elects := range []bool{false, true} {
		s := newWatchedShard(t)
		s.resolve(stopOn("a"))
		s.show(block(3), 1, false)
		s.resolve(nothing)
		if due := s.wait(5 * time.Second); len(due) > 0 {
			t.Fatalf("the follower was asked for %+v", due)
		}
		if elects {
			s.save()
			s.restart(t)
			s.expectDue(time.Second, false)
			s.resolve(nothing)
		}
		fork := block(3)
		fork.Ref.Hash[1] = 1
		s.show(fork, 1, false)
		s.expectDue(100*time.Millisecond, true)
		s.resolve(nothing)
		s.wait(100 * time.Millisecond)

		s.show(wire.Block{Ref: block(4).Ref, Parent: fork.Ref.Hash}, 1, false)
		s.show(block(5), 4, false)
		s.expectDue(100*time.Millisecond, false)
		s.resolve(nothing)
		if s.wait(100 * time.Millisecond); s.ledger.Order(itsRun).State != order.Failed {
			t.Errorf("the run is %s", s.ledger.Order(itsRun).State)
		}
	}
}

func TestTheSlowRoundAsksForEachSubjectOnceAndAgainUntilItIsAnswered(t *testing.T) {
	s := newWatchedShard(t)
	quick := *stops
	quick.Round = 10 * time.Second
	s.request(wire.Request{Watch: &wire.WatchChange{Name: stops.Name, To: &quick, Replaces: true}})
	s.wait(time.Second)
	const count = 900
	for n := range count {
		s.resolve(wire.Answer{Subject: must.Get(order.ParseSubject(fmt.Sprint(n))), Kind: wire.OwesNothing})
	}
	asked := map[order.Subject]int{}
	for range 125 {
		for _, due := range s.wait(100 * time.Millisecond) {
			if asked[due.Subject]++; due.Subject != trader {
				s.resolve(wire.Answer{Subject: due.Subject, Kind: wire.OwesNothing})
			}
		}
	}
	for subject, times := range asked {
		if subject != trader && times > 2 || subject == trader && times < 3 {
			t.Errorf("%s was asked for %d times", subject, times)
		}
	}
	if len(asked) != count {
		t.Errorf("%d subjects were asked for", len(asked))
	}
}

func TestClientsCannotWriteUnderAWatchsTag(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(stopOn("a"))
	s.wait(100 * time.Millisecond)
	revised := *s.ledger.Order(itsRun).Spec
	revised.Revision++
	rival := &order.Spec{Key: "mine" + order.RunPrefix(stops.Name, trader), ChainID: 1, OCO: revised.OCO}
	results := slices.Concat(
		s.answer(t, wire.Request{Submit: []wire.Submission{{Spec: &revised}, {Spec: rival}}}).Results,
		s.answer(t, wire.Request{Cancel: []string{itsRun, order.RunKey(stops.Name, trader, 2)}}).Results)
	if len(results) != 4 || slices.ContainsFunc(results, func(r wire.Result) bool { return r.Status != wire.Forbidden }) {
		t.Errorf("the answers are %+v", results)
	}
}

func TestAWatchWarnsOfBadAnswersAndOfASilentFollower(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(wire.Answer{Subject: trader, Kind: wire.OwesUnknown, Detail: "it reverted"})
	s.wait(40 * time.Second)
	view := s.Overview().Watches[0]
	if len(s.warned(wire.WatchUnarmed)) != 1 || len(s.warned(wire.WatchBehind)) != 1 || view.Bad.Detail != "it reverted" || view.Lag != 2 {
		t.Errorf("the watch is %+v, and the warnings are %v", view, s.Warnings())
	}
}

func TestASubjectThatFindsTheShardFullIsAskedForAgainSoon(t *testing.T) {
	s := newWatchedShard(t)
	s.diskFull = true
	s.resolve(owed(trader, "a", nil))
	s.diskFull = false
	s.expectDue(6*time.Second, false)
	if state := s.ledger.Watch(stops.Name).Subject(trader).State; state != order.Crowded {
		t.Errorf("it is %s", state)
	}
	s.resolve(owed(trader, "a", nil))
	s.expectHanded(itsRun)
}

func TestASubjectShowsItsRunsFromBeforeItsWatchWasRemoved(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(stopOn("a"))
	s.wait(100 * time.Millisecond)
	s.request(wire.Request{Watch: &wire.WatchChange{Name: stops.Name}})
	s.wait(100 * time.Millisecond)
	s.request(wire.Request{Watch: &wire.WatchChange{Name: stops.Name, To: stops}})
	s.wait(100 * time.Millisecond)
	s.resolve(nothing)
	s.wait(100 * time.Millisecond)
	if runs := s.answer(t, wire.Request{Subjects: &wire.WatchQuery{Name: stops.Name, Subject: trader}}).Page(); len(runs) != 1 || runs[0].State != order.Failed {
		t.Errorf("its runs are %+v", runs)
	}
}

// The follower's epoch outlasts an election. The reports before this one may have been lost with the last leader.
func TestAReportForAnotherLeaderMovesNoCursor(t *testing.T) {
	s := newWatchedShard(t)
	for i, link := range []time.Duration{s.told.Link + 1, s.told.Link} {
		s.Receive(s.executor, &wire.Message{Resolved: &wire.Resolved{
			ChainID: 1, Epoch: s.told.Epoch, Link: link, Number: 1, Watch: stops.Name, Generation: s.told.Watches[0].Generation,
			At: s.ledger.Chain(1).Cursor, Answers: []wire.Answer{stopOn("a")}, Next: 1,
		}}, s.now)
		if s.wait(time.Second); s.told.Watches[0].Next != uint64(i) || s.told.Taken != uint64(i) {
			t.Fatalf("after report %d the follower is told %+v", i, s.told)
		}
	}
}

func TestAReportThatAGrantOvertakesLosesNoSubject(t *testing.T) {
	s := newWatchedShard(t)
	report := s.reportOf(s.ledger.Chain(1).Cursor, stopOn("a"))
	report.Next = 2
	s.Receive(s.executor, &wire.Message{Resolved: report}, s.now)
	old := s.executor
	s.executor = &peer{}
	s.Connect(s.executor, pki.Identity{Name: "next", Role: pki.Executor})
	s.Receive(s.executor, &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{1}, CanSign: true}}, s.now)
	s.Disconnect(old, s.now)
	due := s.wait(15 * time.Second)
	if s.ledger.Order(itsRun) != nil || s.told.Epoch == report.Epoch {
		t.Fatal("the grant did not come first")
	}
	s.resolve()
	if s.wait(time.Second); s.ledger.Watch(stops.Name).Next != 0 || len(due) == 0 {
		t.Errorf("the cursor is at %d, and the new follower was asked for %v", s.ledger.Watch(stops.Name).Next, due)
	}
}

func TestANewLeaderAsksForASubjectThatFoundNoRoom(t *testing.T) {
	s := newWatchedShard(t)
	s.diskFull = true
	s.resolve(stopOn("a"))
	s.wait(100 * time.Millisecond)
	s.save()
	s.restart(t)
	s.expectDue(time.Second, false)
}

func TestInALongQueueARunIsResolvedOnceItsTurnIsNear(t *testing.T) {
	const count, near = 2000, 300
	s, stop := newWatchedShard(t), &order.Condition{Probe: oracle, Op: order.Lte}
	for n := range count {
		s.resolve(owed(must.Get(order.ParseSubject(fmt.Sprint(n))), "", stop))
	}
	s.wait(100 * time.Millisecond)
	s.show(block(3), 1, true)
	due := s.wait(2 * time.Second)
	last := s.answer(t, wire.Request{Get: &wire.Get{Key: order.RunKey(stops.Name, must.Get(order.ParseSubject(fmt.Sprint(count-1))), 1)}}).Place
	if len(due) != near || last.WaitingFor == wire.ForAnswer || last.Ahead < count-near-1 {
		t.Fatalf("%d subjects were asked for, and the last run stands at %+v", len(due), last)
	}
	s.submit("client", 1)
	s.expectHanded("client0")

	// The lane is busy, so those that are answered stay ahead of the rest.
	for _, asked := range due {
		s.resolve(owed(asked.Subject, "", stop))
	}
	if more := s.wait(500 * time.Millisecond); len(more) > 0 {
		t.Errorf("%d more were asked for, though no order has gone", len(more))
	}
}

func TestRunsThatARivalHasTakenMakeWayAtOnce(t *testing.T) {
	const count = 4500
	s := newWatchedShard(t)
	for n := range count {
		s.resolve(owed(must.Get(order.ParseSubject(fmt.Sprint(n))), "", &order.Condition{Probe: oracle, Op: order.Lte}))
	}
	for s.ledger.Counts()[order.Waiting] < count {
		s.wait(100 * time.Millisecond)
	}
	s.show(block(3), 1, true)
	asked := 0
	for range 8 { // Too few round trips, unless each asks about more than the last.
		for _, due := range s.wait(60 * time.Millisecond) {
			s.resolve(wire.Answer{Subject: due.Subject, Kind: wire.OwesNothing})
			asked++
		}
	}
	if asked != count {
		t.Errorf("%d of %d were asked for, and the orders are %v", asked, count, s.ledger.Counts())
	}
}

// Bug 726.
func TestAnUnresolvedSubjectIsAskedAboutAgainSoonAndThenSeldom(t *testing.T) {
	s := newWatchedShard(t)
	var askedIn []int
	for second, due := 1, true; second <= 40; second++ {
		if due { // Another reason is no cause to begin again.
			s.resolve(wire.Answer{Subject: trader, Kind: wire.OwesUnknown, Detail: fmt.Sprint(second)})
		}
		if due = len(s.wait(time.Second)) > 0; due {
			askedIn = append(askedIn, second)
		}
	}
	if len(askedIn) != 3 || askedIn[0] > 3 {
		t.Errorf("it was asked about in the seconds %v", askedIn)
	}
}
