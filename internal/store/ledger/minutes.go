package ledger

import (
	"sync"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// minutes are what a command leaves to be written up: its events' bytes, and its part of the checksum. That decides nothing, and reads only
// what never changes, so a leader can go on meanwhile. Whatever reads or changes the event log or the checksum calls writeUp first.
type minutes struct {
	events []order.Event
	// writeUp is nil before the first command.
	writeUp func()
}

// WriteUp returns what ApplyInSteps has left to do. Any goroutine may do it, at any time, and none has to.
func (l *Ledger) WriteUp() func() { return l.minutes.writeUp }

// writeUp does that, or waits until it is done.
func (l *Ledger) writeUp() {
	if l.minutes.writeUp != nil {
		l.minutes.writeUp()
	}
}

// closeMinutes ends a command.
func (l *Ledger) closeMinutes() {
	index, lastEvent, lanes := l.meta.Applied, l.meta.LastEvent, l.lanesSummand()
	l.minutes.writeUp = sync.OnceFunc(func() {
		events := l.minutes.events
		l.events.add(events, lastEvent)
		clear(events)
		l.minutes.events = events[:0]
		if l.version >= firstSummed {
			l.sumChanges(index, lastEvent, lanes)
		}
	})
}
