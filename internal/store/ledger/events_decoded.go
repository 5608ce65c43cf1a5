package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// decodedPages holds the pages of events that were last read. Streams are served under the leader's lock, and mostly ask for the
// same few, so each event is decoded once and not for each of them.
type decodedPages struct {
	pages [16]decodedPage
	next  int
}

// decodedPage has the events in the first size bytes of the page that begins at start. The newest page goes on growing.
type decodedPage struct {
	start  *byte
	size   int
	events []order.Event
}

// of returns a page's events. They are shared, and must not be changed.
func (d *decodedPages) of(page eventPage) []order.Event {
	at := 0
	for at < len(d.pages) && d.pages[at].start != &page.data[0] {
		at++
	}
	if at == len(d.pages) {
		at, d.next = d.next, (d.next+1)%len(d.pages)
		d.pages[at] = decodedPage{start: &page.data[0]}
	}
	known := &d.pages[at]
	known.events, known.size = append(known.events, eventPage{data: page.data[known.size:]}.decode()...), len(page.data)
	return known.events
}
