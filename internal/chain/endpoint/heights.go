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
	// A gateway may cache heights. So an endpoint's count only once it has given heightProofs new blocks' within proofWithin of showing them.
	heightProofs, proofWithin = 3, 100 * time.Millisecond
)

// heightRecord is how an endpoint's heights have kept up with its heads.
type heightRecord struct {
	// proofs counts those since its last bad one. proved is the block of the last.
	proofs int
	proved uint64
}

func (e *Endpoint) heightsCount() bool { return e.proofs >= heightProofs }

// Heights are what the endpoints have said of their heads during one check.
type Heights struct {
	// OnTrial means that too few endpoints' heights count, so Served must be held beside the check.
	OnTrial bool

	set    *Set
	maxAge time.Duration
	// shown has each endpoint that has been asked, with the highest block that it had shown by then.
	shown, given []vote[uint64]
}

// Heights returns nil unless a check that begins now is to ask for them.
func (s *Set) Heights(maxAge time.Duration, now time.Time) *Heights {
	polled := slices.ContainsFunc(s.all, func(e *Endpoint) bool { return e.counts() && (!e.subscribed || e.silenced || now.Before(e.hintsUntil)) })
	if polled || now.Sub(s.servedAt) >= headsPeriod || now.Before(s.heightsAt) || s.RoundTrip() > maxAge/tripShare {
		return nil
	}
	return &Heights{OnTrial: len(s.all.those((*Endpoint).heightsCount)) < s.quorum(), set: s, maxAge: maxAge}
}

// Ask reports whether the next request to e is to ask for its height. Take must then follow, unless that gets no reply.
func (h *Heights) Ask(e *Endpoint) bool {
	first := !slices.ContainsFunc(h.shown, func(v vote[uint64]) bool { return v.by == e })
	if first {
		h.shown = append(h.shown, vote[uint64]{by: e, value: e.highest.Number})
	}
	return first
}

// Take takes e's height, or zero if it would give none.
func (h *Heights) Take(e *Endpoint, height uint64, now time.Time) {
	shown := h.shown[slices.IndexFunc(h.shown, func(v vote[uint64]) bool { return v.by == e })].value
	switch {
	case height == 0 || height < shown:
		h.set.heightsAt, e.heightRecord = now.Add(heightsDoubted), heightRecord{}
	case e.heightsCount():
		h.given = append(h.given, vote[uint64]{by: e, value: height})
	case shown > e.proved && shown == e.highest.Number && now.Sub(e.advanced) <= e.roundTrip()+proofWithin:
		e.proofs, e.proved = e.proofs+1, shown
	}
}

// Served returns what that ballot would have found, if the heights settle it and their blocks' headers have come.
func (h *Heights) Served(now time.Time) (served chain.Served, settled bool) {
	if slices.ContainsFunc(h.given, func(v vote[uint64]) bool { return v.value > v.by.highest.Number }) {
		return served, false
	}
	served, heard, so := h.set.servedBallot(h.maxAge, now).decide(h.given, now)
	return served, heard && !so.wanting
}
