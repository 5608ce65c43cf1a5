package api

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Each shard times its own queue at its own pace. If they share nothing, the chain takes the longest of those times. If they share
// a quota, a key store or the chain's room, one that finishes leaves its pace to the rest. Nothing shows which is so.

const (
	// drainError is by what factor a time to drain may be off, and still be shown.
	drainError = 1.5
	// paceSeconds is how much of the shards' history shows the pace that they can keep together.
	paceSeconds = 10
)

// timeToDrain returns the longest of the shards' times, or zero unless that is nearly right either way.
func (v shardViews) timeToDrain(overviews []*wire.Overview) time.Duration {
	var longest time.Duration
	var timed, untimed, pace float64
	var limited bool
	for _, view := range v {
		if view == nil {
			continue
		}
		queue := &view.Queue
		orders := -queue.Forbidden - queue.PricedOut
		for _, count := range queue.Orders {
			orders += count
		}
		if queue.Drain > 0 {
			longest, timed, pace = max(longest, queue.Drain), timed+float64(orders), pace+float64(orders)/queue.Drain.Seconds()
		} else {
			untimed += float64(orders)
		}
		limited = limited || slices.ContainsFunc(view.Quotas, func(q wire.QuotaView) bool { return q.Limit > 0 })
	}
	if len(v) == 1 {
		return longest
	}
	if limited { // A shard's own pace takes many seconds to show the quota that another has left to it.
		pace = max(pace, recentPace(overviews))
	}
	if longest.Seconds()*pace > drainError*timed || timed+untimed > drainError*timed {
		return 0
	}
	return longest
}

// recentPace returns how many orders the shards have lately signed in a second, on all chains.
func recentPace(overviews []*wire.Overview) float64 {
	var signed int
	for _, overview := range overviews {
		if overview == nil {
			continue
		}
		for _, second := range overview.History[max(len(overview.History)-paceSeconds, 0):] {
			signed += second.Sent
		}
	}
	return float64(signed) / paceSeconds
}
