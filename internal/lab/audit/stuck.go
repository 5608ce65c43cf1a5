package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// leastStuck is how long a lane must have stood still before a call may be given up, as the manual has it.
	leastStuck = 25 * time.Second
	// leastDeadline is that time for a sent call, whatever has kept it.
	leastDeadline = 38 * time.Second
	// leastAheadOfFence is that time for a call that was open at a restart of the whole cluster.
	leastAheadOfFence = 5 * time.Second
	// leastIgnored is that time for a carrier that may be too large.
	leastIgnored = 3 * time.Second
	// journalLag is how long after its signature an attempt may be dated.
	journalLag = 500 * time.Millisecond
	// leastShunned is how many blocks must leave a call out, or nodes reject it. Anything may be skipped once.
	leastShunned = 2
	// A replacement raises a cap by a tenth, so one that is this near its limit can rise no more.
	bumpDivisor = 10
)

// objectToGivingUp returns why the chain gave no cause to replace a signed call by a no-op, or "". There was cause if
// its nonce and those ahead of it held up the lane for long in all, paying more was no remedy, and it had a fault of its own or
// stood in a line. One that is called unincludable must have been sent, and have stood first.
func (j *judge) objectToGivingUp(s *story) string {
	if !s.signed() {
		return "it was never signed"
	}
	lane, signed := s.chain.lanes[s.last.Signer], s.last.Attempts[0].SignedAt
	i := slices.IndexFunc(s.last.Attempts, func(a attempt) bool { return a.Kind == noop })
	if i < 0 {
		return "its journal holds no no-op"
	}
	gaveUp, slack := s.last.Attempts[i].SignedAt, j.slack(s.last.Attempts[i].SignedAt)+j.slack(signed)
	objection := fmt.Sprintf("its lane had never stood still for %s when it was given up", leastStuck)
	first, reopened := s.chain.openBetween(s.last.Signer, signed-slack, gaveUp)
	stood := time.Duration(slack) + journalLag
	withheld := s.last.Reason != "unincludable" && j.awaitedTag(s, gaveUp)
	outOfTime := s.wasSent() && stood+time.Duration(gaveUp-signed) >= min(leastDeadline, GapLimit-2*s.chain.Slot)
	if s.last.Reason != "unincludable" && (outOfTime || j.stayedUnfired(s, gaveUp) || s.mayBeTooLarge(signed-slack, gaveUp+slack) || s.outlivedItsPrice(gaveUp+slack)) {
		return ""
	}
	least := j.leastWait(s, signed, gaveUp)
	for nonce := first; nonce <= s.last.Nonce; nonce++ {
		from, until := signed, gaveUp
		for _, seen := range lane.sent[nonce] {
			from = min(from, seen.arrived)
		}
		if from = max(from, reopened[nonce]); nonce > 0 {
			if b, used := s.chain.usedIn(s.last.Signer, nonce-1); used {
				from = max(from, b.made)
			}
		}
		if b, used := s.chain.usedIn(s.last.Signer, nonce); used {
			until = min(until, b.made)
		}
		if until <= from {
			continue
		}
		limit := s.chain.Ceiling
		if nonce == s.last.Nonce {
			limit = s.priceLimit()
		}
		if waited := time.Duration(until - from); withheld || s.chain.hopeless(lane.sent[nonce], limit, from, until) {
			if stood += waited; stood >= least || nonce == s.last.Nonce && time.Duration(gaveUp-max(signed, reopened[nonce])) >= least {
				return j.objectToItsPlace(s, signed, gaveUp)
			}
		} else if waited >= leastStuck {
			objection = fmt.Sprintf("nonce %d was not sent, or was only outbid and could have paid more", nonce)
		}
	}
	return objection
}

