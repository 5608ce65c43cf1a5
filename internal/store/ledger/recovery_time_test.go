package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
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

func TestASecondLossKeepsTheFirstsTimeThoughNoOrderIsHeld(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("ended"), wire.Saved)
		r.cancel("ended", wire.NeverExecutes)
		r.restoreTwice()
	})
}

func TestALaterLossAlsoGivesItsOwnTime(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("first"), wire.Saved)
		r.restore()
		r.fenceAndResume()
		r.pass(time.Hour)
		r.submit(spec("second"), wire.Saved)
		for range 2 { // The third loss is during the second's recovery.
			r.pass(time.Minute)
			r.restore()
			if view := r.Recovery(fencedLanes); view.KnownUntil != r.Order("first").AcceptedAt || view.LastLossAfter != r.Order("second").AcceptedAt {
				r.Errorf("it has everything up to %s, and the last loss came after %s", view.KnownUntil.Std(), view.LastLossAfter.Std())
			}
			r.fence()
		}
	})
}

// Bug 445.
func TestARecoverysViewNamesAChainThatHasYetToBeCompared(t *testing.T) {
	r := newRig(t, ledger.Format, true)
	expect := func(when string, configured []wire.LaneWindow, want uint64) {
		if got := r.Recovery(configured).Uncompared; got != want {
			t.Errorf("%s it names chain %d, not %d", when, got, want)
		}
	}
	expect("before a restart", fencedLanes, 0)
	r.restartEveryStore()
	expect("after a restart", fencedLanes, 1)
	expect("once the chain is removed", nil, 0)
	r.compare(0, 0)
	expect("once it is compared", fencedLanes, 0)
	r.restartEveryStore()
	r.do(ledger.Op{VouchedRestart: 1})
	expect("once the witnesses vouch", fencedLanes, 0)
}

func TestARecoverysViewNamesTheChainsThatAreStillPaused(t *testing.T) {
	run(t, func(r *rig) {
		r.restore()
		r.fence()
		r.finalize()
		r.says(r.step(wire.Recover{Resume: true}).Refused, "")
		if paused := r.Recovery(fencedLanes).Paused; !slices.Equal(paused, []uint64{1}) {
			r.Errorf("the recovery has paused %v", paused)
		}
		r.do(ledger.Op{Configure: &wire.Configure{Lane: order.WholeChain(1), Mode: order.Active, Version: new(r.Chain(1).SettingsVersion)}})
		if paused := r.Recovery(fencedLanes).Paused; paused != nil {
			r.Errorf("it calls %v paused", paused)
		}
	})
}
