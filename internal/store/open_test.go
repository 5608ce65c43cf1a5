package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// A leader hands over for a handicap, or for a task that stalls.
func TestOpenBug59ALeaderWhoseListingHangsHasCauseToHandOver(t *testing.T) {
	knownbug.Expect(t, 59)
	s := withKeys(t, "saved")
	s.findHeir()
	before := s.notes.handicap
	synctest.Test(t, func(t *testing.T) {
		var log stuckLog
		go s.keepYielding(t.Context())
		go watchLock(t.Context(), &s.turns, &log)
		go s.useDisk(func() error { //nolint:errcheck // It stands for a listing's read, which returns no error.
			<-t.Context().Done()
			return nil
		})
		time.Sleep(time.Minute)
		s.notes.mu.Lock()
		defer s.notes.mu.Unlock()
		if log.commit.Load() == 0 && s.notes.handicap == before {
			t.Error("after a minute it has no new handicap, and no task to stall on")
		}
	})
}
