package backup

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// Bug 471.
func TestARehearsalWaitsForABaseOnlyWhileItsSeriesGrows(t *testing.T) {
	for name, c := range map[string]struct {
		// The log grows for so many seconds, after which the base may come.
		grows    int
		finishes bool
		want     error
	}{
		"the base is slow":   {grows: 40, finishes: true},
		"the writer is gone": {grows: 3, want: ErrDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, dir := inDirectory(t)
				r.seconds(2)
				restored := r.restoredAt(6, 2)
				restored.seconds(2)
				base := dir.path(r.catalog().newest().bases[0].Name)
				content := must.Get(os.ReadFile(base))
				must.Do(t, os.Remove(base))
				go func() {
					for range c.grows {
						time.Sleep(time.Second + time.Millisecond)
						restored.commit(1)
						restored.upkeep.survey.ranked[0].Commit++
						must.Get(restored.upkeep.advance(t.Context()))
					}
					if c.finishes {
						must.Do(t, os.WriteFile(base, content, 0o600))
					}
				}()
				waits, began := 0, time.Now()
				reading := Reading{Shelf: r.shelf(), Keys: []age.Identity{r.key}, OnWait: func(uint64) { waits++ }}
				reached, err := reading.Replay(t.Context(), new(textSink))
				if took := time.Since(began); !errors.Is(err, c.want) || waits != 1 || (reached.Series == "2") != c.finishes || took > time.Minute {
					t.Errorf("after %s and %d waits: %+v, %v", took, waits, reached, err)
				}
			})
		})
	}
}
