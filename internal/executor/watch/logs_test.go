package watch_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

type quirk = func(*chain.LogFilter, watch.Result) watch.Result

func failing(err error, when func(blocks uint64, logs int) bool) quirk {
	return func(f *chain.LogFilter, truth watch.Result) watch.Result {
		if when(f.To-f.From+1, len(truth.Logs)) {
			return watch.Result{Err: err}
		}
		return truth
	}
}

func without(lacks func(block uint64) bool) quirk {
	return func(_ *chain.LogFilter, truth watch.Result) watch.Result {
		return watch.Result{Logs: slices.DeleteFunc(truth.Logs, func(log chain.BlockLog) bool { return lacks(log.Block) })}
	}
}

// oversized are the ways in which every endpoint may answer a search that is too large for it.
var oversized = map[string]quirk{
	"results are refused": failing(chain.ErrRefused, func(_ uint64, logs int) bool { return logs > 200 }),
	"results break off":   failing(errDown, func(_ uint64, logs int) bool { return logs > 200 }),
	"blocks break off":    failing(errDown, func(blocks uint64, _ int) bool { return blocks > 500 }),
	"the newest are cut": func(_ *chain.LogFilter, truth watch.Result) watch.Result {
		return watch.Result{Logs: truth.Logs[:min(len(truth.Logs), 100)]}
	},
	"the oldest are cut": func(_ *chain.LogFilter, truth watch.Result) watch.Result {
		return watch.Result{Logs: truth.Logs[max(len(truth.Logs)-128, 0):]}
	},
}

// history mines 3,000 blocks, in which every tenth has a subject.
func (r *rig) history() {
	for i := range uint64(3000) {
		r.mine(ids(1+i, min(i%10, 1)^1)...)
	}
}

// Bugs 854, 869 and 873.
func TestNoAnswerToALargeSearchStopsAWatchOrLosesASubject(t *testing.T) {
	kinds := slices.Sorted(maps.Keys(oversized))
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, seed)
			for _, n := range r.nodes {
				n.quirk = oversized[kinds[int(seed)%len(kinds)]]
				if seed >= uint64(len(kinds)) {
					n.quirk = oversized[kinds[r.random.IntN(len(kinds))]]
				}
			}
			r.mine(ids(10_000, 333)...)
			r.history()
			for flood := range uint64(3) {
				r.run(tick * time.Duration(r.random.IntN(500)))
				r.mine(ids(20_000+1000*flood, 333)...)
				if r.random.IntN(2) == 0 {
					r.restart()
				}
			}
			r.run(2 * time.Minute)
			r.mine(5000)
			r.run(time.Second)
			if r.expectPresent(); r.next+25 < r.final || r.last.Trouble != "" {
				t.Errorf("the final block is %d, and the watch is at %+v", r.final, r.last)
			}
		})
	}
}

// Bug 873.
func TestOldLogsThatOnlyTheSlowestEndpointHasAreFound(t *testing.T) {
	r := newRig(t, 1)
	r.history()
	r.misled, r.nodes[2].span = true, 200
	for _, n := range r.nodes[:2] {
		n.quirk = without(func(block uint64) bool { return block < 2000 })
	}
	r.run(time.Minute)
	r.expectPresent()
}

// Bug 873.
func TestLogsThatEveryEndpointShowsLateAreFound(t *testing.T) {
	for lag, within := range map[uint64]time.Duration{2: time.Second, 10 * finalDepth: 2 * time.Minute} {
		r := newRig(t, 1)
		r.misled = true
		for _, n := range r.nodes {
			n.quirk = without(func(block uint64) bool { return block+lag > r.head().Number })
		}
		r.run(5 * time.Second)
		r.mine(1)
		r.run(within)
		r.expectPresent()
	}
}

// Bug 872.
func TestEndpointsThatRefuseOldBlocksAreAskedEverLessOften(t *testing.T) {
	r := newRig(t, 1)
	r.history()
	r.halted = true
	for _, n := range r.nodes[:2] {
		n.pruned, n.quirk = 2000, func(f *chain.LogFilter, truth watch.Result) watch.Result {
			if f.From < 2000 {
				return watch.Result{Err: chain.ErrRefused}
			}
			return truth
		}
	}
	r.run(time.Minute)
	before := r.nodes[0].logCalls
	r.run(time.Minute)
	if r.expectPresent(); r.nodes[0].logCalls-before > 4 || r.last.Trouble == "" {
		t.Errorf("its second minute had %d calls, and the watch is at %+v", r.nodes[0].logCalls-before, r.last)
	}
}

// Bug 870.
func TestEndpointsThatHangDoNotFailAPreview(t *testing.T) {
	r := newRig(t, 1)
	r.mine(1)
	r.nodes[0].quirk = func(*chain.LogFilter, watch.Result) watch.Result {
		r.now += 5 * time.Second
		return watch.Result{Err: chain.ErrRefused}
	}
	r.nodes[1].quirk = r.nodes[0].quirk
	if sample, err := watch.Preview(r, definition, nil, 1); err != nil || len(sample.Answers) != 1 {
		t.Errorf("got %+v, %v", sample, err)
	}
}

// Bug 871.
func TestALogNeedFitOnlyOneLayoutOfItsEvent(t *testing.T) {
	r := newRig(t, 1)
	r.mine(1)
	both := *definition
	both.Events = []order.WatchedEvent{{Topic: changed, Topics: 1, Subject: []order.LogWord{{Word: 0}}}, definition.Events[0]}
	if sample, err := watch.Preview(r, &both, nil, 1); errors.Is(err, watch.ErrMisdeclared) || len(sample.Answers) != 1 {
		t.Errorf("got %+v, %v", sample, err)
	}
}

func TestABlockWithARoundNumberOfLogsStopsNoEndpointThatLacksReceipts(t *testing.T) {
	for _, count := range []uint64{50, 64} {
		r := newRig(t, 1)
		for _, n := range r.nodes {
			n.pruned = math.MaxUint64
		}
		r.run(time.Second)
		r.mine(ids(1, count)...)
		r.run(time.Second)
		r.mine(1000)
		r.run(time.Second)
		r.expectPresent()
		if r.run(20 * time.Second); r.next+25 < r.final || r.nodes[0].logCalls > 200 {
			t.Errorf("after %d calls the final block is %d, and the watch is at %+v", r.nodes[0].logCalls, r.final, r.last)
		}
	}
}

// Bug 873.
func TestASearchThatWasCutIsMendedOnceReceiptsAreServedAgain(t *testing.T) {
	cutSearchWithoutReceipts(t, func(*rig) {})
}

func TestOpenBug873ASearchThatWasCutIsMendedByTheNextFollower(t *testing.T) {
	knownbug.Expect(t, 873, "was last heard of")
	cutSearchWithoutReceipts(t, (*rig).restart)
}

func cutSearchWithoutReceipts(t *testing.T, meanwhile func(*rig)) {
	r := newRig(t, 1)
	r.misled = true // The cursor cannot wait, since these endpoints may never have receipts.
	for _, n := range r.nodes {
		n.pruned = math.MaxUint64
		n.quirk = func(_ *chain.LogFilter, whole watch.Result) watch.Result {
			whole.Logs = whole.Logs[:min(len(whole.Logs), 50)]
			return whole
		}
	}
	r.mine(ids(10_000, 60)...)
	r.history()
	r.run(time.Minute)
	meanwhile(r)
	for _, n := range r.nodes {
		n.pruned = 0
	}
	r.run(2 * time.Minute)
	r.expectPresent()
}
