package backup

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The stores go back to within what the target stored without saying so, and soon pass its end.
func TestAPutWhoseReplyWasLostMixesNoHistories(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r, _ := inDirectory(t)
		r.seconds(2)
		snapshot := len(r.shard.log) + 1
		r.target.after = true
		for range 3 {
			_ = r.second() // It fails.
		}
		lost := r.shard.state(uint64(len(r.shard.log)))
		if r.shard.log, r.target.after = r.shard.log[:snapshot], false; restarts {
			r.restart()
		}
		r.seconds(5)
		old, _, err := r.read(1)
		if err != nil || !strings.HasPrefix(lost, old) {
			t.Errorf("the old series gives %q and %v", old, err)
		}
		if text, _, err := r.read(2); err != nil || text != r.shard.state(uint64(len(r.shard.log))) {
			t.Errorf("the new series gives %q and %v", text, err)
		}
	}
}

// Version 4 left such series, and so can a second writer.
func TestLogsOfTwoHistoriesInOneSeriesAreDamage(t *testing.T) {
	for _, c := range []struct {
		later int
		base  bool
	}{{1, false}, {5, false}, {1, true}} {
		r, _ := inDirectory(t)
		r.seconds(2)
		other := *r.upkeep.series
		snapshot := len(r.shard.log)
		r.commit(9)
		stranger := writer{shelf: r.shelf(), recipients: r.upkeep.recipients, author: r.author}
		other.logs = nil
		must.Get(stranger.put(t.Context(), &other, r.shard.log[snapshot:]))
		r.shard.log = r.shard.log[:snapshot]
		if r.seconds(c.later); c.base {
			r.base()
		}
		text, reached, err := r.read(0)
		if !errors.Is(err, ErrDamaged) || !strings.HasPrefix(r.shard.state(uint64(len(r.shard.log))), text) {
			t.Fatalf("%+v: got %q and %v", c, text, err)
		}
		expectText(t, reached.Damage, "different histories")
	}
}

// writeOnce stores an object only under a new name.
type writeOnce struct{ Target }

func (w writeOnce) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if _, err := w.Size(ctx, name); err == nil {
		return errRefused
	}
	return w.Target.Put(ctx, name, content)
}

func TestALostReplyOfATargetThatReplacesNothingStopsNoBackup(t *testing.T) {
	r := newRig(t, writeOnce{directory(t.TempDir())})
	r.seconds(2)
	r.target.after = true
	_ = r.second() // It fails.
	r.target.after = false
	r.seconds(1)
	r.expectWhole(1)
}
