// Package agree decides when the answers of a chain's endpoints may be believed. It does no I/O and
// reads no clock.
//
// What cannot be undone needs the same answer from two endpoints. One is enough only when no other is
// expected to answer: there is none, or each has been silent for SilenceLimit, or has been proved wrong.
// Two that contradict each other decide nothing, until a third or the evidence shows which is wrong.
package agree

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// SilenceLimit is how long the others wait for an endpoint that gives no answer.
	SilenceLimit = 10 * time.Second
	// Probation is how long a wrong endpoint must go without new evidence against it.
	Probation = 5 * time.Second
	// DisputeLasts is how long a contradiction that nothing settled is remembered.
	DisputeLasts = 10 * time.Second
)

// Subject is a kind of question. An endpoint may answer one kind and be silent on another.
type Subject uint8

// The subjects. Silence on Heads is silence on all of them.
const (
	Heads Subject = iota
	State
	Blocks
	Finality
	// Subjects is how many there are.
	Subjects
)

func (s Subject) String() string {
	return [...]string{"recent head", "state", "blocks with their receipts", "final block"}[s]
}

// Reputation is what an endpoint's word is worth.
type Reputation uint8

// The reputations.
const (
	// Sound endpoints are waited for, however slow they are.
	Sound Reputation = iota
	// Silent endpoints are not waited for, but their answers count.
	Silent
	// Wrong endpoints' answers do not count.
	Wrong
)

// Record is what one endpoint has shown of itself. The zero value is sound.
type Record struct {
	// Forked means that its head and another endpoint's are on different forks just now.
	Forked   bool
	silences [Subjects]silence
	// evidence is why it is wrong, or empty.
	evidence     string
	probationEnd time.Time
	// disputed is the subject on which it last contradicted another.
	disputed   Subject
	disputeEnd time.Time
	// finals are blocks that it holds final, oldest report first, and final is the newest of them.
	finals []order.BlockRef
	final  order.BlockRef
}

// silence is for how long questions have gone unanswered, as of until.
type silence struct {
	owing  bool
	length time.Duration
	until  time.Time
}

// Heard notes an answer, or a request to ask less often.
func (r *Record) Heard(subject Subject, now time.Time) { r.silences[subject] = silence{until: now} }

// Missed notes a question that has got no usable answer. Time in which none was asked is not silence. No
// one miss makes an endpoint silent, since it may be this process that stood still.
func (r *Record) Missed(subject Subject, asked, now time.Time) {
	s := &r.silences[subject]
	if asked.Sub(s.until) > SilenceLimit {
		s.owing, s.length = false, 0
	}
	if s.owing || asked.Before(s.until) {
		asked = s.until
	}
	s.owing, s.length, s.until = true, s.length+min(now.Sub(asked), SilenceLimit/2), now
}

// Lapse forgets silences that no question has tested for long.
func (r *Record) Lapse(now time.Time) {
	for i := range r.silences {
		if s := &r.silences[i]; s.owing && now.Sub(s.until) > 2*SilenceLimit {
			*s = silence{until: now}
		}
	}
}

// Owes reports whether the last question on a subject went unanswered.
func (r *Record) Owes(subject Subject) bool { return r.silences[subject].owing }

// Refute notes proof that the endpoint is wrong. The evidence completes a sentence about it.
func (r *Record) Refute(evidence string, now time.Time) {
	r.evidence, r.probationEnd = evidence, now.Add(Probation)
	r.disputeEnd, r.finals, r.final = time.Time{}, nil, order.BlockRef{}
}

// Passed notes a test that the endpoint has passed. It mends one whose probation is over.
func (r *Record) Passed(now time.Time) {
	if !now.Before(r.probationEnd) {
		r.evidence = ""
	}
}

// Evidence returns why the endpoint is wrong, or "" if it is not.
func (r *Record) Evidence() string { return r.evidence }

// Wrong reports whether the endpoint's answers do not count.
func (r *Record) Wrong() bool { return r.evidence != "" }

// Reputation returns the endpoint's reputation on a subject.
func (r *Record) Reputation(subject Subject) Reputation {
	switch {
	case r.Wrong():
		return Wrong
	case r.silences[Heads].long(), r.silences[subject].long():
		return Silent
	}
	return Sound
}

func (s *silence) long() bool { return s.length >= SilenceLimit }

// Dispute notes that the endpoint contradicts another, and nothing shows which is wrong.
func (r *Record) Dispute(subject Subject, now time.Time) {
	r.disputed, r.disputeEnd = subject, now.Add(DisputeLasts)
}

// Disputed returns the subject of the endpoint's dispute, if it has one.
func (r *Record) Disputed(now time.Time) (Subject, bool) {
	return r.disputed, !r.Wrong() && now.Before(r.disputeEnd)
}

// Panel is the records of all a chain's endpoints.
type Panel []*Record

// Answered notes that r has shown a recent head. If all were silent, it may be this process that was cut
// off, so the others' silence starts afresh.
func (p Panel) Answered(r *Record, now time.Time) {
	if r.silences[Heads].long() && !slices.ContainsFunc(p, func(other *Record) bool { return !other.Owes(Heads) }) {
		for _, other := range p {
			other.silences = [Subjects]silence{}
		}
	}
	r.Heard(Heads, now)
}

// InDispute reports whether two endpoints that still count are on different forks, or have lately
// contradicted each other. One of them is wrong, so nothing may rest on one alone.
func (p Panel) InDispute(now time.Time) bool {
	parties := 0
	for _, r := range p {
		if _, disputed := r.Disputed(now); disputed || r.Forked && !r.Wrong() {
			parties++
		}
	}
	return parties >= 2
}

// Alone reports whether no endpoint but r is expected to answer on a subject.
func (p Panel) Alone(r *Record, subject Subject) bool {
	for _, other := range p {
		if other != r && other.Reputation(subject) == Sound {
			return false
		}
	}
	return true
}
