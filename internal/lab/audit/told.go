package audit

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

func toldOf(shown *client.Story) *told {
	if shown == nil {
		return nil
	}
	t := &told{DueAt: nanos(shown.DueAt), IncludedAt: nanos(shown.IncludedAt), FiredBlock: shown.FiredBlock, Revised: shown.FiredRevision != nil}
	if shown.FiredValue != "" {
		t.Fired, t.FiredValue = true, wordOf(shown.FiredValue)
	}
	for _, wait := range shown.Waits {
		t.Waited += wait.MS * int64(time.Millisecond)
	}
	return t
}

// checkTold holds the story that an ended order tells against its chain. An endpoint's fault may have misled it.
func (j *judge) checkTold(s *story) {
	if s.last == nil || s.last.Told == nil || !s.last.State.ended() || s.spec == nil || s.chain == nil {
		return
	}
	t, chain := s.last.Told, s.chain
	if t.Fired && !t.Revised && len(s.spec.Trigger) > 0 {
		j.checkFiring(s, t)
	}
	if t.IncludedAt == 0 {
		return
	}
	if t.DueAt+t.Waited != t.IncludedAt {
		j.violate(untrueStory, s.key, "its waits add up to %s, and it took %s", between(0, t.Waited), between(t.DueAt, t.IncludedAt))
	}
	mined, found := chain.receipt(s.last.Signer, s.last.Nonce)
	if !found || len(s.last.Tries) > 0 || len(s.last.Attempts) == 0 {
		return
	}
	b, second := &chain.blocks[mined.at], int64(time.Second)
	stamped, slack := cmp.Or(int64(b.timestamp), b.made/second)*second, j.slack(b.made)
	// A block that is dated before its transaction is timed by when it was seen. A reorg may have been seen late.
	mayBeLate := stamped+second < s.last.Attempts[0].SignedAt || len(chain.lanes[s.last.Signer].undone[s.last.Nonce]) > 0
	tooEarly, tooLate := t.IncludedAt < min(b.made, stamped)-slack-int64(time.Millisecond), t.IncludedAt > stamped+second+slack && !mayBeLate
	if (tooEarly || tooLate) && !j.mayHaveMisled(chain.ID, min(b.made, t.IncludedAt), max(b.made, t.IncludedAt)) {
		j.violate(untrueStory, s.key, "it says that it was included at %s, and block %d was made at %s", clock(t.IncludedAt), b.number, clock(b.made))
	}
}

// mayHaveMisled reports whether an endpoint or a store's clock was at fault between two times, or so shortly before that another fault
// can have held up its word.
func (j *judge) mayHaveMisled(chainID uint64, from, until int64) bool {
	return j.faultBetween(chainID, from, until) && slices.ContainsFunc(j.Faults, func(f Fault) bool {
		return (f.Lags || f.Misdates) && f.strikes(chainID) && f.Start.UnixNano() <= until && f.End.Add(GapLimit).UnixNano() > from
	})
}

func (j *judge) checkFiring(s *story, t *told) {
	trigger, chain := &s.spec.Trigger[0], s.chain
	if !satisfies(trigger.Op, compareWords(t.FiredValue, trigger.Value, trigger.Signed)) {
		j.violate(untrueStory, s.key, "it says that it fired on %s, which does not meet its trigger", t.FiredValue)
		return
	}
	if j.mayHaveMisled(chain.ID, t.DueAt-int64(chain.MaxHeadAge), t.DueAt) {
		return
	}
	gave := func(at place) bool {
		got, runs := s.valueOf(trigger, at)
		return chain.blocks[at].made <= t.DueAt+j.slack(t.DueAt) && (runs != isTrue || trigger.Append != feed{} || got == t.FiredValue)
	}
	if t.FiredBlock < uint64(len(chain.path)) && gave(chain.path[t.FiredBlock]) {
		return
	}
	for at := range slices.Backward(chain.blocks) { // It may have been an orphan.
		if chain.blocks[at].number == t.FiredBlock && gave(place(at)) {
			return
		}
	}
	j.violate(untrueStory, s.key, "it says that it fired on %s in block %d at %s, and no such block had been made", t.FiredValue, t.FiredBlock, clock(t.DueAt))
}
