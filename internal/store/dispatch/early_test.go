package dispatch_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (s *shard) request(r wire.Request) { s.Receive(s.executor, &wire.Message{Request: &r}, s.now) }

func (s *shard) submitSpecs(specs ...*order.Spec) {
	for _, spec := range specs {
		s.request(wire.Request{Submit: []wire.Submission{{Spec: spec}}})
	}
}

// work steps the leader without committing anything, and returns the batch that it handed out, if any.
func (s *shard) work() *wire.Work {
	s.executor.heard = nil
	s.Step(s.now)
	for _, m := range s.executor.heard {
		if m.Work != nil {
			return m.Work
		}
	}
	return nil
}

// sign has all of a lane's first batch signed, and handed to the journal.
func (s *shard) sign(work *wire.Work) {
	write := &wire.Journal{Lane: lane, Epoch: work.Epoch, Write: work.Batch, Stamp: work.Stamp}
	for i, item := range work.Items {
		write.Txs = append(write.Txs, original(s.ledger.MarkSecret(), item.Order, item.Spec, order.Nonce(i)))
	}
	s.Receive(s.signer, &wire.Message{Journal: write}, s.now)
}

func (s *shard) makeEntriesFrequent(t *testing.T) {
	for range 20 {
		s.request(wire.Request{Overview: true})
		s.pass(t, 0)
	}
}

// journaled commits everything, and returns how many signatures entered the log.
func (s *shard) journaled(t *testing.T) (signatures int) {
	for range 3 {
		s.now.Monotonic += 5 * time.Millisecond
		s.Step(s.now)
		for _, command := range s.commands(t) {
			for _, op := range command.Ops {
				if op.Journal != nil {
					signatures += len(op.Journal.Txs)
				}
			}
		}
		s.pass(t, 0)
	}
	return signatures
}

func TestAnOrderIsSignedWhileItIsBeingSaved(t *testing.T) {
	s := startedShard(t)
	s.submit("new", 3)
	work := s.work()
	if work == nil || len(work.Items) != 3 || s.ledger.Keys() != 0 {
		t.Fatalf("with %d keys saved, the lane was given %+v", s.ledger.Keys(), work)
	}
	s.sign(work)
	if got := s.journaled(t); got != 3 || s.ledger.Counts()[order.Sent] != 3 || s.Overview().Chains[0].Queued != 0 {
		t.Fatalf("%d signatures were logged, and the counts are %v", got, s.ledger.Counts())
	}
}

// Both submissions make the same call at the same revision, so the ledger could not tell them apart.
func TestACheckOfARefusedSubmissionDoesNotServeTheNext(t *testing.T) {
	s := startedShard(t)
	s.makeEntriesFrequent(t) // The next must wait its interval, and by then the first submission has expired.
	s.submitSpecs(&order.Spec{Key: "k", ChainID: 1, ExpiresAt: s.now.Wall + 1},
		&order.Spec{Key: "k", ChainID: 1, Preconditions: []order.Condition{{Op: order.Eq}}})
	s.sign(s.work())
	s.now.Wall += 2
	if got, o := s.journaled(t), s.ledger.Order("k"); got != 0 || o.State != order.Queued || len(o.Spec.Preconditions) != 1 {
		t.Fatalf("%d signatures were logged, and the order is %+v", got, o)
	}
	if queued := s.Overview().Chains[0].Queued; queued != 1 {
		t.Fatalf("%d orders are in line, want 1", queued)
	}
}

func TestAnEarlyWriteEndsBeforeAnOrderThatWasCancelled(t *testing.T) {
	s := startedShard(t)
	s.request(wire.Request{Cancel: []string{"new1"}})
	s.submit("new", 3)
	s.sign(s.work())
	if got := s.journaled(t); got != 1 || !s.ledger.Order("new0").HasSlot() || s.ledger.Order("new2").State != order.Queued {
		t.Fatalf("%d signatures were logged, and the counts are %v", got, s.ledger.Counts())
	}
}

func TestOnlyPlainNewOrdersGoEarly(t *testing.T) {
	s := startedShard(t)
	s.request(wire.Request{Cancel: []string{"used"}})
	s.journaled(t)
	s.submitSpecs(
		&order.Spec{Key: "used", ChainID: 1},
		&order.Spec{Key: "revised", ChainID: 1, Revision: 1},
		&order.Spec{Key: "{t}exclusive", ChainID: 1, Exclusive: true},
		&order.Spec{Key: "{t}alternative", ChainID: 1, OCO: "o"},
		&order.Spec{Key: "stop", ChainID: 1, Trigger: &order.Condition{Op: order.Eq}},
		&order.Spec{Key: "later", ChainID: 1, NotBefore: s.now.Wall + 1},
		&order.Spec{Key: "expired", ChainID: 1, ExpiresAt: s.now.Wall - 1},
		&order.Spec{Key: "twice", ChainID: 1}, &order.Spec{Key: "twice", ChainID: 1},
	)
	s.request(wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: "forbidden", ChainID: 1}, Refused: true}}})
	if work := s.work(); work == nil || len(work.Items) != 1 || work.Items[0].Spec.Key != "twice" {
		t.Fatalf("the lane was given %+v", work)
	}
}

