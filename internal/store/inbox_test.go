package store

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 1021.
func TestANewLeadersWitnessesShareOneStepOfItsReview(t *testing.T) {
	const stops, witnesses = 5 * firingsPerOp, 27
	w := beginFiring(t, common.Address{}, stops)
	for w.ledger.Counts()[order.Waiting] > 0 {
		w.tick()
	}
	s, first := w.store, w.chains[0]
	cfg := dispatch.Config{Shards: 1, Chains: map[uint64]chain.Profile{first.ID: first.Profile}, Tuning: config.DefaultTuning(), Witnesses: s.witnesses}
	s.leader = dispatch.New(cfg, w.ledger, w, 2, s.clock())
	reviewed, witness := s.leader.Shuffled(), peerOfVersion(t, version.Newest)
	for range witnesses {
		s.hear(witness, wire.Commit{})
	}
	if s.leader.Shuffled() != reviewed || len(s.inbox.posted) == 0 {
		t.Errorf("%d orders were reviewed for them, and %d steps are asked for", s.leader.Shuffled()-reviewed, len(s.inbox.posted))
	}
	if s.step(); s.leader.Shuffled() == reviewed {
		t.Error("no review is under way")
	}
}
