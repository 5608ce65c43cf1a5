package quota

import (
	"slices"
	"time"
)

// A window of refusals lasts a second, and its reports come up to a fifth of that late, so its flow can be far off. What got through
// before it shows more. A provider that saves up a second's worth passes at most T+1 seconds of its limit in T seconds, and when it
// first refuses, it has passed just that since it last had all its credit. See journal/plain-batches.md.

const (
	// historyLasts is the longest such time that is looked at.
	historyLasts = 30 * time.Second
	// saves is how much of its limit a provider is taken to save up. One that saves more is believed only up to mostAbove a window's flow.
	saves, mostAbove = time.Second, 1.25
	// lateReports is by how much a limit may pass what a short history shows.
	lateReports = 1.08
)

// history is the rounds since a limit was last measured, oldest first.
type history []pastRound

type pastRound struct {
	began   time.Time
	through float64
}

func (h *history) add(through float64, began time.Time) {
	*h = append(slices.DeleteFunc(*h, func(r pastRound) bool { return began.Sub(r.began) > historyLasts }), pastRound{began, through})
}

// leastLimit returns the lowest limit that would have let it all through.
func (h history) leastLimit(now time.Time) (limit float64) {
	var through float64
	for _, r := range slices.Backward(h) {
		through += r.through
		limit = max(limit, through/(now.Sub(r.began)+saves).Seconds())
	}
	return limit
}
