package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

func options(fs vfs.FS) Options {
	return Options{FS: fs, Dir: "/data/log", Identity: Identity{Cluster: "c", Name: "store-1"}, SegmentBytes: 8 * blockSize}
}

// appendOne is a write of one entry after disk's last.
func appendOne(disk consensus.Disk, data []byte) consensus.Write {
	return consensus.Write{State: disk.State(), Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(disk.LastIndex() + 1), Data: data}}}
}

// randomWrite appends, overwrites, truncates or resets, as Raft might.
func randomWrite(r *rand.Rand, disk consensus.Disk) consensus.Write {
	w, last := consensus.Write{State: disk.State()}, disk.LastIndex()
	s := &w.State
	s.Term++
	switch r.IntN(20) {
	case 0:
		last = s.Commit + r.Uint64N(20)
		w.Reset, s.Commit, s.Base = true, last, consensus.Position{Term: s.Term, Index: last}
	case 1, 2:
		s.Base.Index += r.Uint64N(s.Commit - s.Base.Index + 1)
	case 3, 4:
		last -= r.Uint64N(last - s.Commit + 1)
	default:
		s.Commit += r.Uint64N(last - s.Commit + 1)
	}
	for range r.IntN(4) {
		last++
		data := bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(3)*r.IntN(2*blockSize))
		w.Entries = append(w.Entries, &pb.Entry{Term: new(s.Term), Index: new(last), Type: pb.EntryType(r.IntN(3)).Enum(), Data: data})
	}
	return w
}

func same(a, b consensus.Disk) bool {
	if !reflect.DeepEqual(a.State(), b.State()) || a.LastIndex() != b.LastIndex() {
		return false
	}
	for i := a.State().Base.Index + 1; i <= a.LastIndex(); i++ {
		if a.Term(i) != b.Term(i) || !slices.EqualFunc(must.Get(a.Entries(i, a.LastIndex()+1, 9000)), must.Get(b.Entries(i, b.LastIndex()+1, 9000)),
			func(x, y *pb.Entry) bool {
				return x.GetIndex() == y.GetIndex() && x.GetTerm() == y.GetTerm() && x.GetType() == y.GetType() && bytes.Equal(x.GetData(), y.GetData())
			}) {
			return false
		}
	}
	return true
}

// The power fails at a random call of the file system, the keeper's included, and keeps a random part of what was not
// synced. The log must come back as it was before or after the write in progress.
func TestSurvivesPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		fs, model := vfs.NewCrashableMem(), consensus.MemDisk{}
		for range 30 {
			crashed, calls := make(chan *vfs.MemFS, 1), make(chan int, 1)
			calls <- r.IntN(300)
			loss, live := vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(101), RNG: rand.New(rand.NewPCG(r.Uint64(), 0))}, fs
			l := must.Get(Open(options(errorfs.Wrap(live, errorfs.InjectorFunc(func(errorfs.Op) error {
				left := <-calls
				if left == 0 {
					crashed <- live.CrashClone(loss)
				}
				calls <- left - 1
				return nil
			})))))
			failed := func() bool {
				left := <-calls // This waits for a failure that is under way.
				calls <- left
				return left < 0
			}
			before := model
			for !failed() {
				w := randomWrite(r, &model)
				before = model
				model.Write(w)
				must.Succeed(l.Write(w))
			}
			if !same(l, &model) {
				t.Fatalf("seed %d: the live log differs from the model", seed)
			}
			must.Succeed(l.Close())
			fs = <-crashed
			l, err := Open(options(fs))
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if !same(l, &model) {
				if model = before; !same(l, &model) {
					t.Fatalf("seed %d: a finished write was lost", seed)
				}
			}
			must.Succeed(l.Close())
		}
	}
}

// filled returns a closed log of 40 one-block records in several segments.
func filled(t *testing.T) (fs *vfs.MemFS, segments []string) {
	fs = vfs.NewMem()
	l := must.Get(Open(options(fs)))
	for range 40 {
		awaitSpare(t, l)
		must.Succeed(l.Write(appendOne(l, bytes.Repeat([]byte("x"), 1000))))
	}
	for _, s := range l.segments {
		segments = append(segments, l.path(segmentName(s.number)))
	}
	must.Succeed(l.Close())
	return fs, segments
}

