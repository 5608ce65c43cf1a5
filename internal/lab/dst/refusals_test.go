package dst

import (
	"fmt"
	"slices"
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

func TestALoneLaneClearsACallThatASequencerRefuses(t *testing.T) {
	scenario(t, sequencer, clearsACallThatASequencerRefuses, withKeys(1))
}

func TestALoneLaneClearsASecondRefusedCallAsSoonAsTheFirst(t *testing.T) {
	scenario(t, sequencer, func(w *world, c *modelChain) {
		c.refuses = calls
		for range 2 {
			since, spec := w.now, w.send(c)
			w.fills(c, w.order(spec).Nonce+2, since) // Its probe's nonce too.
			w.fails(order.Unincludable, spec)
		}
	})
}

func TestALoneLaneClearsARefusedCallThroughTakeovers(t *testing.T) {
	scenario(t, sequencer, func(w *world, c *modelChain) {
		c.refuses = calls
		since := w.now
		w.send(c)
		for range 2 {
			w.run(15 * time.Second)
			w.holder().kill()
			w.run(time.Second)
			w.startAll()
		}
		w.fills(c, 1, since)
	})
}

func TestCallsThatASequencerRefusesOnEveryLaneAreCleared(t *testing.T) {
	scenario(t, sequencer, func(w *world, c *modelChain) {
		c.refuses = calls
		since := w.now
		for key := range maxKeys {
			sendOnLane(w, c, key)
		}
		cleared := func() bool { return slices.Min(c.head.nonces[:]) > 0 }
		require(w.until(since+gapLimit-w.now, cleared), "the nonces are %v", c.head.nonces)
	}, withKeys(maxKeys))
}

// The lanes that wait for the first one's no-op have one block left for their own.
func TestOpenBug46CallsRefusedOnEveryLaneAreClearedThoughASlowBlockLeavesANoopOut(t *testing.T) {
	knownbug.Expect(t, 46)
	pacedScenario(t, sequencer, 12*time.Second, func(w *world, c *modelChain) {
		c.refuses = calls
		since, before := w.now, c.head.nonces
		for key := range maxKeys {
			sendOnLane(w, c, key)
		}
		w.await("the first no-op", func() bool { return c.head.nonces != before })
		last := c.head.Number
		c.shunned = func(*transaction) bool { return c.head.Number == last }
		for key := range maxKeys {
			cleared := func() bool { return c.head.nonces[key] > before[key] }
			require(w.until(since+gapLimit-w.now, cleared), "the nonces are %v", c.head.nonces)
		}
	}, withKeys(maxKeys))
}

// lostBehindNonceChecks returns how many sound calls, one on each lane, are lost while nodes check nonces and pass nothing on.
func lostBehindNonceChecks(w *world, c *modelChain, lasting time.Duration) (lost int) {
	c.refuses = func(tx *transaction) bool { return tx.nonce == c.head.nonces[keyOf(tx.from)] }
	var specs []*order.Spec
	for key := range w.keys {
		specs = append(specs, sendOnLane(w, c, key))
	}
	w.run(lasting)
	c.refuses = func(*transaction) bool { return false } // A probe that was asked for may yet come.
	w.awaitState(order.Confirmed, specs...)
	for _, spec := range specs {
		if w.order(spec).State != order.Confirmed {
			lost++
		}
	}
	return lost
}

func TestNodesThatCheckNoncesAndPassNothingOn(t *testing.T) {
	for name, test := range map[string]struct {
		lasting time.Duration
		halted  bool
		most    int
	}{
		"cost no call for a while":      {lasting: 40 * time.Second},
		"cost no call in a halt":        {lasting: 150 * time.Second, halted: true},
		"cost one call of all at worst": {lasting: 58 * time.Second, most: 1},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, sequencer, func(w *world, c *modelChain) {
				c.halted = test.halted
				w.after(test.lasting, func() { c.halted = false })
				lost := lostBehindNonceChecks(w, c, test.lasting)
				require(lost <= test.most, "%d are lost", lost)
			}, withKeys(maxKeys))
		})
	}
}

func TestOpenBug32NodesThatCheckNoncesAndPassNothingOnCostNoCall(t *testing.T) {
	knownbug.Expect(t, 32)
	scenario(t, sequencer, func(w *world, c *modelChain) {
		require(lostBehindNonceChecks(w, c, 50*time.Second) == 0, "it is lost")
	})
}

func TestOpenBug46ALoneLaneClearsACallThatAnIdleSequencerRefuses(t *testing.T) {
	knownbug.Expect(t, 46)
	scenario(t, idleRollup, clearsACallThatASequencerRefuses, withKeys(1))
}

func TestOtherLanesShowInTimeOnSlowBlocksThatACallIsRefused(t *testing.T) {
	for _, f := range []flavour{publicPool, idlePool} {
		for _, pace := range []time.Duration{6 * time.Second, 12 * time.Second} {
			for tenths := 0; tenths < 10; tenths += 4 {
				t.Run(fmt.Sprint(f.name, "/", pace, "/", tenths), func(t *testing.T) {
					pacedScenario(t, f, pace, func(w *world, c *modelChain) {
						w.awaitState(order.Included, sendOnLane(w, c, 0))
						w.run(pace * time.Duration(tenths) / 10)
						c.refuses = func(tx *transaction) bool { return tx.from == keyAddress(0) && (calls(tx) || tx.nonce > 1) }
						since := w.now
						sendOnLane(w, c, 0)
						w.fills(c, 2, since)
					}, withKeys(2))
				})
			}
		}
	}
}

