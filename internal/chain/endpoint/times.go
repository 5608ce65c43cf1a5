package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// times are the latest durations of something, newest first. One that is odd moves no estimate, and two
// in a row move them all. An average would take many to learn that an endpoint is far away.
type times struct {
	latest [8]time.Duration
	count  int
	// ended is when the newest ended.
	ended time.Time
}

// add leaves out a span that overlaps the last, so that one pause is one sample however many it held up.
func (t *times) add(began, ended time.Time) {
	if !began.Before(t.ended) {
		t.push(ended.Sub(began))
		t.ended = ended
	}
}

func (t *times) push(d time.Duration) {
	copy(t.latest[1:], t.latest[:])
	t.latest[0], t.count = min(d, chain.SilenceLimit/2), min(t.count+1, len(t.latest))
}

func (t *times) none() bool { return t.count == 0 }

// high returns the second longest, or the only one.
func (t *times) high() time.Duration {
	if t.count < 2 {
		return t.latest[0]
	}
	sorted := t.latest
	slices.Sort(sorted[:t.count])
	return sorted[t.count-2]
}

// steady returns the shorter of the last two.
func (t *times) steady() time.Duration { return slices.Min(t.latest[:min(max(t.count, 1), 2)]) }

func (t *times) least() time.Duration { return slices.Min(t.latest[:max(t.count, 1)]) }
