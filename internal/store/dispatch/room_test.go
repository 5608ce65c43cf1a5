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

func boundedShard(t *testing.T, queued, waiting int) *shard {
	s := &shard{now: startedShard(t).now, maxQueued: queued, maxWaiting: waiting, maxBytes: 32 << 20}
	s.restart(t)
	s.receive(t, story()[0])
	return s
}

// offer submits orders one at a time under a token, each with a tag of its own, and returns how many were saved.
func (s *shard) offer(t *testing.T, token string, count int, like order.Spec) (saved int) {
	for range count {
		spec := like
		spec.Key, spec.ChainID = fmt.Sprintf("{%s %d}", token, s.ledger.Keys()), 1
		s.request(wire.Request{Submit: []wire.Submission{{Spec: &spec}}, By: token})
		if s.pass(t, 5*time.Millisecond); s.ledger.Order(spec.Key) != nil {
			saved++
		}
	}
	return saved
}

func (s *shard) warnsOfRoom(t *testing.T, words string) bool {
	s.pass(t, 2*time.Second)
	return slices.ContainsFunc(s.Warnings(), func(w wire.Warning) bool { return w.Kind == wire.ShardFull && strings.Contains(w.Detail, words) })
}

func TestOneTokenCannotTakeAllOfAShardsRoom(t *testing.T) {
	resting := order.Spec{Trigger: &order.Condition{Op: order.Gt}}
	large := resting
	large.Preconditions = slices.Repeat([]order.Condition{{Op: order.Eq, Probe: order.Probe{Data: make([]byte, 16<<10)}}}, 64)
	for name, c := range map[string]struct {
		maxWaiting, offered int
		spec                order.Spec
	}{"orders": {100, 200, resting}, "bytes": {1 << 20, 50, large}} {
		s := boundedShard(t, 10, c.maxWaiting)
		if s.warnsOfRoom(t, "") {
			t.Errorf("%s: an empty shard warns", name)
		}
		if saved := s.offer(t, "greedy", c.offered, c.spec); saved == c.offered || saved < c.offered/2 {
			t.Fatalf("%s: %d of %d were saved", name, saved, c.offered)
		}
		if saved := s.offer(t, "modest", 5, resting) + s.offer(t, "modest", 5, order.Spec{Priority: order.Urgent}); saved != 10 {
			t.Errorf("%s: %d of another token's 10 orders were saved", name, saved)
		}
		if !s.warnsOfRoom(t, `"greedy"`) {
			t.Errorf("%s: the warnings are %v", name, s.Warnings())
		}
		for i := range c.offered {
			s.request(wire.Request{Cancel: []string{fmt.Sprintf("{greedy %d}", i)}})
			s.pass(t, 5*time.Millisecond)
		}
		s.save()
		s.request(wire.Request{Overview: true})
		if s.pass(t, 0); s.warnsOfRoom(t, "") || s.offer(t, "greedy", 1, resting) != 1 {
			t.Errorf("%s: there is no room after its orders were cancelled", name)
		}
	}
}

func TestOrdersThatAreDueAsTheyArriveAreBoundedToo(t *testing.T) {
	s := boundedShard(t, 10, 10)
	const fired = 50
	for range fired {
		s.offer(t, "token", 1, order.Spec{NotBefore: s.now.Wall.Add(time.Millisecond), ExpiresAt: s.now.Wall.Add(time.Hour)})
	}
	if queued := s.ledger.Counts()[order.Queued]; queued != 20 {
		t.Errorf("%d orders that waited for a moment are queued, with both bounds at 10", queued)
	}
	s = boundedShard(t, 10, 1000)
	s.offer(t, "token", 50, order.Spec{})
	if saved := s.offer(t, "token", 50, order.Spec{After: "any"}); saved != 0 {
		t.Errorf("a full queue took %d orders with after", saved)
	}
}
