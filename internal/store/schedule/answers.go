package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A watch's run goes only on a fresh answer of its resolver. In a long queue an early one would be stale by the run's turn, so it is
// asked for when that turn is near. Meanwhile the run sleeps, and holds up nobody. See journal/watches-in-a-cascade.md.

const (
	// A turn is near once fewer orders are ahead than leastLookahead, and those that have left the queue in about one part in lookaheadShare of max_head_age.
	leastLookahead, lookaheadShare = 300, 4
	// answerRetry is how long a run sleeps once it has been asked about, and unarmedRetry the same for one that its last answer did not arm.
	answerRetry, unarmedRetry = time.Second, 5 * time.Second
)

// Answers is what the leader knows of its watches' resolvers.
type Answers interface {
	Standing(*order.Order) (watch string, _ Standing)
	// Ask asks for the answer that a run lacks.
	Ask(*order.Order)
}

// Standing is what its subject's last answer makes of a run.
type Standing uint8

// The standings.
const (
	// Cleared may go, as may any order that is no run.
	Cleared Standing = iota
	// Stale is on the terms of an answer that is too old.
	Stale
	// Unarmed is not on the last answer's terms.
	Unarmed
)

// unanswered holds a chain's armed runs until they have an answer for their turn.
type unanswered struct {
	// lines has one for each watch, so that a slow resolver delays only its own.
	lines []*answerLine
	// passed counts the chain's orders that have left the queue, and the runs that an answer has set aside. It has faded until fadedAt.
	passed  float64
	fadedAt time.Duration
}

type answerLine struct {
	watch string
	// unasked are its sleepers whose turns are far, and asked counts the others.
	unasked [order.Priorities]*btree.BTreeG[*Ticket]
	asked   int
}

func (u *unanswered) lineOf(watch string) *answerLine {
	i := slices.IndexFunc(u.lines, func(l *answerLine) bool { return l.watch == watch })
	if i < 0 {
		i, u.lines = len(u.lines), append(u.lines, &answerLine{watch: watch})
		for _, p := range serviceOrder {
			u.lines[i].unasked[p] = ledger.NewTree((*Ticket).older)
		}
	}
	return u.lines[i]
}

// noteGone takes an order whose ticket has gone. A revision that stays queued has made way for nobody.
func (u *unanswered) noteGone(o *order.Order) {
	if o.State != order.Queued {
		u.passed++
	}
}

// leave takes a ticket whose sleep ends. l may be nil.
func (l *answerLine) leave(t *Ticket) {
	if t.isUnasked() {
		l.unasked[t.priority()].Delete(t)
	} else if l != nil {
		l.asked--
	}
}

// next returns the unasked ticket whose turn comes first, or nil.
func (l *answerLine) next() *Ticket {
	for _, p := range serviceOrder {
		if t, some := l.unasked[p].Min(); some {
			return t
		}
	}
	return nil
}

// isUnasked reports whether a ticket sleeps only because its turn is far.
func (t *Ticket) isUnasked() bool { return t.nap.answerLine != nil && t.nap.reason == wire.ForRoom }

// inLine counts the tickets of a priority that wait for their turn.
func (c *Chain) inLine(p order.Priority) int {
	count := c.lines[p].ready
	for _, l := range c.unanswered.lines {
		count += l.unasked[p].Len()
	}
	return count
}

// readyAhead returns about how many ready tickets would go before a sleeper.
func (t *Ticket) readyAhead() int {
	ahead := rankIn(t.line().turns, place{turn: t.turn})
	for _, p := range serviceOrder[:slices.Index(serviceOrder[:], t.priority())] {
		ahead += t.chain.lines[p].ready
	}
	return ahead
}

// AwaitAnswers makes a watch's runs sleep while they lack one. They do not keep their tags' turns meanwhile.
func (s *Scheduler) AwaitAnswers(answers Answers) { s.answers = answers }

