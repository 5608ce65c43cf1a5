package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const (
	// An entry has shrunkPerEntry orders. The pause after it grows with the events of live orders since the one before, which
	// gives about 5,000 a second on a quiet shard, and 250 on a busy one.
	shrunkPerEntry                                = 64
	minShrinkPause, pausePerEvent, maxShrinkPause = 10 * time.Millisecond, time.Millisecond, 250 * time.Millisecond
	// shrinkPatience ends the wait for an entry that a deposed leader will never hear of.
	shrinkPatience = 10 * time.Second
)

// Shrink goes by this store's own order_retention, so the backup's word alone deletes nothing.
func (s *store) Shrink(ctx context.Context, orders []ledger.Archived) (count int, _ error) {
	var lastEvent, events uint64
	for some := range slices.Chunk(orders, shrunkPerEntry) {
		op, done, proposed := &ledger.Shrink{Keep: s.node.Current().Backup.OrderRetention, Orders: some}, make(chan int, 1), false
		if op.Keep == 0 {
			return count, errors.New("its configuration has no order_retention")
		}
		s.lead(func(dispatch.Clock) {
			s.leader.Shrink(op, func(shrunk int) { done <- shrunk })
			proposed, lastEvent, events = true, s.ledger.LastEvent(), s.ledger.LastEvent()-cmp.Or(lastEvent, s.ledger.LastEvent())
		})
		if !proposed {
			return count, errors.New("it no longer leads")
		}
		select {
		case shrunk := <-done:
			count += shrunk
			time.Sleep(min(minShrinkPause+time.Duration(min(events, math.MaxInt32))*pausePerEvent, maxShrinkPause))
		case <-time.After(shrinkPatience):
			return count, errors.New("it has committed nothing")
		case <-ctx.Done():
			return count, ctx.Err()
		}
	}
	return count, nil
}
