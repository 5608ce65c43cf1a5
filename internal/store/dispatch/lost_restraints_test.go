package dispatch_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALostPauseOfALaneThatIsNewerThanTheKeptStateComesBack(t *testing.T) {
	newer := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{0xee}}
	s := startedShard(t)
	s.save()
	s.witnesses = &witness.Panel{Expected: []string{"signer"}, Sign: func(*wire.Commit) {}}
	s.restart(t)
	lost := wire.Commit{TermID: 9, Index: 900, Restraints: []wire.Restraint{{Lane: lane, Mode: order.Paused}, {Lane: newer, Mode: order.Paused}}}
	s.witnesses.Hear(pki.Identity{Name: "signer", Role: pki.Signer}, lost, s.now.Monotonic)
	for range 3 {
		s.pass(t, time.Second)
	}
	// A leader proposes this once it has compared the nodes' files.
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Time: s.now.Wall, Ops: []ledger.Op{{AddLanes: []order.LaneID{newer}}}})
	for range 3 {
		s.pass(t, time.Second)
	}
	for _, ln := range s.ledger.Lanes() {
		if ln.Mode != order.Paused {
			t.Errorf("lane %s is %s", ln.ID, ln.Mode)
		}
	}
}

// wentBack restarts the store, whose signer then tells of a commit that it lacks.
func (s *shard) wentBack(t *testing.T, lost wire.Commit) {
	s.save()
	s.witnesses = &witness.Panel{Expected: []string{"signer"}, Nonce: uint64(s.now.Monotonic), Sign: func(*wire.Commit) {}}
	s.restart(t)
	s.witnesses.Hear(pki.Identity{Name: "signer", Role: pki.Signer}, lost, s.now.Monotonic)
	for range 3 {
		s.pass(t, time.Second)
	}
}

func TestALaterLeaderTakesNoPauseFromAnOlderWitness(t *testing.T) {
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
	s.wentBack(t, wire.Commit{TermID: 9, Index: 800, Restraints: []wire.Restraint{{Lane: lane, Mode: order.Paused}}})
	if mode := s.ledger.Lanes()[0].Mode; mode != order.Active {
		t.Errorf("the lane is %s", mode)
	}
}

func TestAHaltOfTheLostHistoryOutlastsTheRecovery(t *testing.T) {
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900, Restraints: []wire.Restraint{{Lane: lane, Mode: order.Active, Halt: "a thief"}}})
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Recover: &wire.Recover{Resume: true, AcceptUnwatched: true}}}})
	if halt := s.ledger.Lanes()[0].Halt; s.ledger.Recovering() || halt != "a thief" {
		t.Errorf("the lane's halt is %q", halt)
	}
}

func TestARecoveryDoesNotEndPastAKeyThatHasNoLane(t *testing.T) {
	newer := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{0xee}}
	for name, tell := range map[string]func(*shard){
		"a witness saw it": func(s *shard) { s.wentBack(t, wire.Commit{TermID: 9, Index: 900, Starts: []order.Slot{{Lane: newer}}}) },
		"one node lists it": func(s *shard) {
			s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
			n := s.join(pki.Identity{Name: "executor-2", Role: pki.Executor})
			n.file = &wire.Configuration{Placement: wire.Placement{Shards: 1, Keys: []wire.KeyPlace{{Address: newer.Signer}}}, Chains: []wire.ChainRules{{ID: newer.ChainID}}}
			s.report(n)
		},
	} {
		s := startedShard(t)
		tell(s)
		s.receive(t, &wire.Message{Request: &wire.Request{Recover: &wire.Recover{Resume: true}}})
		s.pass(t, time.Second)
		var view *wire.Recovery
		for _, m := range s.executor.heard {
			if m.Reply != nil {
				view = m.Reply.Recovery
			}
		}
		if !strings.Contains(view.Refused, newer.String()) || !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane == newer && ln.Unwatched != "" }) {
			t.Errorf("%s: the recovery is %+v", name, view)
		}
	}
}

// The lost history was raised and added a key, as its witness knows. No file lists that key any more.
func TestARecoveryAtVersion4NamesAKeyThatNoFileLists(t *testing.T) {
	newer := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{0xee}}
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}
	s.atVersion3()
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 4}}})
	remembered := wire.Commit{TermID: 9, Index: 900, Starts: []order.Slot{{Lane: newer}}}
	for term := range 3 {
		s.wentBack(t, remembered)
		s.witnesses.Sign = func(shown *wire.Commit) { remembered = *shown }
		view := s.answer(t, wire.Request{Recover: &wire.Recover{}}).Recovery
		if !slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Lane == newer && ln.Unwatched != "" }) {
			t.Fatalf("in term %d its orders would run again, since the recovery is %+v", term, view)
		}
		if s.pass(t, time.Second); remembered.Generation == 0 {
			t.Fatal("the witness has been shown no later commit")
		}
		if term == 1 {
			s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 5}}})
		}
	}
}

