package store

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const yieldPeriod = 50 * time.Millisecond

// keepYielding keeps one store's handicap from stopping its shard.
func (s *store) keepYielding(ctx context.Context) {
	for range threads.Ticks(ctx, yieldPeriod) {
		if heir, why := s.findHeir(); heir != "" {
			s.replica.Yield(heir, why)
		}
	}
}

// findHeir notes this store's handicap for its next report, and names a voter that should lead in its place.
func (s *store) findHeir() (heir, why string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turns.Add(1)
	own, hangs := dispatch.HandicapOf(s.reaching, s.DiskFull()), s.saver.hangs()
	if hangs { // Listings, events and cancellations by prefix all wait for the disk, so it serves no better than one that nobody reaches.
		own = wire.Unreached
	}
	s.notes.setStanding(own, dispatch.Reached(s.reaching, pki.Executor), dispatch.Reached(s.reaching, pki.Signer))
	s.notes.setLegacy(s.leader)
	if s.leader == nil {
		return "", ""
	}
	heir, why = s.leader.Heir(own, s.clock())
	if hangs {
		why = "the disk of its state does not answer"
	}
	return heir, why
}

// reaching yields the connected nodes, but for those whose pulses have stopped. A link that is cut takes seconds to close.
// It gives up on one sooner than a leader does, so that a leader which is cut off knows by then who else is.
func (s *store) reaching(yield func(pki.Identity) bool) {
	patience := s.node.Cluster.Tuning.Lease * 3 / 5
	for p := range s.peers {
		if (s.leader != nil || !p.silentFor(patience)) && !yield(p.Peer) {
			return
		}
	}
}
