package backup

import (
	"context"
	"slices"
	"time"
)

const (
	// writerSilence is how long a series may stand still before its writer counts as gone. That outlasts an election.
	writerSilence = 15 * time.Second
	// basePatience ends the wait for a writer whose logs arrive, but whose base keeps failing.
	basePatience = time.Hour
)

// awaitBase lists the shelf. With OnWait, it first waits while the newest series has no base, and still grows.
// A series' log comes before its base, which is no damage.
func (r Reading) awaitBase(ctx context.Context) (*catalog, error) {
	var end uint64
	for began, grewAt := time.Now(), time.Now(); ; {
		found, err := r.awaitListing(ctx)
		if err != nil || r.OnWait == nil || r.Series != "" {
			return found, err
		}
		newest := found.newest()
		if newest == nil || len(newest.bases) > 0 || len(newest.logs) == 0 {
			return found, nil
		}
		if end == 0 {
			r.OnWait(newest.number)
		}
		if newest.end() != end {
			end, grewAt = newest.end(), time.Now()
		}
		if time.Since(grewAt) >= writerSilence || time.Since(began) >= basePatience {
			return found, nil
		}
		select {
		case <-time.After(logPeriod):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// awaitListing outlasts a listing that is late, or out of order. It waits for what a witness was told, and then for the logs before those that it has seen.
func (r Reading) awaitListing(ctx context.Context) (*catalog, error) {
	var seen map[seriesID]uint64
	for began, lag := time.Now(), r.Shelf.ListingLag(); ; {
		found, err := r.Shelf.catalog(ctx)
		if err != nil {
			return nil, err
		}
		if seen == nil && found.missing(r.Witnessed) == "" {
			seen = found.recentTips(lag)
		}
		if seen != nil && found.closeAt(seen) || time.Since(began) >= lag {
			return found, nil
		}
		select {
		case <-time.After(logPeriod):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// recentTips returns the ends of the logs that were still being written within lag of the newest object.
func (c *catalog) recentTips(lag time.Duration) map[seriesID]uint64 {
	tips, latest := map[seriesID]uint64{}, c.latest()
	for _, s := range c.series {
		if tip := s.tip(); len(s.bases) > 0 && latest.Sub(tip.Modified) < lag {
			tips[s.seriesID] = tip.last
		}
	}
	return tips
}

// closeAt reports whether each series reaches its tip with no gap. If so, it leaves out the logs beyond a later gap, which are newer than the reading.
func (c *catalog) closeAt(tips map[seriesID]uint64) bool {
	if slices.ContainsFunc(c.series, func(s *series) bool { return s.reach() < tips[s.seriesID] }) {
		return false
	}
	for _, s := range c.series {
		if reach := s.reach(); tips[s.seriesID] > 0 {
			s.logs = slices.DeleteFunc(s.logs, func(log object) bool { return log.first > reach })
		}
	}
	return true
}
