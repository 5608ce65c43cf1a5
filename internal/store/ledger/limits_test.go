package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestWithoutRoomOnlySavedOrdersAreCancelled(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("saved"), wire.Saved)
		results := r.do(ledger.Op{Cancel: []string{"saved", "unknown"}, CancelRefusal: wire.DiskFull}).Results
		if results[0].Status != wire.NeverExecutes || results[1].Status != wire.DiskFull || r.Order("unknown") != nil {
			r.Fatalf("answered %+v", results)
		}
	})
}

func TestLargeOrdersThatAwaitFinalityLeaveMemory(t *testing.T) {
	run(t, func(r *rig) {
		if r.restarts {
			return // Nothing stays in memory.
		}
		const size, count = ledger.MaxIncludedBytes / 8, 10
		data := make([]byte, size)
		for i := range count {
			key := fmt.Sprint(i)
			r.submit(spec(key, func(s *order.Spec) { s.Call.Data = data }), wire.Saved)
			r.mine(r.sign(laneA, key, order.Original))
		}
		if r.SpecBytes() < count*size {
			r.Fatalf("%d bytes of included orders count as %d", count*size, r.SpecBytes())
		}
		r.save()
		r.pass(time.Second)
		if r.SpecBytes() > ledger.MaxIncludedBytes {
			r.Fatalf("%d bytes stay in memory", r.SpecBytes())
		}
		r.finalize()
		r.expect("0", order.Confirmed, "")
		r.save()
		r.pass(time.Second)
		if r.SpecBytes() != 0 {
			r.Fatalf("%d bytes stay in memory after every order has ended", r.SpecBytes())
		}
	})
}