func TestALateWitnessBringsBackAPauseAfterAnEarlierOnesCeiling(t *testing.T) {
	s := startedShard(t)
	limited := wire.Restraint{Lane: lane, Mode: order.Active, Ceilings: order.Ceilings{Call: 20}}
	s.wentBack(t, wire.Commit{TermID: 9, Index: 800, Restraints: []wire.Restraint{limited}})
	limited.Mode = order.Paused
	s.witnesses.Hear(pki.Identity{Name: "late", Role: pki.Signer}, wire.Commit{TermID: 9, Index: 900, Restraints: []wire.Restraint{limited}}, s.now.Monotonic)
	for range 3 {
		s.pass(t, time.Second)
	}
	if ln := s.ledger.Lanes()[0]; ln.Mode != order.Paused || ln.Ceilings.Call != 20 {
		t.Errorf("the lane is %+v", ln)
	}
}

func TestALateWitnessLiftsWhatAnEarlierOneBroughtBack(t *testing.T) {
	for _, stolen := range []bool{false, true} {
		s := startedShard(t)
		if stolen {
			s.receive(t, &wire.Message{Observation: &wire.Observation{ChainID: 1, Epoch: 1, Blocks: []wire.Block{block(3, wire.Receipt{Signer: lane.Signer, Tx: &wire.Transaction{}})}}})
		}
		reached, paused := []order.Slot{{Lane: lane}}, wire.Restraint{Lane: lane, Mode: order.Paused, Ceilings: order.Ceilings{Call: 20}}
		s.wentBack(t, wire.Commit{TermID: 9, Index: 800, Reached: reached, Restraints: []wire.Restraint{{Lane: order.WholeChain(1), Mode: order.Paused}, paused}})
		s.witnesses.Hear(pki.Identity{Name: "late", Role: pki.Signer}, wire.Commit{TermID: 9, Index: 900, Reached: reached}, s.now.Monotonic)
		for range 3 {
			s.pass(t, time.Second)
		}
		ln, c := s.ledger.Lanes()[0], s.ledger.Chain(1)
		if (ln.Mode == order.Paused) != stolen || (ln.Halt != "") != stolen || ln.Ceilings.Call != 0 || c.Mode != order.Active || c.Halt == "" {
			t.Errorf("the lane is %+v, and the chain %+v", ln, c)
		}
	}
}

// hearLate has one more witness tell of a lost commit, with these restraints.
func (s *shard) hearLate(t *testing.T, index uint64, restraints ...wire.Restraint) {
	commit := wire.Commit{TermID: 9, Index: index, Restraints: restraints, Reached: []order.Slot{{Lane: lane}}}
	s.witnesses.Hear(pki.Identity{Name: "late", Role: pki.Signer}, commit, s.now.Monotonic)
	for range 3 {
		s.pass(t, time.Second)
	}
}

func (s *shard) expectSettings(t *testing.T, mode order.Mode, ceiling uint64) {
	t.Helper()
	if ln := s.ledger.Lanes()[0]; ln.Mode != mode || ln.Ceilings.Call != ceiling {
		t.Errorf("the lane is %s with a ceiling of %d, and should be %s with %d", ln.Mode, ln.Ceilings.Call, mode, ceiling)
	}
}

func TestAnOperatorsCeilingHidesNoPauseOfALateWitness(t *testing.T) {
	s, paused := startedShard(t), wire.Restraint{Lane: lane, Mode: order.Paused}
	s.wentBack(t, wire.Commit{TermID: 9, Index: 800})
	s.answer(t, wire.Request{Configure: &wire.Configure{Lane: lane, CallCeiling: new(uint64(30))}})
	s.hearLate(t, 900, paused)
	s.expectSettings(t, order.Paused, 30)

	// What the operator sets once that is known stands, however often the witness repeats it.
	s.answer(t, wire.Request{Configure: &wire.Configure{Lane: lane, Mode: order.Active, Version: new(s.ledger.Lanes()[0].SettingsVersion)}})
	s.hearLate(t, 900, paused)
	s.expectSettings(t, order.Active, 30)
}

