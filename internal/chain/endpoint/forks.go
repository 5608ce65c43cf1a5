package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const garbledHeader = "it gave a header that does not match its hash"

// garbledAlone reports whether e's headers have stopped giving their hashes while another endpoint's
// still do, and no other is with it on its chain.
func (s *Set) garbledAlone(e *Endpoint, now time.Time) bool {
	return e.garbled && !s.seconded(e) &&
		!slices.ContainsFunc(s.all, func(w *Endpoint) bool { return w != e && w.garbled && slices.Contains(e.shown, w.last.BlockRef) }) &&
		slices.ContainsFunc(s.all, func(w *Endpoint) bool { return w.intact && w.reachable && w.State(Heads, now) < Silent })
}

// noteHeaders finds the endpoints that give one block different fields. Those that give its hash are right.
func (s *Set) noteHeaders(now time.Time) {
	var votes []vote[chain.Head]
	for _, e := range s.all {
		v := vote[chain.Head]{by: e, value: e.last.Head}
		if !e.intact {
			v.flaw = garbledHeader
		}
		if e.reachable {
			votes = append(votes, v)
		}
	}
	count(s.all, s.quorum(), Heads, votes, func(a, b chain.Head) relation {
		switch {
		case a == b:
			return same
		case a.Hash == b.Hash:
			return contradictory
		}
		return apart
	}, now)
}

// noteForks finds the endpoints that stay on different forks for longer than a reorg takes to reach them
// all. One that is outnumbered is wrong.
func (s *Set) noteForks(now time.Time) {
	reorgTime := time.Second + 2*s.profile.BlockTime
	// An endpoint that has stopped on an orphan is only behind.
	below := func(low, high *Endpoint) bool {
		moving := low.last.Number == high.last.Number || now.Sub(low.last.seen) < reorgTime
		disowned := slices.ContainsFunc(high.disowned, func(block order.BlockRef) bool { return slices.Contains(low.shown, block) })
		return moving && high.contradicts(low.last.BlockRef) || disowned && s.mayBeCurrent(low, now)
	}
	atOdds := func(e, w *Endpoint) bool { return e != w && e.reachable && w.reachable && (below(e, w) || below(w, e)) }
	for _, e := range s.all {
		var rivals []*Endpoint
		for _, w := range s.all {
			if w.counts() && atOdds(e, w) {
				rivals = append(rivals, w)
			}
		}
		switch {
		case len(rivals) == 0:
			e.forkedSince = time.Time{}
		case s.garbledAlone(e, now):
			e.Refute(garbledHeader, now)
		case e.forkedSince.IsZero():
			e.forkedSince = now
		case now.Sub(e.forkedSince) < reorgTime:
		case slices.ContainsFunc(rivals, func(w *Endpoint) bool { return s.party(w) > s.party(e) }):
			e.Refute("it is on another fork than the other endpoints", now)
		case slices.ContainsFunc(rivals, func(w *Endpoint) bool { return s.party(w) == s.party(e) }):
			e.dispute(Heads, now)
		}
	}
}

// party counts the endpoints that are on e's fork, e included. One that is behind is so only if its head is past the split.
func (s *Set) party(e *Endpoint) (n int) {
	for _, w := range s.all {
		together := slices.Contains(w.shown, e.last.BlockRef) || slices.Contains(e.shown, w.last.BlockRef)
		if w == e || w.counts() && together && !w.forkedSince.IsZero() {
			n++
		}
	}
	return n
}

// mayBeCurrent reports whether e's head could be the chain's, for all that its age shows.
func (s *Set) mayBeCurrent(e *Endpoint, now time.Time) bool {
	return s.mayIdle(e) || now.Sub(s.born(&e.last)) <= s.profile.MaxHeadAge
}
