package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// world runs the whole of a backup in simulated time.
type world struct {
	*rig
	stores *farStores
	bucket *farBucket
	random *rand.Rand
}

// run commits four entries a second at its start and its end. In between the shard is nearly idle, which keeps the test short.
func (w *world) run(length time.Duration, backedUp bool) {
	if backedUp {
		w.restart()
		w.upkeep.stores, w.upkeep.log = w.stores, slog.New(slog.DiscardHandler)
		ctx, stop := context.WithCancel(w.Context())
		go w.upkeep.run(ctx)
		defer synctest.Wait()
		defer stop()
	}
	const busy, quarter = 12 * time.Second, time.Second / 4
	for at := time.Duration(0); at < length; at += quarter {
		if at < busy || at >= length-busy || at%busy == 0 {
			w.shard.mu.Lock()
			w.commit(1)
			w.shard.mu.Unlock()
		}
		time.Sleep(quarter)
	}
}

// burst commits 1 MiB that does not compress.
func (w *world) burst() {
	source := rand.NewChaCha8([32]byte{})
	for _, size := range []int{64 << 10, 512 << 10, 64 << 10, 128 << 10, 256 << 10} {
		data := make([]byte, size)
		must.Get(source.Read(data))
		w.shard.log = append(w.shard.log, replica.Entry{Index: uint64(len(w.shard.log) + 1), Term: 1, Data: data})
	}
}

func (w *world) eachStore(change func(*farStore)) {
	for i := range w.stores.all {
		change(&w.stores.all[i])
	}
}

// Each trouble lasts for good. Those of one store spare the first, so that always has the whole log.
var troubles = []struct {
	name string
	// movesOn means that the trouble is worst once the stores have dropped their logs.
	movesOn bool
	begin   func(*world, *farStore)
}{
	{"a store is cut off from the others", true, func(w *world, s *farStore) { s.stuckAt = uint64(len(w.shard.log)) - w.random.Uint64N(12) }},
	{"a store is cut off just where the backup ends", true, func(w *world, s *farStore) { s.stuckAt = w.upkeep.tip.last }},
	{"the only near store is behind its gate", false, func(w *world, s *farStore) {
		w.eachStore(func(far *farStore) { far.roundTrip = 600 * time.Millisecond })
		s.roundTrip, s.shut = 0, true
	}},
	{"the only near store is cut off", false, func(w *world, s *farStore) {
		w.eachStore(func(far *farStore) { far.roundTrip = 90 * time.Millisecond })
		s.roundTrip, s.stuckAt = 0, w.upkeep.tip.last
	}},
	{"the leader is far", false, func(w *world, _ *farStore) { w.stores.all[0].roundTrip = 800 * time.Millisecond }},
	{"the stores keep electing", false, func(w *world, _ *farStore) { w.stores.elect = true }},
	{"every link is slow", false, func(w *world, _ *farStore) { w.eachStore(func(s *farStore) { s.rate = 32 << 10 }) }},
	{"one link is slow", false, func(_ *world, s *farStore) { s.rate, s.roundTrip = 16<<10, 300*time.Millisecond }},
	{"every link keeps breaking", false, func(w *world, _ *farStore) { w.eachStore(func(s *farStore) { s.cutAt = 600 << 10 }) }},
	{"a store cannot read its log", true, func(_ *world, s *farStore) { s.unreadable = true }},
	{"a store hangs", false, func(_ *world, s *farStore) { s.hangs = true }},
	{"the bucket is slow", false, func(w *world, _ *farStore) { w.bucket.rate = 32 << 10 }},
	{"the bucket is slow behind a buffer", false, func(w *world, _ *farStore) { w.bucket.rate, w.bucket.buffered = 32<<10, true }},
	{"the bucket lists late", false, func(w *world, _ *farStore) { w.bucket.lag = func(string) time.Duration { return 7 * time.Second } }},
	{"the bucket shows parts before their list", false, func(w *world, _ *farStore) { w.listsLate("-lists/") }},
	{"the bucket shows a list before its parts", true, func(w *world, _ *farStore) { w.listsLate("-parts/") }},
}

