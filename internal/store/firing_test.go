package store

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const firingsPerOp = 6000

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
func TestAFiringEntryIsProposedBeforeTheLastIsApplied(t *testing.T) {
	w := beginFiring(t, common.Address{}, 3*firingsPerOp)
	for range dispatch.MaxProposalsInFlight {
		w.pass()
		w.leader.Step(w.now)
	}
	if len(w.proposed) != 2 {
		t.Fatalf("%d entries are on their way", len(w.proposed))
	}
	for _, p := range w.proposed {
		if ops := p.command.Ops; len(ops) != 1 || ops[0].Observation == nil {
			t.Fatalf("an entry has %+v", ops)
		}
	}
	if w.tick(); w.ledger.Counts()[order.Waiting] != 0 {
		t.Errorf("%d stops still rest", w.ledger.Counts()[order.Waiting])
	}
}

// The dispatcher queues the stops while the ledger fires more, so the race detector shows if they share anything.
func TestOtherReadingsOfItsBlockDoNotEndAFiring(t *testing.T) {
	const stops = 3*firingsPerOp + 1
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
