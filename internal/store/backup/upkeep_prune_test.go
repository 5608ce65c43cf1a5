package backup

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// cramped is a target with room for so many objects.
type cramped struct {
	*memory
	room int
}

func (c cramped) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if len(must.Get(c.List(ctx, ""))) >= c.room {
		return syscall.ENOSPC
	}
	return c.memory.Put(ctx, name, content)
}

// Bug 942. The target fills at a new series' label, at its first log, or at its base.
func TestAFullTargetIsPrunedForASeriesThatHasNoBaseYet(t *testing.T) {
	for free := range 4 {
		for _, restored := range []bool{false, true} {
			simulate(t, func(t *testing.T) {
				target := newMemory()
				w := &world{rig: newRig(t, target)}
				w.stores, w.authors = &farStores{shard: w.shard}, nil
				w.run(3*time.Minute+time.Second/2, true)
				for range 2 {
					w.run(2500*time.Millisecond, true)
				}
				w.commit(10)
				if w.shard.compacted = uint64(len(w.shard.log)) - 2; restored {
					w.shard.generation, w.shard.origin = 2, Point{1, 1, w.shard.compacted}
				}
				w.target.Target, w.keep = cramped{target, len(target.objects) + free}, time.Second
				w.run(time.Minute, true)
				if _, reached, err := w.read(0); err != nil || reached.From.Series != 2 || reached.At.Index+8 < uint64(len(w.shard.log)) {
					t.Errorf("with room for %d, a restore gives %+v and %v", free, reached, err)
				}
			})
		}
	}
}

func TestARehearsalsBasesDoNotTakeThePlaceOfOursWhileWeHaveNoNewOne(t *testing.T) {
	r := newRig(t, newMemory())
	r.seconds(2)
	r.base()
	rehearsal := r.restoredAt(6, 2)
	rehearsal.seconds(2)
	rehearsal.base()
	r.commit(10)
	r.shard.compacted, r.keep, r.target.Target = 14, 0, refusingBases{r.target.Target}
	r.upkeep.listAt = time.Time{}
	for range 2 {
		_ = r.second() // It fails.
	}
	if _, reached, err := r.read(1); err != nil || reached.At.Index != 6 {
		t.Errorf("our last series gives %+v and %v", reached, err)
	}
}

type undeletable struct{ Target }

func (undeletable) Delete(context.Context, string) error { return errors.New("access denied") }

// Bug 943.
func TestBasesOrPruningThatKeepFailingAreWarnedOfUntilTheySucceed(t *testing.T) {
	for cause, harm := range map[string]func(Target) Target{
		"too large":     func(t Target) Target { return refusingBases{t} },
		"access denied": func(t Target) Target { return undeletable{t} },
	} {
		simulate(t, func(t *testing.T) {
			target := newMemory()
			r := newRig(t, target)
			r.seconds(3)
			r.base()
			r.restart()
			var lag Lag
			warnsAfter := func(seconds int) bool {
				for range seconds {
					time.Sleep(time.Second)
					_ = r.second() // It may fail.
					lag.hear(r.upkeep.progress(), Standing{Generation: 1, Commit: uint64(len(r.shard.log))})
				}
				return len(lag.Warnings(0)) > 0
			}
			r.target.Target, r.keep, r.upkeep.listAt = harm(target), 0, time.Time{}
			if warnsAfter(2) || !warnsAfter(20) {
				t.Fatalf("%s: it warns too soon, or never", cause)
			}
			expectText(t, lag.Warnings(0), cause)
			if r.target.Target = target; warnsAfter(10) {
				t.Errorf("it still says %v", lag.Warnings(0))
			}
		})
	}
}

// breakingBases breaks off each read of a base after a while, until it has done so often enough.
type breakingBases struct {
	stores
	breaks int
	asked  []time.Time
}

func (s *breakingBases) ask(ctx context.Context, name string, r request, use func(answer, io.Reader) error) error {
	if !r.Base {
		return s.stores.ask(ctx, name, r, use)
	}
	if s.asked = append(s.asked, time.Now()); len(s.asked) > s.breaks {
		return s.stores.ask(ctx, name, r, use)
	}
	time.Sleep(baseSilence / 2)
	return errors.New("the store broke off")
}

// Bug 945.
func TestTheStoresRestFromBasesOnlyOnceEachHasFailed(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := newRig(t, newMemory())
		stores := &breakingBases{stores: r.shard, breaks: 4}
		r.upkeep.stores, r.authors = stores, nil
		for err := r.second(); err != nil; err = r.second() {
			expectText(t, err, "broke off")
			time.Sleep(time.Second)
		}
		var rested []bool
		for i, at := range stores.asked[1:] {
			rested = append(rested, at.Sub(stores.asked[i]) > baseSilence)
		}
		if !slices.Equal(rested, []bool{false, false, false, true}) {
			t.Errorf("it rested so: %v", rested)
		}
		r.expectWhole(1)
	})
}

// brimful is a target with room for so many bytes.
type brimful struct {
	*memory
	room int64
}

func (b brimful) used(ctx context.Context) (bytes int64) {
	for _, stored := range must.Get(b.List(ctx, "")) {
		bytes += stored.Size
	}
	return bytes
}

func (b brimful) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if b.used(ctx)+content.Size() > b.room {
		return syscall.ENOSPC
	}
	return b.memory.Put(ctx, name, content)
}

func outOfBytes(ctx context.Context, target *memory) Target {
	return brimful{target, brimful{memory: target}.used(ctx)}
}

// backAtAFullTarget has three bases and their logs, all written within minutes, of which it keeps an hour. The backup then runs again for a minute.
func backAtAFullTarget(t *testing.T, away time.Duration, compacted bool, fill func(context.Context, *memory) Target) (_ *world, deleted int) {
	target := newMemory()
	w := &world{rig: newRig(t, target)}
	w.stores, w.authors, w.keep = &farStores{shard: w.shard}, nil, time.Hour
	w.run(10*time.Minute+time.Second/2, true)
	for range 2 {
		w.run(2500*time.Millisecond, true)
	}
	time.Sleep(away)
	if w.commit(10); compacted {
		w.shard.compacted = uint64(len(w.shard.log)) - 2
	}
	before := maps.Clone(target.objects)
	w.target.Target = fill(t.Context(), target)
	w.run(time.Minute, true)
	for name := range before {
		if _, there := target.objects[name]; !there {
			deleted++
		}
	}
	return w, deleted
}

func (w *world) expectCaughtUp(t *testing.T) {
	t.Helper()
	if _, reached, err := w.read(0); err != nil || reached.At.Index+8 < uint64(len(w.shard.log)) {
		t.Errorf("the backup has not caught up: a restore gives %+v and %v", reached, err)
	}
}

// Bug 949. What does not fit is a log, or a new series' label.
func TestATargetWithNoRoomAtAllIsPrunedByItsOwnClock(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		simulate(t, func(t *testing.T) {
			w, _ := backAtAFullTarget(t, 2*time.Hour, compacted, outOfBytes)
			w.expectCaughtUp(t)
		})
		simulate(t, func(t *testing.T) {
			if _, deleted := backAtAFullTarget(t, 30*time.Minute, compacted, outOfBytes); deleted > 0 {
				t.Errorf("%d objects went before their time", deleted)
			}
		})
	}
}
