package store

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALongBacklogIsSavedAsItDrains(t *testing.T) {
	for name, c := range map[string]struct {
		included []uint64
		saves    int
	}{
		"it grows":           {[]uint64{100_000, 300_000, 600_000}, 0},
		"it drains":          {[]uint64{600_000, 595_000, 590_000, 585_000, 570_000}, 2},
		"a short one swings": {[]uint64{90_000, 30_000, 90_000, 30_000}, 0},
	} {
		last, saves := lastSave{}, 0
		for _, included := range c.included {
			if last.isDue(last.at, 50_000, included) {
				saves++
			}
		}
		if saves != c.saves {
			t.Errorf("%s: %d checkpoints", name, saves)
		}
	}
}

func peakMiB() float64 {
	var u syscall.Rusage
	must.Succeed(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return float64(u.Maxrss >> 10)
}

// BenchmarkEndOfAStall ends b.N orders that have waited for finality, with up to 1,000 entries a second. It reads the process's peak,
// so run it alone, with -benchtime 600000x.
func BenchmarkEndOfAStall(b *testing.B) {
	defer runtime.KeepAlive(make([]byte, 192<<20)) // A store's ballast.
	v := blankVoter(b).start()
	for block := range b.N/ordersPerBlock + 1 {
		if v.block(math.MaxUint64); block%15 == 0 {
			must.Do(b, errors.Join(v.saveDurably(), v.fillFilter()))
		}
	}
	v.do(ledger.Op{Raise: ledger.Format})
	var saver sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	saver.Go(func() {
		last := lastSave{at: time.Now()}
		for range threads.Ticks(ctx, saverPoll) {
			must.Succeed(v.saveIfDue(&last))
		}
	})
	stalled, began := peakMiB(), time.Now()
	applying := v.do(ledger.Op{Observation: &wire.Observation{ChainID: 1, Epoch: 1, Final: &v.blocks[len(v.blocks)-1]}})
	for tick := time.Tick(time.Millisecond); v.ledger.Counts()[order.Included] > 0; <-tick {
		applying += v.do()
	}
	b.ReportMetric(time.Since(began).Seconds(), "s-to-settle")
	stop()
	saver.Wait()
	must.Do(b, v.saveDurably())
	b.ReportMetric(float64(applying)/float64(b.N), "apply-ns/op")
	b.ReportMetric(stalled, "stalled-MiB")
	b.ReportMetric(peakMiB()/stalled, "growth")
}
