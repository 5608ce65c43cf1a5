package store

import (
	"testing"
	"time"
)

func TestALockIsStrainedOnlyWhileItIsMostlyHeld(t *testing.T) {
	var lock meteredLock
	now := time.Unix(1e9, 0)
	for _, step := range []struct {
		name       string
		held, free time.Duration
		times      int
		strained   bool
	}{
		{"a light load", time.Millisecond, 3 * time.Millisecond, 500, false},
		{"one long entry", 40 * time.Millisecond, 0, 1, false},
		{"a heavy load", 3 * time.Millisecond, time.Millisecond, 100, true},
		{"a lull", 0, strainSpan, 1, false},
	} {
		for range step.times {
			lock.takenAt = now
			lock.note(step.held)
			now = now.Add(step.held + step.free)
		}
		if lock.takenAt = now; lock.strained() != step.strained {
			t.Errorf("after %s, strained is %t", step.name, !step.strained)
		}
	}
}
