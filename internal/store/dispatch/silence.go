package dispatch

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A holder that is paused or cut off closes no connection, and its heartbeats take a whole lease to be missed. So one
// that falls silent with orders in hand is asked to speak at once, and loses its leases if it does not.
// journal/silent-holders.md has the measurements.

const (
	// askAfter is the silence after which a holder whose batch is late is asked.
	askAfter = 25 * time.Millisecond
	// An answer is awaited for echoMargin times the slowest recent one, and at least leastEchoWait.
	leastEchoWait, echoMargin = 40 * time.Millisecond, 3
	// It is also awaited for cycleMargin times what a batch usually takes, which grows with the load before any answer is late.
	cycleMargin = 2
	// moveCost is about what each lease adds to the time that a busy holder takes to replace, so it is waited for too.
	moveCost = time.Millisecond
	// echoFade is how long the slowest answer takes to be forgotten, by a factor of e.
	echoFade = 30 * time.Second
	// An executor is starved once it has come back from starvedAfter silences of more than a lease, none longer than longestNap leases,
	// each within starvedFor of the last. Its leases then outlast its longest by half.
	starvedAfter, longestNap, starvedFor = 3, 8, 30 * time.Second
)

// silence is what the leader knows of an executor's last question.
type silence struct {
	// askedAt is zero once it has spoken.
	askedAt time.Duration
	// mute means that its answer is overdue.
	mute bool
	naps naps
}

// naps are the silences of an executor that only lacked CPU. Moving its leases for each would take more of that than waiting.
type naps struct {
	count       int
	longest, at time.Duration
}

func (n *naps) note(silence, lease, now time.Duration) {
	if now-n.at > starvedFor {
		*n = naps{}
	}
	if silence > lease && silence <= longestNap*lease {
		*n = naps{n.count + 1, max(n.longest, silence), now}
	}
}

func (n *naps) starved() bool { return n.count >= starvedAfter }

// leaseOf returns for how long an executor may be silent.
func (l *Leader) leaseOf(s *session) time.Duration {
	if s.naps.starved() {
		return s.naps.longest * 3 / 2
	}
	return l.cfg.Tuning.Lease
}

func (l *Leader) ask(s *session) {
	s.askedAt = l.now.Monotonic
	s.Send(&wire.Message{Ask: true})
}

// hear takes any message as an answer. A late one lengthens the patience, unless it would have lost its leases anyway.
func (l *Leader) hear(s *session) {
	if echo := l.now.Monotonic - s.askedAt; s.askedAt != 0 && echo <= l.cfg.Tuning.Lease {
		l.slowestEcho = max(l.slowestEcho, echo)
	}
	s.naps.note(l.now.Monotonic-s.heard, l.cfg.Tuning.Lease, l.now.Monotonic)
	s.heard, s.askedAt, s.mute = l.now.Monotonic, 0, false
}

func (l *Leader) reviewSilences() {
	now := l.now.Monotonic
	l.slowestEcho -= l.slowestEcho / (echoFade / tickPeriod)
	for _, c := range l.chains {
		patience := max(leastEchoWait, echoMargin*l.slowestEcho, cycleMargin*c.queue.Cycle())
		for _, ln := range c.lanes {
			switch s := ln.holder; {
			case s == nil || s.mute || s.naps.starved():
			case s.askedAt == 0 && ln.queue.Late(now) && now-s.heard >= askAfter:
				l.ask(s)
			case s.askedAt != 0 && now-s.askedAt >= patience+time.Duration(s.leases)*moveCost:
				// Unless others are heard, it may be this leader that is not listening.
				s.mute = slices.ContainsFunc(l.sessions, func(other *session) bool { return other.beat != nil && other.heard > s.askedAt+patience/2 })
			}
		}
	}
}