func TestALateWitnessLiftsNoPauseThatTheRecoveryDidNotSet(t *testing.T) {
	limited := wire.Restraint{Lane: lane, Mode: order.Paused, Ceilings: order.Ceilings{Call: 20}}
	for _, kept := range []bool{true, false} {
		s := startedShard(t)
		pause := func() { s.answer(t, wire.Request{Configure: &wire.Configure{Lane: lane, Mode: order.Paused}}) }
		if kept {
			pause()
		}
		if s.wentBack(t, wire.Commit{TermID: 9, Index: 700}); !kept {
			pause()
		}
		s.hearLate(t, 800, limited)
		s.hearLate(t, 900)
		s.expectSettings(t, order.Paused, 20)
	}
}

func TestALateWitnessLiftsAPauseOfALaneThatHasNeverSigned(t *testing.T) {
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 800, Restraints: []wire.Restraint{{Lane: lane, Mode: order.Paused}}})
	s.witnesses.Hear(pki.Identity{Name: "late", Role: pki.Signer}, wire.Commit{TermID: 9, Index: 900}, s.now.Monotonic)
	for range 3 {
		s.pass(t, time.Second)
	}
	s.expectSettings(t, order.Active, 0)
}

func TestOpenBug14ALateWitnessLiftsAPauseBesideAKeptCeiling(t *testing.T) {
	knownbug.Expect(t, 14)
	s, limited := startedShard(t), wire.Restraint{Lane: lane, Mode: order.Active, Ceilings: order.Ceilings{Call: 20}}
	s.answer(t, wire.Request{Configure: &wire.Configure{Lane: lane, CallCeiling: &limited.Ceilings.Call}})
	s.wentBack(t, wire.Commit{TermID: 9, Index: 800, Restraints: []wire.Restraint{{Lane: lane, Mode: order.Paused, Ceilings: limited.Ceilings}}})
	s.hearLate(t, 900, limited)
	s.expectSettings(t, order.Active, 20)
}

// Nothing shows that the witness which left first was not the last to hear anything.
func TestOpenBug14APauseThatWasLiftedAfterEveryWitnessLeftStaysLifted(t *testing.T) {
	knownbug.Expect(t, 14)
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 800, Restraints: []wire.Restraint{{Lane: lane, Mode: order.Paused}}})
	if mode := s.ledger.Lanes()[0].Mode; mode != order.Active {
		t.Errorf("the lane is %s", mode)
	}
}

func TestOpenBug14APauseThatNoWitnessRemembersComesBack(t *testing.T) {
	knownbug.Expect(t, 14)
	s := startedShard(t)
	s.save()
	s.answer(t, wire.Request{Configure: &wire.Configure{Lane: lane, Mode: order.Paused}})
	s.restart(t)
	s.answer(t, wire.Request{Recover: &wire.Recover{Begin: &wire.Rollback{}}})
	if mode := s.ledger.Lanes()[0].Mode; mode != order.Paused {
		t.Errorf("the lane is %s", mode)
	}
}

// liftedOnce loses a history in which the kept state's pause was lifted, as its witness saw, and returns the lane's mode afterwards.
func liftedOnce(t *testing.T, pausedAgain bool) order.Mode {
	s := startedShard(t)
	set := func(mode order.Mode) {
		s.answer(t, wire.Request{Configure: &wire.Configure{Lane: lane, Mode: mode, Version: new(s.ledger.Lanes()[0].SettingsVersion)}})
		if got := s.ledger.Lanes()[0].Mode; got != mode {
			t.Fatalf("the lane is %s, and was set %s", got, mode)
		}
	}
	set(order.Paused)
	s.save()
	if set(order.Active); pausedAgain {
		set(order.Paused)
	}
	s.restart(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900, Reached: []order.Slot{{Lane: lane}}})
	return s.ledger.Lanes()[0].Mode
}

func TestOpenBug14APauseOfTheKeptStateThatWasLiftedStaysLifted(t *testing.T) {
	knownbug.Expect(t, 14)
	if mode := liftedOnce(t, false); mode != order.Active {
		t.Errorf("the lane is %s", mode)
	}
}

// The stores and the witness are left exactly as in the test above, so no rule passes both.
func TestAPauseOfTheKeptStateOutlastsAWitnessThatMissedItsReturn(t *testing.T) {
	if mode := liftedOnce(t, true); mode != order.Paused {
		t.Errorf("the lane is %s", mode)
	}
}

func TestOpenBug14AWitnessThatReturnsAfterTheResumeBringsBackItsPause(t *testing.T) {
	knownbug.Expect(t, 14)
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 800})
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Recover: &wire.Recover{Resume: true, AcceptUnwatched: true}}}})
	s.hearLate(t, 900, wire.Restraint{Lane: lane, Mode: order.Paused})
	s.expectSettings(t, order.Paused, 0)
}
