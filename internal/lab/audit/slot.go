package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// The kinds of attempt.
const (
	original = "original"
	feeBump  = "fee_bump"
	noop     = "noop"
)

func slotName(lane Lane, nonce uint64) string { return fmt.Sprintf("%s nonce %d", lane, nonce) }

func (v *view) lane() Lane   { return Lane{v.ChainID, v.Signer} }
func (v *view) slot() string { return slotName(v.lane(), v.Nonce) }

// claimSlots hands a key's journal entries to the checks of their lanes.
func (j *judge) claimSlots(s *story) {
	for _, e := range s.slots {
		v := e.View
		holds := func(try view) bool { return len(try.Attempts) > 0 && try.slot() == v.slot() }
		if s.last == nil && !v.Void || s.last != nil && !holds(*s.last) && !slices.ContainsFunc(s.last.Tries, holds) {
			j.violate(secondSlot, s.key, "it holds %s, which is none of its tries", v.slot())
		}
		j.claims[v.lane()] = append(j.claims[v.lane()], claim{s.key, v.Nonce, v.Attempts, j.isProbe(s), v.Members, v.Unshared, v.UpdateFee, v.State.ended()})
	}
}

// checkSlot checks each attempt of an order against what its client asked for, and notes what the
// chain did with them. It reports false if the slot is in no lane's journal.
func (j *judge) checkSlot(s *story, facts *Order) bool {
	facts.Lane, facts.Nonce = s.last.lane(), s.last.Nonce
	inJournal := slices.ContainsFunc(s.slots, func(e *entry) bool {
		return e.View.slot() == s.last.slot() && samePrefix(e.View.Attempts, s.last.Attempts)
	})
	if !inJournal && !s.isMember() && !j.ofLostHistory || !s.inLane() { // checkCarriers looks for a member there.
		j.violate(journalChanged, s.key, "it shows %s, which is not in that lane's journal", s.last.slot())
		return false
	}
	for _, a := range s.last.Attempts {
		if a.Kind == noop {
			facts.Noops++
			continue
		}
		if a.Kind == feeBump {
			facts.Bumps++
		}
		if a.Kind == original || !s.isMember() {
			j.checkSignature(s, a)
		} else { // The guard itself checks a member's other conditions again.
			j.checkEnforced(s, a)
		}
	}
	if s.isMember() {
		j.checkMember(s)
	} else if len(s.spec.Postconditions) > 0 {
		j.violate(notGuarded, s.key, "it has postconditions, and was sent past the guard at %s", s.last.slot())
	}
	j.checkOutbids(s)
	if named := s.spec.Signer; named != (common.Address{}) && named != s.last.Signer {
		j.violate(wrongSigner, s.key, "it named %s, and was signed by %s", named, s.last.Signer)
	}
	if asked := s.spec.Append != (feed{}); asked != (len(s.last.Appended) > 0) {
		j.violate(wrongCall, s.key, "%d bytes were appended to its call, and its append is %v", len(s.last.Appended), s.spec.Append)
	}
	j.noteSightings(s, facts)
	return true
}

func (s *story) call() callID {
	return identify(s.spec.To, s.spec.Value, slices.Concat(s.spec.Data, s.last.Appended))
}

// noteSightings notes what the chain did with a try's attempts, and checks their call and their fee.
func (j *judge) noteSightings(s *story, facts *Order) {
	call := s.call()
	for _, seen := range s.sightings {
		if seen.noop {
			continue
		}
		if seen.call != call && !s.isMember() {
			j.violate(wrongCall, s.key, "%s does not carry the call of revision %d", seen.hash, s.spec.Revision)
		}
		if seen.includable != never && (facts.Includable == 0 || seen.includable < facts.Includable) {
			facts.Includable = seen.includable
		}
	}
	j.noteWait(s, facts)
	if r, isNoop, ok := s.mined(); ok {
		b := s.chain.blocks[r.at]
		facts.Fee, facts.LeastFee = facts.Fee+r.gasUsed*r.price, facts.LeastFee+r.gasUsed*b.least
		if !isNoop && (r.succeeded || r.reverted) {
			facts.Included, facts.Gas = b.made, r.gasUsed
			j.checkFee(s, s.paidForCalls())
		}
	}
}

func (j *judge) noteWait(s *story, facts *Order) {
	q := s.spec
	mayWait := q.fetches() || q.Exclusive || q.OCO != "" || q.After != "" || q.Trigger != nil || q.NotBefore != 0 || q.MinBlock != 0 || q.MaxFee != common.Hash{}
	if mayWait || time.Duration(facts.Includable-facts.Meant) <= j.SlowestWait {
		return
	}
	if wait := unblocked(s.chain.blocksCalls, facts.Meant, facts.Includable); wait > j.SlowestWait {
		j.SlowestKey, j.SlowestWait = s.key, wait
	}
}

