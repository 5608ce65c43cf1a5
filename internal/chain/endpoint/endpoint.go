// Package endpoint judges a chain's RPC endpoints, and decides whom to ask, how long to wait, and what to
// believe. It does no I/O, reads no clock and takes no lock. Package ethrpc carries its requests.
//
// What cannot be undone needs a quorum: two endpoints that give the same answer, unless the chain has only one.
// It makes no difference why the second is lacking. Only a missing answer is silence, and two answers that
// differ are a dispute, which decides nothing until a third endpoint settles it.
//
// With min_endpoints = 1 the operator prefers one opinion to a wait. What fires a trigger or passes a check
// then needs two answers unless every other endpoint is Late, and the rest unless every other is Silent or Wrong.
package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

const (
	// grace is how much later than usual an answer or a head may be.
	grace = 200 * time.Millisecond
	// near is a difference in speed that is not worth acting on.
	near = 50 * time.Millisecond
	// unknownTime stands in for the usual time of an endpoint that has never answered.
	unknownTime = 2 * time.Second
	// probation is how long a wrong endpoint must go without new evidence against it.
	probation = 5 * time.Second
	// disputeLasts is how long a contradiction that nothing settled is remembered.
	disputeLasts = 10 * time.Second
	// proofLasts is how long a missed question shows that an endpoint is still silent.
	proofLasts = time.Second
)

// State is what an endpoint's word is worth, and who waits for it.
type State uint8

// The states, from best to worst.
const (
	// Sound endpoints are waited for, however slow they usually are.
	Sound State = iota
	// Late endpoints have failed a request, or been later than usual. They are waited for if a quorum needs
	// them. An answer in their usual time, which they may have to teach anew, makes them Sound.
	Late
	// Silent endpoints have given nothing usable for chain.SilenceLimit. No request waits for them, but their answers count.
	Silent
	// Wrong endpoints have evidence against them. Their answers do not count.
	Wrong
)

// Subject is a kind of question. An endpoint may answer one kind and fail at another.
type Subject uint8

// The subjects. Failing at Heads is failing at all of them.
const (
	Heads Subject = iota
	Queries
	Blocks
	Finality
	subjects
)

func (s Subject) String() string {
	return [...]string{"recent head", "state", "blocks with their receipts", "final block"}[s]
}

// Endpoint is all that is known of one endpoint.
type Endpoint struct {
	// Place is its index in the configured list, by which it is named: its URL may hold a key.
	Place  int
	Budget Budget

	records [subjects]record
	// unheard is for how long triggers and checks have lacked a quorum and its answer. Its canaries may pass all the same.
	unheard silence
	lacks
	view
	watch
	finals
	sends
	// homedAt is when it last had its turn at a backlog's sends.
	homedAt time.Time
	// overtaken means that a hedge has beaten it since its last answer, so it is the last choice to lead.
	overtaken bool
	tip       suggestion
	// isRefusing means that it is a relay, and has surely taken nothing since it last refused a transaction in unknown words.
	isRefusing bool

	// evidence is why it is wrong, or empty.
	evidence     string
	probationEnd time.Time
	// disputed is the subject on which it last contradicted another.
	disputed   Subject
	disputeEnd time.Time
	// passed are the formats in which it has passed a Test.
	passed []uint64
}

// record is how an endpoint has been answering on one subject.
type record struct {
	times times
	late  bool
	silence
	// missedBlock is the block of the last question that counted as silence. provedAt is when a new question last did.
	missedBlock uint64
	provedAt    time.Time
	// sampling is set while it has a request that nobody waits for. The last began at sampled.
	sampling bool
	sampled  time.Time
}

// State returns the endpoint's state on a subject.
func (e *Endpoint) State(subject Subject, now time.Time) State {
	switch r := &e.records[subject]; {
	case e.wrong():
		return Wrong
	case r.long(), e.records[Heads].long():
		return Silent
	case r.late, e.records[Heads].late, !e.headDue.IsZero() && !now.Before(e.headDue):
		return Late
	}
	return Sound
}

