package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// quorum returns how many endpoints must give an answer before anything that cannot be undone rests on it.
func (s *Set) quorum() int { return cmp.Or(s.profile.MinEndpoints, min(len(s.all), 2)) }

// Witness names an endpoint in the result of a send. There may be fewer relays than a quorum.
func (s *Set) Witness(e *Endpoint) chain.Witness {
	return chain.Witness{Place: e.Place, Quorum: min(s.quorum(), len(s.all))}
}

// Attested returns the number of the head when a quorum last served this process. It falls behind while
// there is none, so the leader moves the chain's work to an executor that has one, if any does.
func (s *Set) Attested() uint64 { return s.attested }

// ReachesQuorum reports whether enough endpoints answer this process. It tells of a lost link long before Attested does.
func (s *Set) ReachesQuorum() bool {
	return len(s.all.those((*Endpoint).Reachable)) >= s.quorum()
}

// shortage returns a subject on which some endpoint serves, but too few for a quorum.
func (s *Set) shortage(now time.Time) (_ Subject, short bool) {
	for subject := range subjects {
		serving := 0
		for _, e := range s.all {
			if s.serves(e, subject, now) {
				serving++
			}
		}
		if serving > 0 && serving < s.quorum() {
			return subject, true
		}
	}
	return 0, false
}

// serves reports whether e can be part of a quorum on a subject, as far as has been seen for some time.
func (s *Set) serves(e *Endpoint, subject Subject, now time.Time) bool {
	return e.State(subject, now) < Silent && e.pollEnd != OtherChain && !s.stranded(e, now) &&
		(subject != Queries || !e.unheard.long() && !e.alwaysTooSlow(s.checkLimit))
}

// stranded reports whether e has long been alone at a lower head than another's, on a chain that may be idle.
// It is stuck, or the other's blocks are false. Either way its head is too doubtful to rest a check on.
func (s *Set) stranded(e *Endpoint, now time.Time) bool {
	return s.mayIdle(e) && !e.behindSince.IsZero() && now.Sub(e.behindSince) > chain.SilenceLimit &&
		!slices.ContainsFunc(s.all, func(w *Endpoint) bool { return w != e && w.counts() && w.highest.BlockRef == e.highest.BlockRef })
}

// erratic reports whether two of an endpoint's latest reads took longer than any check may. It can be the quickest in between.
func (s *Set) erratic(e *Endpoint) bool {
	times := &e.records[Queries].times
	return s.checkLimit != 0 && times.count > 1 && times.high() > s.checkLimit*4/3
}

// alwaysTooSlow reports whether even the endpoint's polls, or all of its latest reads, took longer than a limit.
func (e *Endpoint) alwaysTooSlow(limit time.Duration) bool {
	return limit != 0 && max(e.records[Queries].times.least(), e.roundTrip()) > limit
}
