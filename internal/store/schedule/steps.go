package schedule

// A step holds the store's lock, so none may take longer for a larger book. What concerns many tickets is a chore, of which
// each step does a part.

// Limits bound what a leader makes at once. Only the simulation sets others than UsualLimits.
type Limits struct {
	// Bytes is the size past which an operation, an entry or a message takes no more.
	Bytes int
	// Orders is how many a step visits for one purpose.
	Orders int
}

// UsualLimits keep a step to a few milliseconds.
var UsualLimits = Limits{Bytes: 1 << 20, Orders: 1024}

// chore is a visit that some tickets have yet to get. Any of them may have changed its state by then.
type chore struct {
	tickets []*Ticket
	visit   func(*Ticket)
}

// later has the coming steps visit some tickets.
func (s *Scheduler) later(tickets []*Ticket, visit func(*Ticket)) {
	if len(tickets) > 0 {
		s.chores = append(s.chores, chore{tickets, visit})
	}
}

// doChores lets them take turns, so that a long one delays no other.
func (s *Scheduler) doChores() {
	for left := s.limits.Orders; left > 0 && len(s.chores) > 0; {
		next := s.chores[0]
		s.chores[0], s.chores = chore{}, s.chores[1:]
		count := min(left, len(next.tickets))
		for _, t := range next.tickets[:count] {
			next.visit(t)
		}
		left -= count
		s.later(next.tickets[count:], next.visit)
	}
}

// Limit replaces the usual limits.
func (s *Scheduler) Limit(limits Limits) { s.limits = limits }
