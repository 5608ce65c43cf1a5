package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Served costs a request to each endpoint, and a header with every transaction's hash. Where subscriptions bring the headers, it is
// enough for a check's own requests to ask for the head's number, its height. See journal/cost-of-a-check.md.

const (
	// headsPeriod is how often Served is held all the same, since it also times the endpoints.
	headsPeriod = time.Second
	// If heights settle nothing, Served must follow the check. So a round trip may take only one part in tripShare of the check's time.
	tripShare = 8
	// heightsDoubted is how long they are not asked for after an endpoint has given a bad one.
	heightsDoubted = time.Minute
)

// Heights are what the endpoints have said of their heads during one check.
type Heights struct {
	set    *Set
	maxAge time.Duration
	// shown has each endpoint that has been asked, with the highest block that it had shown by then.
	shown, given []vote[uint64]
}

// Heights returns nil unless they can stand in for Served, beside a check that begins now.
func (s *Set) Heights(maxAge time.Duration, now time.Time) *Heights {
	polled := slices.ContainsFunc(s.all, func(e *Endpoint) bool { return e.counts() && (!e.subscribed || e.silenced || now.Before(e.hintsUntil)) })
	if polled || now.Sub(s.servedAt) >= headsPeriod || now.Before(s.heightsAt) || s.RoundTrip() > maxAge/tripShare {
		return nil
	}
	return &Heights{set: s, maxAge: maxAge}
}

// Ask reports whether the next request to e is to ask for its height. Take must then follow, unless that gets no reply.
func (h *Heights) Ask(e *Endpoint) bool {
	first := !slices.ContainsFunc(h.shown, func(v vote[uint64]) bool { return v.by == e })
	if first {
		h.shown = append(h.shown, vote[uint64]{by: e, value: e.highest.Number})
	}
	return first
}

// Take takes e's height, or zero if it would give none. One below a block that it had shown may come from a gateway's cache.
func (h *Heights) Take(e *Endpoint, height uint64, now time.Time) {
	if height == 0 || slices.ContainsFunc(h.shown, func(v vote[uint64]) bool { return v.by == e && v.value > height }) {
		h.set.heightsAt = now.Add(heightsDoubted)
		return
	}
	h.given = append(h.given, vote[uint64]{by: e, value: height})
}

// Served returns what that ballot would have found, if the heights settle it and their blocks' headers have come.
func (h *Heights) Served(now time.Time) (served chain.Served, settled bool) {
	if slices.ContainsFunc(h.given, func(v vote[uint64]) bool { return v.value > v.by.highest.Number }) {
		return served, false
	}
	served, heard, so := h.set.servedBallot(h.maxAge, now).decide(h.given, now)
	return served, heard && !so.wanting
}
