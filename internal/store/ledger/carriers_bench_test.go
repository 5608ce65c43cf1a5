package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// BenchmarkMembers takes orders from their signature to a final block, plain (0) or in carriers of a size. Its time includes the rig's.
func BenchmarkMembers(b *testing.B) {
	const perBlock = 120
	for _, size := range []int{0, 1, 40} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r, guard := newGuardRig(newRig(b, ledger.Format, false)), guardA
			if r.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret}); size == 0 {
				guard = noGuard
			}
			var took time.Duration
			orders, size := 0, max(size, 1)
			for b.Loop() {
				keys, lanes := make([]string, perBlock), []order.LaneID{}
				for i := range keys {
					keys[i], orders = fmt.Sprint("order-", orders), orders+1
					r.accept(spec(keys[i]))
				}
				start := time.Now()
				for ; len(keys) > 0; keys, lanes = keys[size:], append(lanes, laneA) {
					r.refuses(r.try(laneA, guard, keys[:size]...), nil)
				}
				r.include(lanes...)
				r.finalize()
				took += time.Since(start)
				r.fork[len(r.fork)-1] = guardBlock{nonces: r.head().nonces, used: map[usedTicket]bool{}}
			}
			stored := 0
			for id := range order.ID(r.Keys()) {
				encoded, _ := r.OrderByID(id + 1).MarshalMsg(nil)
				stored += len(encoded)
			}
			b.ReportMetric(float64(took.Nanoseconds())/float64(orders), "ns/order")
			b.ReportMetric(float64(stored)/float64(orders), "bytes/order")
		})
	}
}
