package threads

import (
	"context"
	"iter"
	"time"
)

// Ticks yields once in each period, until ctx ends. Ticks that are missed are dropped. It uses the runtime's timer, and so no descriptor.
func Ticks(ctx context.Context, period time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case at := <-ticker.C:
				if !yield(at) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
