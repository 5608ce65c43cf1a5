package dst

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/turns"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed")
	seedCount   = flag.Uint64("seeds", 200, "how many seeds to run")
	maxFailures = flag.Int("failures", 5, "how many seeds may fail before the rest are skipped")
	fullShare   = flag.Float64("full", 0.3, "the share of TestSeeds' chains that fill")
	slowShare   = flag.Float64("slow", 0.02, "the share of those that have 12 s blocks")
	ofEndpoints = flag.Bool("endpoints", false, "let TestSeeds draw mostly endpoints' faults, in longer runs")
	tracing     = flag.Bool("story", false, "print what happens")
)

func TestMain(m *testing.M) {
	defer turns.Take()()
	debug.SetGCPercent(1000) // Worlds are small and make much garbage.
	debug.SetMemoryLimit(4 << 30)
	m.Run()
}

func tracedWorld(seed uint64) *world {
	w := newWorld(seed)
	if *tracing {
		w.trace = os.Stdout
	}
	return w
}

// tally adds up the runs of a sweep.
type tally struct {
	sync.Mutex
	runs, failures      int
	simulated, recovery time.Duration
	slowest             uint64
	counts              map[string]int
}

// add reports whether the sweep should go on.
func (all *tally) add(seed uint64, w *world, failed bool) bool {
	all.Lock()
	defer all.Unlock()
	if all.runs++; failed {
		all.failures++
	}
	if all.simulated += w.now; w.recovery > all.recovery {
		all.recovery, all.slowest = w.recovery, seed
	}
	for name, count := range w.counts {
		all.counts[name] += count
	}
	return all.failures < *maxFailures
}

// sweep plays a story once for each of so many seeds, and at least once.
func sweep(t *testing.T, count uint64, story func(*world)) *tally {
	all := &tally{counts: map[string]int{}}
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= max(count, 1); n = taken.Add(1) {
				seed := *firstSeed + n - 1
				w := tracedWorld(seed)
				knownToBeLate(w)
				failure := w.play(func() { story(w) })
				if failure != "" {
					t.Errorf("go test ./internal/lab/dst -run %s -seed %d -seeds 1 -story\n%s", strings.ReplaceAll(t.Name(), "'", "."), seed, failure)
				}
				if !all.add(seed, w, failure != "") {
					return
				}
			}
		})
	}
	workers.Wait()
	_, _ = fmt.Fprintf(t.Output(), "%d of %d seeds failed; %s simulated; the longest recovery took %s (seed %d)\n", all.failures, all.runs, all.simulated.Round(time.Second), all.recovery, all.slowest)
	if runs := all.counts[string(lateBehindATrap)]; runs > 0 {
		_, _ = fmt.Fprintf(t.Output(), "%d %s, which -strict shows\n", runs, lateBehindATrap)
	}
	return all
}

func (all *tally) logCounts(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(all.counts)) {
		t.Logf("%12d %s", all.counts[name], name)
	}
}

func TestSeeds(t *testing.T) {
	all := sweep(t, *seedCount, (*world).storm)
	all.logCounts(t)
	for _, f := range faults {
		if all.runs >= 100 && all.counts["fault: "+f.name] == 0 {
			t.Errorf("no seed had the fault %q", f.name)
		}
	}
}

func TestASeedRepeatsItsRun(t *testing.T) {
	for seed := range max(*seedCount/30, 1) {
		var traces [2]bytes.Buffer
		var worlds [2]*world
		for i := range worlds {
			w := newWorld(*firstSeed + seed)
			knownToBeLate(w)
			w.trace, worlds[i] = &traces[i], w
			w.play(w.storm)
		}
		sameLog := slices.EqualFunc(worlds[0].checker.log, worlds[1].checker.log, func(a, b logged) bool { return bytes.Equal(a.Data, b.Data) })
		if !sameLog || traces[0].String() != traces[1].String() || worlds[0].planned != worlds[1].planned {
			t.Errorf("seed %d gave two different runs", *firstSeed+seed)
		}
	}
}
