package soak

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

func TestOnlyUsedRoomOrAFeePastTheCeilingExcusesAWait(t *testing.T) {
	rules := market.Rules{BlockTime: 2 * time.Second, Limit: 600, Target: 100, Ceiling: 20}
	for _, c := range []struct {
		name             string
		baseFee, gasUsed uint64
		want             time.Duration
	}{
		{"a full block", 1, 600, 2 * time.Second},
		{"a block at the target", 1, 100, 2 * time.Second},
		{"a trickle", 1, 25, time.Second / 2},
		{"an empty block", 19, 0, 0},
		{"an empty block at the ceiling", 20, 0, 2 * time.Second},
	} {
		if got := excuse(rules, c.baseFee, c.gasUsed); got != c.want {
			t.Errorf("%s excuses %s, want %s", c.name, got, c.want)
		}
	}
}
