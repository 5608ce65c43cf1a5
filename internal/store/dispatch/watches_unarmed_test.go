package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func numbered(n int) order.Subject { return must.Get(order.ParseSubject(fmt.Sprint(n))) }

func (s *watchedShard) redefine(edit func(*order.Watch)) {
	changed := *stops
	edit(&changed)
	s.request(wire.Request{Watch: &wire.WatchChange{Name: stops.Name, To: &changed, Replaces: true}})
	s.wait(time.Second)
}

func (s *watchedShard) expectQuiet(span time.Duration) {
	s.t.Helper()
	if due := s.wait(span); len(due) > 0 {
		s.t.Fatalf("the follower was asked for %+v", due)
	}
}

// Bug 865.
func TestTheSlowRoundKeepsItsPlaceThroughElections(t *testing.T) {
	const round = 100 * time.Second
	for _, count := range []int{20, 900} {
		s := newWatchedShard(t)
		s.redefine(func(w *order.Watch) { w.Round = round })
		for n := range count {
			s.resolve(wire.Answer{Subject: numbered(n), Kind: wire.OwesNothing})
		}
		asked := map[order.Subject]bool{}
		for second := range round/time.Second + 2 {
			for _, due := range s.wait(time.Second) {
				asked[due.Subject] = true
				s.resolve(wire.Answer{Subject: due.Subject, Kind: wire.OwesNothing})
			}
			if second%15 == 14 {
				s.save()
				s.restart(t)
			}
		}
		if len(asked) != count {
			t.Errorf("%d of %d subjects were asked for in a round", len(asked), count)
		}
	}
}

// Bug 866.
func TestEachPlaceThatAWatchGainsIsOfferedToACrowdedSubject(t *testing.T) {
	s := newWatchedShard(t)
	s.redefine(func(w *order.Watch) { w.MaxRuns = 1 })
	s.resolve(stopOn("a"), owed(numbered(8), "", nil), owed(numbered(9), "", nil))
	s.expectQuiet(12 * time.Second)
	s.resolve(nothing) // Its block is not final, so its run keeps the place.
	s.expectQuiet(time.Second)
	s.show(block(3), 2, false)
	s.expectDue(time.Second, false)
	s.resolve(nothing)
	if due := s.wait(200 * time.Millisecond); len(due) != 1 || due[0].Subject != numbered(8) {
		t.Errorf("the follower was asked for %+v", due)
	}
}

// Bug 860.
func TestAnInvalidSubjectIsAskedAboutAfterAReloadOrAnElection(t *testing.T) {
	s, invalid := newWatchedShard(t), wire.Answer{Subject: trader, Kind: wire.OwesInvalid}
	reload := func(digest uint64) {
		s.report(node{peer: s.executor, file: &wire.Configuration{
			Placement: wire.Placement{Shards: 1, Keys: []wire.KeyPlace{{Address: lane.Signer}}}, Chains: []wire.ChainRules{{ID: 1}},
			Parts: []wire.Part{{Name: wire.PartAllow, ChainID: 1, Digest: digest}},
		}})
	}
	reload(1)
	s.wait(time.Second)
	s.resolve(invalid)
	s.expectQuiet(time.Second)
	reload(2)
	s.expectDue(time.Second, false)
	s.resolve(invalid)
	s.expectQuiet(time.Second)
	s.save()
	s.restart(t)
	s.expectDue(time.Second, false)
}

// Bug 867.
func TestAnOrderThatExpiredOnAnIdleChainIsAskedAboutAtTheNextBlockOnly(t *testing.T) {
	s, expiring := newWatchedShard(t), stopOn("a")
	s.show(block(3), 1, false)
	expiring.Spec.ExpiresAt = s.now.Wall.Add(40 * time.Second)
	s.wait(45 * time.Second)
	s.resolve(expiring)
	s.expectQuiet(time.Second)
	s.show(block(4), 1, false)
	s.expectDue(100*time.Millisecond, false)
	s.resolve(expiring)
	s.show(block(5), 1, false)
	s.expectQuiet(time.Second)
}

// Bug 858.
func TestASubjectThatIsOwedAVersionWhichHasTradedIsWarnedOf(t *testing.T) {
	s := newWatchedShard(t)
	s.resolve(owed(trader, "", nil))
	s.expectHanded(itsRun)
	signed := original(secret, s.batch.Items[0].Order, s.batch.Items[0].Spec, 0)
	s.Receive(s.signer, &wire.Message{Journal: &wire.Journal{Lane: lane, Epoch: 1, Write: 1, Stamp: s.batch.Stamp, Checked: block(2).Ref, Txs: []wire.Signed{signed}}}, s.now)
	s.wait(100 * time.Millisecond)
	s.show(block(3, wire.Receipt{Signer: lane.Signer, Hash: signed.Hash}), 1, false)
	s.Receive(s.executor, &wire.Message{Observation: &wire.Observation{
		ChainID: 1, Epoch: s.ledger.Chain(1).Epoch, Blocks: []wire.Block{block(4)}, At: block(4).Ref, Final: new(block(3).Ref), Compared: true,
		Agreed: []wire.AgreedBlock{{Ref: block(3).Ref}}, Nonces: &wire.Nonces{At: block(3).Ref, Slots: []order.Slot{{Lane: lane, Nonce: 1}}},
	}}, s.now)
	s.wait(100 * time.Millisecond)
	s.resolve(owed(trader, "", nil))
	s.wait(time.Second)
	if bad := s.Overview().Watches[0].Bad; bad == nil || bad.State != order.Traded || !slices.Equal(s.warned(wire.WatchUnarmed), []string{""}) {
		t.Errorf("the bad subject is %+v, and the warnings are %v", bad, s.Warnings())
	}
}

// Bug 856. The sweep that ends a recovery reaches the run after its subject's first answer.
func TestARunThatARecoveryFreesLateIsAskedAboutThen(t *testing.T) {
	s := newWatchedShard(t)
	s.rest(t, 60_000, 1)
	s.resolve(stopOn("a"))
	s.wait(100 * time.Millisecond)
	for _, step := range []wire.Recover{{Begin: &wire.Rollback{}}, {Resume: true, AcceptUnwatched: true}} {
		for range 20 {
			s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{})
		}
		s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Recover: &step}}})
	}
	s.save()
	s.restart(t)
	var holds []order.Hold
	for range 200 {
		if len(s.wait(20*time.Millisecond)) > 0 {
			holds = append(holds, s.ledger.Order(itsRun).Hold)
			s.resolve(stopOn("a"))
		}
	}
	if hold := s.ledger.Order(itsRun).Hold; hold != 0 || len(holds) == 0 || holds[0] != order.InDoubt {
		t.Errorf("its hold is %v, and was %v at its answers", hold, holds)
	}
}

func TestARunOutlastsFinalityOnlyIfItsRefusedOrderIsWellFormed(t *testing.T) {
	for _, isWellFormed := range []bool{false, true} {
		s, refused := newWatchedShard(t), owed(trader, "", nil)
		s.resolve(owed(trader, "", nil))
		if refused.Kind = wire.OwesInvalid; !isWellFormed {
			refused.Spec = nil
		}
		s.show(block(3), 1, false)
		s.resolve(refused)
		s.show(block(4), 4, false)
		s.resolve(refused)
		if s.wait(100 * time.Millisecond); s.ledger.Order(itsRun).Ended() == isWellFormed {
			t.Errorf("well formed %v: the run is %+v", isWellFormed, s.ledger.Order(itsRun))
		}
	}
}
