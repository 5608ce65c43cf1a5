package schedule

import (
	"testing"
	"time"
)

func TestOnlyFrequentEventsArePaced(t *testing.T) {
	const interval = 4 * time.Millisecond
	var p Pacer
	var now time.Duration
	for _, step := range []struct {
		name              string
		lull, gap         time.Duration
		events, wantPaced int
	}{
		{"a bunch", time.Second, 0, 7, 0},
		{"a trickle", time.Second, 2 * interval, 1000, 0},
		{"a flood", time.Second, 0, 1000, 993},
		{"a steady load, after a short gap", 5 * interval, 3 * interval / 2, 1000, 1000},
		{"a bunch, soon after the load", 32 * interval, 0, 7, 0},
	} {
		now += step.lull
		paced := 0
		for range step.events {
			wait := p.After(now, interval)
			if now += max(wait, step.gap); wait == interval {
				paced++
			}
		}
		if paced != step.wantPaced {
			t.Errorf("%s: %d were paced, want %d", step.name, paced, step.wantPaced)
		}
	}
}
