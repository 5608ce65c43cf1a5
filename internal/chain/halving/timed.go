package halving

import "time"

// timedHold is how long it takes a Timed to double by itself, since a slow read may only have waited for its quota.
const timedHold = 30 * time.Second

// Timed is how many things a read may hold, if it must end within a time. A read's time shows how many more would have fitted,
// so unlike a Limit it is back at once after an outage. Its zero value allows any number.
type Timed struct {
	most     int
	halvedAt time.Duration
}

// Most returns the largest number to use now.
func (t *Timed) Most(now time.Duration) int {
	if steps := (now - t.halvedAt) / timedHold; t.most != 0 && steps < doublings {
		return t.most << steps
	}
	return None
}

// RanOut takes a read of so many that did not end in its time.
func (t *Timed) RanOut(size int, now time.Duration) {
	// Below this, a read's own cost outweighs that of what it holds.
	const fewest = 8
	t.most, t.halvedAt = min(t.Most(now), max(Half(size), fewest)), now
}

// Ended takes a read that did. As many are allowed as would have taken the time that is aimed at.
func (t *Timed) Ended(size int, took, aim, now time.Duration) {
	if fits := size * int(aim) / int(max(took, time.Millisecond)); fits > t.Most(now) {
		t.most, t.halvedAt = fits, now
	}
}