func (w *world) listsLate(folder string) {
	w.bucket.lag = func(name string) time.Duration {
		if strings.Contains(name, folder) {
			return 12 * time.Second
		}
		return time.Second
	}
}

// judge stops a backup for a burst, and starts it again among troubles. It must then catch up, write a base, and prune.
// With movesOn, the stores drop their logs meanwhile.
func judge(t *testing.T, seed uint64, movesOn bool, length time.Duration, chosen ...int) {
	simulate(t, func(t *testing.T) {
		w := &world{bucket: newFarBucket(), random: rand.New(rand.NewPCG(seed, 0))}
		w.rig = newRig(t, w.bucket.target())
		w.stores, w.keep = &farStores{shard: w.shard}, 10*time.Second
		for range 2 {
			w.run(4500*time.Millisecond, true) // It stops between two steps, and so leaves no list without its base.
		}
		for i, which := range chosen {
			t.Log(troubles[which].name)
			troubles[which].begin(w, &w.stores.all[1+i])
		}
		w.run(15*time.Second, false)
		w.burst()
		before, series := uint64(len(w.shard.log)), uint64(1)
		if movesOn {
			w.shard.compacted, series = before-6, 2
		}
		w.run(length, true)

		told := w.upkeep.progress()
		reading := Reading{Shelf: w.shelf(), Keys: []age.Identity{w.key}, EveryCopy: true, Witnessed: Witnessed{wire.LogPlace{Generation: 1, Index: told.Saved}, "a store"}}
		var sink textSink
		reached, err := reading.Replay(t.Context(), &sink)
		if err != nil || len(reached.Damage) > 0 || string(sink.text) != w.shard.state(reached.At.Index) {
			t.Fatalf("a restore gives %+v and %v; the backup says %+v", reached, err, told)
		}
		if behind := uint64(len(w.shard.log)) - reached.At.Index; behind > 4*10 || told.Broken {
			t.Fatalf("the backup is %d entries behind, and says %+v", behind, told)
		}
		bases := w.bucket.held("/base-")
		if reached.Base < before || reached.From.Series != series || len(bases) != basesKept || len(w.bucket.held("-lists/")) != basesKept {
			t.Errorf("a restore gives %+v, with %d bases and %d lists left; the backup says %+v", reached, len(bases), len(w.bucket.held("-lists/")), told)
		}
		named := map[string]bool{}
		for _, list := range w.bucket.held("-lists/") {
			for _, part := range must.Get(w.shelf().readList(t.Context(), path.Base(list.Key))) {
				named[part] = true
			}
		}
		if parts := len(w.bucket.held("-parts/")); parts != len(named) {
			t.Errorf("%d parts are left, and %d are named", parts, len(named))
		}
		if older, _ := parseObject(w.shelf().prefix, Stored{Name: bases[0].Key}); older.last >= before {
			t.Errorf("it has written several bases, as if the target had lost something")
		}
	})
}

// Bugs 833 to 836 and 890.
func TestTheBackupGoesOnWhileAnyStoreHasMore(t *testing.T) {
	for i, trouble := range troubles {
		t.Run(trouble.name, func(t *testing.T) { judge(t, 0, trouble.movesOn, 3*time.Minute, i) })
	}
}

var troubleSeeds = flag.Uint64("trouble-seeds", 4, "how many mixes of troubles to try")

func TestTheBackupGoesOnAmongSeveralTroubles(t *testing.T) {
	for seed := range *troubleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			judge(t, seed, seed%2 == 0, 7*time.Minute, rand.New(rand.NewPCG(seed, 1)).Perm(len(troubles))[:4]...)
		})
	}
}

func TestTheLogsOfABaseThatIsNotListedYetAreKept(t *testing.T) {
	simulate(t, func(t *testing.T) {
		b := newFarBucket()
		r := newRig(t, b.target())
		r.authors, r.keep = nil, 0
		r.seconds(3)
		b.lag = func(name string) time.Duration { return time.Duration(strings.Count(name, "/base-")) * time.Second }
		r.inspect()
		time.Sleep(time.Second)
		r.expectWhole(1)
	})
}

