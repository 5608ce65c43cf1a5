//go:build !linux

package threads

import (
	"context"
	"time"
)

// Every calls tick once in each period, until ctx ends. Ticks that are missed are dropped.
func Every(ctx context.Context, period time.Duration, tick func()) {
	for ticks := time.Tick(period); ; tick() {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
