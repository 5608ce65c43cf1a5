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

// setAside is how many orders of a chain may turn out not to be ready in one step. Those are quick, and a batch should get past them.
func (l Limits) setAside() int { return 4 * l.Orders }

// Limit replaces the usual limits.
func (s *Scheduler) Limit(limits Limits) { s.limits = limits }

// Shuffled counts the times that an order has been taken in, or has gone to sleep or woken without a lane having had it.
func (s *Scheduler) Shuffled() int { return s.shuffled }

// chore is a visit that some tickets have yet to get. Any of them may have changed its state by then.
type chore struct {
	tickets []*Ticket
	visit   func(*Ticket)
	// of, unless nil, is the sweep whose rest it is.
	of *sweep
}

// sweep is a visit of all the tickets in a tree, which is asked for again and again.
type sweep struct{ running bool }

// sweep visits a step's worth now, and leaves the rest as a chore. It does nothing while the last such chore lasts, so a ticket must
// not depend on any one sweep.
func (s *Scheduler) sweep(which *sweep, all *tickets, visit func(*Ticket)) {
	if !which.running {
		s.advance(chore{all.Items(), visit, which}, s.limits.Orders)
	}
}

// visit visits a step's worth of some tickets now, and leaves the rest as a chore.
func (s *Scheduler) visit(tickets []*Ticket, visit func(*Ticket)) {
	s.advance(chore{tickets: tickets, visit: visit}, s.limits.Orders)
}

// later has the coming steps visit some tickets.
func (s *Scheduler) later(tickets []*Ticket, visit func(*Ticket)) {
	s.advance(chore{tickets: tickets, visit: visit}, 0)
}

// advance makes up to so many of a chore's visits, and returns how many. Its rest goes behind the other chores, so that a long one delays none.
func (s *Scheduler) advance(c chore, most int) (count int) {
	count = min(most, len(c.tickets))
	for _, t := range c.tickets[:count] {
		c.visit(t)
	}
	if c.tickets = c.tickets[count:]; len(c.tickets) > 0 {
		s.chores = append(s.chores, c)
	}
	if c.of != nil {
		c.of.running = len(c.tickets) > 0
	}
	return count
}

func (s *Scheduler) doChores() {
	for left := s.limits.Orders; left > 0 && len(s.chores) > 0; {
		next := s.chores[0]
		s.chores[0], s.chores = chore{}, s.chores[1:]
		left -= s.advance(next, left)
	}
}