// RunQueued takes a run that has just joined the queue. Even a fresh answer may not last until its turn.
func (s *Scheduler) RunQueued(id order.ID, now Clock) {
	if t := s.tickets[id]; t != nil && t.state == ready {
		if s.now = now; !s.sleepsSuspended(t) {
			watch, standing := s.answers.Standing(t.order)
			s.awaitAnswer(t, watch, standing)
		}
	}
}

// ChecksSameTrade reports whether a lane is checking an order just now, and other terms would neither forbid nor change what it may sign.
// Under one intent, another call is the same trade.
func (s *Scheduler) ChecksSameTrade(id order.ID, terms *order.Spec, sameIntent bool) bool {
	t := s.tickets[id]
	if t == nil || t.state != inHand {
		return false
	}
	old := t.order.Spec
	lastsAsLong := terms.ExpiresAt == 0 || old.ExpiresAt != 0 && terms.ExpiresAt >= old.ExpiresAt
	sameCall := terms.Call.Equal(old.Call) && terms.GasLimit == old.GasLimit && terms.MaxFee == old.MaxFee && slices.Equal(slices.Collect(terms.Feeds()), slices.Collect(old.Feeds()))
	return sameConditions(old, terms) && terms.NotBefore <= old.NotBefore && lastsAsLong && (sameIntent || sameCall)
}

// sleepsForAnswer reports whether it has put a ticket to sleep for that.
func (s *Scheduler) sleepsForAnswer(t *Ticket) bool {
	if !order.IsRunKey(t.order.Spec.Key) {
		return false
	}
	watch, standing := s.answers.Standing(t.order)
	if standing != Cleared {
		s.awaitAnswer(t, watch, standing)
	}
	return standing != Cleared
}

func (s *Scheduler) awaitAnswer(t *Ticket, watch string, standing Standing) {
	if standing == Unarmed {
		s.answers.Ask(t.order)
		s.sleep(t, nap{reason: wire.ForAnswer, until: s.now.Monotonic + unarmedRetry})
		return
	}
	line := t.chain.unanswered.lineOf(watch)
	s.sleep(t, nap{reason: wire.ForRoom, until: never, answerLine: line})
	line.unasked[t.priority()].Set(t)
}

// askAnswers readies the runs whose turns are near, or asks about them.
func (s *Scheduler) askAnswers(c *Chain) {
	u, now := &c.unanswered, s.now.Monotonic
	if elapsed := now - u.fadedAt; elapsed > answerRetry/10 {
		u.passed, u.fadedAt = u.passed*math.Exp(-lookaheadShare*elapsed.Seconds()/c.profile.MaxHeadAge.Seconds()), now
	}
	u.lines = slices.DeleteFunc(u.lines, func(l *answerLine) bool { return l.asked == 0 && l.next() == nil })
	for _, l := range u.lines {
		for t := l.next(); t != nil && l.asked+t.readyAhead() < leastLookahead+int(u.passed); t = l.next() {
			switch watch, standing := s.answers.Standing(t.order); standing {
			case Cleared:
				s.enter(t, ready)
			case Stale:
				s.answers.Ask(t.order)
				s.sleep(t, nap{reason: wire.ForAnswer, until: now + answerRetry, answerLine: l})
				l.asked++
			case Unarmed:
				s.awaitAnswer(t, watch, standing)
			}
		}
	}
}

// Answered follows each answer for a run's subject.
func (s *Scheduler) Answered(id order.ID, now Clock) {
	t := s.tickets[id]
	if t == nil || t.state != asleep || t.nap.reason != wire.ForAnswer {
		return
	}
	s.now = now
	if watch, standing := s.answers.Standing(t.order); standing == Cleared {
		s.enter(t, ready)
	} else if standing == Unarmed && t.nap.answerLine != nil {
		t.chain.unanswered.passed++
		s.awaitAnswer(t, watch, standing)
	}
}
