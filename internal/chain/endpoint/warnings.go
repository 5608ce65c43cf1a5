package endpoint

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// finalitySlack is by how many blocks two endpoints' final blocks may differ, since each is asked at its own moment.
const finalitySlack = 2

// doubtAfter is how long an endpoint's heads may fail without a warning. Orders may already be waiting for it.
const doubtAfter = time.Second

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
		if trouble := s.trouble(e, now); e.wrong() || e.pollEnd == OtherChain {
			warn(wire.EndpointWrong, "RPC endpoint %d %s%s", e.Place, trouble, s.without(e, now))
		} else if trouble != "" && len(s.all) > 1 {
			warn(wire.Degraded, "RPC endpoint %d %s%s", e.Place, trouble, s.without(e, now))
		}
		if e.overrides.showsLack(now) && e.reachable {
			warn(wire.Degraded, "RPC endpoint %d has obeyed no state override in eth_call for %s, so it gives no trigger or precondition a value. "+
				"Replace it with one that serves overrides", e.Place, chain.SilenceLimit)
		}
		if e.timeOverride.showsLack(now) && e.reachable {
			warn(wire.Degraded, "RPC endpoint %d has not obeyed %s for %s, so it cannot test a source's price for the next block. "+
				"Plain orders with append wait unless enough others can. Replace it with one that serves block overrides", e.Place, chain.TimeOverride, chain.SilenceLimit)
		}
		if e.lacksGas(now) {
			warn(wire.Degraded, "%s", chain.LowCapAt(e.Place, e.gas.gas))
		}
		if e.capped.long() {
			warn(wire.EndpointsTooFew, "RPC endpoint %d runs out of gas on calls that another endpoint runs. That leaves one opinion on them, so their orders wait. "+
				"Raise its cap on gas, or add another endpoint to rpc", e.Place)
		}
	}
	if subject, short := s.shortage(now); short {
		warn(wire.EndpointsTooFew, "%s. That leaves one opinion, on which no trigger fires, no call is signed and no order ends. "+
			"Mend that endpoint, or add another to rpc", s.lacking(subject, now))
	}
	if now.Before(s.unsizedUntil) {
		warn(wire.Degraded, "too few RPC endpoints serve eth_simulateV1 with as much gas as max_gas. So an order without gas_limit is given all of max_gas, "+
			"and may wait for a block with that much room. Give gas_limit in the order or its allow entry, lower max_gas, or add endpoints that serve the method with no lower cap on gas")
	}
	if now.Before(s.flooredUntil) {
		warn(wire.Degraded, "some calls carry so much data that no simulation shows what gas they need. So an order for one is given all of max_gas, "+
			"and may wait for a block with that much room. Give those orders gas_limit, or lower max_gas")
	}
	for _, contract := range s.lackingCode(now) {
		warn(wire.Degraded, "%s", chain.NoCodeAt(contract))
	}
	if s.oracle.shows(now) {
		warn(wire.Degraded, "too few RPC endpoints answer calls of the chain's fee oracle, so orders with max_fee wait. "+
			"If your provider allows only listed contracts, list 0x420000000000000000000000000000000000000F")
	}
	if len(parties) >= 2 {
		warn(wire.EndpointsDisagree, "RPC endpoints %v disagree on the %s, and nothing shows which is wrong; whatever they disagree on waits", parties, disputed)
	}
	if early, late := s.finalityApart(now); early != nil {
		kind := wire.EndpointsDisagree
		if len(s.finalizing(now)) > 2 { // The third decides.
			kind = wire.Degraded
		}
		warn(kind, "RPC endpoint %d calls blocks final sooner than endpoint %d; a block is final only when two call it so", early.Place, late.Place)
	}
	return all
}

// trouble completes a sentence about an endpoint that does not do its job, or is empty.
func (s *Set) trouble(e *Endpoint, now time.Time) string {
	const behind = "lacks blocks that another endpoint shows. A block explorer will tell whether it is stuck or those blocks are false"
	silentOn := Subject(slices.IndexFunc(e.records[:], func(r record) bool { return r.long() }))
	switch {
	case e.wrong():
		return "is not used, because " + e.evidence
	case e.pollEnd == OtherChain:
		return "is not used, because it serves another chain"
	case silentOn < subjects && e.Budget.refusing:
		return fmt.Sprint("has given no answer but rate limits for ", chain.SilenceLimit)
	case silentOn == Heads && e.reachable && s.leftBehind(e, now):
		return fmt.Sprintf("has given no %s for %s, and %s", silentOn, chain.SilenceLimit, behind)
	case silentOn < subjects:
		return fmt.Sprintf("has given no %s for %s", silentOn, chain.SilenceLimit)
	case s.mayIdle(e) && !e.behindSince.IsZero() && now.Sub(e.behindSince) > chain.SilenceLimit:
		return behind
	case e.alwaysTooSlow(s.checkLimit):
		return "is too slow for max_check_age, so checks do not wait for it"
	case e.unheard.long():
		return fmt.Sprint("has left triggers or checks unanswered for ", chain.SilenceLimit)
	case e.lacksReceipts():
		return fmt.Sprintf("has given no receipts of block %d for %s", e.unread, chain.SilenceLimit)
	case e.losesSends(now):
		return "loses or refuses transactions that another endpoint gets mined, so it is sent none"
	case e.records[Heads].late && e.records[Heads].length >= doubtAfter:
		return "has stopped giving recent heads"
	}
	return ""
}

// without ends a sentence about e, if its loss leaves another endpoint to be believed alone.
func (s *Set) without(e *Endpoint, now time.Time) string {
	for subject := range subjects {
		left := slices.DeleteFunc(slices.Clone(s.all), func(w *Endpoint) bool { return !s.serves(w, subject, now) && !s.stranded(w, now) })
		if s.quorum() == 1 && len(left) == 1 && left[0] != e {
			return "; Kestrel goes on with one opinion"
		}
	}
	return ""
}

// lacking says why a quorum is short on a subject.
func (s *Set) lacking(subject Subject, now time.Time) string {
	var causes []string
	for _, e := range s.all {
		if !s.serves(e, subject, now) {
			causes = append(causes, fmt.Sprintf("RPC endpoint %d %s", e.Place, s.trouble(e, now)))
		}
	}
	return cmp.Or(strings.Join(causes, ". "), "RPC endpoint 0 is listed twice, or its host is")
}

// finalizing returns the endpoints that report a final block. Only a chain's follower asks them, and it may have ceased to be that.
func (s *Set) finalizing(now time.Time) panel {
	if now.Sub(s.finalityAsked) > 2*chain.SilenceLimit {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.all), func(e *Endpoint) bool { return len(e.known) == 0 || e.State(Finality, now) >= Silent })
}

// finalityApart returns two endpoints whose final blocks have long differed by more than their heads, or nils.
func (s *Set) finalityApart(now time.Time) (early, late *Endpoint) {
	for _, e := range s.finalizing(now) {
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
