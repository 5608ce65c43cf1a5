package audit

import (
	"slices"
	"strings"
	"time"
)

const (
	// A probe follows a call that has waited for leastRefused, or a chain that has made no block for leastIdle past its slot.
	leastRefused, leastIdle = 2 * time.Second, 3 * time.Second
)

// isProbe reports whether a key is that of a no-op which Kestrel sent of its own accord, and which nobody asked for.
func (s *story) isProbe() bool {
	asked := slices.ContainsFunc(s.replies, func(e *entry) bool { return e.Kind == submitted })
	return strings.HasPrefix(s.key, "fence-") && !asked && s.signed() && s.last.Attempts[0].Kind == noop &&
		(!s.last.State.ended() || s.last.State == failed && s.last.Reason == "fenced")
}

// mayProbe reports whether a slot is a probe that had cause: it is directly behind a call, in a lane that had been waiting, or the chain stood still.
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
	// Kestrel may hear of a block as late as of any.
	first, _ := chain.openBetween(lane.Signer, at-slack-j.staleLimit(chain), at)
	before, waiting := journal[c.nonce-1], journal[first]
	return first < c.nonce && len(before.attempts) > 0 && before.attempts[0].Kind == original &&
		len(waiting.attempts) > 0 && waiting.attempts[0].SignedAt-j.slack(waiting.attempts[0].SignedAt) <= at+slack-int64(leastRefused)
}
