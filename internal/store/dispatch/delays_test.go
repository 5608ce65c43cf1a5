package dispatch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const maxCheckAge = 500 * time.Millisecond

// refused is a verdict that ends an order, and so shows that its batch was checked.
var refused = order.Failure{Reason: order.Unincludable}

func startedShard(t *testing.T) *shard {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, maxCheckAge: maxCheckAge}
	s.restart(t)
	s.receive(t, story()[0])
	s.Receive(s.executor, &wire.Message{Ready: &wire.Ready{Lane: lane, Epoch: 1, Room: 256}}, s.now)
	return s
}

func (s *shard) submit(prefix string, count int) {
	request := &wire.Request{}
	for i := range count {
		request.Submit = append(request.Submit, wire.Submission{Spec: &order.Spec{Key: fmt.Sprint(prefix, i), ChainID: 1}})
	}
	s.Receive(s.executor, &wire.Message{Request: request}, s.now)
}

// hold plays the lane's holder for a while. Every order gets the same verdict, but a batch with a
// key that begins with slow runs out of time.
func (s *shard) hold(t *testing.T, period time.Duration, slow string, verdict order.Failure) {
	const step = 10 * time.Millisecond
	for end := s.now.Monotonic + period; s.now.Monotonic < end; s.pass(t, step) {
		heard := s.executor.heard
		s.executor.heard = nil
		for _, m := range heard {
			if m.Work == nil {
				continue
			}
			ready, failure := &wire.Ready{Lane: lane, Epoch: 1, Batch: m.Work.Batch, Room: 256}, verdict
			if slices.ContainsFunc(m.Work.Items, func(item wire.Item) bool { return strings.HasPrefix(item.Spec.Key, slow) }) {
				// Either the leader takes the batch back, or the holder's verdicts come just before.
				s.pass(t, maxCheckAge-2*step+time.Duration(m.Work.Batch%2)*4*step)
				failure = order.Failure{Detail: "timed out"}
			}
			for _, item := range m.Work.Items {
				ready.Verdicts = append(ready.Verdicts, wire.Verdict{Order: item.Order, Failure: failure})
			}
			s.Receive(s.executor, &wire.Message{Ready: ready}, s.now)
		}
	}
}

func (s *shard) expectQueued(t *testing.T, want uint64) {
	t.Helper()
	if got := s.ledger.Counts()[order.Queued]; got != want {
		t.Fatalf("%d orders are queued, want %d", got, want)
	}
}

func TestASlowOrderIsSeparatedFromItsBatch(t *testing.T) {
	s := startedShard(t)
	s.submit("slow", 1)
	s.submit("mate", 255)
	s.hold(t, 6*maxCheckAge, "slow", refused)
	s.expectQueued(t, 1)
	if check := s.ledger.Order("slow0").LastCheck; check == nil || !strings.Contains(check.Failure.Detail, "max_check_age") {
		t.Fatalf("the slow order shows %+v", check)
	}
}

func TestSlowOrdersLeaveTheLaneTimeForOthersAndRecoverTogether(t *testing.T) {
	s := startedShard(t)
	s.submit("slow", 40)
	s.hold(t, time.Minute, "slow", refused)
	s.submit("later", 10)
	s.hold(t, 2*maxCheckAge, "slow", refused)
	s.expectQueued(t, 40)
	s.hold(t, 4*maxCheckAge, "none", refused)
	s.expectQueued(t, 0)
}

func TestADelayShowsItsPresentCause(t *testing.T) {
	s := startedShard(t)
	s.submit("a", 1)
	for _, cause := range []string{"first", "second"} {
		s.hold(t, 15*time.Second, "none", order.Failure{Detail: cause})
		if got := s.ledger.Order("a0").LastCheck.Failure.Detail; got != cause {
			t.Fatalf("it shows %q, want %q", got, cause)
		}
	}
}

func TestAnOrderShowsThatItsTriggerCannotBeReadWhileThatLasts(t *testing.T) {
	s, trigger := startedShard(t), &order.Condition{Op: order.Eq}
	s.receive(t, &wire.Message{Request: &wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: "a", ChainID: 1, Trigger: trigger}}}}})
	shown := func(unreadable ...wire.Unreadable) *order.LastCheck {
		s.receive(t, &wire.Message{Observation: &wire.Observation{ChainID: 1, Epoch: 1, At: block(2).Ref, Unreadable: unreadable}})
		s.executor.heard = nil
		s.receive(t, &wire.Message{Request: &wire.Request{Get: &wire.Get{Key: "a"}}})
		s.receive(t, &wire.Message{Request: &wire.Request{List: &wire.List{Limit: 1}}})
		read, listed := s.executor.heard[0].Reply.Orders[0].Order().LastCheck, s.executor.heard[1].Reply.Orders[0].Order().LastCheck
		if listed != read {
			t.Errorf("a listing shows %+v, and a read %+v", listed, read)
		}
		return read
	}
	if check := shown(wire.Unreadable{Probe: trigger.Probe.Digest(), Detail: "it reverted"}); check == nil || check.Failure.Detail != "trigger: it reverted" {
		t.Fatalf("it shows %+v", check)
	}
	if check := shown(); check != nil {
		t.Fatalf("it still shows %+v", check)
	}
}

func TestAnOrderThatMetAHiccupGoesBeforeThoseThatStaySlow(t *testing.T) {
	s := startedShard(t)
	s.submit("slow", 40)
	s.hold(t, 2*time.Minute, "slow", refused)
	s.submit("stop", 1)
	s.hold(t, 2*time.Second, "s", refused)
	s.hold(t, 3*time.Second, "slow", refused)
	if s.ledger.Order("stop0").State == order.Queued {
		t.Fatal("it still waits, 3 s after the hiccup")
	}
}
