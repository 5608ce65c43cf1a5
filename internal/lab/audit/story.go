package audit

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// story is all that the record holds on one key.
type story struct {
	key   string
	meant int64
	// replies holds the submits, cancels, reads and journal slots, by their starts.
	replies []*entry
	events  []*entry
	slots   []*entry

	// last is the order as it was last shown, or nil if it never was.
	last *view
	// spec is what last shows, as its client sent it, first at sentAt. It is nil for a key that was
	// cancelled in advance or that nobody sent.
	spec   *spec
	sentAt int64
	// mayBeFrom7 means that the key was first sent before the cluster was surely at version 8.
	mayBeFrom7 bool
	// endedBy is a time by which the order had ended.
	endedBy int64
	chain   *chainFacts
	// sightings is what the chain saw of the slot's journaled attempts.
	sightings []sighting
	// effects counts those of its call, in any try.
	effects int

	// earlier holds its earlier tries.
	earlier []*story
	// whole is set in the story of an earlier try, and is its order's.
	whole *story
	// kin holds all the orders of its tag.
	kin []*story
	// prerequisite is the order that spec.After names, or nil if the cluster never showed that key.
	prerequisite *story
	// lost is the key's story in a history that the stores have lost, if they have.
	lost *story
}

func (s *story) signed() bool { return s.last != nil && len(s.last.Attempts) > 0 }

// inLane reports whether the order has a slot in a lane that the audit knows.
func (s *story) inLane() bool {
	return s.signed() && s.chain != nil && s.chain.lanes[s.last.Signer] != nil
}

func (j *judge) checkShard(from *shard) error {
	stories := map[string]*story{}
	err := from.visit(func(e *entry) {
		s := stories[e.Key]
		if s == nil {
			s = &story{key: e.Key}
			stories[e.Key] = s
		}
		s.add(e)
	})
	if j.Loss.At != 0 {
		j.checkLostHistory(stories)
	}
	j.checkStories(stories)
	return err
}

func (j *judge) checkStories(stories map[string]*story) {
	tags, kin := map[string][]*story{}, map[string][]*story{}
	for _, key := range slices.Sorted(maps.Keys(stories)) {
		s := stories[key]
		j.piece(s)
		if tag := tagOf(key); tag != "" {
			kin[tag] = append(kin[tag], s)
		}
		for _, try := range s.allTries() {
			if try.spec != nil && (try.spec.Exclusive || try.spec.OCO != "") {
				tags[tagOf(key)] = append(tags[tagOf(key)], try)
			}
		}
	}
	for _, s := range stories {
		s.kin = kin[tagOf(s.key)]
		s.findPrerequisite(stories)
		j.checkKey(s, tags[tagOf(s.key)])
	}
	for _, tag := range tags {
		j.checkTag(tag)
	}
}

func (s *story) add(e *entry) {
	switch e.Kind {
	case intended:
		s.meant = cmp.Or(s.meant, e.Start)
	case streamed:
		s.events = append(s.events, e)
	case journaled:
		if s.slots = append(s.slots, e); !e.View.Void {
			s.replies = append(s.replies, e)
		}
	default:
		s.replies = append(s.replies, e)
	}
}

// piece works out what became of a key, before anything is judged.
func (j *judge) piece(s *story) {
	slices.SortStableFunc(s.replies, func(a, b *entry) int { return cmp.Compare(a.Start, b.Start) })
	s.endedBy, s.mayBeFrom7 = never, len(s.replies) > 0 && s.replies[0].Start < j.upgradedAt
	for _, e := range slices.Concat(s.replies, s.events) {
		if e.View == nil {
			continue
		}
		if e.Kind != streamed && (s.last == nil || !s.last.State.ended() && !j.isOlder(e.View, s.last) || e.View.State.ended()) {
			s.last = e.View
		}
		if at := e.View.ChangedAt; e.View.State.ended() {
			s.endedBy = min(s.endedBy, e.End+int64(j.Setup.ClockError), cmp.Or(at, e.End)+j.slack(at))
		}
	}
	keyHash := perps.KeyHash(s.key)
	for _, chain := range j.chains {
		s.effects += chain.countEffects(keyHash)
	}
	if s.last == nil {
		return
	}
	s.chain, s.spec = j.chains[s.last.ChainID], s.last.TopUp
	for _, e := range s.replies {
		if e.Spec != nil && !e.refused() && e.Spec.fingerprint() == s.last.Content {
			s.spec, s.sentAt = e.Spec, e.Start
			break
		}
	}
	j.pieceTries(s)
	if s.inLane() {
		s.findSightings()
	}
}

// precedes reports whether a view's tries show that it is older than another.
func (v *view) precedes(other *view) bool {
	if other.wasCarried() {
		return v.triesBegun() < min(other.triesBegun(), listedSkips)
	}
	return len(v.Tries) < len(other.Tries)
}

func (s *story) findSightings() {
	for _, seen := range s.chain.lanes[s.last.Signer].sent[s.last.Nonce] {
		if slices.ContainsFunc(s.last.Attempts, func(a attempt) bool { return a.Hash == seen.hash }) {
			s.sightings = append(s.sightings, seen)
		}
	}
}

