package backup

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTheLogGoesOnAcrossRestartsElectionsAndOutages(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(3)
	r.expectWhole(1)
	if !slices.Equal(r.readers(), []string{"b"}) {
		t.Errorf("it read from %v, and a leads", r.readers())
	}

	r.restart()
	r.shard.down["b"], r.shard.down["a"], r.shard.leader = true, true, "c"
	r.seconds(2)
	r.expectWhole(1)

	saved := r.upkeep.progress().Saved
	for _, fault := range []*bool{&r.target.before, &r.target.after} {
		*fault = true
		if err := r.second(); err == nil || r.upkeep.progress().Saved != saved {
			t.Errorf("a failed write gave %v, and the writer claims %+v", err, r.upkeep.progress())
		}
		*fault = false
	}
	r.seconds(1)
	r.expectWhole(1)

	series := r.catalog().newest()
	for _, o := range slices.Concat(series.bases, series.logs) {
		if bytes.Contains(must.Get(os.ReadFile(dir.path(o.Name))), []byte("secret")) {
			t.Errorf("%s is not encrypted", o.Name)
		}
	}
	if len(series.bases) != 2 { // One for each start.
		t.Errorf("it wrote %d bases", len(series.bases))
	}
}

func TestALogThatHasMovedOnBeginsANewSeries(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(2)
	r.commit(50)
	r.shard.compacted = 40
	r.seconds(2)
	r.expectWhole(2)
}

func TestStoresThatWentBackDoNotReplaceTheBackupSilently(t *testing.T) {
	for name, since := range map[string]int{"still behind": 0, "already past its end": 100} {
		t.Run(name, func(t *testing.T) {
			r, _ := inDirectory(t)
			r.seconds(20)
			lost := r.shard.state(60)
			r.shard.log = r.shard.log[:5]
			r.commit(since)
			r.restart()
			r.seconds(forkPolls + 1)
			_, _, err := r.read(0)
			expectText(t, err, "went back in time", "--series", "series 1 reaches index 60")
			if text, _, err := r.read(1); err != nil || text != lost {
				t.Errorf("the first series gave %q, %v", text, err)
			}
			if text, _, err := r.read(2); err != nil || text != r.shard.state(uint64(len(r.shard.log))) {
				t.Errorf("the second series gave %q, %v", text, err)
			}
		})
	}
}

func TestTheWriterNamesWhatTheTargetLostAndHealsIt(t *testing.T) {
	for name, harm := range map[string]func(*series, directory) string{
		"a missing log": func(s *series, d directory) string {
			must.Do(t, os.Remove(d.path(s.logs[2].Name)))
			return s.logs[2].Name
		},
		"the last log": func(s *series, d directory) string { must.Do(t, os.Remove(d.path(s.tip().Name))); return s.tip().Name },
		"a torn log": func(s *series, d directory) string {
			must.Do(t, os.Truncate(d.path(s.logs[2].Name), 9))
			return s.logs[2].Name
		},
		"a missing base": func(s *series, d directory) string {
			must.Do(t, os.Remove(d.path(s.bases[0].Name)))
			return s.bases[0].Name
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, dir := inDirectory(t)
			r.seconds(5)
			harmed := harm(r.catalog().newest(), dir)
			r.inspect()
			expectText(t, &r.logged, "missing or torn", harmed)
			r.seconds(2)
			r.expectWhole(1)
		})
	}
}

func TestPruningKeepsTwoBasesAndWhatIsNotOurs(t *testing.T) {
	r, dir := inDirectory(t)
	for range 4 {
		r.seconds(3)
		r.base()
	}
	r.seconds(1)
	foreign := dir.path(r.shelf().prefix + "notes.txt")
	must.Do(t, os.WriteFile(foreign, nil, 0o600))
	if r.inspect(); len(r.catalog().newest().bases) != 5 {
		t.Fatal("young bases were pruned")
	}
	r.keep = 0
	r.inspect()
	left := r.catalog()
	if s := left.newest(); len(s.bases) != basesKept || s.logs[0].last != s.bases[0].last || len(left.foreign) != 1 {
		t.Errorf("left %+v, and %v", s, left.foreign)
	}
	r.expectWhole(1)
	must.Do(t, os.Remove(dir.path(left.newest().bases[1].Name)))
	r.expectWhole(1)
}

func TestAgeCountsFromTheNewestObject(t *testing.T) {
	var listed []Stored
	add := func(series, index uint64, base bool, day int) {
		o := object{series: seriesID{number: series, generation: 1}, base: base, first: index, last: index}.named("")
		listed = append(listed, Stored{Name: o.Name, Modified: time.Unix(0, 0).AddDate(0, 0, day)})
	}
	add(1, 1, true, 0)
	add(1, 2, false, 1)
	add(2, 5, true, 2)
	add(2, 6, false, 9) // Its base is old, but a restore of this young log needs it.
	add(3, 8, true, 10)
	add(3, 9, true, 10)
	want := []string{listed[0].Name, listed[1].Name}
	if got := catalogOf("", listed).expired(72*time.Hour, seriesID{}); !slices.Equal(got, want) {
		t.Errorf("it would delete %q", got)
	}
}

// Whatever happens, a restore reaches at least as far as the writer has claimed, and gives a true state.
func TestRandomFaultsNeverMakeAFalseClaim(t *testing.T) {
	for seed := range uint64(10) {
		r, _ := inDirectory(t)
		r.seconds(1)
		r.keep = 0
		for random, step := rand.New(rand.NewPCG(seed, 0)), 0; step < 40; step++ {
			r.target.before, r.target.after = random.IntN(5) == 0, random.IntN(5) == 0
			r.shard.down[r.shard.names()[random.IntN(3)]] = random.IntN(2) == 0
			switch random.IntN(8) {
			case 0:
				r.restart()
			case 1:
				r.shard.compacted = uint64(len(r.shard.log))
			case 2:
				r.inspect()
			}
			_ = r.second() // Many fail.
			text, reached, _ := r.read(0)
			if reached == nil || reached.At.Index < r.upkeep.progress().Saved || text != r.shard.state(reached.At.Index) {
				t.Fatalf("seed %d, step %d: the writer claims %+v, and a restore reaches %+v", seed, step, r.upkeep.progress(), reached)
			}
		}
	}
}

func TestAStoreMeasuresTheLagOfADeadBackup(t *testing.T) {
	var lag Lag
	store := Standing{Generation: 1}
	run := func(from, to time.Duration, configured bool) {
		for at := from; at <= to; at += time.Second {
			store.Commit++
			lag.Sample(store.Commit, configured, at)
		}
	}
	expect := func(want time.Duration, late bool) {
		t.Helper()
		if got, _ := lag.Behind(); got != want || len(lag.Warnings(0)) > 0 != late {
			t.Errorf("want %s, got %s and %v", want, got, lag.Warnings(0))
		}
	}
	run(time.Second, time.Minute, false)
	expect(0, false)
	run(61*time.Second, 2*time.Hour, true)
	expect(119*time.Minute, true)
	lag.hear(progress{Generation: 2, Saved: store.Commit}, store)
	lag.hear(progress{Generation: 1, Saved: store.Commit + 1, Trouble: "the disk is full"}, store)
	expect(119*time.Minute, true)
	expectText(t, lag.Warnings(0), "the disk is full")
	lag.hear(progress{Generation: 1, Saved: store.Commit}, store)
	run(2*time.Hour+time.Second, 2*time.Hour+2*time.Second, true)
	expect(2*time.Second, false)
	run(3*time.Hour, 4*time.Hour, false)
	expect(0, false)
}