// Each new holder gathers its own proof, and has to see a block missing.
func TestOpenBug46ARefusedCallIsClearedInTimeThroughTakeoversOnASlowIdleChain(t *testing.T) {
	knownbug.Expect(t, 46)
	pacedScenario(t, idlePool, 12*time.Second, func(w *world, c *modelChain) {
		c.refuses = calls
		since := w.now
		w.send(c)
		for range 4 {
			w.run(10 * time.Second)
			w.restartExecutors()
		}
		w.fills(c, 1, since)
	})
}

func TestARefusedCallIsClearedInTimeThroughTakeoversOnSlowBlocks(t *testing.T) {
	pacedScenario(t, publicPool, 12*time.Second, func(w *world, c *modelChain) {
		w.awaitState(order.Included, sendOnLane(w, c, 0))
		c.refuses = func(tx *transaction) bool { return tx.from == keyAddress(0) && (calls(tx) || tx.nonce > 1) }
		since := w.now
		sendOnLane(w, c, 0)
		for range 3 {
			w.run(12 * time.Second)
			w.restartExecutors()
		}
		w.fills(c, 2, since)
	}, withKeys(2))
}

// The only other lane's probe is refused too, as it would be in an outage.
func TestOpenBug46ARefusedCallIsClearedBesideOnlyABannedAddress(t *testing.T) {
	knownbug.Expect(t, 46)
	scenario(t, sequencer, func(w *world, c *modelChain) {
		c.refuses = func(tx *transaction) bool { return tx.from == keyAddress(1) || calls(tx) }
		since := w.now
		sendOnLane(w, c, 0)
		w.fills(c, 1, since)
	}, withKeys(2))
}

func TestAFreeLaneThatNodesRefuseDoesNotKeepOthersFromProbing(t *testing.T) {
	for _, f := range []flavour{sequencer, idleRollup, idlePool} {
		t.Run(f.name, func(t *testing.T) {
			scenario(t, f, func(w *world, c *modelChain) {
				c.refuses = func(tx *transaction) bool {
					return tx.from == keyAddress(1) || c.sequencer && tx.from == keyAddress(0) && calls(tx)
				}
				if !c.sequencer {
					c.shunned = calls
				}
				since := w.now
				sendOnLane(w, c, 0)
				w.fills(c, 1, since)
			}, withKeys(3))
		})
	}
}

// Other executors' lanes are mined all along, which shows nothing of this holder's nodes.
func TestAHolderWhoseNodesPassNothingOnLosesItsLaneAndNoCall(t *testing.T) {
	for _, f := range []flavour{publicPool, sequencer} {
		for _, checksAhead := range []bool{false, true} {
			for _, cancelled := range []bool{false, true} {
				t.Run(fmt.Sprint(f.name, "/", checksAhead, "/", cancelled), func(t *testing.T) {
					scenario(t, f, func(w *world, c *modelChain) {
						w.confirms(sendOnLane(w, c, 0))
						broken := w.holder()
						c.refuses = func(tx *transaction) bool {
							return tx.from == keyAddress(0) && w.holder() == broken && (tx.nonce == c.head.nonces[0] || !checksAhead || !c.sequencer)
						}
						since, first, second := w.now, sendOnLane(w, c, 0), sendOnLane(w, c, 0)
						if cancelled {
							w.cancel(first.Key)
						}
						w.fills(c, 3, since)
						if w.runsWithoutNoop(second); !cancelled {
							w.runsWithoutNoop(first)
						}
					}, withKeys(2))
				})
			}
		}
	}
}

func TestOpenBug32NodesThatFailEveryHolderOfOneLaneCostNoCall(t *testing.T) {
	knownbug.Expect(t, 32)
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(sendOnLane(w, c, 0))
		c.refuses = func(tx *transaction) bool { return tx.from == keyAddress(0) }
		spec := sendOnLane(w, c, 0)
		w.run(40 * time.Second)
		c.refuses = func(*transaction) bool { return false }
		w.runsWithoutNoop(spec)
	}, withKeys(2))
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

func TestAnotherLaneShowsInTimeThatAnIdleChainOfSlowBlocksIgnoresACall(t *testing.T) {
	for _, pace := range []time.Duration{4 * time.Second, 8 * time.Second, 12 * time.Second} {
		for tenths := 0; tenths < 10; tenths += 3 {
			t.Run(fmt.Sprint(pace, "/", tenths), func(t *testing.T) {
				pacedScenario(t, idlePool, pace, func(w *world, c *modelChain) {
					w.run(pace * time.Duration(tenths) / 10)
					clearsAnIgnoredCall(w, c)
				}, withKeys(2))
			})
		}
	}
}
