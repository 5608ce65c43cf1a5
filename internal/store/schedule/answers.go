package schedule

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// AwaitAnswers makes each of a watch's runs sleep for as long as wait says, whenever its turn comes. It does not keep its tag's turn meanwhile.
func (s *Scheduler) AwaitAnswers(wait func(*order.Order) time.Duration) { s.answerWait = wait }

// sleepsForAnswer reports whether it has put a ticket to sleep for that.
func (s *Scheduler) sleepsForAnswer(t *Ticket) bool {
	if !order.IsRunKey(t.order.Spec.Key) {
		return false
	}
	wait := s.answerWait(t.order)
	if wait > 0 {
		s.sleep(t, nap{reason: wire.ForAnswer, until: s.now.Monotonic + wait})
	}
	return wait > 0
}

// Answered readies a run that sleeps for want of an answer.
func (s *Scheduler) Answered(id order.ID, now Clock) {
	if t := s.tickets[id]; t != nil && t.state == asleep && t.nap.reason == wire.ForAnswer {
		s.now = now
		s.enter(t, ready)
	}
}
