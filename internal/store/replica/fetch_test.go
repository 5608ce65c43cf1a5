package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func filesUnder(dir string) (files []string) {
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error { // Files come and go.
		if err == nil && !e.IsDir() {
			files = append(files, path)
		}
		return nil
	})
	return files
}

// sizedDisk has as much room as a test says.
type sizedDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load()}, nil
}

// stranding is a cluster of which one store is down.
type stranding struct {
	*cluster
	away *host
	// state is the size that the machines give for a copy, and free the room on each disk.
	state atomic.Int64
	free  map[string]*atomic.Uint64
	// reached is called at each step of catching up.
	reached atomic.Pointer[func(name string, s step) error]
	// nodes are all that have run.
	nodes sync.Map
}

func newStranding(t *testing.T, voters int, state int64, tune func(*Config)) *stranding {
	s := &stranding{free: map[string]*atomic.Uint64{}}
	s.state.Store(state)
	s.cluster = newCluster(t, voters, func(cfg *Config) {
		name := cfg.Name
		if s.free[name] == nil {
			s.free[name] = new(atomic.Uint64)
			s.free[name].Store(1 << 40)
		}
		cfg.fs, cfg.StateBytes, cfg.RetainBytes = sizedDisk{cfg.fs, s.free[name]}, s.state.Load, 128<<10
		cfg.reached = func(at step) error {
			if f := s.reached.Load(); f != nil {
				return (*f)(name, at)
			}
			return nil
		}
		if tune != nil {
			tune(cfg)
		}
	})
	s.agree(s.commit(5, 10))
	s.away = s.follower()
	s.away.machine.save()
	s.kill(s.away)
	return s
}

// strand commits until the logs have dropped what the store that is away needs next.
func (s *stranding) strand() {
	index := s.commit(1, 10).Index
	s.truncate(index)
	for _, h := range s.running() { // A source goes by its disk, which is a write behind.
		eventually(s.t, h.Name+" has truncated on disk", func() bool { return h.node.log.State().Base.Index > index })
	}
}

// strandBeyondTheLog leaves only a copy. From then on the log is kept.
func (s *stranding) strandBeyondTheLog() {
	s.state.Store(0)
	s.strand()
	s.keepsNothing()
	s.state.Store(1 << 30)
}

func (s *stranding) kill(h *host) {
	s.nodes.Store(h.node, nil)
	s.cluster.kill(h)
}

func (s *stranding) restart(h *host) {
	s.kill(h)
	s.start(h)
}

func (s *stranding) sent(kind string) (bytes int) {
	for _, h := range s.running() {
		s.nodes.Store(h.node, nil)
	}
	for n := range s.nodes.Range {
		bytes += int(count(n.(*Node).metrics.sentBytes.WithLabelValues(kind)))
	}
	return bytes
}

func (s *stranding) keepsNothing() {
	s.t.Helper()
	for _, h := range s.running() {
		eventually(s.t, h.Name+" keeps nothing", func() bool { return len(filesUnder(h.node.cfg.catchUpPath())) == 0 })
	}
}

// holdAt stops whoever gets to a step for the nth time, until release gives it an error to go on with.
func (s *stranding) holdAt(at step, nth int32) (await func() *host, release func(error)) {
	var times atomic.Int32
	arrived, released := make(chan string, 1), make(chan error, 1)
	s.reached.Store(new(func(name string, reached step) error {
		if reached != at || times.Add(1) != nth {
			return nil
		}
		arrived <- name
		return <-released
	}))
	s.t.Cleanup(func() { close(released) })
	return func() *host {
		select {
		case name := <-arrived:
			h, _ := s.byName.Load(name)
			return h.(*host)
		case <-time.After(patience):
			s.t.Fatalf("nobody came to step %s", at)
			return nil
		}
	}, func(err error) { released <- err }
}