func (j *judge) checkKey(s *story, tag []*story) {
	j.Events += len(s.events)
	if s.effects > 1 {
		j.violate(doubleEffect, s.key, "it took effect %d times", s.effects)
	}
	if j.claimSlots(s); j.isProbe(s) || s.isCarrier() && len(s.events) == 0 {
		return
	}
	j.noteDeadlines(s)
	j.noteCarriage(s)
	facts, asked := j.tally(s)
	if !asked && s.meant == 0 && j.Setup.Used {
		return
	}
	j.checkViews(s)
	j.checkRetriesShown(s)
	if s.last != nil && s.last.FeeIncomplete && j.Loss.At == 0 && !j.Setup.Used && !j.metRecovery(s) {
		j.violate(wrongShares, s.key, "it says that its fee may be incomplete, and no history was lost")
	}
	if s.last != nil && s.last.TopUp != nil {
		j.checkTopUp(s)
	} else {
		j.checkHistory(s)
	}
	j.checkOutlasted(s)
	j.checkLogs(s)
	j.checkTold(s)
	if j.Followed {
		j.checkEvents(s)
	}
	facts.Verdict = j.checkOutcome(s, &facts, tag)
	if facts.Meant == 0 {
		return
	}
	if j.Verdicts[facts.Verdict]++; s.last != nil && s.last.State == failed {
		facts.Reason = s.last.Reason
		j.Reasons[facts.Reason]++
	}
	if s.last != nil {
		facts.Ended = s.last.ChangedAt
	}
	j.Orders = append(j.Orders, facts)
}

// tally counts a key's requests, and reports whether any of them could have saved it.
func (j *judge) tally(s *story) (facts Order, asked bool) {
	facts = Order{Key: s.key, Meant: s.meant}
	for _, e := range s.replies {
		if e.Kind != journaled {
			j.Requests++
		}
		if e.Code == unreadable {
			j.violate(badReply, s.key, "a reply with status %d does not show the order", e.Status)
		}
		if e.Kind != submitted && e.Kind != cancelled {
			continue
		}
		if asked = true; e.unknown() {
			j.Unanswered++
		}
		if e.Spec != nil {
			facts.Meant = cmp.Or(facts.Meant, e.Start)
			facts.ChainID, facts.Exclusive, facts.Triggered = e.Spec.ChainID, e.Spec.Exclusive, e.Spec.Trigger != nil
			facts.NotBefore, facts.ExpiresAt = e.Spec.NotBefore, e.Spec.ExpiresAt
		}
		if e.Kind == submitted && succeeded(e.Status) && (facts.Accepted == 0 || e.End < facts.Accepted) {
			facts.Accepted = e.End
		}
	}
	return facts, asked
}

// vanished reports whether the last answer about an order that was once shown is that there is none.
func (s *story) vanished() bool {
	for _, e := range slices.Backward(s.replies) {
		if e.View != nil {
			return false
		}
		if e.Kind == fetched && e.Status == http.StatusNotFound {
			return !slices.ContainsFunc(s.replies, func(other *entry) bool { return other.View != nil && other.End >= e.Start })
		}
	}
	return false
}

// checkViews checks that no reply takes back what another said: an end, a slot or an attempt.
func (j *judge) checkViews(s *story) {
	for _, e := range s.replies {
		v := e.View
		if v == nil {
			continue
		}
		if v.State.ended() && (v.State != s.last.State || v.Reason != s.last.Reason || v.TxHash != s.last.TxHash) {
			j.violate(endChanged, s.key, "it was %s %s with %s, and then %s %s with %s",
				v.State, v.Reason, v.TxHash, s.last.State, s.last.Reason, s.last.TxHash)
		}
		if s.last.wasCarried() {
			j.checkSeatViews(s, e)
			continue
		}
		for i := range v.Tries {
			j.checkTryView(s, e, i, &v.Tries[i])
		}
		if len(v.Attempts) > 0 {
			j.checkTryView(s, e, len(v.Tries), v)
		}
	}
}

// checkTryView holds what a reply showed of one try, by its number from 0, against what was last shown of it.
func (j *judge) checkTryView(s *story, e *entry, number int, v *view) {
	last := s.last
	if number < len(s.last.Tries) {
		last = &s.last.Tries[number]
	}
	if number > len(s.last.Tries) || v.Signer != last.Signer || v.Nonce != last.Nonce {
		j.violate(secondSlot, s.key, "its try %d had nonce %d of %s, and then %d of %s", number+1, v.Nonce, v.Signer, last.Nonce, last.Signer)
	} else if len(v.Attempts) > len(last.Attempts) && last.State.ended() || !samePrefix(v.Attempts, last.Attempts) || !slices.Equal(v.Appended, last.Appended) {
		j.violate(journalChanged, s.key, "the attempts shown at %s are not among its last ones", clock(e.End))
	}
}

func samePrefix(a, b []attempt) bool {
	n := min(len(a), len(b))
	return slices.Equal(a[:n], b[:n])
}
