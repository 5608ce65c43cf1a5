package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func (r *rig) stock() *stock { return must.Get(r.shelf().stock(r.Context())) }

// newParts returns how many parts a step adds to the target.
func (r *rig) newParts(step func()) (added int) {
	before := r.stock().parts
	step()
	for name := range r.stock().parts {
		if _, had := before[name]; !had {
			added++
		}
	}
	return added / partCopies
}

// flaws returns what a verification says of one base.
func (r *rig) flaws(base object) []string {
	r.Helper()
	var sink textSink
	var reached Reached
	reading := Reading{Shelf: r.shelf(), Keys: []age.Identity{r.key}, Authors: r.authors, EveryCopy: true}
	if damage := must.Get(reading.readParts(r.Context(), base, &sink, &reached)); damage != nil {
		return append(reached.Damage, damage.Error())
	}
	if string(sink.text) != r.shard.state(base.last) {
		r.Fatalf("%s gives %q", base.Name, sink.text)
	}
	return reached.Damage
}

func (r *rig) expectSoundBases() {
	r.Helper()
	for _, s := range r.catalog().series {
		for _, base := range s.bases {
			if flaws := r.flaws(base); flaws != nil {
				r.Fatal(flaws)
			}
		}
	}
}

func TestABaseUploadsOnlyWhatTheTargetLacksUnderItsKey(t *testing.T) {
	r := newRig(t, newMemory())
	r.commit(10*entriesPerEra - 3)
	for _, c := range []struct {
		name   string
		step   func()
		parts  int
		series uint64
	}{
		{"the first", func() { r.seconds(1) }, 11, 1},
		{"the next", func() { r.seconds(1); r.base() }, 1, 1},
		{"after a restart", func() { r.restart(); r.seconds(1) }, 2, 1},
		{"in a new series", func() { r.shard.generation++; r.seconds(1) }, 1, 2},
		{"under another key", func() { r.key = must.Get(age.GenerateX25519Identity()); r.restart(); r.seconds(1) }, 13, 3},
	} {
		if got := r.newParts(c.step); got != c.parts {
			t.Errorf("%s uploads %d parts, not %d", c.name, got, c.parts)
		}
		r.expectWhole(c.series)
	}
}

func TestASeriesGoesOnFromWholeBasesToBasesInParts(t *testing.T) {
	r := newRig(t, newMemory())
	r.shard.sendsTar, r.keep = true, 0
	r.seconds(3)
	r.expectWhole(1)
	r.shard.sendsTar = false
	for range 3 {
		r.base()
		r.seconds(1)
		r.inspect()
		r.expectWhole(1)
	}
	r.expectSoundBases()
}

func TestAPartGoesOnlyWithTheLastBaseThatNamesIt(t *testing.T) {
	r, dir := inDirectory(t)
	for range 6 {
		r.seconds(1)
		r.base()
	}
	all, bases := len(r.stock().parts), r.catalog().newest().bases
	r.keep = 0
	kept := dir.path(r.shelf().lists + bases[len(bases)-2].list)
	listed := must.Get(os.ReadFile(kept))
	rewrite(t, kept, func(b []byte) []byte { return b[len(b)/2:] })
	r.inspect()
	if r.inspect(); len(r.stock().parts) != all {
		t.Error("parts were deleted on the word of an altered list")
	}
	rewrite(t, kept, func([]byte) []byte { return listed })
	r.upkeep.swept = nil
	r.inspect()
	r.expectSoundBases()
	named := map[string]bool{}
	for list := range r.catalog().based() {
		for _, name := range must.Get(r.shelf().readList(t.Context(), list)) {
			named[name] = true
		}
	}
	if left := r.stock(); len(left.parts) != len(named) || len(left.parts) == all || len(left.lists) != basesKept {
		t.Errorf("of %d objects, %d are named, and %d are left with %d lists", all, len(named), len(left.parts), len(left.lists))
	}
}

