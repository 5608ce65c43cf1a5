package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// Served costs a request to each endpoint. Where subscriptions bring the news, a check's own requests can put its question instead.
// It must be the same question: a gateway may answer eth_blockNumber from the very feed that is late. See journal/cost-of-a-check.md.

const (
	// headsPeriod is how often Served is held all the same, since it also times the endpoints.
	headsPeriod = time.Second
	// If heights settle nothing, Served must follow the check. So a round trip may take only one part in tripShare of the check's time.
	tripShare = 8
	// heightsRest is how long they are not asked for after an endpoint has given none.
	heightsRest = time.Minute
)

// Heights are the numbers of the heads that the endpoints have given during one check.
type Heights struct {
	set    *Set
	maxAge time.Duration
	asked  panel
	given  []vote[uint64]
}

// Heights returns nil unless they can stand in for Served, beside a check that begins now.
func (s *Set) Heights(maxAge time.Duration, now time.Time) *Heights {
	counting := s.all.those((*Endpoint).counts)
	polled := slices.ContainsFunc(counting, func(e *Endpoint) bool { return !e.subscribed || e.silenced || now.Before(e.hintsUntil) })
	unheardQuorum := len(counting) >= 2*s.quorum() // Those that a check does not wait for could serve a newer block.
	if polled || unheardQuorum || now.Sub(s.servedAt) >= headsPeriod || now.Before(s.heightsAt) || s.RoundTrip() > maxAge/tripShare {
		return nil
	}
	return &Heights{set: s, maxAge: maxAge}
}

// Ask reports whether the next request to e is to ask for its head. Take must then follow, unless that gets no reply.
func (h *Heights) Ask(e *Endpoint) bool {
	first := !slices.Contains(h.asked, e)
	if first {
		h.asked = append(h.asked, e)
	}
	return first
}

// Take takes e's height, or zero if it would give none. If that is news, Showed must follow.
func (h *Heights) Take(e *Endpoint, height uint64, now time.Time) (news bool) {
	if height == 0 {
		h.set.heightsAt = now.Add(heightsRest)
		return false
	}
	h.given = append(h.given, vote[uint64]{by: e, value: height})
	return height > e.highest.Number
}

// Served returns what that ballot would have found, if the heights settle it and their blocks' headers have come.
func (h *Heights) Served(now time.Time) (served chain.Served, settled bool) {
	if slices.ContainsFunc(h.given, func(v vote[uint64]) bool { return v.value > v.by.highest.Number }) {
		return served, false
	}
	served, heard, so := h.set.servedBallot(h.maxAge, now).decide(h.given, now)
	return served, heard && !so.wanting
}
