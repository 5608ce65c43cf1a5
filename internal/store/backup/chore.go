package backup

import "time"

// stuckAfter is for how long a chore must keep failing before the stores warn of it.
const stuckAfter = 10 * time.Second

// chore is work of the upkeep's whose failure causes no lag, and so would not show.
type chore struct {
	// since is when it first failed, unless it has succeeded since. stuck is why it has failed for long.
	since time.Time
	stuck string
}

// note takes the outcome of one try.
func (w *writer) note(c *chore, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case err == nil:
		*c = chore{}
	case c.since.IsZero():
		c.since = time.Now()
	case time.Since(c.since) >= stuckAfter:
		c.stuck = err.Error()
	}
}
