package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// silenceShown is how long requests of a kind must go unanswered before the lane's health says so. It is
// also how long that is remembered once no more are made.
const silenceShown = 3 * time.Second

// silence follows one kind of request. An executor may get a chain's heads while its reads or its sends are
// lost, and the leader then tries another.
type silence struct {
	// first and last are when the first and the last request of a run went unanswered. first is zero if there is no run.
	first, last time.Duration
}

func (s *silence) missed(now time.Duration) {
	if s.first == 0 || now-s.last > silenceShown {
		s.first = now
	}
	s.last = now
}

func (s *silence) note(answered bool, now time.Duration) {
	if answered {
		s.first = 0
	} else {
		s.missed(now)
	}
}

func (s *silence) lasts(now time.Duration) bool {
	return s.first != 0 && s.last-s.first >= silenceShown && now-s.last <= silenceShown
}

// heard notes whether a node has said anything to a read, be it only that it has a limit. Sources do not count.
func (s *silence) heard(answers []chain.Answer, now time.Duration) {
	asked := func(a chain.Answer) bool { return !a.FromSource }
	said := func(a chain.Answer) bool { return asked(a) && (a.Status != chain.Unknown || a.Limit != 0) }
	if len(answers) == 0 || slices.ContainsFunc(answers, said) {
		s.note(true, now)
	} else if slices.ContainsFunc(answers, asked) {
		s.missed(now)
	}
}
