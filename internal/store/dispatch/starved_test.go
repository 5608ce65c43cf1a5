package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Two executors share a core, and each runs for 600 ms in turn.
func TestLeasesSettleAmongStarvedExecutors(t *testing.T) {
	const step, turn = 20 * time.Millisecond, 30
	s := withVoters(t)
	executors := []*peer{s.executor, {}}
	s.Connect(executors[1], pki.Identity{Name: "other", Role: pki.Executor})
	for i := range int(time.Minute / step) {
		s.Receive(executors[i/turn%2], &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}, s.now)
		s.pass(t, step)
	}
	if moves := s.ledger.Lanes()[0].Epoch; moves > 20 {
		t.Errorf("the lease moved %d times in a minute", moves)
	}
}

func TestAStarvedExecutorLosesItsLeasesToASoundOneForGood(t *testing.T) {
	const step, turn = 20 * time.Millisecond, 30
	s, sound := withVoters(t), &peer{}
	s.Connect(sound, pki.Identity{Name: "sound", Role: pki.Executor})
	for i := range int(time.Minute / step) {
		beat := &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}
		if i/turn%2 == 0 {
			s.Receive(s.executor, beat, s.now)
		}
		if i > 10*turn {
			s.Receive(sound, beat, s.now)
		}
		s.pass(t, step)
	}
	if state := s.ledger.Lanes()[0]; state.Holder != "sound" || state.Epoch > 3 {
		t.Errorf("%s has the lease, in epoch %d", state.Holder, state.Epoch)
	}
}
