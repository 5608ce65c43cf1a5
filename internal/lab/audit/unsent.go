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

// failsFor is how long the check of a call that waits for its tag must have failed when it is given up.
const failsFor = 5 * time.Second

// unsentSince reports whether a call was never sent, and had been signed for as long as it may block its lane. It returns when that time began.
func (j *judge) unsentSince(s *story, gaveUp int64, least time.Duration) (since int64, ok bool) {
	signed := s.last.Attempts[0].SignedAt
	since = min(gaveUp+j.slack(gaveUp)+j.slack(signed)-int64(least-journalLag), gaveUp)
	return since, since >= signed && !s.wasSent()
}

// stayedUnfired reports whether a stop was rightly never sent: a reorg removed the block that fired it while its check was still
// fresh. Since then it would never have passed a check for long, and not at all in the last 5 s.
func (j *judge) stayedUnfired(s *story, gaveUp int64) bool {
	first := s.last.Attempts[0]
	fired, exists := s.chain.byHash[first.CheckedHash]
	since, unsent := j.unsentSince(s, gaveUp, leastUnfired)
	if len(s.spec.Trigger) == 0 || !exists || !unsent {
		return false
	}
	removed := s.chain.blocks[fired].orphanedBy
	if removed > s.chain.headAt(first.SignedAt+int64(j.Setup.MaxCheckAge)) {
		return false
	}
	failedUntil := s.chain.blocks[removed].made
	for at := removed; at <= s.chain.headAt(gaveUp); at++ {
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
	since, unsent := j.unsentSince(s, gaveUp, leastStuck)
	if !unsent {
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
