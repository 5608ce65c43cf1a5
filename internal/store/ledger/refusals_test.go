package ledger_test

import (
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestReadingsAreTakenBackInTheOnlyRememberedBlock(t *testing.T) {
	for _, version := range []uint8{4, ledger.Format} {
		runAt(t, version, func(r *rig) {
			r.submit(spec("k"), wire.Saved)
			receipt := r.sign(laneA, "k", order.Original)
			at := r.leapAhead()
			for i := range order.Nonce(16) { // Fifteen say that the nonce is used, and the last that it is not.
				r.observe(wire.Observation{At: at, Nonces: &wire.Nonces{At: at, Slots: []order.Slot{{Lane: laneA, Nonce: 1 - i/15}}}})
			}
			r.mine(receipt)
			r.finalize()
			r.expect("k", order.Confirmed, "")
		})
	}
}

func TestABlockBelowTheFinalOneStopsNoStore(t *testing.T) {
	for _, version := range []uint8{4, ledger.Format} {
		runAt(t, version, func(r *rig) {
			r.mineAt(firstBlock - 12)
			r.mineAt(firstBlock - 11)
			other := r.block(firstBlock - 11)
			other.Sole = true
			r.observe(wire.Observation{Blocks: []wire.Block{other}})
			if broken := r.Broken(version); broken != "" {
				r.Fatal("it is not so that", broken)
			}
		})
	}
}

// No command is known to ask for an illegal change, so the test plays the bug.
func TestAnIllegalChangeIsRefusedAndHaltsTheShard(t *testing.T) {
	for _, version := range []uint8{3, 6} {
		r := newRig(t, version, false)
		for _, key := range []string{"twice", "lost", "sound"} {
			r.submit(spec(key), wire.Saved)
		}
		r.mine(r.sign(laneA, "lost", order.Original), r.sign(laneB, "sound", order.Original))
		r.sign(laneA, "twice", order.Original)
		r.Corrupt("twice", func(o *order.Order) { o.State = order.Queued })
		r.journal(r.write(laneB, "twice", order.Original), ledger.ErrIllegal)
		if halt := r.Chain(1).Halt; r.lane(laneB).Next != 1 || len(r.Order("twice").Attempts) != 1 || !strings.Contains(halt, "illegal") {
			t.Fatalf("the key has a second slot, or the halt is %q", halt)
		}
		r.Corrupt("lost", func(o *order.Order) { o.State = order.Sent })
		r.finalize()
		r.expect("lost", order.Sent, "")
		r.expect("sound", order.Confirmed, "")
		r.submit(spec("later"), wire.Saved)
		r.cancel("later", wire.NeverExecutes)
	}
}

func TestAnIllegalChangeHaltsOnlyItsLaneUntilThatIsResumed(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	r.mine(r.sent(laneA, "lost"))
	r.sent(laneB, "twice")
	r.Corrupt("twice", func(o *order.Order) { o.State = order.Queued })
	r.journal(r.write(laneA, "twice", order.Original), ledger.ErrIllegal)
	r.says(r.lane(laneA).Halt, "illegal")
	if r.lane(laneA).Next != 1 || len(r.Order("twice").Attempts) != 1 {
		t.Fatal("the key has a second slot")
	}
	r.resume(laneA)
	r.Corrupt("lost", func(o *order.Order) { o.State = order.Sent })
	r.finalize()
	r.expect("lost", order.Sent, "")
	r.says(r.lane(laneA).Halt, "illegal")
	r.sent(laneB, "sound")
	if r.HasWork(r.now) {
		t.Fatal("the change is tried again in every entry")
	}
	r.Corrupt("lost", func(o *order.Order) { o.State = order.Included })
	r.resume(laneA)
	r.expect("lost", order.Confirmed, "")
}
