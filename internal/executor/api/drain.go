package api

import (
	"slices"
	"time"

	work "github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Each shard times its own queue at its own pace. While an endpoint's quota holds them back they share one pace, since a shard that finishes
// leaves its part to the rest. Otherwise nothing shows whether they share a key store or the chain's room, or nothing at all.

// drainError is by what factor a time to drain may be off, and still be shown.
const drainError = 1.5

// timeToDrain returns zero unless it is known. Without a quota that binds it is the longest of the shards' times, if that is nearly right either way.
func (v shardViews) timeToDrain() time.Duration {
	var longest time.Duration
	var timed, untimed, pace float64
	var limited, held bool
	for _, view := range v {
		if view == nil {
			continue
		}
		queue := &view.Queue
		orders := -queue.Forbidden - queue.PricedOut - queue.Suspended
		for _, count := range queue.Orders {
			orders += count
		}
		if queue.Drain > 0 {
			longest, timed, pace = max(longest, queue.Drain), timed+float64(orders), pace+float64(orders)/queue.Drain.Seconds()
		} else {
			untimed += float64(orders)
		}
		for _, q := range view.Quotas {
			limited, held = limited || q.Limit > 0, held || q.Held[work.Urgent] || q.Held[work.Check]
		}
	}
	switch together := v.recentPace(); {
	case len(v) == 1:
		return longest
	case timed+untimed > drainError*timed:
		return 0
	case held && together > 0 && !slices.Contains(v, nil):
		return time.Duration((timed + untimed) / together * float64(time.Second))
	case limited: // A shard's own pace takes many seconds to show the quota that another has left to it.
		pace = max(pace, together)
	}
	if longest.Seconds()*pace > drainError*timed {
		return 0
	}
	return longest
}

// recentPace returns how many orders the shards have lately signed in a second, since the backlog began.
func (v shardViews) recentPace() float64 {
	views, seconds := slices.DeleteFunc(slices.Clone(v), func(view *wire.ChainView) bool { return view == nil }), 1
	for _, view := range views {
		seconds = max(seconds, min(int(view.Queue.Backlog/time.Second), len(view.Queue.Signed)))
	}
	var total int
	for _, view := range views {
		for _, signed := range view.Queue.Signed[:min(seconds, len(view.Queue.Signed))] {
			total += signed
		}
	}
	return float64(total) / float64(seconds)
}
