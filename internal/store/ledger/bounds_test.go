package ledger_test

import (
	"fmt"
	"reflect"
	"runtime"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) setWindow(window uint64) {
	r.do(ledger.Op{Window: &wire.ChainWindow{ChainID: 1, Window: window}})
}

func TestALaneSignsNoCallBeyondItsWindow(t *testing.T) {
	run(t, func(r *rig) {
		r.setWindow(2)
		a, b := r.sent(laneA, "a"), r.sent(laneA, "b")
		r.submit(spec("c"), wire.Saved)
		r.journal(r.write(laneA, "c", order.Original), ledger.ErrWindow)
		r.sent(laneB, "another lane")
		r.setWindow(1)
		r.sign(laneA, "b", order.FeeBump)
		r.mine(a)
		r.journal(r.write(laneA, "c", order.Original), ledger.ErrWindow)
		r.mine(b)
		r.sign(laneA, "c", order.Original)
		if widest := r.WidestWindow(1); widest != 2 {
			r.Errorf("the widest window is %d", widest)
		}
	})
}

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestClaimsAreCountedByTheirMemory(t *testing.T) {
	const batches, perBatch = 30, 1000
	for _, dataBytes := range []int{0, 164} {
		runAt(t, 5, func(r *rig) {
			if r.restarts { // Its disk is on the heap too.
				return
			}
			r.restore()
			before := liveHeap()
			for batch := range batches {
				submissions := make([]ledger.Submission, perBatch)
				for i := range submissions {
					submissions[i].Spec = spec(fmt.Sprintf("{account-%d}stop-%d", i, batch), func(s *order.Spec) { s.Call.Data = make([]byte, dataBytes) })
				}
				r.do(ledger.Op{Submit: submissions})
			}
			// The count is fixed by version 5, which a shard now only replays. A spec then took 320 bytes, and the heap rounds it up to 32.
			addedSince := (int(reflect.TypeFor[order.Spec]().Size())+31)&^31 - 320
			taken, counted := liveHeap()-before-batches*perBatch*addedSince, r.ClaimMemory()
			if taken > counted*5/4 || counted > taken*2 {
				r.Errorf("the claims take %d bytes, and count as %d", taken, counted)
			}
			r.save()
			r.reopen()
			if r.pass(0); r.ClaimMemory() != counted {
				r.Errorf("after a restart they count as %d, not %d", r.ClaimMemory(), counted)
			}
		})
	}
}
