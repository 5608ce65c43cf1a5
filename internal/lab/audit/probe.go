package audit

import (
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// A probe follows a call that has waited for leastRefused, or a chain that has made no block for leastIdle past its slot.
	leastRefused, leastIdle = 2 * time.Second, 3 * time.Second
	// An order is short-lived with under shortLife or shortSlots to live.
	shortLife, shortSlots = 15 * time.Second, 8
)

// isProbe reports whether a key is that of a no-op which Kestrel sent of its own accord, and which nobody asked for.
func (s *story) isProbe() bool {
	asked := slices.ContainsFunc(s.replies, func(e *entry) bool { return e.Kind == submitted })
	return strings.HasPrefix(s.key, "fence-") && !asked && s.signed() && s.last.Attempts[0].Kind == noop &&
		(!s.last.State.ended() || s.last.State == failed && s.last.Reason == "fenced")
}

// mayProbe reports whether a slot is a probe that had cause: it is directly behind a call, in a lane that had been waiting, or the chain stood still,
// or it tried a tip in a free lane for orders that could not, when a trial was due.
// journal holds the slots up to it.
func (j *judge) mayProbe(lane Lane, journal map[uint64]claim, c claim) bool {
	if !c.probe {
		return false
	}
	chain, at := j.chains[lane.ChainID], c.attempts[0].SignedAt
	slack := j.slack(at)
	if chain.blocks[chain.headAt(at-slack)].made <= at+slack-int64(leastIdle+chain.Slot) {
		return true
	}
	for head := chain.headAt(at - slack - j.staleLimit(chain)); head <= chain.headAt(at+slack); head++ {
		if chain.nonceAt(lane.Signer, head) >= c.nonce && (j.shortLivedNear(lane.ChainID, at) || j.nonCarrierNear(lane.ChainID, at)) && j.trialIsDue(lane, journal, c) {
			return true
		}
	}
	// Kestrel may hear of a block as late as of any.
	first, _ := chain.openBetween(lane.Signer, at-slack-j.staleLimit(chain), at)
	before, waiting := journal[c.nonce-1], journal[first]
	return first < c.nonce && len(before.attempts) > 0 && before.attempts[0].Kind == original &&
		len(waiting.attempts) > 0 && waiting.attempts[0].SignedAt-j.slack(waiting.attempts[0].SignedAt) <= at+slack-int64(leastRefused)
}

// trialIsDue holds a probe against its lane's others, since each shard has trials of its own. A fault may have started them afresh.
func (j *judge) trialIsDue(lane Lane, journal map[uint64]claim, c claim) bool {
	chain, at := j.chains[lane.ChainID], c.attempts[0].SignedAt
	var trials []Trial
	for nonce, earlier := range journal {
		first := earlier.attempts[0]
		if earlier.probe {
			sent := chain.lanes[lane.Signer].sent[nonce]
			if i := slices.IndexFunc(sent, func(seen sighting) bool { return seen.hash == first.Hash }); i >= 0 {
				trials = append(trials, Trial{time.Unix(0, first.SignedAt), sent[i].tipCap})
			}
		}
	}
	if len(trials) == 0 {
		return true
	}
	slices.SortFunc(trials, func(a, b Trial) int { return a.At.Compare(b.At) })
	since, tooMany := TooManyTrials(trials, chain.Slot, func(since time.Time) int { return j.electionsBetween(since.UnixNano(), at) })
	return !tooMany || j.passedOverBetween(chain, since.UnixNano(), at) || slices.ContainsFunc(j.Faults, func(f Fault) bool {
		return f.strikes(lane.ChainID) && f.Start.UnixNano() <= at && f.End.After(since)
	})
}

// passedOverBetween reports whether a call of any lane was open within a span, and waited for two blocks after its check, or long enough
// to cause a probe. The scheduler cannot tell whether it had reached the chain by then.
func (j *judge) passedOverBetween(chain *chainFacts, from, until int64) bool {
	for _, k := range j.keyJudges {
		for lane, claims := range k.claims {
			if lane.ChainID == chain.ID && slices.ContainsFunc(claims, func(c claim) bool {
				if len(c.attempts) == 0 || c.attempts[0].Kind == noop || c.attempts[0].SignedAt > until {
					return false
				}
				b, used := chain.usedIn(lane.Signer, c.nonce)
				first := c.attempts[0]
				return !used || b.made > from && (b.number > first.CheckedNumber+2 || b.made-first.SignedAt >= int64(leastRefused+chain.Slot))
			}) {
				return true
			}
		}
	}
	return false
}

func (j *judge) noteDeadlines(s *story) {
	var last int64
	for _, e := range s.replies {
		if sent := e.Spec; sent != nil && sent.ExpiresAt != 0 && sent.ExpiresAt != last { // It is in line before it is saved, and may never be.
			last, j.deadlines[sent.ChainID] = sent.ExpiresAt, append(j.deadlines[sent.ChainID], sent.ExpiresAt)
		}
		if v := e.View; v != nil && v.Deadline != 0 && v.Deadline != last {
			last, j.deadlines[v.ChainID] = v.Deadline, append(j.deadlines[v.ChainID], v.Deadline)
		}
	}
}

// life lasts from an order's first submit until it had ended.
type life struct{ from, until int64 }

// noteNonCarrier takes an order that tries no lower tip itself: one that is urgent, or whose max_fee may keep it unsigned.
func (j *judge) noteNonCarrier(s *story) {
	first := slices.IndexFunc(s.replies, func(e *entry) bool {
		return e.Spec != nil && (e.Spec.Priority == "urgent" || e.Spec.MaxFee != common.Hash{})
	})
	if first >= 0 {
		e := s.replies[first]
		j.nonCarriers[e.Spec.ChainID] = append(j.nonCarriers[e.Spec.ChainID], life{e.Start, s.endedBy})
	}
}

// nonCarrierNear reports whether such an order was open at a time, or within one pause before it.
func (j *judge) nonCarrierNear(chainID uint64, at int64) bool {
	chain, slack := j.chains[chainID], j.slack(at)
	since := at - slack - int64(max(shortLife, shortSlots*chain.Slot)) - j.staleLimit(chain)
	near := func(l life) bool { return l.from <= at+slack && l.until >= since }
	return slices.ContainsFunc(j.keyJudges, func(k *judge) bool { return slices.ContainsFunc(k.nonCarriers[chainID], near) })
}

// shortLivedNear reports whether an order can have been short-lived at a time, or as long before it as such an order's offer lasts.
func (j *judge) shortLivedNear(chainID uint64, at int64) bool {
	chain := j.chains[chainID]
	span := int64(max(shortLife, shortSlots*chain.Slot)) + j.slack(at)
	near := func(deadline int64) bool { return at-span-j.staleLimit(chain) <= deadline && deadline <= at+span }
	return slices.ContainsFunc(j.keyJudges, func(k *judge) bool { return slices.ContainsFunc(k.deadlines[chainID], near) })
}
