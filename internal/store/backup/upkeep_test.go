package backup

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// refusingBases is a target that takes only small objects.
type refusingBases struct{ Target }

func (r refusingBases) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if strings.Contains(name, "base-") {
		return errors.New("too large")
	}
	return r.Target.Put(ctx, name, content)
}

func TestTheTargetIsCheckedWhileABaseCannotBeWritten(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(2)
	base := r.catalog().newest().bases[0]
	r.target.Target = refusingBases{dir}
	r.seconds(2)
	r.upkeep.series.logs[1].Size = 2 * minReplayBytes // So a base is due.
	if r.second() == nil {
		t.Fatal("no base was tried")
	}
	if p := r.upkeep.progress(); p.Broken {
		t.Fatalf("with its base still there, it says %+v", p)
	}
	must.Do(t, os.Remove(dir.path(base.Name)))
	if _ = r.second(); !r.upkeep.progress().Broken {
		t.Error("it has not noticed that the only base is gone")
	}
}

func TestAnObjectThatWasCutWhileTheWriterWasStoppedIsNotReliedOn(t *testing.T) {
	r, dir := inDirectory(t)
	r.seconds(3)
	must.Do(t, os.Truncate(dir.path(r.catalog().newest().bases[0].Name), 9))
	r.restart()
	r.seconds(2)
	r.expectWhole(1)
}

// oneBadStore has a first choice that gives no base.
type oneBadStore struct {
	stores
	bad string
}

func (s *oneBadStore) ask(ctx context.Context, name string, r request, use func(answer, io.Reader) error) error {
	if r.Base && (s.bad == "" || s.bad == name) {
		s.bad = name
		return errors.New("its disk fails")
	}
	return s.stores.ask(ctx, name, r, use)
}

func TestABaseThatOneStoreCannotGiveIsAskedOfAnother(t *testing.T) {
	r, _ := inDirectory(t)
	r.upkeep.stores = &oneBadStore{stores: r.shard}
	_ = r.second()
	r.seconds(2)
	r.expectWhole(1)
}
