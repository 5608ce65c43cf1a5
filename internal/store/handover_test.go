package store

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A leader hands over for a handicap, or for a task that stalls.
func TestALeaderWhoseListingHangsHasCauseToHandOver(t *testing.T) {
	s := withKeys(t, "saved")
	for _, role := range []pki.Role{pki.Executor, pki.Signer} {
		s.peers[&peer{Conn: &link.Conn{Peer: pki.Identity{Role: role}}}] = struct{}{}
	}
	s.saver.free.Store(math.MaxUint64)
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

func TestAFollowerWhoseSignerFallsSilentSaysSoAtOnce(t *testing.T) {
	s := withKeys(t, "saved")
	s.node.Cluster.Tuning.Lease = 400 * time.Millisecond
	s.saver.free.Store(math.MaxUint64)
	released, signer := &peer{Conn: &link.Conn{Peer: pki.Identity{Role: pki.Executor}}}, &peer{Conn: &link.Conn{Peer: pki.Identity{Role: pki.Signer}}}
	s.peers[released], s.peers[signer] = struct{}{}, struct{}{}
	synctest.Test(t, func(t *testing.T) {
		released.notePulse(&wire.Message{Heartbeat: &wire.Heartbeat{}})
		for _, c := range []struct {
			silence time.Duration
			want    wire.Handicap
		}{{200 * time.Millisecond, wire.NoHandicap}, {300 * time.Millisecond, wire.Unreached}, {0, wire.NoHandicap}} {
			s.notes.news = make(chan struct{}, 1)
			signer.notePulse(&wire.Message{Ask: true})
			time.Sleep(c.silence)
			if s.findHeir(); s.notes.handicap != c.want || len(s.notes.news) == 0 {
				t.Errorf("after %s its handicap is %d, with %d reports due", c.silence, s.notes.handicap, len(s.notes.news))
			}
		}
	})
}

func TestAStoreWhoseLockIsNeverFreeIsStuckUntilItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(store)
		go s.watchTurns(t.Context())
		for _, step := range []struct {
			turns uint64
			after time.Duration
			want  bool
		}{{0, 4 * time.Second, false}, {0, 2 * time.Second, true}, {1, time.Second, false}} {
			s.turns.Add(step.turns)
			if time.Sleep(step.after); s.stuck() != step.want {
				t.Errorf("after %+v it is not so", step)
			}
		}
	})
}
