package audit

// checkArrivals requires that the chain had no transaction before the journal did. Signing is deterministic, so one that was
// sent from an entry that was then lost may be journaled again with the same hash.
func (j *judge) checkArrivals(lane Lane, claims []claim) {
	sent := j.chains[lane.ChainID].lanes[lane.Signer].sent
	for _, c := range claims {
		for _, a := range c.attempts {
			for _, seen := range sent[c.nonce] {
				if seen.hash == a.Hash && seen.arrived >= j.Setup.RecoveredAt && seen.arrived < a.SignedAt-j.slack(a.SignedAt) {
					j.violate(sentEarly, slotName(lane, c.nonce), "the chain received %s at %s, and the journal at %s", seen.hash, clock(seen.arrived), clock(a.SignedAt))
				}
			}
		}
	}
}
