package audit

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

func (s *story) findPrerequisite(stories map[string]*story) {
	if s.spec == nil || s.spec.After == "" {
		return
	}
	if p := stories[s.spec.After]; p != nil && p.last != nil {
		s.prerequisite = p
	}
}

// failedBy reports whether an order, which may be nil, had failed at a time.
func (s *story) failedBy(t int64) bool { return s != nil && s.last.State == failed && s.endedBy <= t }

// awaitsPrerequisite reports whether an order has one that had not ended at a time.
func (s *story) awaitsPrerequisite(t int64) bool {
	return s.spec.After != "" && (s.prerequisite == nil || s.prerequisite.endedBy > t)
}

// followed returns the last try of the prerequisite whose nonce a signed order's first check saw used, or nil.
func (s *story) followed() *story {
	at, exists := s.chain.byHash[s.last.Attempts[0].CheckedHash]
	if s.prerequisite == nil || !exists {
		return nil
	}
	for _, p := range slices.Backward(s.prerequisite.allTries()) {
		if p.inLane() && p.chain == s.chain && s.chain.nonceAt(p.last.Signer, at) > p.last.Nonce {
			return p
		}
	}
	return nil
}

// prerequisiteUndone reports whether a reorg took back the use of the nonce that a signed order followed.
func (s *story) prerequisiteUndone() bool {
	if !s.inLane() || s.followed() == nil {
		return false
	}
	p := s.followed()
	b, used := s.chain.usedIn(p.last.Signer, p.last.Nonce)
	return !used || b.made > p.firstUsed()
}

// checkAfter checks that a signed order had seen its prerequisite succeed, and that no reorg could put it first.
func (j *judge) checkAfter(s *story) {
	if s.spec.After == "" || !s.inLane() || s.needs(s.prerequisite) {
		return
	}
	p, signedAt := s.prerequisite, s.last.Attempts[0].SignedAt
	by := min(s.arrived()+int64(j.Setup.ClockError), signedAt+j.slack(signedAt))
	if p != nil && p.chain == s.chain {
		p = s.followed()
	}
	switch {
	case p == nil || !p.inLane():
		j.violate(afterBroken, s.key, "it was checked at block %d, where %s was not mined", s.last.Attempts[0].CheckedNumber, s.spec.After)
	case (p.last.lane() != s.last.lane() || s.isMember()) && p.finalAt() > by:
		j.violate(afterBroken, s.key, "it was signed for another lane by %s, and %s was final at %s", clock(by), p.key, clock(p.finalAt()))
	case !p.succeededBy(by):
		j.violate(afterBroken, s.key, "it was signed by %s, when %s had not succeeded", clock(by), p.key)
	}
}

// succeededBy reports whether the order's call had succeeded by a time, in any branch. Of a call that emits nothing, only the last is known.
func (s *story) succeededBy(t int64) bool {
	if s.spec != nil && s.spec.trades() && argument(s.spec.Data, 0) == perps.KeyHash(s.key) {
		return slices.ContainsFunc(s.chain.effects[argument(s.spec.Data, 0)], func(at place) bool { return s.chain.blocks[at].made <= t })
	}
	r, isNoop, ok := s.mined()
	return !ok || s.chain.blocks[r.at].made > s.firstUsed() || !isNoop && r.succeeded
}
