package dispatch

import (
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Refusals are an overload once they have gone on for overloadAfter, and until there has been none for overloadLapse.
const overloadAfter, overloadLapse = 2 * time.Second, 5 * time.Second

// overload is a run of refusals for one cause. The zero value is none.
type overload struct{ firstAt, lastAt time.Duration }

func (o *overload) noteRefusal(now time.Duration) {
	if o.lastAt == 0 || now-o.lastAt >= overloadLapse {
		o.firstAt = now
	}
	o.lastAt = now
}

// lasted returns how long it has gone on, and whether that is worth a warning now.
func (o *overload) lasted(now time.Duration) (_ time.Duration, warns bool) {
	length := o.lastAt - o.firstAt
	return length.Round(time.Second), length >= overloadAfter && now-o.lastAt < overloadLapse
}

// reviewOverload warns of refused orders, which no other symptom shows, since they never join a queue.
func (l *Leader) reviewOverload() {
	var warnings []wire.Warning
	if length, warns := l.proposals.overload.lasted(l.now.Monotonic); warns {
		warnings = append(warnings, wire.Warning{Kind: wire.ShardOverloaded, Detail: fmt.Sprintf(
			"shard %d has been refusing new orders for %s, since they come faster than its stores can save them", l.cfg.Shard, length)})
	}
	for _, c := range l.chains {
		if length, warns := c.symptoms.overload.lasted(l.now.Monotonic); warns {
			warnings = append(warnings, wire.Warning{Kind: wire.ShardOverloaded, ChainID: c.state.ID, Detail: fmt.Sprintf(
				"shard %d has been refusing new orders for %s, since this chain's queue is at max_queued", l.cfg.Shard, length)})
		}
	}
	l.warnings.Set("overload", warnings...)
}