// mayBeTooLarge reports whether a delayed member has company, and blocks have shunned a carrier of several that stood first in its lane:
// its own, or one that was ahead of its own when that was signed. A member whose carrier was mined in place of the no-op is not delayed.
func (s *story) mayBeTooLarge(signed, by int64) bool {
	signer := s.last.Signer
	mined, _ := s.chain.receipt(signer, s.last.Nonce)
	if ran := len(mined.records) > 0; s.last.Reason != "delayed" && !ran || !s.isMember() || s.last.Seat.Size < 2 {
		return false
	}
	first, _ := s.chain.openBetween(signer, signed, by)
	for nonce := first; nonce <= s.last.Nonce; nonce++ {
		sent := s.chain.lanes[signer].sent[nonce]
		i := slices.IndexFunc(sent, func(seen sighting) bool { return seen.carrier != nil && len(seen.carrier.Members) > 1 })
		if i < 0 {
			continue
		}
		from, until := sent[i].arrived, by
		if b, used := s.chain.usedIn(signer, nonce); used {
			until = min(until, b.made-1)
		}
		if nonce > 0 {
			if b, used := s.chain.usedIn(signer, nonce-1); used {
				from = max(from, b.made)
			}
		}
		if from < until && time.Duration(by-from)+journalLag >= leastIgnored && s.chain.hopeless(sent, s.chain.Ceiling, from, until) {
			return true
		}
	}
	return false
}

// outlivedItsPrice reports whether a delayed plain call's appended bytes may have been refused by a time. It knows only the pull-oracle contract's limit.
func (s *story) outlivedItsPrice(by int64) bool {
	if s.last.Reason != "delayed" || s.isMember() || len(s.last.Appended) == 0 || s.spec.To != perps.PullAddress || !s.spec.trades() {
		return false
	}
	_, taken := s.pulledPrice(s.spec.Append, argument(s.spec.Data, 2), s.chain.headAt(by))
	return taken != isTrue
}

// leastWait returns how long a call's lane must have stood still.
func (j *judge) leastWait(s *story, signed, gaveUp int64) time.Duration {
	if s.last.Reason != "unincludable" && j.restartedBetween(signed, gaveUp) && s.isAheadOfAFence() { // It held up its whole chain.
		return leastAheadOfFence
	}
	return min(leastStuck, max(GapLimit-3*s.chain.Slot, leastStuck-time.Second)) // Three blocks of 12 s may come in just over 24 s.
}

// isAheadOfAFence reports whether a later nonce of a try's lane has had no-ops and no call.
func (s *story) isAheadOfAFence() bool {
	for nonce, sent := range s.chain.lanes[s.last.Signer].sent {
		if nonce > s.last.Nonce && !slices.ContainsFunc(sent, func(seen sighting) bool { return !seen.noop }) {
			return true
		}
	}
	return false
}

// objectToItsPlace is objectToGivingUp for a call whose lane has stood still for long enough.
func (j *judge) objectToItsPlace(s *story, signed, gaveUp int64) string {
	slack := j.slack(gaveUp) + j.slack(signed)
	hadItsTurn := s.hadItsTurn(signed, gaveUp+j.slack(gaveUp))
	if s.last.Reason == "unincludable" {
		return unless(hadItsTurn && s.wasSent(), "no miner could have taken it")
	}
	return unless(hadItsTurn || s.hadAnObstacle(signed-slack, gaveUp+slack) || s.stoodInALine(signed, gaveUp+slack),
		"no block could have taken it, and it had no obstacle of its own")
}

func (s *story) wasSent() bool {
	return slices.ContainsFunc(s.sightings, func(seen sighting) bool { return !seen.noop })
}

// priceLimit is the most that an order's call may pay for gas.
func (s *story) priceLimit() uint64 {
	if maxFee := s.spec.MaxFee.Big(); maxFee.Sign() > 0 && maxFee.IsUint64() {
		return min(s.chain.Ceiling, maxFee.Uint64()/max(1, s.gas()))
	}
	return s.chain.Ceiling
}

// hadItsTurn reports whether a block within a span used every nonce before a signed order's, and left its own unused.
func (s *story) hadItsTurn(from, until int64) bool {
	for at := s.chain.headAt(from) + 1; at <= s.chain.headAt(until); at++ {
		if s.chain.nonceAt(s.last.Signer, at) == s.last.Nonce {
			return true
		}
	}
	return false
}

