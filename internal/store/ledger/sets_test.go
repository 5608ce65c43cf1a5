package ledger_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order that is refused for another cause, such as a new policy, may have run in its set.
func TestAnAdoptedKeyWinsNoSetThatItsTokenMayNotUse(t *testing.T) {
	for _, when := range []string{"replayed", "bare", "repeated"} {
		for _, confined := range []bool{true, false} {
			run(t, func(r *rig) {
				stop, plain := spec("{t}stop", oco), spec("{t}bot")
				refuse := func() {
					r.do(ledger.Op{Submit: []ledger.Submission{{Spec: spec(plain.Key, oco, revisedOnce), Refusal: wire.Forbidden, Confined: confined}}})
				}
				r.submit(stop, wire.Saved)
				r.restore()
				hash := r.ranOutside(plain)
				switch r.submit(stop, wire.AlreadySaved); when {
				case "replayed":
					refuse()
				case "repeated":
					r.submit(plain, wire.Recovering)
				}
				r.fence()
				r.adopt(plain.Key, hash, "")
				r.endRecovery("")
				refuse()
				if o := r.Order(stop.Key); o.Ended() == confined {
					r.Errorf("%s, confined %t: the stop is %s", when, confined, o.State)
				}
			})
		}
	}
}

func TestAnOrderThatIsHeldOnArrivalHoldsItsOCOSet(t *testing.T) {
	for _, adopted := range []bool{true, false} {
		run(t, func(r *rig) {
			stop, take := spec("{t}stop", oco), spec("{t}take", oco)
			hash := r.ranOutside(stop)
			r.finalize()
			r.submit(stop, wire.Saved)
			r.submit(take, wire.Saved)
			r.expect(stop.Key, order.Waiting, "")
			r.journal(r.write(laneB, take.Key, order.Original), ledger.ErrGroup)
			if sibling, ofOCO := r.Sibling(r.Order(take.Key), noGuard); sibling == nil || sibling.Spec.Key != stop.Key || !ofOCO {
				r.Errorf("it is said to wait for %+v", sibling)
			}
			if adopted {
				r.adopt(stop.Key, hash, "")
				r.expect(take.Key, order.Failed, order.Superseded)
				return
			}
			r.step(wire.Recover{Dismiss: []common.Hash{hash}})
			r.sign(laneB, take.Key, order.Original)
		})
	}
}
