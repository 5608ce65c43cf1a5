package threads

import (
	"testing"
	"time"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	const ms = time.Millisecond
	var load threadLoad
	for _, step := range []struct {
		name       string
		periods    int
		used, late time.Duration
		wantLight  bool
	}{
		{"a short calm", 9, 10 * ms, ms, false},
		{"a second of it", 1, 10 * ms, ms, true},
		{"a middling load, from below", 50, 40 * ms, ms, true},
		{"a burst", 1, 60 * ms, ms, false},
		{"a middling load, from above", 50, 40 * ms, ms, false},
		{"calm again", 10, 10 * ms, ms, true},
		{"starved", 1, 10 * ms, 20 * ms, false},
	} {
		for range step.periods {
			load.note(step.used, 100*ms, step.late)
		}
		if load.light != step.wantLight {
			t.Errorf("after %s, light is %t", step.name, load.light)
		}
	}
}
