package blocked

import (
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Every book has a few stale stops, and a false condition is what its trader asked for. So only reverts raise the alarm:
// very many that are alike, or several in a row with no order of their function signed since, as at a halted venue.

const (
	manyReverts, severalReverts = 100, 10
	// alarmPatience lets a gap in the price pass.
	alarmPatience = 20 * time.Second
)

// Alarm returns why an operator should look at the blocked stops, or "". An order may have been signed unseen before began.
func (b *Book) Alarm(began, now order.Time) string {
	var worst *cause
	for c := range b.causeRound.all {
		if c.reason == order.SimulationReverted && c.alarms(began, now) && (worst == nil || c.stops.Len() > worst.stops.Len()) {
			worst = c
		}
	}
	if worst == nil {
		return ""
	}
	first, _ := worst.stops.Min()
	return fmt.Sprintf("%d stops have fired, and their calls of %#x at %s revert, the oldest for %s: %s",
		worst.stops.Len(), worst.selector, worst.to, now.Sub(first.since).Round(time.Second), worst.latest.Detail)
}

func (c *cause) alarms(began, now order.Time) bool {
	lasted := now.Add(-alarmPatience)
	if s, found := c.stops.GetAt(manyReverts - 1); found && s.since <= lasted {
		return true
	}
	inRow := 0
	c.stops.Ascend(&stop{since: max(c.called.signedAt, began.Add(-alarmPatience)), order: &order.Order{}}, func(s *stop) bool {
		if s.since <= lasted {
			inRow++
		}
		return s.since <= lasted && inRow <= severalReverts
	})
	return inRow > severalReverts
}
