package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 1022.
func TestAStepAnswersFewReadsThatNeedTheDiskAndNoSubmitWaitsForTheRest(t *testing.T) {
	const orders = 1000
	for onDisk, want := range map[bool][2]int{true: {32, 64}, false: {orders, orders}} {
		s := startedShard(t)
		s.submit("a", orders)
		if s.pass(t, time.Second); onDisk {
			var keys []string
			for i := range orders {
				keys = append(keys, fmt.Sprint("a", i))
			}
			s.answer(t, wire.Request{Cancel: keys})
			s.save()
			s.restart(t)
			s.pass(t, time.Second)
		}
		s.executor.heard = nil
		for i := range orders {
			s.request(wire.Request{Get: &wire.Get{Key: fmt.Sprint("a", i)}})
		}
		s.submit("b", 1)
		most, found, foundAtSubmit := 0, 0, 0
		for range 100 {
			s.pass(t, time.Millisecond)
			before := found
			for _, m := range s.executor.heard {
				if m.Reply != nil {
					found += len(m.Reply.Orders)
				}
				if m.Reply != nil && m.Reply.Results != nil {
					foundAtSubmit = found
				}
			}
			most, s.executor.heard = max(most, found-before), nil
		}
		if most < want[0] || most > want[1] || found != orders || foundAtSubmit == 0 || foundAtSubmit > want[1] {
			t.Errorf("on disk: %t. A step and its entries answer %d reads, a submit follows %d, and %d have found their orders", onDisk, most, foundAtSubmit, found)
		}
	}
}

// Bug 1120.
func TestAReaderCannotKeepTheLeaderCountingWhatIsStopped(t *testing.T) {
	s := startedShard(t)
	s.submit("a", 20_000)
	for range 100 {
		s.pass(t, 10*time.Millisecond)
	}
	const steps = 400
	answers := 0
	for range steps {
		s.executor.heard = nil
		s.request(wire.Request{Stopped: true, Proposed: &order.Suspension{ChainID: lane.ChainID}})
		if s.pass(t, 5*time.Millisecond); slices.ContainsFunc(s.executor.heard, func(m *wire.Message) bool { return m.Reply != nil }) {
			answers++
		}
	}
	if answers == 0 || answers > steps/6 { // A walk takes three steps.
		t.Errorf("it has walked %d times in %d steps", answers, steps)
	}
}
