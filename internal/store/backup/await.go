package backup

import (
	"context"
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
		found, err := r.awaitWitnessed(ctx)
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

// awaitWitnessed lists the shelf until it shows what a witness was told, since the listing may be late.
func (r Reading) awaitWitnessed(ctx context.Context) (*catalog, error) {
	for began := time.Now(); ; {
		found, err := r.Shelf.catalog(ctx)
		if err != nil || found.missing(r.Witnessed) == "" || time.Since(began) >= r.Shelf.ListingLag() {
			return found, err
		}
		select {
		case <-time.After(logPeriod):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