// crash kills a node that is held at a step, and undoes whatever it tidies as it stops.
func (s *stranding) crash(h *host, release func(error)) {
	dir, image := h.node.cfg.catchUpPath(), s.t.TempDir()
	h.node.stop(errStopped)
	for _, name := range []string{pinnedDir, fetchedDir} {
		if err := os.CopyFS(filepath.Join(image, name), os.DirFS(filepath.Join(dir, name))); !errors.Is(err, fs.ErrNotExist) {
			must.Succeed(err)
		}
	}
	release(errStopped)
	s.kill(h)
	must.Succeed(errors.Join(os.RemoveAll(filepath.Join(dir, pinnedDir)), os.RemoveAll(filepath.Join(dir, fetchedDir)), os.CopyFS(dir, os.DirFS(image))))
}

func (s *stranding) elect() {
	_, before := s.leader()
	eventually(s.t, "there is an election", func() bool {
		leader, term := s.leader()
		if term == before {
			leader.node.Yield("", "a test")
		}
		return term > before
	})
}

func (s *stranding) wantCopies(most float64) {
	s.t.Helper()
	s.agree(s.commit(5, 10))
	if share := float64(s.sent("copy")) / float64(s.away.machine.ballast); share < min(most, 1) || share > most {
		s.t.Errorf("%.2f times the state was sent", share)
	}
	s.keepsNothing()
}

func TestAStoreThatWasAwayCatchesUpFromTheLog(t *testing.T) {
	t.Parallel()
	s := newStranding(t, 5, 1<<30, nil)
	s.strand()
	for _, h := range s.running() { // What they keep outlives them, and each was the leader or follows a new one.
		s.restart(h)
		s.agree(s.commit(1, 10))
	}
	s.strand()
	s.start(s.away)
	s.wantCopies(0)
	if s.sent("log") == 0 {
		t.Error("nobody supplied the log")
	}
}

func TestTheKeptLogGivesWayToACopyAndToTheDisk(t *testing.T) {
	t.Parallel()
	for name, squeeze := range map[string]func(*stranding){
		"a copy is smaller": func(s *stranding) { s.state.Store(1) },
		"the disks fill": func(s *stranding) {
			for _, h := range s.running() {
				s.free[h.Name].Store(0)
			}
		},
		"it is damaged": func(s *stranding) {
			for _, h := range s.running() {
				must.Succeed(os.Truncate(filesUnder(h.node.cfg.catchUpPath(keptDir))[0], 20))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStranding(t, 3, 1<<30, func(cfg *Config) { cfg.ReserveBytes = 1 << 30 })
			s.strand()
			if squeeze(s); name != "it is damaged" {
				s.keepsNothing()
			}
			s.start(s.away)
			s.wantCopies(1.1)
		})
	}
}