// The first submission does not go early, so the second does. It makes the same call without the precondition.
func TestACheckOfAConflictingSubmissionDoesNotServeTheSavedOne(t *testing.T) {
	s := startedShard(t)
	s.submitSpecs(&order.Spec{Key: "{t}k", ChainID: 1, Exclusive: true, Preconditions: []order.Condition{{Op: order.Eq}}},
		&order.Spec{Key: "{t}k", ChainID: 1})
	s.sign(s.work())
	if got := s.journaled(t); got != 0 || s.ledger.Order("{t}k").HasSlot() {
		t.Fatalf("%d signatures were logged, and the counts are %v", got, s.ledger.Counts())
	}
}

// Every term counts its aliases from the same start, so only the stamp tells whose a write's are.
func TestAnAliasOfAnotherTermNamesNoOrder(t *testing.T) {
	s := startedShard(t)
	s.submit("new", 1)
	work := *s.work()
	work.Stamp.Term--
	s.sign(&work)
	if got := s.journaled(t); got != 0 {
		t.Fatalf("%d signatures were logged", got)
	}
}

func TestAnEarlyOrderIsNotSignedIfTheClockStepsBackBeforeItsTime(t *testing.T) {
	s := startedShard(t)
	s.makeEntriesFrequent(t) // The next must wait its interval.
	s.submitSpecs(&order.Spec{Key: "k", ChainID: 1, NotBefore: s.now.Wall})
	s.sign(s.work())
	s.now.Wall--
	if got, queued := s.journaled(t), s.Overview().Chains[0].Queued; got != 0 || queued != 0 {
		t.Fatalf("%d signatures were logged, and %d orders are in line", got, queued)
	}
}

func TestAVerdictOnAnAliasCountsOnceItsOrderIsSaved(t *testing.T) {
	s := startedShard(t)
	s.submit("new", 1)
	work := s.work()
	s.journaled(t)
	verdicts := []wire.Verdict{{Order: work.Items[0].Order, Failure: refused}}
	s.receive(t, &wire.Message{Ready: &wire.Ready{Lane: lane, Epoch: 1, Batch: work.Batch, Verdicts: verdicts}})
	s.expectQueued(t, 0)
}

func TestAKeyThatWasNotSavedIsForgotten(t *testing.T) {
	s := startedShard(t)
	s.Receive(s.executor, &wire.Message{Ready: &wire.Ready{Lane: lane, Epoch: 1}}, s.now)
	s.submitSpecs(&order.Spec{Key: "k", ChainID: 1, ExpiresAt: s.now.Wall + 1})
	s.now.Wall += 2
	s.journaled(t)
	s.Receive(s.executor, &wire.Message{Ready: &wire.Ready{Lane: lane, Epoch: 1, Room: 1}}, s.now)
	s.submitSpecs(&order.Spec{Key: "k", ChainID: 1})
	if s.work() == nil {
		t.Fatal("its next submission does not go early")
	}
}

func TestAWriteThatGrowsStaleWaitingForItsEntryIsNotLogged(t *testing.T) {
	s := startedShard(t)
	s.submit("new", 1)
	work := s.work()
	s.journaled(t)
	s.sign(work)
	s.now.Monotonic += maxCheckAge
	if got := s.journaled(t); got != 0 {
		t.Fatalf("%d signatures were logged", got)
	}
}

// Were the answer wrong, followers would fall back on whole blocks, and only speed would show it.
func TestAFollowerIsToldTheAttemptsOfItsSpans(t *testing.T) {
	s := startedShard(t)
	s.submit("new", 3)
	s.sign(s.work())
	s.journaled(t)
	s.executor.heard = nil
	s.request(wire.Request{Attempts: []order.Slot{{Lane: lane, Nonce: 2}}})
	if hashes := s.executor.heard[0].Reply.Hashes; len(hashes) != 2 || hashes[1] != s.ledger.Order("new1").Attempts[0].Hash {
		t.Fatalf("it is told %v", hashes)
	}
}

func TestAStrainedLeaderHandsAnOrderOutOnceItIsSaved(t *testing.T) {
	s := startedShard(t)
	s.strained = true
	s.submit("new", 3)
	if work := s.work(); work != nil {
		t.Fatalf("with %d keys saved, the lane was given %+v", s.ledger.Keys(), work)
	}
	s.pass(t, 0)
	s.Step(s.now)
	var work *wire.Work
	for _, m := range s.executor.heard {
		work = cmp.Or(work, m.Work)
	}
	if work == nil || len(work.Items) != 3 {
		t.Fatalf("with %d keys saved, the lane was given %+v", s.ledger.Keys(), work)
	}
	if s.sign(work); s.journaled(t) != 3 {
		t.Fatalf("the counts are %v", s.ledger.Counts())
	}
}
