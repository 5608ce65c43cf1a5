package schedule

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
)

// fetchFront brings the next run of a line's tickets into the processor's cache, with their orders.
func (l *line) fetchFront(most int) {
	tags := make([]*tag, 0, prefetch.Run)
	l.turns.Scan(func(next place) bool {
		tags = append(tags, next.tag)
		return len(tags) < min(most, prefetch.Run)
	})
	tickets := make([]*Ticket, 0, prefetch.Run)
	for _, g := range tags {
		tickets = append(tickets, g.first)
	}
	fetchTickets(tickets)
	orders := make([]*order.Order, 0, prefetch.Run)
	for _, t := range tickets {
		orders = append(orders, t.order)
	}
	prefetch.Orders(orders)
}

// fetchTickets reads a word in each cache line of some tickets and their tags.
func fetchTickets(tickets []*Ticket) {
	sum := 0
	for _, t := range tickets {
		sum += int(t.state) + int(t.deadline) + int(t.nap.until) + len(t.seats) + len(t.reverts) + int(t.unfedAt)
	}
	for _, t := range tickets {
		sum += t.tag.tickets + int(t.tag.gas)
	}
	prefetch.Keep(sum)
}