func (j *judge) checkFee(s *story, paid uint64) {
	if limit := s.spec.MaxFee.Big(); limit.Sign() > 0 && limit.IsUint64() && paid > limit.Uint64() {
		j.violate(overpaid, s.key, "it paid %d wei, and its max_fee is %d", paid, limit)
	}
}

// staleLimit is how long after the next block was made a signature may still rest on a block.
func (e *evidence) staleLimit(f *chainFacts) int64 { return int64(f.MaxHeadAge + e.Setup.MaxCheckAge) }

// checkSignature checks that a money-moving attempt followed a fresh check that really passed.
func (j *judge) checkSignature(s *story, a attempt) {
	at, exists := s.chain.byHash[a.CheckedHash]
	if !exists || s.chain.blocks[at].number != a.CheckedNumber || a.CheckedHash == (common.Hash{}) {
		j.violate(unchecked, s.key, "%s names block %d %s, which the chain never made", a.Hash, a.CheckedNumber, a.CheckedHash)
		return
	}
	b, slack := s.chain.blocks[at], j.slack(a.SignedAt)
	earliest, latest := a.SignedAt-slack, a.SignedAt+slack
	// The chain's and the client's clocks bound the signature, whatever the journal says.
	if i := slices.IndexFunc(s.sightings, func(seen sighting) bool { return seen.hash == a.Hash }); i >= 0 {
		latest = min(latest, s.sightings[i].arrived+int64(j.Setup.ClockError))
	}
	earliest = max(earliest, s.sentAt-int64(j.Setup.ClockError), b.made-int64(j.Setup.ClockError))
	if earliest > latest {
		j.violate(unchecked, s.key, "%s cannot have been signed at %s: the order was sent at %s, block %d was made at %s, and it was out by %s",
			a.Hash, clock(a.SignedAt), clock(s.sentAt), b.number, clock(b.made), clock(latest))
	}
	if b.outdated < earliest {
		if j.StalestCheck = max(j.StalestCheck, time.Duration(earliest-b.outdated)); earliest-b.outdated > j.checkLimit(s, b.made, latest) {
			j.violate(staleCheck, s.key, "%s was signed at %s, %s after block %d of chain %d stopped being the head",
				a.Hash, clock(a.SignedAt), between(b.outdated, earliest), b.number, s.chain.ID)
		}
	}
	if b.number < s.spec.MinBlock {
		j.violate(belowMinBlock, s.key, "%s was checked at block %d, and min_block is %d", a.Hash, b.number, s.spec.MinBlock)
	}
	if expiry := s.spec.ExpiresAt; expiry != 0 && (a.SignedAt > expiry || earliest > expiry+slack) {
		j.violate(outsideItsTime, s.key, "%s was signed at %s, after its expiry at %s", a.Hash, clock(a.SignedAt), clock(expiry))
	}
	if latest+j.slack(s.spec.NotBefore) < s.spec.NotBefore {
		j.violate(outsideItsTime, s.key, "%s was signed at %s, before %s", a.Hash, clock(a.SignedAt), clock(s.spec.NotBefore))
	}
	passes := s.passes(at)
	if a.Kind == feeBump && j.hasFired(s, at, earliest) {
		passes = s.passesUntriggered(at)
	}
	switch passes {
	case isFalse:
		j.violate(falseCondition, s.key, "%s %s was checked at block %d of chain %d, where its trigger, a precondition or its simulation fails",
			a.Kind, a.Hash, b.number, s.chain.ID)
	case unknowable:
		j.Unknowable++
	case isTrue:
		j.Checks++
	}
}

// firedFor is how long after its first signature a stop may be bumped without its trigger.
const firedFor = 60 * time.Second

// hasFired reports whether a bump that was checked at a block, and signed no sooner than a time, may skip its trigger:
// the first signature is recent, and no reorg has removed every block at which a signature found the trigger true.
func (j *judge) hasFired(s *story, at place, signed int64) bool {
	first := s.last.Attempts[0].SignedAt
	recent := signed-first <= int64(firedFor+j.Setup.MaxCheckAge)+j.slack(first)
	return recent && slices.ContainsFunc(s.last.Attempts, func(a attempt) bool {
		fired, exists := s.chain.byHash[a.CheckedHash]
		if !exists || a.Kind == noop || s.holds(s.spec.Trigger, fired) == isFalse {
			return false
		}
		// Kestrel may hear of a reorg as late as of any block.
		removed := s.chain.blocks[fired].orphanedBy
		return at < removed || signed-s.chain.blocks[removed].made <= j.staleLimit(s.chain)
	})
}
