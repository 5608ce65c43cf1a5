package threads

import (
	"context"
	"testing"
	"time"
)

func TestEveryTicksNoFasterThanItsPeriodAndEndsWithItsContext(t *testing.T) {
	const period, wanted = time.Millisecond, 5
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	began, ticks := time.Now(), 0
	Every(ctx, period, func() {
		if ticks++; ticks == wanted {
			cancel()
		}
	})
	if took := time.Since(began); ticks < wanted || took < time.Duration(ticks)*period {
		t.Errorf("%d ticks took %s", ticks, took)
	}
	Every(ctx, time.Hour, func() { t.Error("it ticks early") })
}
