package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// claim is one slot of a lane's journal.
type claim struct {
	key      string
	nonce    uint64
	attempts []attempt
	// probe means that it is shown as Kestrel's own no-op.
	probe bool
	// members are the keys in a carrier.
	members []string
	// unshared and updateFee are the parts of its fee and of its updates' that are its own, and ended means that it is final.
	unshared, updateFee uint64
	ended               bool
}

// checkLane compares one lane's journal with all that its chain received from the signer.
func (j *judge) checkLane(lane Lane, claims []claim) {
	chain := j.chains[lane.ChainID]
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.nonce, b.nonce) })
	claims = slices.DeleteFunc(claims, func(c claim) bool {
		if len(c.attempts) == 0 {
			j.violate(journalHole, slotName(lane, c.nonce), "it has no signed transaction")
		}
		return len(c.attempts) == 0
	})
	journal := make(map[uint64]claim, len(claims))
	for i, c := range claims {
		if i > 0 {
			j.checkNeighbours(lane, claims[i-1], c)
		}
		journal[c.nonce] = c
		signed := c.attempts[0].SignedAt
		fences := c.probe && j.inRecovery(signed-j.slack(signed), signed+j.slack(signed))
		j.checkKinds(lane, c, fences || j.mayProbe(lane, journal, c))
	}
	sent := chain.lanes[lane.Signer].sent
	for _, nonce := range slices.Sorted(maps.Keys(sent)) {
		j.checkSightings(lane, nonce, journal[nonce], sent[nonce])
	}
	j.checkMarks(lane, claims)
	j.checkCarriers(lane, journal)
	j.measureGaps(lane, claims)
}

func (j *judge) checkNeighbours(lane Lane, before, after claim) {
	if before.nonce == after.nonce {
		j.violate(twoCalls, slotName(lane, after.nonce), "the journal gives it to %s and %s", before.key, after.key)
	}
	if a, b := before.attempts[0].Epoch, after.attempts[0].Epoch; b < a {
		j.violate(staleEpoch, slotName(lane, after.nonce), "epoch %d opened it after epoch %d opened the one before", b, a)
	}
	chain := j.chains[lane.ChainID]
	// Only an outside use of the key may be skipped.
	if after.nonce > before.nonce+1 && chain.nonceAt(lane.Signer, chain.head()) < after.nonce {
		j.violate(journalHole, slotName(lane, before.nonce+1), "the journal skips to nonce %d", after.nonce)
	}
}

// checkKinds checks that a slot is an original, and then bumps and no-ops, under epochs that never fall. A probe has only no-ops.
func (j *judge) checkKinds(lane Lane, c claim, probe bool) {
	for i, a := range c.attempts {
		legal := a.Kind == original || probe
		if i > 0 {
			previous := c.attempts[i-1]
			legal = a.Kind == noop || a.Kind == feeBump && !probe
			if a.Epoch < previous.Epoch {
				j.violate(staleEpoch, slotName(lane, c.nonce), "epoch %d wrote to it after epoch %d", a.Epoch, previous.Epoch)
			}
		}
		if !legal {
			j.violate(wrongKind, slotName(lane, c.nonce), "attempt %d of %s may not be a %s", i+1, c.key, a.Kind)
		}
		switch {
		case a.Kind == feeBump:
			j.Bumps++
		case a.Kind == noop && !probe:
			j.Noops++
		}
	}
}

func (j *judge) checkSightings(lane Lane, nonce uint64, c claim, sightings []sighting) {
	j.Transactions += len(sightings)
	var call *sighting
	for n, seen := range sightings {
		if !seen.noop && call == nil {
			call = &sightings[n]
		} else if !seen.noop && seen.call != call.call {
			j.violate(twoCalls, slotName(lane, nonce), "the chain received different calls in %s and %s", call.hash, seen.hash)
		}
		i := slices.IndexFunc(c.attempts, func(a attempt) bool { return a.Hash == seen.hash })
		if i < 0 && j.mayBeLost(seen.arrived) {
			continue
		}
		if i < 0 {
			// A cluster that was still signing may have journaled it since. That is unproven, so it counts too.
			late := unless(seen.arrived <= j.CollectedAt, ", after the audit began to read the journals")
			j.violate(notJournaled, slotName(lane, nonce), "the chain received %s at %s%s", seen.hash, clock(seen.arrived), late)
		} else if kind := c.attempts[i].Kind; seen.noop != (kind == noop) {
			j.violate(wrongKind, slotName(lane, nonce), "the journal calls %s a %s", seen.hash, kind)
		}
	}
}

