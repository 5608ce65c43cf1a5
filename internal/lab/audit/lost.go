package audit

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
)

// Stores that go back in time give each key two histories, and the audit judges both. The lost one ends at the loss, with its orders as they stood.
// In the one that goes on, a request whose answer may have been lost counts as unanswered.

// Loss says when the stores went back in time.
type Loss struct {
	// Kept is a time whose commits all outlasted it, or zero if none is known.
	Kept int64 `json:"kept"`
	// At is after the last store of the lost history stopped, and before any started again.
	At int64 `json:"at"`
}

// NoteLoss notes that the stores have gone back in time. A record can hold one such loss, and needs NoteRecovery after it.
func (r *Record) NoteLoss(kept, at time.Time) {
	r.update(func(n *run) { n.Loss = Loss{nanos(kept), nanos(at)} })
}

// mayBeLost reports whether a transaction that first reached a chain at a time may be of a lost history. Executors go on sending those for a while.
func (e *evidence) mayBeLost(arrived int64) bool {
	return e.Loss.Kept <= arrived && arrived < e.Setup.RecoveredAt
}

// inRecovery reports whether a span touches the time from a loss to the end of its recovery.
func (e *evidence) inRecovery(from, until int64) bool {
	return e.Loss.At <= until && from < e.Setup.RecoveredAt
}

// metRecovery reports whether a try was open during a recovery.
func (e *evidence) metRecovery(try *story) bool {
	signed := try.last.Attempts[0].SignedAt
	return e.inRecovery(signed-e.slack(signed), try.endedBy)
}

func (e *entry) unanswered() *entry {
	return &entry{Kind: e.Kind, Key: e.Key, Start: e.Start, End: e.End, Spec: e.Spec}
}

// part takes a key's lost history out of its story, and returns it.
func (l Loss) part(s *story) *story {
	lost := &story{key: s.key}
	for i, e := range s.replies {
		if e.Start >= l.At {
			continue
		}
		if e.End > l.Kept && !e.refused() {
			s.replies[i] = e.unanswered()
		}
		if e.End > l.At { // Either history may have answered.
			e = e.unanswered()
		}
		lost.replies = append(lost.replies, e)
	}
	s.slots = slices.DeleteFunc(s.slots, func(e *entry) bool {
		if e.Start < l.At {
			lost.slots = append(lost.slots, e)
		}
		return e.Start < l.At
	})
	return lost
}

// checkLostHistory parts that from some stories, and judges it by every rule but those for a run's end: its journals and its open orders.
func (j *judge) checkLostHistory(stories map[string]*story) {
	past, lost := j.newJudge(), map[string]*story{}
	past.ofLostHistory, past.tickets = true, j.tickets
	for key, s := range stories {
		s.lost = j.Loss.part(s)
		lost[key] = s.lost
	}
	past.checkStories(lost)
	past.Orders, past.Verdicts, past.Reasons, past.Requests, past.Unanswered = nil, nil, nil, 0, 0 // Each key counts once.
	j.merge(past.Report)
}

// isOlder is precedes, which in a lost history also goes by attempts. No last read follows all of that one's requests.
func (j *judge) isOlder(v, other *view) bool {
	return v.precedes(other) || j.ofLostHistory && len(v.Tries) == len(other.Tries) && len(v.Attempts) < len(other.Attempts)
}

// takenByLost reports whether a transaction of a lost history has used a signed order's nonce, and whether that is a no-op.
func (e *evidence) takenByLost(s *story) (taken, byNoop bool) {
	r, mined := s.chain.receipt(s.last.Signer, s.last.Nonce)
	for _, seen := range s.chain.lanes[s.last.Signer].sent[s.last.Nonce] {
		if mined && seen.hash == r.hash && e.mayBeLost(seen.arrived) {
			return true, seen.noop
		}
	}
	return false, false
}

// checkOutlasted checks that a recovery and a client's replay have brought back what the lost history had said of a key.
func (j *judge) checkOutlasted(s *story) {
	if s.lost == nil || s.lost.last == nil || j.isProbe(s.lost) || s.lost.isCarrier() {
		return
	}
	switch was := s.lost.last; {
	case s.last == nil:
		j.violate(lostOrder, s.key, "it was %s before the stores went back, and has been unknown since", was.State)
	case was.State.ended() && was.State != s.last.State, was.State == confirmed && was.TxHash != s.last.TxHash:
		j.violate(endChanged, s.key, "it was %s with %s before the stores went back, and is %s with %s", was.State, was.TxHash, s.last.State, s.last.TxHash)
	}
}

// isAdopted reports whether an order shows that it has ended by a transaction which is none of its attempts.
func (s *story) isAdopted() bool {
	own := slices.ContainsFunc(s.last.Attempts, func(a attempt) bool { return a.Hash == s.last.TxHash })
	ran := s.last.State == confirmed || s.last.Reason == "reverted"
	return s.lost != nil && ran && !own
}

// checkAdopted checks that a lost transaction made the order's call in a final block, with the outcome that the order shows.
func (j *judge) checkAdopted(s *story) Verdict {
	r, seen, found := s.chain.find(s.last.TxHash)
	succeeded, made := s.madeIn(r, seen)
	switch {
	case !found || !j.mayBeLost(seen.arrived):
		j.violate(falseConfirm, s.key, "it has adopted %s, which is no lost transaction in a canonical block", s.last.TxHash)
	case !made || succeeded != (s.last.State == confirmed) || s.last.Block != s.chain.blocks[r.at].number:
		j.violate(falseConfirm, s.key, "it is %s by %s in block %d, which the chain does not bear out", s.last.State, s.last.TxHash, s.last.Block)
	case !succeeded && s.effects > 0:
		j.violate(falseFailure, s.key, "it has adopted a revert, and its call succeeded")
	case s.chain.blocks[r.at].final > s.endedBy:
		j.violate(endedEarly, s.key, "it had adopted %s by %s, which became final at %s", s.last.TxHash, clock(s.endedBy), clock(s.chain.blocks[r.at].final))
	case succeeded:
		return Confirmed
	default:
		return RightlyFailed
	}
	return Lost
}

// madeIn reports whether a mined transaction holds an order's call, alone or in a carrier, and whether that succeeded.
func (s *story) madeIn(r receipt, seen sighting) (succeeded, made bool) {
	if seen.carrier == nil {
		return r.succeeded, seen.call == s.call()
	}
	for place, m := range seen.carrier.Members[:min(len(seen.carrier.Members), len(r.records))] {
		if identify(m.Call.To, m.Call.Value, m.Call.Data) == s.call() {
			return r.records[place].Outcome == carried.Succeeded, true
		}
	}
	return false, false
}

// find returns a canonical transaction of one of the lanes.
func (f *chainFacts) find(hash common.Hash) (receipt, sighting, bool) {
	for _, lane := range f.lanes {
		for nonce, r := range lane.mined {
			if r.hash != hash || !f.canonical(r.at) {
				continue
			}
			if i := slices.IndexFunc(lane.sent[nonce], func(seen sighting) bool { return seen.hash == hash }); i >= 0 {
				return r, lane.sent[nonce][i], true
			}
		}
	}
	return receipt{}, sighting{}, false
}
