package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/hedge"
)

var hedgeLimits = hedge.Limits{Least: 25 * time.Millisecond, Cost: 10, Burst: 20}

// Set is one chain's endpoints, as one process sees them.
type Set struct {
	profile chain.Profile
	all     panel
	// wake is told of an endpoint whose NextPoll or NextExam may have come nearer.
	wake func(*Endpoint)

	heads
	agreedTime agreedTime

	hedges  [subjects]hedge.Policy
	routes  map[common.Address]*route
	intakes map[common.Address]intake
	// unsizedUntil is how long it is known that no runs can show a gas limit to be enough, and flooredUntil that some call's cannot.
	unsizedUntil, flooredUntil time.Time
	// oracle is for how long the fee oracle has gone unread.
	oracle gap
	// codeless has when each contract was last found to have no code.
	codeless map[common.Address]time.Time
	// accountsSampled is when a spot check of accounts last began.
	accountsSampled time.Time
	// attested is the head's number when a quorum last served.
	attested uint64
	// checkLimit is the longest usual time for which the last check would wait.
	checkLimit time.Duration
	checks     recentChecks
	// servedAt is when Served was last held. Heights cannot stand in for it before heightsAt.
	servedAt, heightsAt time.Time
	// finalityAlike is when the endpoints last finalized alike, and finalityAsked when they were last asked.
	finalityAlike, finalityAsked time.Time
}

// NewSet returns a set with no endpoints.
func NewSet(wake func(*Endpoint)) *Set {
	s := &Set{wake: wake, routes: map[common.Address]*route{}, intakes: map[common.Address]intake{}}
	for i := range s.hedges {
		s.hedges[i].Limits = hedgeLimits
	}
	return s
}

// Configure sets the profile and the endpoints. Review must follow.
func (s *Set) Configure(profile chain.Profile, endpoints []*Endpoint) {
	s.profile, s.all = profile, endpoints
}

// Review judges the endpoints' heads again. It must follow whatever is learnt of them, and run at least once a second.
func (s *Set) Review(now time.Time) {
	s.noteHeaders(now)
	s.noteForks(now)
	s.chooseHead(now)
	allSilent := !slices.ContainsFunc(s.all, func(e *Endpoint) bool { return !e.records[Heads].owing })
	for _, e := range s.all {
		e.Budget.Review(now)
		s.noteLag(e, now)
		old, heads := s.leftBehind(e, now), &e.records[Heads]
		switch heads.late = e.polled && (!e.reachable || e.pollEnd != Answered && e.pollEnd != Limited) || old; {
		case !e.polled || heads.late || e.Budget.refusing:
			heads.missed(now, now)
		case allSilent:
			// It may be this process that was cut off, so that time is nobody's silence.
			outage := heads.silence
			for _, other := range s.all {
				for i := range other.records {
					other.records[i].excuse(outage, now)
				}
			}
			allSilent = false
		default:
			heads.heard(now)
		}
		for i := range e.records {
			e.records[i].lapse(now)
		}
		e.unheard.lapse(now)
		e.capped.lapse(now)
		if s.suspect(e, now) && e.exam == examRests {
			s.examine(e)
		}
	}
	if _, short := s.shortage(now); !short && !s.expires.IsZero() {
		s.attested = s.head.ToFollow().Number
	}
}

// Well reports whether an endpoint is reachable and Sound, and hardly behind.
func (s *Set) Well(e *Endpoint, now time.Time) bool {
	return e.reachable && e.State(Queries, now) == Sound && e.highest.Number+s.blocksIn(500*time.Millisecond) >= s.head.Number
}

// Promptness returns how long a small request may take before it counts as slow.
func (s *Set) Promptness() time.Duration { return s.hedges[Queries].Delay(1) }

// blocksIn returns how many blocks may be made in a span.
func (s *Set) blocksIn(span time.Duration) uint64 {
	return uint64(1 + span/max(s.profile.BlockTime, time.Millisecond))
}

// panel is some of a chain's endpoints.
type panel []*Endpoint

// those returns the ones that suit, in a list of their own.
func (p panel) those(suits func(*Endpoint) bool) panel {
	return slices.DeleteFunc(slices.Clone(p), func(e *Endpoint) bool { return !suits(e) })
}

// best returns the first in an order of those that suit and may be asked, or nil.
func (p panel) best(suits func(*Endpoint) bool, order func(a, b *Endpoint) int) (best *Endpoint) {
	for _, e := range p {
		if e.counts() && suits(e) && (best == nil || order(e, best) < 0) {
			best = e
		}
	}
	return best
}

// inDispute reports whether two endpoints that still count are on different forks, or have lately
// contradicted each other. One of them is wrong, so nothing may rest on one alone.
func (p panel) inDispute(now time.Time) bool {
	parties := 0
	for _, e := range p {
		if e.disputing(now) || !e.forkedSince.IsZero() && !e.wrong() {
			parties++
		}
	}
	return parties >= 2
}

// alone reports whether no endpoint but e is expected to answer on a subject.
func (p panel) alone(e *Endpoint, subject Subject, now time.Time) bool {
	// If e cannot be reached either, it may be this process that is cut off.
	return (e.reachable || len(p) == 1) && !slices.ContainsFunc(p, func(other *Endpoint) bool { return other != e && !other.absent(subject, now) })
}

// falseFirst orders false before true.
func falseFirst(a, b bool) int {
	number := func(b bool) int {
		if b {
			return 1
		}
		return 0
	}
	return cmp.Compare(number(a), number(b))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
