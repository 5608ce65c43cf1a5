package ledger_test

import (
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var price = order.Probe{Data: []byte("price")}

// stopAtFive makes an order rest until the price is at most 5.
func stopAtFive(s *order.Spec) {
	s.Trigger = &order.Condition{Probe: price, Op: order.Lte, Value: *uint256.NewInt(5)}
}

// fall mines a block at which the price fires every such order.
func (r *rig) fall() {
	b := r.block(r.Chain(1).Cursor.Number + 1)
	r.observe(wire.Observation{Blocks: []wire.Block{b}, At: b.Ref, Readings: []wire.Reading{{Probe: price.Digest()}}})
}

func (r *rig) expectDue(key string, want order.Time) {
	r.Helper()
	if got := r.Order(key).DueAt; got != want {
		r.Fatalf("%s is due since %d, want %d", key, got, want)
	}
}

func TestAnOrderIsDueForAsLongAsItStaysQueued(t *testing.T) {
	run(t, func(r *rig) {
		accepted := r.now
		r.submit(spec("plain"), wire.Saved)
		r.submit(spec("stop", stopAtFive), wire.Saved)
		r.submit(spec("later", func(s *order.Spec) { s.NotBefore = r.now.Add(time.Second) }), wire.Saved)
		r.expectDue("stop", 0)
		r.expectDue("later", 0)
		r.pass(time.Second)
		r.submit(spec("plain", func(s *order.Spec) { s.Revision = 1 }), wire.Saved)
		r.fall()
		r.expectDue("plain", accepted)
		r.expectDue("later", r.now)
		r.expectDue("stop", r.now)
		r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: r.Order("stop").ID, Block: firstBlock + 1, Failure: order.Failure{Reason: order.PreconditionFailed}}}})
		r.expectDue("stop", 0)
		r.sign(laneA, "plain", order.Original)
		r.expectDue("plain", accepted)
	})
}

func TestAChainKeepsItsDebtAndItsFeesFromVersion4(t *testing.T) {
	for version, want := range map[uint8]uint64{3: 0, 4: 7} {
		runAt(t, version, func(r *rig) {
			r.submit(spec("a"), wire.Saved)
			receipt := r.sign(laneA, "a", order.Original)
			receipt.Fee.SetUint64(7)
			r.observe(wire.Observation{Blocks: []wire.Block{r.block(firstBlock+1, receipt)}, Debt: &order.Debt{Gas: 7}})
			if got := r.Chain(1).Spent.Uint64(); got != want {
				r.Fatalf("before it is final, %d is spent", got)
			}
			r.observe(wire.Observation{Blocks: []wire.Block{r.block(firstBlock+1, receipt)}}) // A reorg mines it again.
			r.finalize()
			if c := r.Chain(1); c.Debt.Gas != want || c.Spent.Uint64() != want || (r.Order("a").DueAt != 0) != (version == 4) {
				r.Fatalf("at version %d: %+v", version, c)
			}
		})
	}
}

func TestVersion3TakesNoFieldThatItsBuildWouldDrop(t *testing.T) {
	runAt(t, 3, func(r *rig) {
		urgent := spec("a", func(s *order.Spec) { s.Priority = order.Urgent })
		r.submit(urgent, wire.Forbidden)
		r.do(ledger.Op{Raise: 4})
		r.submit(urgent, wire.Saved)
		r.submit(spec("a"), wire.Conflict)
	})
}

func TestAnOrderThatNamesItsSignerGetsNoOtherLane(t *testing.T) {
	run(t, func(r *rig) {
		exclusive := func(s *order.Spec) { s.Exclusive = true }
		r.submit(spec("{t}first", exclusive), wire.Saved)
		r.submit(spec("{t}named", exclusive, func(s *order.Spec) { s.Signer = &laneB.Signer }), wire.Saved)
		r.journal(r.write(laneA, "{t}named", order.Original), ledger.ErrOrder)
		r.mine(r.sign(laneA, "{t}first", order.Original))
		r.journal(r.write(laneB, "{t}named", order.Original), ledger.ErrGroup)
		r.finalize()
		r.sign(laneB, "{t}named", order.Original)
	})
}
