package api

import (
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (o *object) story(saved *order.Order) {
	s := saved.Story
	if s == nil || saved.Void != nil {
		return
	}
	o.raw("story", "{")
	o.time("due_at", s.DueAt)
	if f := s.Fired; f != nil {
		o.number("fired_block", f.Block)
		o.amount("fired_value", &f.Value, f.Signed)
		if f.Revision != saved.Spec.Revision {
			o.number("fired_revision", f.Revision)
		}
		if f.Unread > 0 {
			o.number("unread_ms", uint64(f.Unread))
		}
	}
	o.number("failed_checks", uint64(s.FailedChecks))
	if s.Included && saved.Inclusion.Ours() && saved.Adoption == nil {
		o.time("included_at", s.Until())
	}
	o.raw("waits", "[")
	count := 0
	for cause, wait := range s.Waits.All {
		*o, count = separate(*o, count), count+1
		o.open()
		o.text("cause", cause.String())
		o.number("ms", uint64(wait.Milliseconds()))
		o.close()
	}
	*o = append(*o, ']')
	o.close()
}

// appendReading adds the last reading of its trigger, if there is one, to the order with which b ends.
func appendReading(b []byte, saved *order.Order, r *wire.LastReading, now time.Time) []byte {
	if r == nil {
		return b
	}
	value := client.Amount(order.Decimal(&r.Value, saved.Spec.Trigger.Signed))
	return appendField(b, "trigger_reading", client.Reading{Value: value, BlockNumber: r.Block, At: now.Add(-r.Age).UTC().Truncate(time.Millisecond)})
}
