package audit

import (
	"slices"
	"time"
)

// Trial is a no-op in a free lane, with the time and the tip of its first signature.
type Trial struct {
	At  time.Time
	Tip uint64
}

// mostFreshTrials fit into one pause: the last of one try, the first of the next, and one that found the market's own tip.
const mostFreshTrials = 3

// TooManyTrials judges the last of one shard's trials on a chain, or of one lane's. A trial follows at once only to offer less than the
// one before, or after the suggested tip has leapt. Any other waits for a pause of 15 s or five blocks, which began at since.
// Each election since then starts the trials afresh. So does a call that is passed over, which the caller must rule out.
func TooManyTrials(trials []Trial, blockTime time.Duration, elections func(since time.Time) int) (since time.Time, tooMany bool) {
	since = trials[len(trials)-1].At.Add(-max(15*time.Second, 5*blockTime))
	trials = trials[slices.IndexFunc(trials, func(t Trial) bool { return t.At.After(since) }):]
	fresh, highest := 0, uint64(0)
	for i, t := range trials {
		if i == 0 || t.Tip/2 >= highest {
			fresh = 1
		} else if t.Tip >= trials[i-1].Tip {
			fresh++
		}
		highest = max(highest, t.Tip, 1)
	}
	return since, fresh > mostFreshTrials && fresh > mostFreshTrials*(1+elections(since))
}
