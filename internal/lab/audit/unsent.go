package audit

import (
	"cmp"
	"slices"
	"time"
)

// A call whose check has gone out of date is checked again before its first send. So one may block its lane although no node ever had it.
// Its try is then delayed, and never unincludable.

// sendsWithin is how long a lane may take to check and send a call whose check has come to pass again.
const sendsWithin = 2 * time.Second

// unseenFor is how long before a no-op a block may come, and be missed by its last check.
const unseenFor = 500 * time.Millisecond

// failsFor is how long the check of a call that is not sent must have failed when it is given up.
const failsFor = 5 * time.Second

// waitBegan returns when a call that was given up must have begun to wait, if it had to wait for so long.
func (j *judge) waitBegan(s *story, gaveUp int64, least time.Duration) int64 {
	return min(gaveUp+j.slack(gaveUp)+j.slack(s.last.Attempts[0].SignedAt)-int64(least-journalLag), gaveUp)
}

// unheldSince returns since when neither a block nor the pool had a call at a time, or never. One that the pool took is held
// until the chain's logs show that it was dropped, or that a reorg removed its block.
func (s *story) unheldSince(until int64) int64 {
	f, signer, nonce, since := s.chain, s.last.Signer, s.last.Nonce, s.last.Attempts[0].SignedAt
	var left int64
	for at := f.headAt(since); at <= f.headAt(until); at++ {
		if f.nonceAt(signer, at) > nonce {
			left = f.blocks[at].outdated
		}
	}
	calls := slices.DeleteFunc(slices.Clone(f.lanes[signer].sent[nonce]), func(seen sighting) bool { return seen.noop })
	for _, stay := range f.lanes[signer].stays[nonce] {
		if stay.From <= until && slices.ContainsFunc(calls, func(seen sighting) bool { return seen.hash == stay.Hash }) {
			left = max(left, stay.Until)
		}
	}
	if left > until || slices.ContainsFunc(calls, func(seen sighting) bool { return seen.lastKept > left }) {
		return never
	}
	return max(since, left)
}

// outbidSince returns when a block first left a call out for its price, if all those of a span did too, and otherwise never. It needed a bump from then on.
func (s *story) outbidSince(from, until int64) int64 {
	f, since := s.chain, int64(never)
	calls := slices.DeleteFunc(slices.Clone(f.lanes[s.last.Signer].sent[s.last.Nonce]), func(seen sighting) bool { return seen.noop })
	if len(calls) == 0 {
		return never
	}
	newest := slices.MaxFunc(calls, func(a, b sighting) int { return cmp.Compare(a.arrived, b.arrived) })
	for at := f.headAt(newest.arrived) + 1; at <= f.headAt(until); at++ {
		b := &f.blocks[at]
		if !slices.ContainsFunc(calls, func(seen sighting) bool { return seen.outbids(b) }) {
			since = min(since, b.made)
		} else if b.outdated > from {
			return never
		}
	}
	if since > from {
		return never
	}
	return since
}

// stayedUnfired reports whether a stop that no node held, or that was outbid, was rightly not sent or bumped: a reorg removed the block that
// fired it, by the time that it had to be. Since then it would never have passed a check for long, and not at all in the last 5 s. It has waited as long as any call.
func (j *judge) stayedUnfired(s *story, gaveUp int64) bool {
	fired, exists := s.chain.byHash[s.last.Attempts[0].CheckedHash]
	signed, since := s.last.Attempts[0].SignedAt, j.waitBegan(s, gaveUp, failsFor)
	unheld := min(s.unheldSince(gaveUp+j.slack(gaveUp)), s.outbidSince(since, gaveUp))
	if len(s.spec.Trigger) == 0 || !exists || unheld == never || j.waitBegan(s, gaveUp, j.leastWait(s, signed, gaveUp)) < signed {
		return false
	}
	unheld = min(unheld, since)
	removed := max(s.chain.blocks[fired].orphanedBy, s.chain.headAt(unheld))
	if removed > s.chain.headAt(min(unheld+int64(j.Setup.MaxCheckAge), since)) {
		return false
	}
	failedUntil := s.chain.blocks[removed].made
	for at := removed; at <= s.chain.headAt(gaveUp-int64(min(j.Setup.MaxCheckAge, unseenFor))); at++ { // Its last check need not have seen a newer block.
		switch outdated := s.chain.blocks[at].outdated; {
		case s.passes(at) == isFalse:
			failedUntil = outdated
		case outdated > since, outdated-failedUntil > int64(sendsWithin):
			return false
		}
	}
	return true
}

// awaitedTag reports whether a call was rightly never sent: trigger aside, it would have failed a check whenever its nonce was the first, and all through
// the last 5 s. An earlier call of its tag, which might have mended that, stayed unmined for its first 25 s.
func (j *judge) awaitedTag(s *story, gaveUp int64) bool {
	signed, last := s.last.Attempts[0].SignedAt, s.chain.headAt(gaveUp)
	since := j.waitBegan(s, gaveUp, leastStuck)
	if since < signed || s.wasSent() {
		return false
	}
	for at := s.chain.headAt(signed); at <= last; at++ {
		hasTurn := s.chain.nonceAt(s.last.Signer, at) == s.last.Nonce
		isRecent := s.chain.blocks[at].outdated > gaveUp-int64(failsFor)
		if (hasTurn || isRecent) && s.passesUntriggered(at) != isFalse {
			return false
		}
	}
	stuck := func(try *story) bool {
		return try.inLane() && try.chain == s.chain && try.last.Attempts[0].SignedAt < signed && try.firstUsed() > signed+gaveUp-since
	}
	return slices.ContainsFunc(cmp.Or(s.whole, s).kin, func(other *story) bool { return slices.ContainsFunc(other.allTries(), stuck) })
}
