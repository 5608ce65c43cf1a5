package chain

import (
	"testing"
	"time"
)

func TestTheComingBlockFollowsMissedSlots(t *testing.T) {
	const head = 1_000_000
	p := Profile{BlockTime: 12 * time.Second, MaxHeadAge: 40 * time.Second}
	for age, want := range map[int64]uint64{-5: 12, 0: 12, 11: 12, 12: 12, 13: 24, 30: 36, 3600: 12} {
		if got := p.ComingTime(head, time.Unix(head+age, 0)) - head; got != want {
			t.Errorf("%d s after the head, the next block is expected %d s after it, want %d", age, got, want)
		}
	}
}
