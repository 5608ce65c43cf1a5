package bench

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// dueTimes has when each order first left its rest, by the cluster's events. An order whose event is missed counts as never due.
type dueTimes struct {
	byKey sync.Map
	// onDue, unless nil, is told of each.
	onDue func(key string, at time.Time)
}

// follow returns at once, and goes on until the run ends.
func (d *dueTimes) follow(ctx context.Context, r *run) error {
	cursor, err := ask(ctx, r.probe.Cursor)
	if err != nil {
		return err
	}
	following, stop := context.WithCancel(context.WithoutCancel(ctx))
	r.mu.Lock()
	r.onClose(stop)
	r.mu.Unlock()
	go func() {
		for event, err := range r.probe.Events(following, cursor) {
			if err != nil || event.State != client.Queued {
				continue
			}
			if _, again := d.byKey.LoadOrStore(event.Key, event.At); !again && d.onDue != nil {
				d.onDue(event.Key, event.At)
			}
		}
	}()
	return nil
}

func (d *dueTimes) of(key string) (at time.Time, due bool) {
	stored, _ := d.byKey.Load(key)
	at, due = stored.(time.Time)
	return at, due
}
