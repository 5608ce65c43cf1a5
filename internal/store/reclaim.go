package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const (
	// Room is reclaimed once minReclaimed orders have shrunk and no more have for reclaimAfter, or once maxReclaimed have.
	minReclaimed, maxReclaimed = 10_000, 1_000_000
	reclaimAfter               = 2 * savePeriod
)

// reclaimer compacts what shrunk orders have left. Pebble would get to it only as other writes push it down, and none come to that range.
// What is left over at a restart goes with the next.
type reclaimer struct {
	// done and seen are counts of shrunk orders: when room was last reclaimed, and since seenAt.
	done, seen uint64
	seenAt     time.Time
	busy       atomic.Bool
	cancel     context.CancelFunc
	running    sync.WaitGroup
}

// reclaim runs inside useDisk, and only starts the work.
func (s *store) reclaim() error {
	d, r := s.disk, &s.disk.reclaimer
	shrunk := ledger.ShrunkIn(d)
	if r.seenAt.IsZero() {
		r.done = shrunk
	}
	if shrunk != r.seen || r.seenAt.IsZero() {
		r.seen, r.seenAt = shrunk, time.Now()
	}
	if since := shrunk - r.done; r.busy.Load() || since < minReclaimed || since < maxReclaimed && time.Since(r.seenAt) < reclaimAfter {
		return nil
	}
	ranges := ledger.Vacated(d, shrunk-r.done)
	ctx, cancel := context.WithCancel(context.Background())
	r.done, r.cancel = shrunk, cancel
	r.busy.Store(true)
	r.running.Go(func() {
		defer r.busy.Store(false)
		defer cancel()
		for _, keys := range ranges {
			if err := d.db.Compact(ctx, keys[0], keys[1], false); ctx.Err() == nil {
				d.must(err)
			}
		}
	})
	return nil
}

func (r *reclaimer) stop() {
	if r.cancel != nil {
		r.cancel()
	}
	r.running.Wait()
}