// Bug 946.
func TestAReadingOutlastsAListingThatIsOutOfOrder(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := &world{bucket: newFarBucket()}
		w.rig = newRig(t, w.bucket.target())
		w.stores = &farStores{shard: w.shard}
		w.bucket.lag = func(name string) time.Duration {
			if log, _ := parseObject(w.shelf().prefix, Stored{Name: name}); log.first/8%2 == 1 {
				return 4 * time.Second
			}
			return 0
		}
		reading := Reading{Shelf: w.shelf(), Keys: []age.Identity{w.key}}
		var readers sync.WaitGroup
		for at := range 8 {
			readers.Go(func() {
				time.Sleep(time.Duration(15+at) * time.Second)
				if reached, err := reading.Replay(t.Context(), new(textSink)); err != nil {
					t.Errorf("it gives %+v and %v", reached, err)
				}
			})
		}
		w.run(24*time.Second, true)
		readers.Wait()
		logs := w.bucket.held("/log-")
		must.Get(w.bucket.Backend.DeleteObject("backups", logs[len(logs)-8].Key))
		if _, err := reading.Replay(t.Context(), new(textSink)); !errors.Is(err, ErrDamaged) {
			t.Errorf("a real gap gives %v", err)
		}
	})
}

func TestAnUploadThatStandsStillFails(t *testing.T) {
	simulate(t, func(t *testing.T) {
		b, began := newFarBucket(), time.Now()
		b.rate = 1
		if err := b.target().Put(t.Context(), "object", sectionOf(make([]byte, 1000))); err == nil || time.Since(began) > time.Minute {
			t.Errorf("after %s came %v", time.Since(began), err)
		}
	})
}

func TestAFailedUploadWastesLittleOfALongLog(t *testing.T) {
	r := newRig(t, newMemory())
	r.seconds(1)
	r.commit(3)
	for i := 3; i < 6; i++ {
		r.shard.log[i].Data = make([]byte, logObjectBytes)
	}
	r.target.Target = &interrupted{Target: r.target.Target, calls: 2, before: func() error { return io.ErrClosedPipe }}
	if err := r.second(); err == nil || r.upkeep.progress().Saved != 5 {
		t.Errorf("it says %v and %+v", err, r.upkeep.progress())
	}
}

// Bug 890.
func TestDeletingWhatIsGoneSucceeds(t *testing.T) {
	must.Do(t, newFarBucket().target().Delete(t.Context(), "object"))
}

// Bug 902.
func TestNoCutOfADownloadPassesForItsEnd(t *testing.T) {
	far, b := newFarBucket(), newBooks(t)
	target, want := far.target(), []string{"a", "b"}
	b.end(1, want...)
	b.due = b.now() + 1
	b.end(3, "young")
	must.Get(b.pass(target))
	shelf := ShelfOf(target, "test", 0)
	name := shelf.nameOf("orders/2027-01-01")
	whole := must.Get(io.ReadAll(must.Get(target.Get(t.Context(), name))))
	b.end(1, "new")
	for at := range whole {
		cut := at
		far.cut = func(path string) int {
			if !strings.HasSuffix(path, name) {
				return -1
			}
			defer func() { cut = 0 }() // No later request gets any further.
			return cut
		}
		if got, err := io.ReadAll(must.Get(target.Get(t.Context(), name))); err == nil {
			t.Fatalf("it reads %d of %d bytes, with no error", len(got), len(whole))
		}
		cut = at
		if _, err := b.pass(target); err == nil {
			t.Fatalf("a pass took %d of %d bytes for the file", at, len(whole))
		}
	}
	far.cut = func(string) int { return 1 << 20 } // A whole reply needs no length.
	must.Get(b.pass(target))
	if lines := must.Get(shelf.countLines(t.Context(), name)); lines != 3 {
		t.Errorf("the day has %d lines", lines)
	}
}
