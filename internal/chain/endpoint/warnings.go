package endpoint

import (
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// finalitySlack is by how many blocks two endpoints' final blocks may differ, since each is asked at its own moment.
const finalitySlack = 2

// Warnings names endpoints by their place in the list. It must be called at least once a second.
func (s *Set) Warnings(now time.Time) (all []wire.Warning) {
	warn := func(kind wire.WarningKind, format string, args ...any) {
		all = append(all, wire.Warning{Kind: kind, ChainID: s.profile.ID, Detail: fmt.Sprintf(format, args...)})
	}
	var parties []int
	var disputed Subject
	for _, e := range s.all {
		if e.disputing(now) {
			parties, disputed = append(parties, e.Place), e.disputed
		}
		if e.wrong() {
			warn(wire.EndpointWrong, "RPC endpoint %d is not used, because %s%s", e.Place, e.evidence, s.without(e, Queries, now))
		} else if e.pollEnd == OtherChain {
			warn(wire.EndpointWrong, "RPC endpoint %d is not used, because it serves another chain%s", e.Place, s.without(e, Queries, now))
		} else if trouble := s.trouble(e, now); trouble != "" && len(s.all) > 1 {
			warn(wire.Degraded, "RPC endpoint %d %s", e.Place, trouble)
		}
	}
	if len(parties) >= 2 {
		warn(wire.EndpointsDisagree, "RPC endpoints %v disagree on the %s, and nothing shows which is wrong; whatever they disagree on waits", parties, disputed)
	}
	if early, late := s.finalityApart(now); early != nil {
		warn(wire.EndpointsDisagree, "RPC endpoint %d calls blocks final sooner than endpoint %d; a block is final only when two call it so", early.Place, late.Place)
	}
	return all
}

// trouble completes a sentence about an endpoint that does not do its job, or is empty.
func (s *Set) trouble(e *Endpoint, now time.Time) string {
	for subject := range subjects {
		switch {
		case !e.records[subject].long():
		case e.Budget.refusing:
			return fmt.Sprintf("has given no answer but rate limits for %s%s", chain.SilenceLimit, s.without(e, subject, now))
		case subject == Finality && !e.stuckSince.IsZero():
			return fmt.Sprintf("has given no new %s for %s%s", subject, s.profile.FinalityPatience(), s.without(e, subject, now))
		default:
			return fmt.Sprintf("has given no %s for %s%s", subject, chain.SilenceLimit, s.without(e, subject, now))
		}
	}
	switch {
	case e.losesSends(now):
		return "loses or refuses transactions that another endpoint gets mined, so it is sent none"
	case s.mayIdle(e) && !e.behindSince.IsZero() && now.Sub(e.behindSince) > chain.SilenceLimit:
		return "lacks blocks that another endpoint shows. The chain may be idle and those blocks false, so whatever rests on them waits"
	case e.tooSlow(s.checkLimit) && e.records[Queries].times.least() > s.checkLimit:
		return "is too slow for max_check_age. It still confirms triggers and outcomes, but checks do not wait for it" + s.without(e, Queries, now)
	}
	return ""
}

// without ends a sentence with what follows from the loss of e.
func (s *Set) without(e *Endpoint, subject Subject, now time.Time) string {
	left := 0
	for _, other := range s.all {
		if other != e && other.State(subject, now) < Silent {
			left++
		}
	}
	switch {
	case left != 1:
		return ""
	case s.profile.MinEndpoints > 1 && subject <= Queries:
		return "; one opinion is left, and min_endpoints lets no call be signed on it"
	}
	return "; Kestrel goes on with one opinion"
}

// finalityApart returns two endpoints whose final blocks have long differed by more than their heads, or nils.
func (s *Set) finalityApart(now time.Time) (early, late *Endpoint) {
	for _, e := range s.all {
		if len(e.known) == 0 || e.State(Finality, now) >= Silent {
			continue
		}
		if early == nil || e.final.Number > early.final.Number {
			early = e
		}
		if late == nil || e.final.Number < late.final.Number {
			late = e
		}
	}
	if early == nil || early.final.Number-late.final.Number <= finalitySlack+early.finalHead-min(late.finalHead, early.finalHead) {
		s.finalityAlike = now
	}
	if now.Sub(s.finalityAlike) < s.profile.FinalityPatience() {
		return nil, nil
	}
	return early, late
}
