package store

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

const watchdogPeriod = 4 * yieldPeriod

// replicated is the part of a replica that the watchdog needs.
type replicated interface {
	Status() replica.Status
	Propose(term uint64, data []byte) error
}

// watchLock makes a leader hand over if something hangs while it holds the store's lock, such as a read of the disk.
// The replica times only its own tasks, and nothing can be proposed without the lock. So while turns, which count takings of
// the lock, stand still, this proposes an empty entry. Applying it needs the lock, and is timed.
func watchLock(ctx context.Context, turns *atomic.Uint64, log replicated) {
	last := turns.Load()
	for range threads.Ticks(ctx, watchdogPeriod) {
		if now := turns.Load(); now != last {
			last = now
		} else if status := log.Status(); status.Leader == status.Name && status.Applied == status.Commit {
			_ = log.Propose(status.Term, nil) // It fails only once the term is ending.
		}
	}
}

// stuckAfter is how long a store may apply nothing before it counts as down.
const stuckAfter = 5 * time.Second

// watchTurns counts periods and not time, so that a process which was paused does not blame its disk.
func (s *store) watchTurns(ctx context.Context) {
	last, still := s.turns.Load(), time.Duration(0)
	for range threads.Ticks(ctx, watchdogPeriod) {
		still += watchdogPeriod
		if s.turns.Load() != last {
			last, still = s.turns.Load(), 0
		}
		s.locked.Store(still >= stuckAfter)
	}
}

// stuck needs no lock.
func (s *store) stuck() bool { return s.locked.Load() || s.saver.hangs() }
