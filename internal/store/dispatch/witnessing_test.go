package dispatch_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The snapshot is from before a key was added, and the signers are slow to start. Had the lane started
// meanwhile, the recovery would take it for one whose lost transactions are all listed.
func TestNoChainIsFollowedBeforeTheWitnessesAreHeard(t *testing.T) {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, witnesses: &witness.Panel{Expected: []string{"signer"}, Finish: func(*wire.Commit) {}}}
	s.restart(t)
	follow := func() {
		if slices.ContainsFunc(s.executor.heard, func(m *wire.Message) bool { return m.ChainState != nil }) {
			seen := story()[0]
			seen.Observation.Accounts[0].Nonce = 7
			s.receive(t, seen)
		}
	}
	follow()
	s.witnesses.Hear(pki.Identity{Name: "signer", Role: pki.Signer}, wire.Commit{TermID: 9, Index: 900}, s.now.Monotonic)
	for range 2 {
		s.pass(t, time.Second)
	}
	follow()
	view := s.ledger.Recovery([]wire.LaneWindow{{Lane: lane, Window: 1}})
	if !view.Active || !strings.Contains(view.Lanes[0].Unwatched, "below nonce 7") {
		t.Errorf("the recovery is %+v", view)
	}
}

// Bug 173.
func TestAFollowerIsToldWhetherTheJournalMayHaveGoneBack(t *testing.T) {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}
	intact := func(cold bool) bool {
		s.save()
		s.cold = cold
		s.restart(t)
		var told *wire.ChainState
		for _, m := range s.executor.heard {
			told = cmp.Or(m.ChainState, told)
		}
		return told.Intact
	}
	s.restart(t)
	s.receive(t, story()[0])
	if !intact(false) {
		t.Error("a change of leader puts the journal in doubt")
	}
	if intact(true) || intact(false) {
		t.Error("it counts as intact, although no leader has compared it since every store restarted")
	}
}