func TestKeptBudget(t *testing.T) {
	for _, c := range []struct {
		kept, state, free, reserve int64
		supplying                  bool
		want                       int64
	}{
		{0, 40, 101, 1, false, 10}, {0, 40, 101, 1, true, 40}, {0, 300, 101, 1, true, 50}, {50, 300, 51, 1, false, 50}, {50, 300, 11, 1, true, 30}, {0, 300, 1, 2, true, 0},
	} {
		if got := keptBudget(c.kept, c.state, c.free, c.reserve, c.supplying); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestACopyGoesOnThroughElections(t *testing.T) {
	t.Parallel()
	s := newStranding(t, 3, 0, nil)
	s.strandBeyondTheLog()
	await, release := s.holdAt(stepChunk, 10)
	must.Succeed(os.RemoveAll(s.away.dir))
	s.start(s.away)
	await()
	for range 3 {
		s.elect()
	}
	s.moveOn()
	if status := s.away.node.Status(); status.Gate == GateOpen || status.Applied != 0 {
		t.Errorf("in the middle of its copy, it is at %+v", status)
	}
	eventually(t, "it says what it does", func() bool { return strings.HasSuffix(s.away.node.CatchingUp(), "; 6 MiB of its copy are left") })
	release(nil)
	s.wantCopies(1.1)
	eventually(t, "it no longer does", func() bool { return s.away.node.CatchingUp() == "" })
}

// moveOn has the others drop from their logs all that a copy made so far holds.
func (s *stranding) moveOn() {
	others := &cluster{t: s.t, hosts: slices.DeleteFunc(s.running(), func(h *host) bool { return h == s.away })}
	others.truncate(others.commit(1, 10).Index)
}

func TestEitherSideMayDieOrRunOutOfRoomAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, at := range []step{stepCheckpoint, stepPinned, stepSending, stepLabelled, stepFile, stepChunk, stepFileWhole, stepWhole, stepInstalled, stepRun} {
		for _, fault := range []string{"dies", "full"} {
			t.Run(fmt.Sprint(at, "/", fault), func(t *testing.T) {
				t.Parallel()
				// At this rate, little is on its way when a connection ends.
				s := newStranding(t, 3, 0, func(cfg *Config) { cfg.sendRate = 16 << 20 })
				s.strandBeyondTheLog()
				await, release := s.holdAt(at, map[bool]int32{false: 1, true: 2}[at == stepSending || at == stepFile])
				if at == stepRun {
					s.reached.Store(new(s.withMoreLog(*s.reached.Load())))
				}
				s.start(s.away)
				if h := await(); fault == "dies" {
					s.crash(h, release)
					s.start(h)
				} else {
					release(syscall.ENOSPC)
				}
				s.wantCopies(1.5)
			})
		}
	}
}

// withMoreLog commits while the copy is being made, so that some log follows it.
func (s *stranding) withMoreLog(next func(string, step) error) func(string, step) error {
	return func(name string, at step) error {
		for _, h := range s.hosts {
			if n := h.serving.Load(); at == stepFile {
				_ = n.Propose(n.Status().Term, nil) // Only the leader can.
			}
		}
		return next(name, at)
	}
}

func TestACopyGoesOnAfterItsSourceRestarts(t *testing.T) {
	t.Parallel()
	s := newStranding(t, 5, 0, nil)
	s.strandBeyondTheLog()
	await, release := s.holdAt(stepSending, 2)
	s.start(s.away)
	source := await()
	eventually(t, "the ballast has come", func() bool {
		return slices.ContainsFunc(filesUnder(s.away.dir), func(path string) bool { return strings.HasSuffix(path, "fetched/files/ballast") })
	})
	s.crash(source, release)
	s.moveOn()
	s.start(source)
	s.wantCopies(1.001)
}

func TestACopyWhoseSourceIsGoneStartsAgainFromAnother(t *testing.T) {
	t.Parallel()
	s := newStranding(t, 5, 0, func(cfg *Config) { cfg.absence = time.Second })
	s.strandBeyondTheLog()
	await, release := s.holdAt(stepSending, 2)
	s.start(s.away)
	source := await()
	s.crash(source, release)
	s.agree(s.commit(5, 10))
	s.start(source)
	s.wantCopies(2.1)
}

// Bug 889.
func TestASlowCopyWaitsForItsSourceAsLongAsItHasTaken(t *testing.T) {
	t.Parallel()
	const slow = 300 * time.Millisecond
	s := newStranding(t, 3, 0, nil)
	s.strandBeyondTheLog()
	await, release := s.holdAt(stepChunk, 2)
	s.start(s.away)
	await()
	time.Sleep(slow)
	awaitNext, goOn := s.holdAt(stepChunk, 1)
	release(errors.New("the link is cut"))
	awaitNext()
	cfg := s.away.node.cfg
	restarted := &fetcher{Node: s.away.node, dir: copyDir(cfg.catchUpPath(fetchedDir))}
	if patience := restarted.patience(); patience < cfg.absence+slow {
		t.Errorf("it would wait %s", patience)
	}
	goOn(nil)
	s.wantCopies(2)
}

func TestAPartThatAPowerCutSpoiltIsFetchedAgain(t *testing.T) {
	t.Parallel()
	s := newStranding(t, 3, 0, nil)
	s.strandBeyondTheLog()
	await, release := s.holdAt(stepChunk, 10)
	s.start(s.away)
	s.crash(await(), release)
	part := filepath.Join(s.away.dir, "raft", catchUpDir, fetchedDir, "files", "ballast"+partSuffix)
	must.Succeed(errors.Join(os.Truncate(part, 1<<20), os.Truncate(part, 2<<20)))
	s.start(s.away)
	s.wantCopies(3)
}

func TestACopyWaitsForRoom(t *testing.T) {
	t.Parallel()
	s := newStranding(t, 3, 0, nil)
	s.strandBeyondTheLog()
	s.free[s.away.Name].Store(1 << 20)
	s.start(s.away)
	eventually(t, "it has been refused twice", func() bool { return count(s.away.node.metrics.snapshots.WithLabelValues("failed")) >= 2 })
	eventually(t, "it asks for room", func() bool { return strings.Contains(s.away.node.CatchingUp(), "make room") })
	if sent := s.sent("copy"); sent > 0 {
		t.Errorf("%d bytes were sent to a disk that has no room", sent)
	}
	s.free[s.away.Name].Store(1 << 30)
	s.wantCopies(1.1)
}

func TestALeaderPushesToAndFromABuildThatCannotFetch(t *testing.T) {
	t.Parallel()
	for _, awayIsOld := range []bool{false, true} {
		var away atomic.Value
		s := newStranding(t, 3, 0, func(cfg *Config) {
			if away.Load() == cfg.Name {
				cfg.pushesOnly = awayIsOld
			} else {
				cfg.pushesOnly = !awayIsOld
			}
		})
		away.Store(s.away.Name)
		s.strandBeyondTheLog()
		s.start(s.away)
		s.agree(s.commit(5, 10))
		if s.kill(s.away); s.away.machine.restores == 0 {
			t.Error("caught up without a snapshot")
		}
	}
}

func TestChoosingASource(t *testing.T) {
	peer := func(name string, after, commit uint64, leads, failed bool) source {
		return source{Member{Name: name}, offer{after, commit, leads}, failed}
	}
	leader, near, far := peer("leader", 50, 100, true, false), peer("near", 50, 99, false, false), peer("far", 5, 95, false, false)
	for name, c := range map[string]struct {
		standing
		sources []source
		want    string
	}{
		"the log before a copy":       {standing{10, 90, "near", true}, []source{leader, near, far}, "log of far"},
		"the leader's, if no other":   {standing{10, 90, "", false}, []source{peer("leader", 5, 100, true, false), near}, "log of leader"},
		"a follower before a leader":  {standing{1, 90, "", false}, []source{leader, far, near}, "copy of near"},
		"none that is itself behind":  {standing{10, 98, "", false}, []source{far, leader}, "copy of leader"},
		"one that has not failed":     {standing{1, 90, "", false}, []source{peer("near", 50, 99, false, true), leader}, "copy of leader"},
		"the copy that was begun":     {standing{1, 90, "leader", true}, []source{near, leader}, "copy of leader"},
		"and nothing while it's down": {standing{1, 90, "far", true}, []source{near, leader}, "none"},
		"but not for ever":            {standing{1, 90, "far", false}, []source{near, leader}, "copy of near"},
		"nobody":                      {standing{1, 90, "", false}, []source{{}}, "none"},
	} {
		got := "none"
		if from, copies, err := c.choose(c.sources); err == nil {
			got = map[bool]string{false: "log of ", true: "copy of "}[copies] + from.Name
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func count(c prometheus.Counter) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(c)
	return must.Get(registry.Gather())[0].GetMetric()[0].GetCounter().GetValue()
}

func TestNoFileCountsUntilItsSourceHasVerifiedIt(t *testing.T) {
	t.Parallel()
	verified := make(chan struct{})
	s := newStranding(t, 3, 0, func(cfg *Config) { cfg.Verify = func(string) { <-verified } })
	s.strandBeyondTheLog()
	s.start(s.away)
	path := filepath.Join(s.away.node.cfg.catchUpPath(fetchedDir), "files", "ballast")
	eventually(t, "every byte has come", func() bool {
		info, err := os.Stat(path + partSuffix)
		return err == nil && info.Size() == int64(s.away.machine.ballast)
	})
	s.moveOn()
	if _, err := os.Stat(path); err == nil {
		t.Error("it was taken")
	}
	close(verified)
	s.wantCopies(1.1)
}

func TestASourceThatHangsIsLeftForAnother(t *testing.T) {
	t.Parallel()
	s := newStranding(t, 3, 0, func(cfg *Config) { cfg.absence = time.Second })
	s.strandBeyondTheLog()
	await, _ := s.holdAt(stepSending, 2)
	s.start(s.away)
	await()
	s.agree(s.commit(5, 10))
}
