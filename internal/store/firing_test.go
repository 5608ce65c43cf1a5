package store

import (
	"testing"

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
