package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// A call whose check has gone out of date is checked again before its first send. So one may block its lane although no node ever had it.
// Its try is then delayed, and never unincludable.

// sendsWithin is how long a lane may take to check and send a call whose check has come to pass again.
const sendsWithin = 2 * time.Second

// failsFor is how long the check of a call that waits for its tag must have failed when it is given up.
const failsFor = 5 * time.Second

// waitBegan returns when a call that was given up must have begun to wait, if it had to wait for so long.
func (j *judge) waitBegan(s *story, gaveUp int64, least time.Duration) int64 {
	return min(gaveUp+j.slack(gaveUp)+j.slack(s.last.Attempts[0].SignedAt)-int64(least-journalLag), gaveUp)
}

// lastKept returns when a pool last took a call at a nonce, or zero.
func (l *laneFacts) lastKept(nonce uint64) (at int64) {
	for _, seen := range l.sent[nonce] {
		if !seen.noop {
			at = max(at, seen.lastKept)
		}
	}
	return at
}

// missingSince returns since when in a span no pool had the call at a nonce, or never. Either none ever took it, or a block took it
// from them and a reorg removed that block.
func (f *chainFacts) missingSince(signer common.Address, nonce uint64, from, until int64) int64 {
	var reopened int64
	for at := f.headAt(from); at <= f.headAt(until); at++ {
		if f.nonceAt(signer, at) > nonce {
			reopened = f.blocks[at].outdated
		}
	}
	if f.lanes[signer].lastKept(nonce) > reopened {
		return never
	}
	return max(from, reopened)
}

// unheldSince returns since when before a time no node could show that it had a call, or never. Behind a missing one, none can:
// pending nonces do not count it, a sequencer forgets it, and a pool keeps only some.
func (s *story) unheldSince(until int64) int64 {
	signer, signed := s.last.Signer, s.last.Attempts[0].SignedAt
	since := s.chain.missingSince(signer, s.last.Nonce, signed, until)
	kept := s.chain.lanes[signer].lastKept(s.last.Nonce)
	if since != never {
		return since
	}
	for ahead := s.chain.nonceAt(signer, s.chain.headAt(until)); ahead < s.last.Nonce; ahead++ {
		since = min(since, max(s.chain.missingSince(signer, ahead, signed, until), kept))
	}
	_, reopened := s.chain.openBetween(signer, kept, until)
	for _, at := range reopened {
		since = min(since, at)
	}
	return since
}

// stayedUnfired reports whether a stop was rightly not sent: a reorg removed the block that fired it, by the time that it had to be.
// Since then it would never have passed a check for long, and not at all in the last 5 s, in which no node showed it.
func (j *judge) stayedUnfired(s *story, gaveUp int64) bool {
	fired, exists := s.chain.byHash[s.last.Attempts[0].CheckedHash]
	since := j.waitBegan(s, gaveUp, leastUnfired)
	unheld := s.unheldSince(since)
	if len(s.spec.Trigger) == 0 || !exists || since < unheld {
		return false
	}
	removed := max(s.chain.blocks[fired].orphanedBy, s.chain.headAt(unheld))
	if removed > s.chain.headAt(unheld+int64(j.Setup.MaxCheckAge)) {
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
