package store

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// Keys are written on both sides of a fill's position, while the first filter and a larger one fill.
func TestTheFilterNeverHidesAWrittenKey(t *testing.T) {
	var filter keyFilter
	var disk memdisk.Disk
	key := func(n int) []byte { return fmt.Appendf([]byte{ledger.NamesFrom}, "%d", n*7919%100_003) }
	written := 0
	write := func(to ledger.Batch, count int) {
		for range count {
			to.Set(key(written), []byte{1})
			written++
		}
	}
	write(&disk, 1000)
	for _, claimed := range []uint64{1000, minFilterKeys} {
		for former, steps := filter.whole.Load(), 0; filter.whole.Load() == former; steps++ {
			must.Do(t, filter.fill(&disk, claimed, 100))
			write(filtered{&disk, &filter}, 10)
			for n := range written {
				if filter.lacks(key(n)) {
					t.Fatalf("after %d steps, key %d of %d is hidden", steps, n, written)
				}
			}
			if steps > 100 {
				t.Fatal("the filter is never replaced")
			}
		}
		if !filter.lacks(key(written)) && !filter.lacks(key(written+1)) {
			t.Fatal("new keys are not ruled out")
		}
	}
}

func TestSavedKeysAreFoundThroughTheFilter(t *testing.T) {
	s := withKeys(t, "before")
	must.Do(t, s.fillFilter())
	for key, durably := range map[string]bool{"ingested": true, "committed": false} {
		s.apply(replica.Entry{Index: s.ledger.Applied() + 1}, &ledger.Command{Time: 1, Ops: []ledger.Op{{Cancel: []string{key}}}})
		must.Do(t, s.save(durably))
	}
	// This one has nothing in memory, and reads through the same filter.
	fresh := must.Get(ledger.Open(s.disk, 0, 1))
	for key, saved := range map[string]bool{"before": true, "ingested": true, "committed": true, "new": false} {
		if found := fresh.Order(key) != nil; found != saved {
			t.Errorf("%s: found is %t", key, found)
		}
	}
}