func TestNoPartCanBeForgedOrSwappedAndOneDamagedObjectLosesNothing(t *testing.T) {
	for name, harm := range map[string]func(r *rig, own, other []byte, sealedAs string) []byte{
		"cut":     func(_ *rig, own, _ []byte, _ string) []byte { return own[:9] },
		"altered": func(_ *rig, own, _ []byte, _ string) []byte { own[len(own)/2]++; return own },
		"swapped": func(_ *rig, _, other []byte, _ string) []byte { return other },
		"forged, even with the backup's own certificate": func(r *rig, _, _ []byte, sealedAs string) []byte {
			var sealed bytes.Buffer
			forged := bytes.Repeat(appendField(appendField(nil, []byte("o000001")), []byte("forged")), 100)
			must.Do(r, seal(&sealed, sealedAs, r.upkeep.recipients, r.author, bytes.NewReader(forged)))
			return sealed.Bytes()
		},
	} {
		target := newMemory()
		r := newRig(t, target)
		r.commit(3 * entriesPerEra)
		r.seconds(2)
		found, parts := r.stock(), r.shelf().parts
		ids := slices.Collect(maps.Keys(found.copies))
		for i, object := range found.copies[ids[0]] {
			content := harm(r, target.objects[parts+object].content, target.objects[parts+found.copies[ids[1]][0]].content, fmt.Sprintf("%s%x", parts, ids[0]))
			delete(target.objects, parts+object)
			target.objects[parts+nameOfPart(ids[0], "forger", i, int64(len(content)))] = kept{content: content}
			expectText(t, r.flaws(r.catalog().newest().bases[0]), fmt.Sprintf("%x", ids[0]))
			if i == 0 {
				r.expectWhole(1)
			} else if text, _, err := r.read(0); err == nil {
				t.Errorf("%s: with no sound copy it gives %q", name, text)
			}
		}
	}
}

func TestALostPartIsWrittenAgain(t *testing.T) {
	for copies := 1; copies <= partCopies; copies++ {
		r, dir := inDirectory(t)
		r.seconds(4)
		r.base()
		r.upkeep.progress()
		for _, names := range r.stock().copies {
			for _, name := range names[:copies] {
				must.Do(t, os.Remove(dir.path(r.shelf().parts+name)))
			}
		}
		if r.inspect(); r.upkeep.progress().Broken != (copies == partCopies) {
			t.Errorf("without %d copies it says %+v", copies, r.upkeep.progress())
		}
		r.seconds(1)
		bases := r.catalog().newest().bases
		if r.expectWhole(1); r.flaws(bases[len(bases)-1]) != nil {
			t.Error("the new base is not whole")
		}
	}
}

// interrupted is a target that runs a function before one of its calls, and fails from then on if that does.
type interrupted struct {
	Target
	mu     sync.Mutex
	calls  int
	before func() error
	err    error
}

func (i *interrupted) call() error {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.calls--; i.calls == -1 {
		i.err = i.before()
	}
	return i.err
}

func (i *interrupted) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if err := i.call(); err != nil {
		return err
	}
	return i.Target.Put(ctx, name, content)
}

func (i *interrupted) Delete(ctx context.Context, name string) error {
	if err := i.call(); err != nil {
		return err
	}
	return i.Target.Delete(ctx, name)
}

func (i *interrupted) List(ctx context.Context, prefix string) ([]Stored, error) {
	if err := i.call(); err != nil {
		return nil, err
	}
	return i.Target.List(ctx, prefix)
}

// atEachCall runs work once for each of its calls of the target, with before ahead of that call.
func atEachCall(t *testing.T, prepare func(*rig), work func(*rig), before func(*rig) error, after func(*rig, *interrupted)) {
	for calls, reached := 0, true; reached; calls++ {
		r := newRig(t, newMemory())
		prepare(r)
		target := &interrupted{Target: r.target.Target, calls: calls}
		target.before = func() error { return before(r) }
		r.target.Target = target
		work(r)
		reached, r.target.Target = target.calls < 0, target.Target
		after(r, target)
	}
}

