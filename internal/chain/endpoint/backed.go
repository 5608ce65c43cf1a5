package endpoint

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A check reads the newest head, even one that only one endpoint has, since that can only stop a signature. But waits are
// counted from the height of a signature, and a false one would put them off until the chain is as high. Nor would a follower
// ever come to it. See journal/bug-950-signed-on-a-false-head.md.

// backedInstead returns the Backed of e's head.
func (s *Set) backedInstead(e *Endpoint) order.BlockRef {
	var second *sighting
	for _, w := range s.all {
		if w != e && w.counts() && w.showsAny() && (second == nil || w.highest.Number > second.Number) {
			second = &w.highest
		}
	}
	top := &e.highest
	if s.quorum() < 2 || second == nil || second.Number >= top.Number {
		return order.BlockRef{}
	}
	// Timestamps are whole seconds, and a chain with quicker blocks than that may double its pace.
	seconds, pace := top.Time+1-min(second.Time, top.Time), s.profile.BlockTime
	if pace < time.Second {
		pace /= 2
	}
	if float64(top.Number-second.Number)*pace.Seconds() <= float64(seconds) {
		return order.BlockRef{}
	}
	return second.BlockRef
}
