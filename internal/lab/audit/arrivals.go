package audit

import (
	"slices"
	"time"
)

// datingError is how much further ahead a leader with a wrong clock may date an entry: it goes by its slower follower's answer, and commits
// by the faster one. No record shows those delays. An entry that is lost is not made again sooner, since that takes an election.
const datingError = 200 * time.Millisecond

// checkArrivals requires that the chain had no transaction before the journal did. Signing is deterministic, so one that was
// sent from an entry that was then lost may be journaled again with the same hash.
func (j *judge) checkArrivals(lane Lane, claims []claim) {
	sent := j.chains[lane.ChainID].lanes[lane.Signer].sent
	for _, c := range claims {
		for _, a := range c.attempts {
			for _, seen := range sent[c.nonce] {
				signedAgain := j.mayBeLost(seen.arrived) && a.SignedAt >= j.Loss.At
				if seen.hash == a.Hash && !signedAgain && seen.arrived < j.earliestEntry(a.SignedAt) {
					j.violate(sentEarly, slotName(lane, c.nonce), "the chain received %s at %s, and the journal at %s", seen.hash, clock(seen.arrived), clock(a.SignedAt))
				}
			}
		}
	}
}

// checkPrivacy requires that a chain with relays was sent nothing but no-ops by its other endpoints, whatever became of the send.
func (j *judge) checkPrivacy(lane Lane) {
	c := j.chains[lane.ChainID]
	if len(c.Relays) == 0 {
		return
	}
	for nonce, sent := range c.lanes[lane.Signer].sent {
		for _, seen := range sent {
			if seen.public && !seen.noop {
				j.violate(madePublic, slotName(lane, nonce), "the call %s was sent to an endpoint that is no relay", seen.hash)
			}
		}
	}
}

// earliestEntry returns how soon an entry with a date can have been made.
func (e *evidence) earliestEntry(date int64) int64 {
	if slices.ContainsFunc(e.skews, func(f Fault) bool {
		return f.Misdates && f.Start.UnixNano() <= date && date <= f.End.Add(2*(f.Skew+datingError)).UnixNano()
	}) {
		return date - e.slack(date) - int64(datingError)
	}
	return date - e.slack(date)
}