func (r *rig) baseAndPrune() {
	u := r.upkeep
	_ = errors.Join(u.writeBase(r.Context(), u.series, u.survey.ranked), u.inspect(r.Context(), u.series), u.inspect(r.Context(), u.series))
}

func withOldBases(r *rig) {
	for range 3 {
		r.seconds(1)
		r.base()
	}
	r.seconds(3)
	r.keep = 0
}

func TestAKillOrAFullTargetAtAnyStepOfABaseLosesNothing(t *testing.T) {
	for _, killed := range []bool{true, false} {
		atEachCall(t, withOldBases, (*rig).baseAndPrune, func(*rig) error { return syscall.ENOSPC }, func(r *rig, _ *interrupted) {
			r.expectSoundBases()
			r.expectWhole(1)
			if killed {
				r.restart()
			}
			r.seconds(1)
			r.baseAndPrune()
			r.expectSoundBases()
			r.expectWhole(1)
		})
	}
}

// rival returns a second process with the same stores, key and target.
func (r *rig) rival(target Target) *rig {
	other := newRig(r.T, target)
	other.shard, other.key, other.keep, other.commits = r.shard, r.key, 0, 1000
	other.restart()
	return other
}

func TestTwoWritersDeleteNothingThatTheOtherNames(t *testing.T) {
	// The rival moves on until no base of its own names the newest part, which this writer is reusing.
	atEachCall(t, func(r *rig) { withOldBases(r); r.base() }, (*rig).baseAndPrune, func(r *rig) error {
		other := r.rival(r.target.Target.(*interrupted).Target)
		for range 3 {
			other.seconds(1)
			other.baseAndPrune()
		}
		return nil
	}, func(r *rig, _ *interrupted) { r.expectSoundBases() })
}

func TestAPartIsNotReusedOnceARivalMayHaveDecidedToDeleteIt(t *testing.T) {
	work := func(r *rig) { _ = r.upkeep.writeBase(t.Context(), r.upkeep.series, r.upkeep.survey.ranked) }
	atEachCall(t, func(r *rig) { withOldBases(r); r.base() }, work, func(r *rig) error {
		memory := r.target.Target.(*interrupted).Target.(*memory)
		memory.late = r.shelf().parts
		other := r.rival(memory)
		for range 3 {
			other.seconds(1)
			other.baseAndPrune()
		}
		return nil
	}, func(r *rig, target *interrupted) {
		for _, name := range target.Target.(*memory).doomed {
			delete(target.Target.(*memory).objects, name)
		}
		r.expectSoundBases()
	})
}

// memory is a target without a disk. Deletions under late, unless that is empty, are only noted.
type memory struct {
	bucket
	mu      sync.Mutex
	objects map[string]kept
	late    string
	doomed  []string
}

type kept struct {
	content []byte
	at      time.Time
}

func newMemory() *memory { return &memory{objects: map[string]kept{}} }

func (*memory) Clock() time.Time { return time.Now() }

func (m *memory) Put(_ context.Context, name string, content *io.SectionReader) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[name] = kept{must.Get(io.ReadAll(content)), time.Now()}
	return nil
}

func (m *memory) Get(_ context.Context, name string) (io.ReadCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if o, ok := m.objects[name]; ok {
		return io.NopCloser(bytes.NewReader(o.content)), nil
	}
	return nil, os.ErrNotExist
}

func (m *memory) Size(ctx context.Context, name string) (int64, error) {
	content, err := m.Get(ctx, name)
	if err != nil {
		return 0, err
	}
	return io.Copy(io.Discard, content)
}

func (m *memory) List(_ context.Context, prefix string) (listed []Stored, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, o := range m.objects {
		if strings.HasPrefix(name, prefix) {
			listed = append(listed, Stored{name, int64(len(o.content)), o.at})
		}
	}
	return listed, nil
}

func (m *memory) Delete(_ context.Context, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.late != "" && strings.HasPrefix(name, m.late) {
		m.doomed = append(m.doomed, name)
	} else {
		delete(m.objects, name)
	}
	return nil
}
