package endpoint

import "time"

// A process is busy on a chain while it has begun busyChecks checks within busySpan.
const busyChecks, busySpan = 4, time.Second

// recentChecks are the times at which the last checks began, newest first.
type recentChecks [busyChecks]time.Time

func (c *recentChecks) note(now time.Time) {
	copy(c[1:], c[:])
	c[0] = now
}

func (c *recentChecks) busy(now time.Time) bool { return now.Sub(c[busyChecks-1]) < busySpan }
