package dispatch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (s *shard) warnsOfOverload(words string) bool {
	return slices.ContainsFunc(s.Warnings(), func(w wire.Warning) bool { return w.Kind == wire.ShardOverloaded && strings.Contains(w.Detail, words) })
}

func TestALeaderThatKeepsRefusingSaysSo(t *testing.T) {
	s := startedShard(t)
	s.submit("flood", 30_000)
	for second := 1; second <= 3; second++ {
		s.now.Monotonic += time.Second
		s.executor.heard = nil
		s.submit(fmt.Sprint("late", second), 1)
		s.Step(s.now)
		if warns := s.warnsOfOverload("stores can save"); !s.heardBusy() || warns != (second == 3) {
			t.Fatalf("after %d s: refused is %t, and the warnings are %v", second, s.heardBusy(), s.Warnings())
		}
	}
	for range 6 {
		s.pass(t, time.Second)
	}
	if s.warnsOfOverload("stores can save") {
		t.Errorf("the warning has not ended: %v", s.Warnings())
	}
}

func TestAFullQueueWarnsOnlyWhileRefusalsGoOn(t *testing.T) {
	s, low := boundedShard(t, 10, 1000), order.Spec{Priority: order.Low}
	s.offer(t, "flood", 10, low)
	refuseEvery := func(period time.Duration) {
		for range 4 {
			s.pass(t, period-time.Second)
			if s.offer(t, "flood", 1, low) != 0 {
				t.Fatal("a full queue took an order")
			}
			s.pass(t, time.Second)
		}
	}
	if refuseEvery(10 * time.Second); s.warnsOfOverload("") {
		t.Errorf("lone refusals warn: %v", s.Warnings())
	}
	if refuseEvery(time.Second); !s.warnsOfOverload("max_queued") {
		t.Errorf("the warnings are %v", s.Warnings())
	}
	if s.pass(t, 5*time.Second); s.warnsOfOverload("") {
		t.Errorf("the warning has not ended: %v", s.Warnings())
	}
}