func awaitSpare(t *testing.T, l *Log) {
	await(t, "there is a spare segment", func() bool { return len(l.spare) > 0 })
}

func await(t *testing.T, what string, done func() bool) {
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain until", what)
		}
	}
}

func overwrite(fs vfs.FS, path string, at int64, data []byte) {
	f := must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
	must.Get(f.WriteAt(data, at))
	must.Succeed(f.Close())
}

func TestTellsCorruptionFromATornTail(t *testing.T) {
	garbage := []byte("garbage")
	for name, damage := range map[string]func(fs vfs.FS, segments []string){
		"label":            func(fs vfs.FS, s []string) { overwrite(fs, s[1], 10, garbage) },
		"first record":     func(fs vfs.FS, s []string) { overwrite(fs, s[0], blockSize+500, garbage) },
		"header":           func(fs vfs.FS, s []string) { overwrite(fs, s[1], 2*blockSize+16, garbage) },
		"end of a segment": func(fs vfs.FS, s []string) { overwrite(fs, s[1], 7*blockSize+500, garbage) },
		"next to last":     func(fs vfs.FS, s []string) { overwrite(fs, s[5], 4*blockSize+500, garbage) },
		"first segment":    func(fs vfs.FS, s []string) { must.Succeed(fs.Remove(s[0])) },
		"middle segment":   func(fs vfs.FS, s []string) { must.Succeed(fs.Remove(s[2])) },
	} {
		fs, segments := filled(t)
		damage(fs, segments)
		if _, err := Open(options(fs)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}

	fs, segments := filled(t)
	overwrite(fs, segments[5], 5*blockSize+500, garbage)
	l := must.Get(Open(options(fs)))
	defer func() { must.Succeed(l.Close()) }()
	if l.LastIndex() != 39 {
		t.Errorf("after a torn tail the log ends at %d", l.LastIndex())
	}
	overwrite(fs, segments[0], blockSize+500, garbage)
	if _, err := l.Entries(1, 2, 0); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading an entry that changed on disk: %v", err)
	}
}

func TestRefusesANewerOrForeignLog(t *testing.T) {
	fs, segments := filled(t)
	foreign := options(fs)
	foreign.Identity.Cluster = "other"
	if _, err := Open(foreign); err == nil || !strings.Contains(err.Error(), `in cluster "c", not to`) {
		t.Errorf("a foreign log: %v", err)
	}
	overwrite(fs, segments[0], 0, must.Get(label{Format: format + 1}.encode()))
	if _, err := Open(options(fs)); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a newer log: %v", err)
	}
}

func TestTruncationBoundsTheFiles(t *testing.T) {
	fs := vfs.NewMem()
	l := must.Get(Open(options(fs)))
	defer func() { must.Succeed(l.Close()) }()
	const keep = 4
	for range 500 {
		awaitSpare(t, l)
		w := appendOne(l, nil)
		w.State.Commit, w.State.Base.Index = l.LastIndex(), max(w.State.Base.Index, l.Horizon(keep*l.opts.SegmentBytes))
		must.Succeed(l.Write(w))
	}
	files := func() int { return len(must.Get(fs.List(l.opts.Dir))) }
	if kept := l.LastIndex() - l.State().Base.Index; kept < keep*7 || files() > keep+maxRecycled+5 {
		t.Errorf("%d entries in %d files", kept, files())
	}

	// So far each old segment was reused at once. A follower that catches up frees many together.
	for range 500 {
		awaitSpare(t, l)
		must.Succeed(l.Write(appendOne(l, nil)))
	}
	state := l.State()
	state.Commit, state.Base.Index = l.LastIndex(), l.LastIndex()
	must.Succeed(l.Write(consensus.Write{State: state}))
	await(t, "only the lock, the segment in use, a spare and four for reuse are left", func() bool { return files() <= 7 })
}
