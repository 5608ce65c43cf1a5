package ledger

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Before version 8, an order whose trigger stays true while its checks fail rests for a share of the time that they
// have been failing, and at most for maxRest. A failure after a gap of streakGap starts afresh.
const (
	restShare = 4
	streakGap = 30 * time.Second
)

func restUntil7(last *order.LastCheck, now order.Time) order.Time {
	if last == nil || last.RestUntil == 0 || now > last.At.Add(streakGap) {
		return now
	}
	return min(now+(last.RestUntil-last.At)+(now-last.At)/restShare, now.Add(maxRest))
}
