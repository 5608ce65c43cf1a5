package ledger

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Decoding allocates, so that counts the work without a clock.
func TestStreamsShareTheDecodingOfEvents(t *testing.T) {
	var l Ledger
	for i := range uint64(10_000) {
		l.emit(nil, &order.Order{Spec: &order.Spec{Key: fmt.Sprint("key", i)}})
		l.closeMinutes()
		l.writeUp()
		if i%97 != 0 {
			continue
		}
		for _, after := range []uint64{i, i / 2} {
			allocations := testing.AllocsPerRun(2, func() {
				if events, _ := l.RecentEvents(after, 1); len(events) != 1 || events[0].Key != fmt.Sprint("key", after) {
					t.Fatalf("after %d of %d come %v", after, i+1, events)
				}
			})
			if allocations > 5 {
				t.Fatalf("another stream's read of one event allocates %v times", allocations)
			}
		}
	}
}
