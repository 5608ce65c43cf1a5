package audit

import (
	"cmp"
	"maps"
	"slices"
)

// claim is one slot of a lane's journal.
type claim struct {
	key      string
	nonce    uint64
	attempts []attempt
	// probe means that it is shown as Kestrel's own no-op.
	probe bool
	// members are the keys in a carrier.
	members []string
	// unshared and updateFee are the parts of its fee and of its updates' that are its own, and ended means that it is final.
	unshared, updateFee uint64
	ended               bool
}

// checkLane compares one lane's journal with all that its chain received from the signer.
func (j *judge) checkLane(lane Lane, claims []claim) {
	chain := j.chains[lane.ChainID]
	slices.SortFunc(claims, func(a, b claim) int { return cmp.Compare(a.nonce, b.nonce) })
	claims = slices.DeleteFunc(claims, func(c claim) bool {
		if len(c.attempts) == 0 {
			j.violate(journalHole, slotName(lane, c.nonce), "it has no signed transaction")
		}
		return len(c.attempts) == 0
	})
	journal := make(map[uint64]claim, len(claims))
	for i, c := range claims {
		if i > 0 {
			j.checkNeighbours(lane, claims[i-1], c)
		}
		journal[c.nonce] = c
		signed := c.attempts[0].SignedAt
		fences := c.probe && (j.inRecovery(signed-j.slack(signed), signed+j.slack(signed)) || j.fencesRestart(claims[:i+1]))
		j.checkKinds(lane, c, fences || j.mayProbe(lane, journal, c))
	}
	sent := chain.lanes[lane.Signer].sent
	for _, nonce := range slices.Sorted(maps.Keys(sent)) {
		j.checkSightings(lane, nonce, journal[nonce], sent[nonce])
	}
	j.checkMarks(lane, claims)
	j.checkCarriers(lane, journal)
	j.measureGaps(lane, claims)
}

func (j *judge) checkNeighbours(lane Lane, before, after claim) {
	if before.nonce == after.nonce {
		j.violate(twoCalls, slotName(lane, after.nonce), "the journal gives it to %s and %s", before.key, after.key)
	}
	if a, b := before.attempts[0].Epoch, after.attempts[0].Epoch; b < a {
		j.violate(staleEpoch, slotName(lane, after.nonce), "epoch %d opened it after epoch %d opened the one before", b, a)
	}
	chain := j.chains[lane.ChainID]
	// Only an outside use of the key may be skipped.
	if after.nonce > before.nonce+1 && chain.nonceAt(lane.Signer, chain.head()) < after.nonce {
		j.violate(journalHole, slotName(lane, before.nonce+1), "the journal skips to nonce %d", after.nonce)
	}
}

// checkKinds checks that a slot is an original, and then bumps and no-ops, under epochs that never fall. A probe has only no-ops.
func (j *judge) checkKinds(lane Lane, c claim, probe bool) {
	for i, a := range c.attempts {
		legal := a.Kind == original || probe
		if i > 0 {
			previous := c.attempts[i-1]
			legal = a.Kind == noop || a.Kind == feeBump && !probe
			if a.Epoch < previous.Epoch {
				j.violate(staleEpoch, slotName(lane, c.nonce), "epoch %d wrote to it after epoch %d", a.Epoch, previous.Epoch)
			}
		}
		if !legal {
			j.violate(wrongKind, slotName(lane, c.nonce), "attempt %d of %s may not be a %s", i+1, c.key, a.Kind)
		}
		switch {
		case a.Kind == feeBump:
			j.Bumps++
		case a.Kind == noop && !probe:
			j.Noops++
		}
	}
}

func (j *judge) checkSightings(lane Lane, nonce uint64, c claim, sightings []sighting) {
	j.Transactions += len(sightings)
	var call *sighting
	for n, seen := range sightings {
		if !seen.noop && call == nil {
			call = &sightings[n]
		} else if !seen.noop && seen.call != call.call {
			j.violate(twoCalls, slotName(lane, nonce), "the chain received different calls in %s and %s", call.hash, seen.hash)
		}
		i := slices.IndexFunc(c.attempts, func(a attempt) bool { return a.Hash == seen.hash })
		if i < 0 && j.mayBeLost(seen.arrived) {
			continue
		}
		if i < 0 {
			// A cluster that was still signing may have journaled it since. That is unproven, so it counts too.
			late := unless(seen.arrived <= j.CollectedAt, ", after the audit began to read the journals")
			j.violate(notJournaled, slotName(lane, nonce), "the chain received %s at %s%s", seen.hash, clock(seen.arrived), late)
		} else if kind := c.attempts[i].Kind; seen.noop != (kind == noop) {
			j.violate(wrongKind, slotName(lane, nonce), "the journal calls %s a %s", seen.hash, kind)
		}
	}
}
