package store

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const firingsPerOp = 2000

// beginFiring has the first operation of a move fire its share of so many stops.
func beginFiring(t *testing.T, guard common.Address, stops int) *world {
	w := newWorld(t, guard)
	w.show(w.restStops(stops))
	for w.ledger.Counts()[order.Queued] == 0 {
		w.tick()
	}
	return w
}

// A move would otherwise take a round trip between the stores for each entry, on top of the time to apply it.
func TestFiringsAreUnderWayTogetherAndLeaveOthersTheirPlaceInTheLog(t *testing.T) {
	const ahead = 3
	w := beginFiring(t, common.Address{}, (1+ahead)*firingsPerOp+1)
	urgent := w.spec()
	urgent.ChainID, urgent.Priority = w.chains[0].ID, order.Urgent
	w.leader.Receive(&w.executor, &wire.Message{Request: &wire.Request{By: "engine", Submit: []wire.Submission{{Spec: urgent}}}}, w.now)
	for range 5 {
		w.pass()
		w.leader.Step(w.now)
	}
	if len(w.proposed) != ahead+1 {
		t.Fatalf("%d entries are under way", len(w.proposed))
	}
	for i, p := range w.proposed {
		if ops := p.command.Ops; len(ops) != 1 || (ops[0].Observation != nil) != (i < ahead) {
			t.Fatalf("entry %d has %+v", i, ops)
		}
	}
	if w.tick(); w.ledger.Counts()[order.Waiting] != 1 || w.ledger.Order(urgent.Key) == nil {
		t.Errorf("%d stops still rest, or the order is not saved", w.ledger.Counts()[order.Waiting])
	}
}

// The dispatcher queues the stops while the ledger fires more, so the race detector shows if they share anything.
func TestOtherReadingsOfItsBlockDoNotEndAFiring(t *testing.T) {
	const stops = 12*firingsPerOp + 1
	for route, guard := range routes {
		w := beginFiring(t, guard, stops)
		for range 8 {
			w.show([]wire.Reading{{Probe: common.Hash{1}}})
			w.tick()
		}
		if fired, inLine := w.ledger.Counts()[order.Queued], w.leader.Overview().Chains[0].Queued; fired != stops || inLine != stops {
			t.Errorf("%s: %d stops have fired, and %d are in line", route, fired, inLine)
		}
		for range 3 {
			w.tick()
		}
		if len(w.proposed) != 0 {
			t.Errorf("%s: entries go on after the last stop", route)
		}
	}
}

func TestACheckpointWaitsForAFiringWithinBounds(t *testing.T) {
	for name, c := range map[string]struct{ firedPerPoll, unsavedPerPoll, dueAtPoll int }{
		"nothing fires":   {0, 10_000, 20},
		"a few fire":      {1000, 10_000, 20},
		"a book fires":    {10_000, 10_000, 40},
		"it fires faster": {50_000, 50_000, 12},
		"it has all come": {0, 50_000, 6},
	} {
		last, poll := lastSave{resting: 3e6}, 0
		for due := false; !due; {
			poll++
			now, unsaved := last.at.Add(time.Duration(poll)*saverPoll), poll*c.unsavedPerPoll
			due = !last.awaitsFiring(now, unsaved, uint64(3e6-poll*c.firedPerPoll)) && last.isDue(now, unsaved, 0)
		}
		if poll != c.dueAtPoll {
			t.Errorf("%s: the checkpoint comes at poll %d", name, poll)
		}
	}
}
