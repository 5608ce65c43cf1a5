package ledger

import (
	"slices"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// minutes are what a command leaves to be written up: its events' bytes, its changes to the queues, and its part of the checksum. That decides
// nothing, and reads only what never changes, so a leader can go on meanwhile. Whatever uses one of the three calls writeUp first.
type minutes struct {
	events []order.Event
	queued []Change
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
		m := &l.minutes
		l.events.add(m.events, lastEvent)
		for _, change := range m.queued {
			l.queues.changed(change.Old, change.New)
		}
		m.events, m.queued = slices.Delete(m.events, 0, len(m.events)), slices.Delete(m.queued, 0, len(m.queued))
		if l.version >= firstSummed {
			l.sumChanges(index, lastEvent, lanes)
		}
	})
}
