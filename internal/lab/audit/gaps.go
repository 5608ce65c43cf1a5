package audit

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// measureGaps finds how long each nonce kept its lane waiting, and requires it to be used within GapLimit of its signing.
func (j *judge) measureGaps(lane Lane, claims []claim) {
	chain := j.chains[lane.ChainID]
	gap := Gap{Lane: lane}
	var free int64 // when the nonce before was used
	for _, c := range claims {
		from, until := c.attempts[0].SignedAt, j.CollectedAt
		b, used := chain.usedIn(lane.Signer, c.nonce)
		if used {
			until = b.made
		}
		if length := time.Duration(until - max(free, from)); length > gap.Longest {
			gap.Nonce, gap.Longest = c.nonce, length
		}
		// Faults only shorten a span, so one that is this short can neither set the record nor break the limit.
		// Nor can a nonce that was used together with an older one.
		if until != free && time.Duration(until-from) > min(gap.AfterFault, GapLimit) {
			unexcused := chain.unexcused(lane.Signer, c.nonce, from, until)
			if gap.AfterFault = max(gap.AfterFault, unexcused); unexcused > GapLimit {
				j.violate(longGap, slotName(lane, c.nonce), "%s left it open from %s to %s, for %s of which nothing blocked it",
					c.key, clock(from), clock(until), unexcused.Round(time.Millisecond))
			}
		}
		free = until
	}
	j.Gaps = append(j.Gaps, gap)
}

// unexcused returns the longest that a nonce was open within a span. It was not while a block had used it, even if a reorg then removed that.
// A reorg that reopens an earlier one starts the count again too.
func (f *chainFacts) unexcused(signer common.Address, nonce uint64, from, until int64) (longest time.Duration) {
	measure := func(until int64) {
		length := unblocked(f.blocksNoops, from, until)
		if length > GapLimit {
			length = min(length, time.Duration(until-from)-f.missed(from, until))
		}
		longest = max(longest, length)
	}
	for at := f.headAt(from); at < f.headAt(until); at++ {
		switch b, next := &f.blocks[at], f.nonceAt(signer, at); {
		case next > nonce:
			measure(b.made)
			from = b.outdated
		case f.nonceAt(signer, at+1) < next:
			measure(b.outdated)
			from = b.outdated
		}
	}
	measure(until)
	return longest
}

// missed returns the time of the slots within a span that had no block.
func (f *chainFacts) missed(from, until int64) (missed time.Duration) {
	for at := f.headAt(from); f.Slot > 0 && at < f.headAt(until); at++ {
		missed += max(time.Duration(f.blocks[at].outdated-max(from, f.blocks[at].made)).Round(f.Slot)-f.Slot, 0)
	}
	return missed
}

// pricedOut returns the spans in which blocks asked more than a ceiling. Each ends with the first that asked less.
func (f *chainFacts) pricedOut(ceiling uint64) (spans []Fault) {
	for i, b := range f.blocks {
		if b.least <= ceiling {
			continue
		}
		if i == 0 || f.blocks[i-1].least <= ceiling {
			spans = append(spans, Fault{Start: time.Unix(0, f.blocks[max(0, i-1)].made)})
		}
		spans[len(spans)-1].End = time.Unix(0, b.outdated)
	}
	return spans
}

// unblocked returns the most time of a span that adds up while no blocking fault is in force. One that does not only suspend starts it again.
func unblocked(blocking []Fault, from, until int64) time.Duration {
	var longest, sum int64
	for _, fault := range blocking {
		sum += max(min(fault.Start.UnixNano(), until)-from, 0)
		if longest = max(longest, sum); !fault.Suspends {
			sum = 0
		}
		from = max(from, fault.End.UnixNano())
	}
	return time.Duration(max(longest, sum+max(until-from, 0)))
}

// noteBlocking takes the run's faults.
func (f *chainFacts) noteBlocking(faults []Fault) {
	with := func(ceiling uint64, counts func(Fault) bool) []Fault {
		spans := f.pricedOut(ceiling)
		for _, fault := range faults {
			if fault.Blocking && fault.strikes(f.ID) && counts(fault) {
				spans = append(spans, fault)
			}
		}
		slices.SortFunc(spans, func(a, b Fault) int { return a.Start.Compare(b.Start) })
		return spans
	}
	f.blocksCalls = with(f.Ceiling, func(Fault) bool { return true })
	f.blocksNoops = with(f.noopCeiling(), func(fault Fault) bool { return !fault.Forbids })
}

// realNoopCeilings holds the documented noop_fee_ceiling of the chains with models where it is not twice fee_ceiling.
var realNoopCeilings = map[uint64]uint64{56: 50e9, 8453: 50e9, 42161: 50e9}

func (c Chain) noopCeiling() uint64 { return max(realNoopCeilings[c.ID], 2*c.Ceiling) }