// absent reports whether the endpoint's answer is not to be expected. Exams keep testing a silence on
// other subjects. Nothing tests one on Blocks but a request for them, so there it must have just missed a new one.
func (e *Endpoint) absent(subject Subject, now time.Time) bool {
	state := e.State(subject, now)
	untested := subject == Blocks && !e.records[Heads].long() && now.Sub(e.records[Blocks].provedAt) > proofLasts
	return state == Wrong || state == Silent && !untested
}

// usual returns how long the endpoint may be expected to take. Polls show a change first if it has few requests.
func (e *Endpoint) usual(subject Subject) time.Duration {
	if e.records[Heads].times.none() {
		return unknownTime
	}
	return max(e.records[subject].times.high(), e.roundTrip())
}

// roundTrip returns the least time that the endpoint has lately taken over a poll.
func (e *Endpoint) roundTrip() time.Duration { return e.records[Heads].times.steady() }

// pace returns the least time that the endpoint has lately taken on a subject.
func (e *Endpoint) pace(subject Subject) time.Duration {
	if e.records[subject].times.none() {
		return e.roundTrip()
	}
	return e.records[subject].times.steady()
}

// Refute notes proof that the endpoint is wrong. The evidence completes a sentence about it.
func (e *Endpoint) Refute(evidence string, now time.Time) {
	e.evidence, e.probationEnd = evidence, now.Add(probation)
	e.disputeEnd, e.finals = time.Time{}, finals{}
}

func (e *Endpoint) wrong() bool { return e.evidence != "" }

// dispute notes that the endpoint contradicts another, and nothing shows which is wrong.
func (e *Endpoint) dispute(subject Subject, now time.Time) {
	e.disputed, e.disputeEnd = subject, now.Add(disputeLasts)
}

func (e *Endpoint) disputing(now time.Time) bool { return !e.wrong() && now.Before(e.disputeEnd) }

// Test is whether an answer is consistent with itself, as a header is with its hash. The zero Test was not made.
type Test struct {
	// Format identifies the test and the fields of the block's header, which a hard fork changes.
	Format uint64
	Passed bool
}

// fails reports whether a test speaks against the endpoint. Some chains never pass it, and a hard fork can
// end its passing, so it counts only if this endpoint has passed it in the same format.
func (e *Endpoint) fails(t Test) bool {
	const remembered = 8
	known := slices.Contains(e.passed, t.Format)
	if t.Passed && !known {
		e.passed = append(e.passed[max(len(e.passed)+1-remembered, 0):], t.Format)
	}
	return known && !t.Passed
}

// silence is for how long questions have gone unanswered, as of until.
type silence struct {
	owing  bool
	length time.Duration
	until  time.Time
	// heardAt is when the last silence ended.
	heardAt time.Time
}

func (s *silence) heard(now time.Time) { *s = silence{until: now, heardAt: now} }

// missed notes a question that has got no usable answer. Time in which none was asked is not silence. No
// one miss makes an endpoint silent, since it may be this process that stood still.
func (s *silence) missed(asked, now time.Time) {
	if asked.Before(s.heardAt) {
		return // The question was lost, and others have been answered since.
	}
	if asked.Sub(s.until) > chain.SilenceLimit {
		s.owing, s.length = false, 0
	}
	if s.owing || asked.Before(s.until) {
		asked = s.until
	}
	s.owing, s.length, s.until = true, s.length+min(now.Sub(asked), chain.SilenceLimit/2), now
}

// excuse takes off a time in which no endpoint was heard. After a long one, the silence starts afresh.
func (s *silence) excuse(outage silence, now time.Time) {
	if s.length -= outage.length; s.length <= 0 || outage.long() {
		s.heard(now)
	}
}

// lapse forgets a silence that no question has tested for long.
func (s *silence) lapse(now time.Time) {
	if s.owing && now.Sub(s.until) > 2*chain.SilenceLimit {
		s.heard(now)
	}
}

func (s *silence) long() bool { return s.length >= chain.SilenceLimit }
