package endpoint

import "time"

const (
	// A run of refusals ends with a pause of runGap. One that outlasts runLength has had the rate halved, and may have nothing to do with the rate.
	runGap, runLength = 2 * time.Second, 10 * time.Second
	// mostStrays is the highest share of refusals that is put to the test.
	mostStrays = 0.75
	// strayMargin is how much of the rest may be refused too, once the cuts have been taken back.
	strayMargin = 0.25
	// mostExcess is how many requests' worth of refusals beyond that prove a limit, which is then not doubted for proofOfLimit.
	mostExcess, proofOfLimit = 8, 30 * time.Second
)

// strays tells refusals that come at any rate from those of a limit. If cutting the rate does not end them, the
// cuts are taken back. No more are made for as long as the share of refusals does not rise with the rate.
type strays struct {
	// The run of refusals began at first, and last is its latest. Its second half has had so many requests, of which so much was refused.
	first, last       time.Time
	requests, refused float64
	// tolerated is the share that may be refused, or zero while refusals count as a limit. excess is what has been refused beyond it.
	tolerated, excess float64
	// provedAt is when refusals last rose with the rate.
	provedAt time.Time
}

// note takes a request's end, and reports whether its refusals are strays. declared means that the endpoint asked for a rest.
func (s *strays) note(through, refused int, declared bool, now time.Time) bool {
	share := float64(refused) / float64(max(through+refused, 1))
	if gap := now.Sub(s.last); gap > limitLasts || gap > runGap && s.tolerated == 0 {
		*s = strays{first: now, last: s.last, provedAt: s.provedAt}
	}
	if now.Sub(s.first) > runLength/2 {
		s.requests, s.refused = s.requests+1, s.refused+share
	}
	if refused > 0 {
		s.last = now
	}
	if s.tolerated > 0 {
		s.excess = max(s.excess+share-s.tolerated, 0)
	}
	switch usual := s.refused / max(s.requests, 1); {
	case declared || s.excess > mostExcess:
		*s = strays{first: now, last: now, provedAt: now}
	case s.tolerated == 0 && s.last.Sub(s.first) > runLength && usual <= mostStrays && now.Sub(s.provedAt) > proofOfLimit:
		s.tolerated = usual + strayMargin*(1-usual)
	}
	return s.tolerated > 0
}
