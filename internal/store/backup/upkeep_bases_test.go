package backup

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// restartSlowly has a new writer find its series, and lets the upkeep step before the log's goroutine has looked any further.
func (r *rig) restartSlowly() {
	r.restart()
	r.upkeep.survey.take([]polled{{"a", Standing{Generation: r.shard.generation, Commit: uint64(len(r.shard.log))}}}, 0)
	must.Get(r.upkeep.advance(r.Context()))
	_ = r.upkeep.step(r.Context()) // It may refuse the base.
}

func TestNoBaseOfAnotherHistoryEntersASeries(t *testing.T) {
	for name, then := range map[string]func(*rig){
		"at a start": (*rig).restartSlowly,
		"while the writer runs": func(r *rig) {
			u := r.upkeep
			_ = u.writeBase(r.Context(), u.series, u.survey.ranked)
		},
	} {
		r, _ := inDirectory(t)
		r.seconds(4)
		want := r.shard.state(uint64(len(r.shard.log)))
		r.shard.log = r.shard.log[:3]
		r.commit(20)
		then(r)
		r.seconds(2)
		if text, _, err := r.read(1); err != nil || text != want {
			t.Errorf("%s: the old series gives %q and %v", name, text, err)
		}
	}
}

func TestAChangeOfKeyPutsNoBaseIntoTheOldSeries(t *testing.T) {
	r, _ := inDirectory(t)
	r.seconds(2)
	r.key = must.Get(age.GenerateX25519Identity())
	r.commit(5)
	r.restartSlowly()
	if bases := r.catalog().newest().bases; len(bases) != 1 {
		t.Errorf("it has %v", bases)
	}
	r.seconds(1)
	r.expectWhole(2)
}

// hangingStore never answers for a base, and is the first to be asked.
type hangingStore struct{ stores }

func (s hangingStore) ask(ctx context.Context, name string, r request, use func(answer, io.Reader) error) error {
	if r.Base && name == "b" {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.stores.ask(ctx, name, r, use)
}

func TestABaseThatHangsInOneStoreIsAskedOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := inDirectory(t)
		r.upkeep.stores, r.authors = hangingStore{r.shard}, nil // The authority is younger than this clock.
		began := time.Now()
		if err := r.second(); err == nil || time.Since(began) > 30*time.Second {
			t.Fatalf("after %s came %v", time.Since(began), err)
		}
		r.seconds(1)
		r.expectWhole(1)
	})
}
