package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAStopThatExpiredAfterItsLostNoopHasTheSuccessorThatMayHaveRun(t *testing.T) {
	for _, ran := range []bool{false, true} {
		runAt(t, 5, func(r *rig) {
			stop := spec("stop", rearms(1), func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Minute) })
			r.submit(stop, wire.Saved)
			r.sign(laneB, stop.Key, order.Original)
			r.restore()
			r.pass(time.Hour)
			r.step(wire.Recover{Fence: true})
			r.mine(outsideTx(laneB, 0, order.Call{To: laneB.Signer}))
			r.finalize()
			r.expectSuccessor("stop", "stop/1")
			if r.submit(stop, wire.AlreadySaved); !ran {
				r.fence()
				r.endRecovery("")
				r.expect("stop/1", order.Failed, order.Expired)
				return
			}
			hash := r.ranOutside(stop)
			r.fence()
			r.adopt("stop", hash, "")
			r.endRecovery("")
			r.expect("stop/1", order.Confirmed, "")
		})
	}
}
