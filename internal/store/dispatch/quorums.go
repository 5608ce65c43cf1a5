package dispatch

import (
	"cmp"
	"slices"
	"time"
)

// outdoneFor is longer than executors differ in finding that an endpoint has gone or come back, so an outage that all share moves nothing.
const outdoneFor = 2 * time.Second

// reviewQuorum replaces a follower that has lost its own link to an endpoint. Its cursor still moves, on the word of the one that
// is left, but it fires no stop. See journal/bug-994-a-follower-with-one-endpoint.md.
func (l *Leader) reviewQuorum(c *chainState) {
	isShort := func(s *session) bool { return slices.Contains(s.beat.Short, c.state.ID) }
	outdoes := func(s *session) bool { return l.fit(s, &c.lease) && !isShort(s) && !l.lags(s, c.state.ID) }
	if c.holder == nil || c.granting || !isShort(c.holder) || !slices.ContainsFunc(l.sessions, outdoes) {
		c.outdoneSince = 0
		return
	}
	if c.outdoneSince = cmp.Or(c.outdoneSince, l.now.Monotonic); l.now.Monotonic-c.outdoneSince >= outdoneFor {
		l.passOn(&c.lease, outdoes)
	}
}
