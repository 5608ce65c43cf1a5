package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOneTagCannotTakeAllTheRoomForTriggerCalls(t *testing.T) {
	s := boundedShard(t, 100, 1<<20)
	saves := func(key string) bool {
		probe := order.Probe{Data: append(make([]byte, 16<<10), key...)}
		s.request(wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: key, ChainID: 1, Trigger: &order.Condition{Op: order.Gt, Probe: probe}}}}})
		s.pass(t, 5*time.Millisecond)
		return s.ledger.Order(key) != nil
	}
	saved := 0
	for saves(fmt.Sprint("{greedy}", saved)) {
		saved++
	}
	if saved < 200 || !saves("{other}stop") {
		t.Errorf("one tag has %d calls, and another's stop is refused", saved)
	}
	if !s.warnsOfRoom(t, "trigger calls") {
		t.Errorf("the warnings are %v", s.Warnings())
	}
}

func TestOneTokenWithManyTagsLeavesRoomForTriggerCalls(t *testing.T) {
	s := boundedShard(t, 100, 1<<20)
	saves := func(token string, tag int) bool {
		key := fmt.Sprintf("{%s %d}", token, tag)
		trigger := &order.Condition{Op: order.Gt, Probe: order.Probe{Data: fmt.Appendf(nil, "%16384s", key)}}
		s.request(wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: key, ChainID: 1, Trigger: trigger}}}, By: token})
		s.pass(t, 5*time.Millisecond)
		return s.ledger.Order(key) != nil
	}
	saved := 0
	for saves("greedy", saved) {
		saved++
	}
	if !saves("other", 0) {
		t.Errorf("one token has %d calls, and another's first stop is refused", saved)
	}
}
