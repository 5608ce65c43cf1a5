package dispatch_test

import (
	"fmt"
	"slices"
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

func TestTriggerCallsCountBeforeTheirOrdersAreSaved(t *testing.T) {
	for name, c := range map[string]struct {
		perRequest int
		key, by    string
	}{
		"one token's batch":    {1800, "{greedy %d}", "greedy"},
		"one token's requests": {1, "{greedy %d}", "greedy"},
		"one tag's batch":      {1800, "{greedy}%d", "other"},
	} {
		s := boundedShard(t, 6000, 1<<30)
		stop := func(key string) wire.Submission {
			trigger := &order.Condition{Op: order.Gt, Probe: order.Probe{Data: fmt.Appendf(nil, "%16384s", key)}}
			return wire.Submission{Spec: &order.Spec{Key: key, ChainID: 1, Trigger: trigger}}
		}
		var stops []wire.Submission
		for i := range 1800 {
			stops = append(stops, stop(fmt.Sprintf(c.key, i)))
		}
		for part := range slices.Chunk(stops, c.perRequest) {
			s.request(wire.Request{Submit: part, By: c.by})
		}
		for range 180 {
			s.pass(t, 5*time.Millisecond)
		}
		s.request(wire.Request{Submit: []wire.Submission{stop("{other}")}, By: "other"})
		s.pass(t, 5*time.Millisecond)
		if s.ledger.Order(stops[1200].Spec.Key) == nil || s.ledger.Order("{other}") == nil {
			t.Errorf("%s: %.2f of the room is used, and another's stop is %v", name, s.ledger.Watched(1), s.ledger.Order("{other}"))
		}
	}
}

// Bug 238.
func TestARevisionNeedsTheRoomThatItAdds(t *testing.T) {
	s := boundedShard(t, 6000, 1<<30)
	saves := func(token string, tag int, revision uint64, call string) bool {
		key := fmt.Sprintf("{%s %d}", token, tag)
		trigger := &order.Condition{Op: order.Gt, Probe: order.Probe{Data: fmt.Appendf(nil, "%16384s", call)}}
		s.request(wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: key, ChainID: 1, Revision: revision, Trigger: trigger}}}, By: token})
		s.pass(t, 5*time.Millisecond)
		return s.ledger.Order(key) != nil && s.ledger.Order(key).Spec.Revision == revision
	}
	revised := 0
	for saves("greedy", revised, 0, "shared") && saves("greedy", revised+1, 0, "shared") && saves("greedy", revised, 1, fmt.Sprint(revised)) {
		revised++
	}
	if revised < 1200 || !saves("other", 0, 0, "another's") {
		t.Errorf("one token has %d calls by revisions, and another's first stop is refused", revised)
	}
	if !saves("greedy", 0, 2, "in place of its own") || !saves("greedy", revised, 1, "1") {
		t.Error("a revision that adds no call is refused")
	}
	for i := 0; saves(fmt.Sprint("token ", i), 0, 0, fmt.Sprint("filler ", i)); i++ {
		revised++
	}
	if !saves("greedy", 0, 3, "in a full book") {
		t.Errorf("beside %d calls, a revision that adds none is refused", revised)
	}
}

func TestARevisionCannotRestPastTheLimit(t *testing.T) {
	const most = 100
	s := boundedShard(t, 6000, most)
	for i := range 2 * most {
		due := &order.Spec{Key: fmt.Sprint("{", i, "}"), ChainID: 1}
		rests := &order.Spec{Key: due.Key, ChainID: 1, Revision: 1, NotBefore: order.TimeOf(time.Unix(4e9, 0))}
		for _, spec := range []*order.Spec{due, rests} {
			s.request(wire.Request{Submit: []wire.Submission{{Spec: spec}}})
			s.pass(t, 5*time.Millisecond)
		}
	}
	if resting := s.ledger.Counts()[order.Waiting]; resting > most || resting < most/2 {
		t.Errorf("%d orders rest", resting)
	}
}