// measureGaps finds how long each nonce kept its lane waiting.
func (j *judge) measureGaps(lane Lane, claims []claim) {
	chain := j.chains[lane.ChainID]
	gap := Gap{Lane: lane}
	var free int64 // when the nonce before was used
	for _, c := range claims {
		from, until := max(free, c.attempts[0].SignedAt), j.CollectedAt
		b, used := chain.usedIn(lane.Signer, c.nonce)
		if used {
			until = b.made
		}
		if length := time.Duration(until - from); length > gap.Longest {
			gap.Nonce, gap.Longest = c.nonce, length
		}
		// Faults only shorten a span, so one that is this short can neither set the record nor break the limit.
		if time.Duration(until-from) > min(gap.AfterFault, GapLimit) {
			unexcused := chain.unexcused(lane.Signer, c.nonce, from, until)
			if gap.AfterFault = max(gap.AfterFault, unexcused); unexcused > GapLimit {
				j.violate(longGap, slotName(lane, c.nonce), "%s held it from %s to %s, for %s of which nothing blocked it",
					c.key, clock(from), clock(until), unexcused.Round(time.Millisecond))
			}
		}
		free = until
	}
	j.Gaps = append(j.Gaps, gap)
}

// unexcused returns the longest that a nonce was a gap within a span. It was none while a block had used it, even if a reorg then removed that.
func (f *chainFacts) unexcused(signer common.Address, nonce uint64, from, until int64) (longest time.Duration) {
	measure := func(until int64) {
		length := f.unblocked(from, until)
		if length > GapLimit {
			length = min(length, time.Duration(until-from)-f.hidden(f.lanes[signer].sent[nonce], from, until)-f.missed(from, until))
		}
		longest = max(longest, length)
	}
	for at := f.headAt(from); at < f.headAt(until); at++ {
		if f.nonceAt(signer, at) > nonce {
			measure(f.blocks[at].made)
			from = f.blocks[at].outdated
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

// hidden returns for how much of a span a nonce's attempts may have seemed to wait for room: the time of up to three blocks that
// were nine tenths full, and mined no gas that paid less, nor a call of ours that first arrived a block after the newest attempt.
func (f *chainFacts) hidden(attempts []sighting, from, until int64) (hidden time.Duration) {
	const most = 3
	latest := map[place]int64{}
	for _, lane := range f.lanes {
		for nonce, r := range lane.mined {
			if sent := lane.sent[nonce]; len(sent) > 0 {
				latest[r.at] = max(latest[r.at], slices.MinFunc(sent, func(a, b sighting) int { return cmp.Compare(a.arrived, b.arrived) }).arrived)
			}
		}
	}
	for at, count := f.headAt(from)+1, 0; count < most && at < f.headAt(until); at++ {
		b := &f.blocks[at]
		inTurn := slices.ContainsFunc(attempts, func(seen sighting) bool {
			return seen.arrived < b.made && latest[at] < f.blocks[f.headAt(seen.arrived)].outdated
		})
		outbid := b.cheapest == 0 || !slices.ContainsFunc(attempts, func(seen sighting) bool {
			return seen.arrived < b.made && min(seen.feeCap, b.baseFee+seen.tipCap) > b.cheapest
		})
		if inTurn && outbid && b.gasUsed >= b.gasLimit-b.gasLimit/10 {
			hidden, count = hidden+time.Duration(b.made-max(from, f.blocks[at-1].made))-f.missed(max(from, f.blocks[at-1].made), b.made), count+1
		}
	}
	return hidden
}

// pricedOut returns the spans in which blocks asked more than any call may pay. Each ends with the first that asked less.
func (f *chainFacts) pricedOut() (spans []Fault) {
	for i, b := range f.blocks {
		if b.least <= f.Ceiling {
			continue
		}
		if i == 0 || f.blocks[i-1].least <= f.Ceiling {
			spans = append(spans, Fault{Start: time.Unix(0, f.blocks[max(0, i-1)].made)})
		}
		spans[len(spans)-1].End = time.Unix(0, b.outdated)
	}
	return spans
}

// unblocked returns the most time of a span that adds up while no blocking fault is in force. One that does not only suspend starts it again.
func (f *chainFacts) unblocked(from, until int64) time.Duration {
	var longest, sum int64
	for _, fault := range f.blocking {
		sum += max(min(fault.Start.UnixNano(), until)-from, 0)
		if longest = max(longest, sum); !fault.Suspends {
			sum = 0
		}
		from = max(from, fault.End.UnixNano())
	}
	return time.Duration(max(longest, sum+max(until-from, 0)))
}
