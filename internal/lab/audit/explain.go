package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

var kindNames = [...]string{intended: "meant", submitted: "submit", cancelled: "cancel", fetched: "read", streamed: "event", journaled: "journal"}

func (e *entry) String() string {
	text := kindNames[e.Kind]
	if e.Spec != nil {
		text += fmt.Sprintf(" revision %d content %04x", e.Spec.Revision, uint16(e.Spec.fingerprint()))
	}
	text += fmt.Sprintf(", answered at %s: %d %s", clock(e.End), e.Status, e.Code)
	if v := e.View; v != nil {
		text += fmt.Sprintf(" %s %s revision %d content %04x", v.State, v.Reason, v.Revision, uint16(v.Content))
	}
	return strings.Join(strings.Fields(text), " ")
}

type happening struct {
	at   int64
	text string
}

type timeline []happening

func (t *timeline) note(at int64, format string, args ...any) {
	if at != never && at != 0 {
		*t = append(*t, happening{at, fmt.Sprintf(format, args...)})
	}
}

// Explain returns a timeline of one key: its requests, events and attempts, what the chain did with
// them, and the faults meanwhile.
func Explain(r *Record, key string) (string, error) {
	e, err := gather(r.snapshot())
	if err != nil {
		return "", err
	}
	s := &story{key: key}
	err = r.shardOf(key).visit(func(e *entry) {
		if e.Key == key {
			s.add(e)
		}
	})
	if err != nil || len(s.replies) == 0 {
		return "", cmp.Or(err, fmt.Errorf("the record holds no request for the key %q", key))
	}
	e.newJudge().piece(s)

	var t timeline
	for _, reply := range s.replies {
		t.note(reply.Start, "%s", reply)
	}
	for _, event := range s.events {
		t.note(event.View.ChangedAt, "event: %s %s", event.View.State, event.View.Reason)
	}
	if s.spec != nil {
		t.note(s.spec.NotBefore, "not_before")
		t.note(s.spec.ExpiresAt, "expires_at")
	}
	for _, try := range s.allTries() {
		if try.inLane() {
			t.noteSlot(try)
		}
	}
	for _, f := range e.Faults {
		if f.End.UnixNano() >= s.replies[0].Start && f.Start.UnixNano() <= s.endedBy {
			t.note(f.Start.UnixNano(), "  fault, until %s: %s", clock(f.End.UnixNano()), f.Name)
		}
	}
	slices.SortStableFunc(t, func(a, b happening) int { return cmp.Compare(a.at, b.at) })
	var b strings.Builder
	for _, h := range t {
		fmt.Fprintln(&b, clock(h.at), h.text)
	}
	return b.String(), nil
}

func (t *timeline) noteSlot(s *story) {
	v := s.last
	for _, a := range v.Attempts {
		t.note(a.SignedAt, "journaled %s %.4x at %s, epoch %d, checked at block %d",
			a.Kind, a.Hash[:], v.slot(), a.Epoch, a.CheckedNumber)
	}
	for _, seen := range s.chain.lanes[v.Signer].sent[v.Nonce] {
		t.note(seen.arrived, "chain: first received %.4x; refused or lost %d times", seen.hash[:], seen.rejections)
		t.note(seen.includable, "chain: %.4x is includable", seen.hash[:])
	}
	if v.Nonce > 0 {
		if b, used := s.chain.usedIn(v.Signer, v.Nonce-1); used {
			t.note(b.made, "chain: block %d used the nonce before", b.number)
		}
	}
	if b, used := s.chain.usedIn(v.Signer, v.Nonce); used {
		r, _ := s.chain.receipt(v.Signer, v.Nonce)
		t.note(b.made, "chain: block %d used the nonce for %.4x; succeeded: %t", b.number, r.hash[:], r.succeeded)
		t.note(b.final, "chain: block %d is final", b.number)
	}
}
