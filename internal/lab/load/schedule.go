package load

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

// meanBunch is how many orders arrive at one instant on average, as when one price tick reaches several stops.
const meanBunch = 8

// bunch is some arrivals at one instant. They are numbered from first.
type bunch struct {
	at           time.Duration
	first, count uint64
	burst        bool
}

// schedule yields a load's bunches in order of time. Each second holds exactly its rate, in bunches of
// geometric size at independent instants, so runs differ in their peaks and not in their totals.
func schedule(c Config) iter.Seq[bunch] {
	return func(yield func(bunch) bool) {
		random := rand.New(rand.NewPCG(c.Seed, ^uint64(0)))
		var from time.Duration
		var next uint64
		for _, stage := range c.Stages {
			for end := from + stage.Duration; from < end; {
				span := min(time.Second, end-from)
				for _, b := range bunchesWithin(c, random, stage.Rate, from, span) {
					b.first, next = next, next+b.count
					if !yield(b) {
						return
					}
				}
				from += span
			}
		}
	}
}

func bunchesWithin(c Config, random *rand.Rand, rate int, from, span time.Duration) (bunches []bunch) {
	for left := int(float64(rate) * span.Seconds()); left > 0; {
		size := max(c.Batch, 1)
		for c.Batch <= 1 && random.IntN(meanBunch) != 0 {
			size++
		}
		size = min(size, left)
		bunches = append(bunches, bunch{at: from + time.Duration(random.Int64N(int64(span))), count: uint64(size)})
		left -= size
	}
	for _, burst := range c.Bursts {
		for left := burst.Orders; left > 0 && burst.At >= from && burst.At < from+span; left -= BurstBatch {
			bunches = append(bunches, bunch{at: burst.At, count: uint64(min(left, BurstBatch)), burst: true})
		}
	}
	slices.SortStableFunc(bunches, func(a, b bunch) int { return cmp.Compare(a.at, b.at) })
	return bunches
}
