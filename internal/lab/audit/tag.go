package audit

import (
	"cmp"
	"slices"
)

// lookBack bounds how many earlier orders of a tag each is compared with. One is enough unless a
// reorg takes several back.
const lookBack = 16

// checkTag checks the rules between the exclusive and oco orders of one tag.
func (j *judge) checkTag(tag []*story) {
	var exclusive []*story
	alternatives := map[string][]*story{}
	for _, s := range tag {
		if s.spec.Exclusive && s.inLane() {
			exclusive = append(exclusive, s)
		}
		if s.spec.OCO != "" {
			alternatives[s.spec.OCO] = append(alternatives[s.spec.OCO], s)
		}
	}
	forPairs(exclusive, j.checkExclusive)
	for _, set := range alternatives {
		j.checkAlternatives(set)
	}
}

// firstUsed returns when any branch of the chain first used the order's nonce.
func (s *story) firstUsed() int64 {
	if used := s.chain.lanes[s.last.Signer].used; s.last.Nonce < uint64(len(used)) {
		return used[s.last.Nonce]
	}
	return never
}

// arrived returns when the chain first received any of the order's attempts.
func (s *story) arrived() int64 {
	var first int64 = never
	for _, seen := range s.sightings {
		first = min(first, seen.arrived)
	}
	return first
}

// forPairs visits each order with those just before it, in the order in which they were mined.
func forPairs(signed []*story, visit func(before, after *story)) {
	slices.SortFunc(signed, func(a, b *story) int { return cmp.Compare(a.firstUsed(), b.firstUsed()) })
	for i, after := range signed {
		for _, before := range signed[max(i-lookBack, 0):i] {
			visit(before, after)
		}
	}
}

func (j *judge) checkExclusive(before, after *story) {
	if before.chain != after.chain {
		// An outside transaction may have used a nonce before the order was given it. The order's turn then came later.
		if _, _, own := before.mined(); !own && before.last.Attempts[0].SignedAt >= after.firstUsed()-int64(j.Setup.ClockError) {
			return
		}
		if after.arrived() < before.firstUsed()-int64(j.Setup.ClockError) {
			j.violate(exclusiveOverlap, after.key, "it was sent at %s, and %s was first mined at %s",
				clock(after.arrived()), before.key, clock(before.firstUsed()))
		}
		return
	}
	if before.isMember() || after.isMember() {
		j.checkCarriedTurn(before, after)
		return
	}
	at, exists := after.chain.byHash[after.last.Attempts[0].CheckedHash]
	if exists && after.chain.nonceAt(before.last.Signer, at) <= before.last.Nonce {
		j.violate(exclusiveOverlap, after.key, "it was checked at block %d of chain %d, where %s was not mined",
			after.chain.blocks[at].number, after.chain.ID, before.key)
	}
}

func (j *judge) checkAlternatives(set []*story) {
	var winner *story
	for _, s := range set {
		if s.effects == 0 && s.last.State != confirmed {
			continue
		}
		if winner != nil {
			j.violate(ocoBroken, s.key, "it took effect, and so did its alternative %s", winner.key)
		}
		winner = s
	}
	for _, s := range set {
		if winner != nil && winner.last.State == confirmed && !s.last.State.ended() {
			j.violate(ocoBroken, s.key, "it is still %s, and its alternative %s has confirmed", s.last.State, winner.key)
		}
	}
	forPairs(slices.DeleteFunc(set, func(s *story) bool { return !s.inLane() }), func(before, after *story) {
		if sharesTicket(before, after, setTicket, setTicket) {
			return
		}
		if final := before.finalAt(); after.arrived() < final-int64(j.Setup.ClockError) {
			j.violate(ocoBroken, after.key, "it was sent at %s, and its alternative %s was final at %s", clock(after.arrived()), before.key, clock(final))
		}
	})
}

// finalAt returns when the block that used the order's nonce became final.
func (s *story) finalAt() int64 {
	if s.lapsed() {
		return s.lapsedAt()
	}
	if b, used := s.chain.usedIn(s.last.Signer, s.last.Nonce); used {
		return b.final
	}
	return never
}

// supersedes reports whether winner is an alternative of loser that had confirmed when loser ended.
func supersedes(winner, loser *story) bool {
	return winner != loser && loser.spec.OCO != "" && winner.spec.OCO == loser.spec.OCO &&
		winner.last.State == confirmed && winner.inLane() && winner.finalAt() <= loser.endedBy
}
