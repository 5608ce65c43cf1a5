package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug1022AnEntryHasFewReadsThatNeedTheDisk(t *testing.T) {
	knownbug.Expect(t, 1022, `on disk: true. An entry has 1000 reads, and 1000 have`)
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
		most := 0
		for _, command := range s.inFlight(t) {
			most = max(most, len(command.Ops))
		}
		for range 100 {
			s.pass(t, time.Millisecond)
		}
		found := 0
		for _, m := range s.executor.heard {
			if m.Reply != nil {
				found += len(m.Reply.Orders)
			}
		}
		if most < want[0] || most > want[1] || found != orders {
			t.Errorf("on disk: %t. An entry has %d reads, and %d have found their orders", onDisk, most, found)
		}
	}
}
