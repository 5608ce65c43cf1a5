package ledger_test

import (
	"testing"
	"time"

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
				if r.endRecovery(""); when != "replayed" {
					refuse()
				}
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
			if sibling, ofOCO := r.Sibling(r.Order(take.Key)); sibling == nil || sibling.Spec.Key != stop.Key || !ofOCO {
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

func TestAnExpiryThatALostRevisionPutOffEndsNothing(t *testing.T) {
	for _, then := range []string{"the revision", "the old terms", "nothing"} {
		run(t, func(r *rig) {
			kept := spec("stop", func(s *order.Spec) { s.ExpiresAt = r.now.Add(9 * time.Second) })
			revised := spec("stop", revisedOnce, func(s *order.Spec) { s.ExpiresAt = r.now.Add(24 * time.Hour) })
			r.submit(kept, wire.Saved)
			r.restore()
			r.submit(revised, wire.Recovering)
			r.pass(time.Minute)
			r.fence()
			r.endRecovery("")
			switch r.pass(time.Second); then {
			case "the revision":
				r.submit(revised, wire.Saved)
				r.pass(time.Hour)
				r.expect("stop", order.Queued, "")
				return
			case "the old terms":
				r.submit(kept, wire.AlreadySaved)
			default:
				r.pass(11 * time.Minute)
			}
			r.expect("stop", order.Failed, order.Expired)
		})
	}
}
