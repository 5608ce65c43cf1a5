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
func (e *evidence) isProbe(s *story) bool {
	asked := slices.ContainsFunc(s.replies, func(reply *entry) bool { return reply.Kind == submitted })
	return strings.HasPrefix(s.key, "fence-") && !asked && s.signed() && s.last.Attempts[0].Kind == noop &&
		(!s.last.State.ended() || s.last.State == failed && (s.last.Reason == "fenced" || s.last.Reason == "nonce_taken" && e.metRecovery(s)))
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
		if chain.nonceAt(lane.Signer, head) >= c.nonce && (j.shortLivedNear(lane.ChainID, at) || j.nonCarrierNear(lane, at)) && j.trialIsDue(lane, journal, c) {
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
	return !tooMany || j.passedOverBetween(chain, since.UnixNano(), at) || j.faultBetween(lane.ChainID, since.UnixNano(), at)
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

// life begins with an order's submit.
type life struct{ from, until int64 }

// carriage holds what keys show of the trials on one chain.
type carriage struct {
	// urgent orders carry none. Nor do those that a max_fee may keep unsigned, until they are signed.
	urgent, thrifty []life
	// ordinary holds when the other calls of each signer were mined.
	ordinary map[common.Address][]int64
}

func (j *judge) noteCarriage(s *story) {
	for _, e := range s.replies {
		if e.Spec == nil {
			continue
		}
		c := j.carriageOn(e.Spec.ChainID)
		if e.Spec.Priority == "urgent" {
			c.urgent = append(c.urgent, life{e.Start, s.endedBy})
		}
		if e.Spec.MaxFee != (common.Hash{}) {
			c.thrifty = append(c.thrifty, life{e.Start, s.unsignedUntil()})
		}
	}
	if s.spec == nil || s.spec.Priority == "urgent" || !s.inLane() || slices.ContainsFunc(s.last.Attempts, func(a attempt) bool { return a.Kind == noop }) {
		return
	}
	if b, used := s.chain.usedIn(s.last.Signer, s.last.Nonce); used {
		c := j.carriageOn(s.last.ChainID)
		c.ordinary[s.last.Signer] = append(c.ordinary[s.last.Signer], b.made)
	}
}

func (j *judge) carriageOn(chainID uint64) *carriage {
	if j.carriages[chainID] == nil {
		j.carriages[chainID] = &carriage{ordinary: map[common.Address][]int64{}}
	}
	return j.carriages[chainID]
}

// unsignedUntil is when an order's last try was signed, or else when it had ended.
func (s *story) unsignedUntil() int64 {
	if s.signed() {
		return s.last.Attempts[0].SignedAt
	}
	return s.endedBy
}

// nonCarrierNear reports whether an order with a max_fee was unsigned at a time, or an urgent one was open within one pause before it
// in which the lane mined no other call. Other lanes may be another shard's, and a new leader has forgotten those calls.
func (j *judge) nonCarrierNear(lane Lane, at int64) bool {
	chain, slack := j.chains[lane.ChainID], j.slack(at)
	heard, lately := at-slack-j.staleLimit(chain), at+slack-int64(shortLife)
	openSince := func(lives []life, since int64) bool {
		return slices.ContainsFunc(lives, func(l life) bool { return l.from <= at+slack && l.until >= since })
	}
	var thrifty, urgent, ordinary bool
	for _, k := range j.keyJudges {
		if c := k.carriages[lane.ChainID]; c != nil {
			thrifty = thrifty || openSince(c.thrifty, heard)
			urgent = urgent || openSince(c.urgent, heard-int64(max(shortLife, shortSlots*chain.Slot)))
			ordinary = ordinary || slices.ContainsFunc(c.ordinary[lane.Signer], func(mined int64) bool { return lately < mined && mined < heard })
		}
	}
	return thrifty || urgent && (!ordinary || j.electionsBetween(lately, at) > 0 || j.faultBetween(lane.ChainID, lately, at))
}

func (j *judge) faultBetween(chainID uint64, from, until int64) bool {
	return slices.ContainsFunc(j.Faults, func(f Fault) bool {
		return f.strikes(chainID) && f.Start.UnixNano() <= until && f.End.After(time.Unix(0, from))
	})
}

// shortLivedNear reports whether an order can have been short-lived at a time, or as long before it as such an order's offer lasts.
func (j *judge) shortLivedNear(chainID uint64, at int64) bool {
	chain := j.chains[chainID]
	span := int64(max(shortLife, shortSlots*chain.Slot)) + j.slack(at)
	near := func(deadline int64) bool { return at-span-j.staleLimit(chain) <= deadline && deadline <= at+span }
	return slices.ContainsFunc(j.keyJudges, func(k *judge) bool { return slices.ContainsFunc(k.deadlines[chainID], near) })
}

// fencesRestart reports whether the last of a lane's slots follows a restart of the whole cluster, since which the lane has signed no new call.
// Only faults can put a fence off for longer than a gap may last.
func (j *judge) fencesRestart(claims []claim) bool {
	var calledAt int64
	for _, c := range slices.Backward(claims) {
		if !c.probe {
			calledAt = c.attempts[0].SignedAt
			break
		}
	}
	at := claims[len(claims)-1].attempts[0].SignedAt
	delayed := slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.Start.UnixNano() <= at && at <= f.End.Add(GapLimit).UnixNano() })
	return delayed && j.restartedBetween(calledAt, at)
}

func (j *judge) restartedBetween(from, until int64) bool {
	return slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.Restarts && from <= f.End.UnixNano() && f.Start.UnixNano() <= until })
}
