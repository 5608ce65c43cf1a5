package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

func sendOnLane(w *world, c *modelChain, key int) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.Signer = new(keyAddress(key))
	w.submit(spec)
	w.awaitAttempts(spec, 1)
	return spec
}

func TestARefusedCallIsClearedWhateverOtherLanesMeet(t *testing.T) {
	for _, f := range []flavour{publicPool, idlePool} {
		for keys := 1; keys <= 2; keys++ {
			t.Run(fmt.Sprint(f.name, "/", keys, " keys"), func(t *testing.T) {
				scenario(t, f, func(w *world, c *modelChain) {
					key := keys - 1
					c.refuses = func(tx *transaction) bool {
						return tx.from != keyAddress(key) || tx.nonce == order.Nonce(7*key) && calls(tx)
					}
					var banned []*order.Spec
					if keys > 1 {
						banned = append(banned, sendOnLane(w, c, 0))
					}
					since, refused, behind := w.now, sendOnLane(w, c, key), sendOnLane(w, c, key)
					w.fails(order.Unincludable, refused)
					w.runsWithoutNoop(behind)
					require(w.now-since < time.Minute, "it took %s", w.now-since)
					c.refuses = nil
					w.runsWithoutNoop(banned...)
				}, withKeys(keys))
			})
		}
	}
}

// A sequencer's answer to the probe may have come from a node in front of it.
func clearsACallThatASequencerRefuses(w *world, c *modelChain) {
	c.refuses = func(tx *transaction) bool { return tx.from == keyAddress(0) && tx.nonce == 0 && calls(tx) }
	since, refused, behind := w.now, sendOnLane(w, c, 0), sendOnLane(w, c, 0)
	w.fills(c, 1, since)
	w.fails(order.Unincludable, refused)
	w.runsWithoutNoop(behind)
}

func TestAnotherLaneShowsThatASequencerRefusesACall(t *testing.T) {
	scenario(t, idleRollup, clearsACallThatASequencerRefuses, withKeys(2))
}

func TestOpenBug46ALoneLaneClearsACallThatASequencerRefuses(t *testing.T) {
	knownbug.Expect(t, 46)
	scenario(t, idleRollup, clearsACallThatASequencerRefuses, withKeys(1))
}

func TestNodesThatValidateAndPassNothingOnCostNoCall(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(sendOnLane(w, c, 0), sendOnLane(w, c, 1))
		c.refuses = everything
		specs := []*order.Spec{sendOnLane(w, c, 0), sendOnLane(w, c, 1)}
		w.run(50 * time.Second)
		c.refuses = nil
		w.runsWithoutNoop(specs...)
	}, withKeys(2))
}

// The only lane is stuck, so no other call is signed with which it could compare its own.
func TestAnUnreadableContractHoldsNoOrderOfAnother(t *testing.T) {
	other := common.Address{0xdd}
	for _, pace := range []time.Duration{blockTime, 12 * time.Second} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				c.shunned = func(tx *transaction) bool { return tx.call.To == exchange }
				specs := []*order.Spec{w.send(c), w.send(c)}
				c.unreadable = true
				w.run(time.Minute)
				require(w.attempts(specs[0]) == 1, "it is given up in what may be an outage")
				sound := w.newOrder(c, 0)
				sound.Call.To = other
				w.submit(sound)
				w.fills(c, 2, w.now)
				w.confirms(sound)
			}, func(w *world) {
				w.policy.Allow = append(w.policy.Allow, policy.Allow{To: other})
				w.signerPolicy.Allow = append(w.signerPolicy.Allow, policy.Allow{To: other})
			})
		})
	}
}

func TestOpenBug47AnotherLaneShowsInTimeThatAnIdleChainOfSlowBlocksIgnoresACall(t *testing.T) {
	knownbug.Expect(t, 47)
	pacedScenario(t, idlePool, 12*time.Second, clearsAnIgnoredCall, withKeys(2))
}
