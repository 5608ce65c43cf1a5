package wal

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

const keptDir = "/data/kept"

func dataOf(index uint64) []byte {
	data := make([]byte, index%7*500)
	must.Get(rand.NewChaCha8([32]byte{byte(index)}).Read(data))
	return data
}

// grow commits some entries, and drops from the log all but the last few, once they are kept.
func grow(k *Kept, count int) error {
	for range count {
		w := appendOne(k.log, dataOf(k.log.LastIndex()+1))
		w.State.Commit = k.log.LastIndex() + 1
		must.Succeed(k.log.Write(w))
	}
	state := k.log.State()
	state.Base = consensus.Position{Term: 1, Index: state.Commit - 3}
	err := k.Extend(state.Base.Index)
	must.Succeed(k.log.Write(consensus.Write{State: state}))
	return err
}

// wantAllOffered reads what Reach promises, from some index in it.
func wantAllOffered(t *testing.T, k *Kept, skip uint64) (after uint64) {
	t.Helper()
	after, last := k.Reach()
	next := min(after+skip, last) + 1
	for packed, err := range k.Runs(next - 1) {
		must.Do(t, err)
		run := must.Get(packed.Unpack())
		if run.After.Index >= next || run.End().Index < next || run.After.Term != min(run.After.Index, 1) {
			t.Fatalf("a run from %+v to %+v came for entry %d", run.After, run.End(), next)
		}
		for _, e := range run.Entries[next-1-run.After.Index:] {
			if e.GetIndex() != next || !bytes.Equal(e.GetData(), dataOf(next)) {
				t.Fatalf("entry %d is wrong", next)
			}
			next++
		}
	}
	if next != last+1 {
		t.Fatalf("the runs end before %d, and the log at %d", next, last)
	}
	return after
}

func openKept(fs vfs.FS) *Kept { return must.Get(OpenKept(must.Get(Open(options(fs))), keptDir)) }

func TestTheKeptLogSurvivesPowerLoss(t *testing.T) {
	r, fs := rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
	for range 16 {
		k := openKept(fs)
		if after := wantAllOffered(t, k, r.Uint64N(200)); after != 0 {
			t.Fatalf("the entries up to %d were lost", after)
		}
		var crashed *vfs.MemFS
		live, calls := fs, r.IntN(12)
		loss := vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(101), RNG: r}
		// Only the calls for the kept log count, since the log has a test of its own.
		k.fs = errorfs.Wrap(live, errorfs.InjectorFunc(func(errorfs.Op) error {
			if calls--; calls == -1 {
				crashed = live.CrashClone(loss)
			}
			return nil
		}))
		for crashed == nil {
			must.Do(t, grow(k, 4+r.IntN(40)))
		}
		must.Do(t, k.log.Close())
		fs = crashed
	}
}

func TestAStartReadsNoneOfTheKeptLog(t *testing.T) {
	fs := vfs.NewMem()
	k := openKept(fs)
	must.Do(t, grow(k, 300))
	must.Do(t, k.log.Close())
	log := must.Get(Open(options(fs)))
	defer func() { must.Succeed(log.Close()) }()
	for _, name := range must.Get(fs.List(keptDir)) {
		overwrite(fs, fs.PathJoin(keptDir, name), 0, make([]byte, 100))
	}
	k = must.Get(OpenKept(log, keptDir))
	if after, _ := k.Reach(); after != 0 {
		t.Errorf("it starts after %d", after)
	}
	for _, err := range k.Runs(0) {
		if _, damaged := errors.AsType[*DamageError](err); !damaged {
			t.Errorf("reading zeros: %v", err)
		}
	}
}

func TestTheKeptLogHasNoGap(t *testing.T) {
	for name, interrupt := range map[string]func(*Kept){
		"a full disk": func(k *Kept) {
			fs := k.fs
			k.fs = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				return map[bool]error{true: syscall.ENOSPC}[op.Kind == errorfs.OpFileWrite]
			}))
			if err := grow(k, 20); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("got %v", err)
			}
			k.fs = fs
		},
		"a recovery": func(k *Kept) {
			state := k.log.State()
			state.Roster.Generation++
			must.Do(t, k.log.Write(consensus.Write{State: state}))
		},
	} {
		k := openKept(vfs.NewMem())
		must.Do(t, grow(k, 100))
		interrupt(k)
		base := k.log.State().Base.Index
		before := wantAllOffered(t, k, 0)
		must.Do(t, grow(k, 100))
		if after := wantAllOffered(t, k, 0); before != base || after != base {
			t.Errorf("after %s at %d, it starts after %d, and then after %d", name, base, before, after)
		}
		must.Do(t, k.log.Close())
	}
}

func TestTrimmingTheKeptLog(t *testing.T) {
	fs := vfs.NewMem()
	k := openKept(fs)
	defer func() { must.Succeed(k.log.Close()) }()
	must.Do(t, grow(k, 400))
	must.Do(t, k.Trim(250, math.MaxInt64))
	if after := wantAllOffered(t, k, 0); after == 0 || after > 250 {
		t.Errorf("with 251 needed, it starts after %d", after)
	}
	budget := k.Bytes() - 1
	must.Do(t, k.Trim(0, budget))
	if wantAllOffered(t, k, 0); k.Bytes() > budget {
		t.Errorf("it has %d bytes of %d", k.Bytes(), budget)
	}
	must.Do(t, k.Trim(0, 0))
	if left := must.Get(fs.List(keptDir)); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}