// stoodInALine reports whether, within a span, a block mined a no-op ahead of a signed order and then left out another nonce ahead of it.
func (s *story) stoodInALine(from, until int64) bool {
	signer := s.last.Signer
	for at := s.chain.headAt(from) + 1; at <= s.chain.headAt(until); at++ {
		next := s.chain.nonceAt(signer, at)
		for nonce := s.chain.nonceAt(signer, at-1); nonce < next && next < s.last.Nonce; nonce++ {
			mined, _ := s.chain.receipt(signer, nonce)
			if slices.ContainsFunc(s.chain.lanes[signer].sent[nonce], func(seen sighting) bool { return seen.noop && seen.hash == mined.hash }) {
				return true
			}
		}
	}
	return false
}

// hadAnObstacle reports whether something that shows without a block's verdict kept a signed call back within a span:
// nodes refused it or never got it, a block asked more than it may pay, or its check did not surely pass.
func (s *story) hadAnObstacle(from, until int64) bool {
	calls := slices.DeleteFunc(slices.Clone(s.sightings), func(seen sighting) bool { return seen.noop })
	if len(calls) == 0 || slices.ContainsFunc(calls, func(seen sighting) bool { return !seen.kept }) {
		return true
	}
	for at := s.chain.headAt(from); at <= s.chain.headAt(until); at++ {
		if s.chain.blocks[at].least > s.priceLimit() || s.passes(at) != isTrue {
			return true
		}
	}
	return false
}

// openBetween returns a signer's lowest nonce that was unused at some time in a span, and when a reorg undid each that had been used at its start.
func (f *chainFacts) openBetween(signer common.Address, from, until int64) (lowest uint64, reopened map[uint64]int64) {
	lowest, reopened = f.nonceAt(signer, f.headAt(from)), map[uint64]int64{}
	for at := f.headAt(from) + 1; at <= f.headAt(until); at++ {
		for ; lowest > f.nonceAt(signer, at); lowest-- {
			reopened[lowest-1] = f.blocks[at].made
		}
	}
	return lowest, reopened
}

// hopeless reports whether no price within a limit would have got a nonce mined during a span: nodes would not keep it,
// or blocks left it out although it paid enough or could pay no more. A block above the ceiling would have taken no
// other call either, so it says nothing.
func (f *chainFacts) hopeless(sent []sighting, limit uint64, from, until int64) bool {
	sent = slices.DeleteFunc(slices.Clone(sent), func(seen sighting) bool { return seen.arrived >= until })
	kept, rejections, shunned := false, 0, 0
	for _, seen := range sent {
		kept, rejections = kept || seen.kept && !seen.noop, rejections+seen.rejections
	}
	for _, b := range f.blocks[f.headAt(from)+1 : max(f.headAt(from), f.headAt(until))+1] {
		if b.least > f.Ceiling {
			continue
		}
		if !kept && rejections > 0 || rejections >= leastShunned || slices.ContainsFunc(sent, func(seen sighting) bool {
			// A cap at its limit cannot be replaced, so its tip cannot rise either.
			spent := seen.feeCap+seen.feeCap/bumpDivisor >= limit
			return seen.arrived < b.made && (spent || seen.outbids(&b))
		}) {
			shunned++
		}
	}
	return shunned >= leastShunned
}

// outbids reports whether a transaction pays what a block asked for its gas.
func (seen *sighting) outbids(b *block) bool {
	return min(seen.feeCap, b.baseFee+seen.tipCap) >= b.asks(seen.gas)
}

// asks returns the price at which a block would have taken so much more gas. One that could never hold it asks the least.
func (b *block) asks(gas uint64) uint64 {
	if b.gasUsed+gas <= b.gasLimit || gas > b.gasLimit {
		return b.least
	}
	return max(b.least, b.cheapest+1)
}
