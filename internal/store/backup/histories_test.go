package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// expectFork checks that a restore asks, and that each answer gives one rig's history.
func (r *rig) expectFork(bySeries map[uint64]*rig) {
	r.Helper()
	_, _, err := r.read(0)
	if fork, ok := errors.AsType[*ForkError](err); !ok || len(fork.Histories) != len(bySeries) {
		r.Fatalf("got %v", err)
	}
	for series, owner := range bySeries {
		if text, _, err := r.read(series); err != nil || text != owner.shard.state(uint64(len(owner.shard.log))) {
			r.Errorf("series %d gave %q, %v", series, text, err)
		}
	}
}

func TestRestoresFromTheEndOfTheBackupLeaveOneHistory(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(3)
	for series := uint64(2); series < 5; series++ {
		r = r.restoredAt(uint64(len(r.shard.log)), series)
		r.commit(20) // The backup is started late.
		r.seconds(2)
		r.expectWhole(series)
	}
	r.keep = 0
	r.inspect()
	r.inspect()
	if r.expectWhole(4); len(r.catalog().series) != basesKept {
		t.Errorf("%d series are left", len(r.catalog().series))
	}
}

func TestARestoreFromAStaleCopyForksTheHistory(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(5)
	stale := r.restoredAt(6, 7)
	stale.commit(50)
	stale.seconds(2)
	r.expectFork(map[uint64]*rig{1: r, 2: stale})
	_, _, err := r.read(0)
	expectText(t, err, "begun by a_host.", "from series 1 at index 6")
}

func TestARehearsalTakesNeitherTheDefaultNorANumberNorTheBackupFromProduction(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(2)
	rehearsal := r.restoredAt(6, 7)
	rehearsal.seconds(2)
	r.seconds(1)
	r.restart()
	r.seconds(1)
	r.expectFork(map[uint64]*rig{1: r, 2: rehearsal})
	r.commit(50)
	r.shard.compacted = 40
	r.seconds(2)
	r.expectFork(map[uint64]*rig{2: rehearsal, 3: r})
}

func TestTwoWritersDoNotBothGetANumber(t *testing.T) {
	r, _ := inDirectory(t)
	reserve := func(writer string) error {
		return r.shelf().reserve(t.Context(), label{series: seriesID{number: 1}, keys: "0", writer: writer}.named(r.shelf().prefix))
	}
	must.Do(t, reserve("first"))
	if expectText(t, reserve("second"), "first has begun series 1"); r.catalog().newest().label.writer != "first" {
		t.Error("the second did not withdraw")
	}
}

func TestAVolumeThatIsAwayIsReportedAtOnceAndLeavesNoGap(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(2)
	away := filepath.Join(t.TempDir(), "away")
	must.Do(t, errors.Join(os.Rename(string(dir), away), os.Mkdir(string(dir), 0o700)))
	for range 6 {
		expectText(t, r.second(), "mount it again")
	}
	var lag Lag
	lag.hear(r.upkeep.progress(), Standing{Generation: 1, Commit: 100})
	expectText(t, lag.Warnings(0), "cannot be restored")
	must.Do(t, errors.Join(os.Remove(string(dir)), os.Rename(away, string(dir)))) // Only an empty directory can be removed.
	r.seconds(1)
	if r.expectWhole(1); r.upkeep.progress().Broken || len(r.catalog().newest().bases) != 1 {
		t.Errorf("it claims %+v", r.upkeep.progress())
	}
}

func TestALostBaseOrLabelIsMendedWithoutWaitingForAListing(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(2)
	must.Do(t, os.Remove(dir.path(r.upkeep.series.label.Name)))
	r.seconds(1)
	must.Do(t, os.Remove(dir.path(r.upkeep.series.bases[0].Name)))
	if r.seconds(1); !r.upkeep.progress().Broken {
		t.Error("it claims to be sound")
	}
	r.seconds(1)
	r.expectWhole(1)
}

func TestANewKeyOpensTheBackupAsSoonAsTheWriterHasIt(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(2)
	r.key = must.Get(age.GenerateX25519Identity())
	r.restart()
	r.seconds(1)
	r.expectWhole(2)
}

// Version 3 wrote the same objects, and no labels.
func TestSeriesWithoutLabelsAreReadAndFollowed(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(2)
	r.commit(50)
	r.shard.compacted = 40
	r.seconds(2)
	must.Do(t, os.RemoveAll(dir.path(r.shelf().prefix+labelDir)))
	r.expectWhole(2)
	r.restart()
	r.seconds(1)
	r.expectWhole(3)

	var twice []Stored
	for _, generation := range []uint64{1, 7} {
		twice = append(twice, Stored{Name: object{series: seriesID{number: 2, generation: generation}, base: true, last: 5}.named("").Name})
	}
	_, err := catalogOf("", slices.Clone(twice)).choose("")
	expectText(t, err, "series 2.1 ", "series 2.7 ")
	if s, err := catalogOf("", twice).choose("2.7"); err != nil || s.generation != 7 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestATargetThatIsEmptiedIsFilledAnew(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(2)
	for _, entry := range must.Get(os.ReadDir(string(dir))) {
		must.Do(t, os.RemoveAll(dir.path(entry.Name())))
	}
	_ = r.second() // It may report what it finds.
	r.seconds(3)
	r.expectWhole(1)
}
