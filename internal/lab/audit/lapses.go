package audit

import (
	"slices"
	"sort"
)

// A try in a carrier can be void before its nonce is final. It then shows no outcome, and pays no share.

// shortestCarrier is how many seconds a carrier lasts at least, as the manual has it.
const shortestCarrier = 30

// lapsed reports whether an earlier try is shown as such a one.
func (v *view) lapsed() bool {
	return v.Seat != nil && v.State == failed && v.Seat.Outcome == "" && v.Reason != "nonce_taken"
}

func (s *story) lapsed() bool { return s.whole != nil && s.last.lapsed() }

// lapsedAt returns when a final block first showed that a try could not run: another had used its ticket, its time had passed,
// or a no-op that its journal lacks had used its nonce. Any other transaction there must be shown as `nonce_taken`.
func (s *story) lapsedAt() int64 {
	var at int64 = never
	if r, _, own := s.whole.mined(); own && r.succeeded && sharesTicket(s, s.whole, ownTicket, ownTicket) {
		at = s.whole.finalAt()
	}
	f := s.chain
	if r, used := f.receipt(s.last.Signer, s.last.Nonce); used {
		isNoop := slices.ContainsFunc(f.lanes[s.last.Signer].sent[s.last.Nonce], func(seen sighting) bool { return seen.hash == r.hash && seen.noop })
		if _, _, own := s.mined(); !own && isNoop {
			at = min(at, f.blocks[r.at].final)
		}
	}
	until := f.blocks[f.byHash[s.last.Attempts[0].CheckedHash]].timestamp + shortestCarrier
	if m := s.member(); m != nil {
		until = m.Until
	}
	if n := sort.Search(len(f.path), func(n int) bool { return f.blocks[f.path[n]].timestamp > until }); n < len(f.path) {
		at = min(at, f.blocks[f.path[n]].final)
	}
	return at
}

func (j *judge) checkLapse(try *story) {
	if r, isNoop, own := try.mined(); own && !isNoop && r.succeeded {
		j.violate(falseFailure, try.key, "its try at %s is shown as void, and its call succeeded", try.last.slot())
	} else if at := try.lapsedAt(); at > try.endedBy {
		j.violate(endedEarly, try.key, "its try at %s was shown as void by %s, and could run until %s", try.last.slot(), clock(try.endedBy), clock(at))
	}
}

// spentByLapses reports whether a try of an order has lapsed, and its terms allow no other. Only one that was given a no-op counts against its rearm.
func (s *story) spentByLapses() bool {
	noops := 0
	for _, try := range s.earlier {
		if try.last.Reason != "delayed" && slices.ContainsFunc(try.last.Attempts, func(a attempt) bool { return a.Kind == noop }) {
			noops++
		}
	}
	return slices.ContainsFunc(s.earlier, (*story).lapsed) && (s.spec.Once || noops > s.spec.rearms())
}
