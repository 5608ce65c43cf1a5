package store

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
)

const yieldPeriod = 50 * time.Millisecond

// keepYielding keeps one store's handicap from stopping its shard.
func (s *store) keepYielding(ctx context.Context) {
	ticker := time.NewTicker(yieldPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if heir, why := s.findHeir(); heir != "" {
				s.replica.Yield(heir, why)
			}
		case <-ctx.Done():
			return
		}
	}
}

// findHeir notes this store's handicap for its next report, and names a voter that should lead in its place.
func (s *store) findHeir() (heir, why string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turns.Add(1)
	own := dispatch.HandicapOf(s.connected, s.DiskFull())
	s.notes.mu.Lock()
	s.notes.handicap = own
	s.notes.mu.Unlock()
	if s.leader == nil {
		return "", ""
	}
	return s.leader.Heir(own, s.clock())
}

func (s *store) connected(yield func(pki.Identity) bool) {
	for p := range s.peers {
		if !yield(p.Peer) {
			return
		}
	}
}
