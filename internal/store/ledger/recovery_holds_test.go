package ledger_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestHoweverAnOrderComesToBeItIsHeldIfItsCallWasMade(t *testing.T) {
	byHand := spec("by-hand")
	for name, comeToBe := range map[string]func(r *rig, makeCall func()) (key string){
		"submitted": func(r *rig, makeCall func()) string {
			makeCall()
			r.submit(byHand, wire.Saved)
			return byHand.Key
		},
		"revised": func(r *rig, makeCall func()) string {
			r.submit(spec("k"), wire.Saved)
			makeCall()
			r.submit(spec("k", revisedOnce, calling(byHand)), wire.Saved)
			return "k"
		},
		"after a void try": func(r *rig, makeCall func()) string {
			r.submit(spec("k", calling(byHand), func(s *order.Spec) { s.Rearm = 1 }), wire.Saved)
			r.sign(laneB, "k", order.Original)
			makeCall()
			r.mine(r.sign(laneB, "k", order.Noop))
			r.finalize()
			return "k"
		},
	} {
		for _, ran := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				run(t, func(r *rig) {
					var hash common.Hash
					key := comeToBe(r, func() { hash = r.ranOutside(byHand) })
					r.finalize()
					if o := r.Order(key); o.State != order.Waiting || o.Hold != order.Suspect {
						r.Fatalf("it is %s, with hold %d", o.State, o.Hold)
					}
					if ran {
						r.adopt(key, hash, "")
						r.expect(key, order.Confirmed, "")
					} else {
						r.step(wire.Recover{Dismiss: []common.Hash{hash}})
						r.expect(key, order.Queued, "")
					}
				})
			})
		}
	}
}

func TestARaiseHoldsTheOrdersThatCameAfterTheirCall(t *testing.T) {
	runAt(t, 4, func(r *rig) {
		r.ranOutside(spec("by-hand"))
		r.submit(spec("by-hand"), wire.Saved)
		r.do(ledger.Op{Raise: 5})
		r.expect("by-hand", order.Waiting, "")
	})
}

func TestAnOrderThatWouldFailAtOnceIsHeldIfItsCallWasMade(t *testing.T) {
	run(t, func(r *rig) {
		r.cancel("{t}entry", wire.NeverExecutes)
		stop := spec("{t}stop", after("{t}entry"))
		hash := r.ranOutside(stop)
		r.finalize()
		r.submit(stop, wire.Saved)
		r.cancel(stop.Key, wire.MayExecute)
		r.step(wire.Recover{Dismiss: []common.Hash{hash}})
		r.expect(stop.Key, order.Failed, order.DependencyFailed)
	})
}

func TestAnUndoneOutsideTransactionHoldsItsOrderWhileItCanBeMined(t *testing.T) {
	for name, end := range map[string]func(*rig, wire.Receipt) order.State{
		"mined again": func(r *rig, byHand wire.Receipt) order.State {
			r.mine(byHand)
			r.finalize()
			r.adopt("stop", byHand.Hash, "")
			return order.Confirmed
		},
		"its nonce is used": func(r *rig, _ wire.Receipt) order.State {
			r.mine(noopOutside(laneA, 0))
			r.expect("stop", order.Waiting, "")
			r.finalize()
			return order.Queued
		},
		"dismissed": func(r *rig, byHand wire.Receipt) order.State {
			r.step(wire.Recover{Dismiss: []common.Hash{byHand.Hash}})
			return order.Queued
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				byHand := outsideTx(laneA, 0, spec("stop").Call)
				r.mine(byHand)
				r.submit(spec("stop"), wire.Saved)
				r.mineAt(firstBlock + 1)
				r.finalize()
				r.expect("stop", order.Waiting, "")
				r.adopt("stop", byHand.Hash, "not final")
				if news := r.OutsideNews(); len(news.Txs) != 1 || news.Txs[0].Final {
					r.Errorf("other shards are told %+v", news)
				}
				if r.expect("stop", end(r, byHand), ""); len(r.Outside(1)) > 0 {
					r.Error("it is still listed")
				}
			})
		})
	}
}
