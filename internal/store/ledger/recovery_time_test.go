package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 445.
func TestARecoverysViewNamesADoubtForAsLongAsItHaltsTheShard(t *testing.T) {
	run(t, func(r *rig) {
		r.restartEveryStore()
		r.compare(1, 0)
		r.says(r.Recovery(fencedLanes).Doubt, "may have lost data")
		r.compare(0, 0)
		r.says(r.Recovery(fencedLanes).Doubt, "")
	})
}

// restoreTwice has no client replay in between, and fails unless the second recovery's time covers the first loss.
func (r *rig) restoreTwice() {
	r.pass(time.Minute)
	r.restore()
	first := r.Recovery(fencedLanes).KnownUntil
	r.fence()
	r.endRecovery("")
	r.pass(time.Minute)
	r.restore()
	if second := r.Recovery(fencedLanes).KnownUntil; first == 0 || second != first {
		r.Errorf("it claims to have everything up to %s, but lost what came after %s", second.Std(), first.Std())
	}
}

// Bug 447.
func TestASecondLossKeepsTheFirstsTimeWhileOrdersAreHeld(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("held"), wire.Saved)
		r.restoreTwice()
	})
}

func TestOpenBug447ASecondLossKeepsTheFirstsTimeThoughNoOrderIsHeld(t *testing.T) {
	knownbug.Expect(t, 447, "it claims to have everything")
	r := newRig(t, ledger.Format, false)
	r.submit(spec("ended"), wire.Saved)
	r.cancel("ended", wire.NeverExecutes)
	r.restoreTwice()
}

func TestOpenBug445ARecoverysViewClaimsNothingBeforeTheChainsAreRead(t *testing.T) {
	knownbug.Expect(t, 445, "it has nothing to recover")
	r := newRig(t, ledger.Format, false)
	r.restartEveryStore()
	if view := r.Recovery(fencedLanes); view.Next == wire.StepNone && view.Doubt == "" {
		t.Error("it has nothing to recover, though no chain has been read since the restart")
	}
}
