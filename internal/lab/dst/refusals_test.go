package dst

import (
	"cmp"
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
					w.once = true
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
	w.once = true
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
		w.once = true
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

func clearsEveryLane(w *world, c *modelChain) {
	c.refuses = calls
	clearsACallOnEachLane(w, c)
}

func clearsACallOnEachLane(w *world, c *modelChain) {
	since, before := w.now, c.head.nonces
	for key := range w.keys {
		sendOnLane(w, c, key)
	}
	for key := range w.keys {
		require(w.until(since+gapLimit-w.now, func() bool { return c.head.nonces[key] > before[key] }), "the nonces are %v", c.head.nonces)
	}
}

func TestCallsThatASequencerRefusesOnEveryLaneAreCleared(t *testing.T) {
	scenario(t, sequencer, clearsEveryLane, withKeys(maxKeys))
}

func TestCallsRefusedOnEveryLaneAreClearedThoughASlowBlockLeavesANoopOut(t *testing.T) {
	for tenths := 0; tenths < 10; tenths += 3 {
		t.Run(fmt.Sprint(tenths), func(t *testing.T) {
			pacedScenario(t, sequencer, 12*time.Second, func(w *world, c *modelChain) {
				w.run(c.BlockTime * time.Duration(tenths) / 10)
				var first [maxKeys]uint64
				c.shunned = func(tx *transaction) bool { // Each lane's no-op misses its first block.
					key := keyOf(tx.from)
					first[key] = cmp.Or(first[key], c.head.Number)
					return first[key] == c.head.Number
				}
				clearsEveryLane(w, c)
			}, withKeys(maxKeys))
		})
	}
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

// A halt looks the same, and would stop every lane too.
func TestOpenBug46CallsThatAnIdleSequencerRefusesOnEveryLaneAreCleared(t *testing.T) {
	knownbug.Expect(t, 46)
	scenario(t, idleRollup, clearsEveryLane, withKeys(2))
}

func TestAHaltedSequencerThatRefusesEveryLaneCostsNoCall(t *testing.T) {
	scenario(t, idleRollup, func(w *world, c *modelChain) {
		c.halted = true
		w.after(150*time.Second, func() { c.halted = false })
		require(lostBehindNonceChecks(w, c, 150*time.Second) == 0, "one is lost")
	}, withKeys(2))
}

func TestCallsAreClearedOnEveryLaneWhereNodesRefuseTheirProbesToo(t *testing.T) {
	for _, pace := range []time.Duration{blockTime, 2 * time.Second, slowBlockTime} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				refusesCallsAndProbes(w, c)
				clearsACallOnEachLane(w, c)
			}, withKeys(maxKeys))
		})
	}
}

func refusesCallsAndProbes(w *world, c *modelChain) {
	mineOnEveryLane(w, c)
	c.refuses = func(tx *transaction) bool { return calls(tx) || tx.nonce > c.head.nonces[keyOf(tx.from)] }
}

func TestALateRestartDoesNotPutOffTheTest(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		refusesCallsAndProbes(w, c)
		w.after(50*time.Second, w.restartExecutors)
		clearsACallOnEachLane(w, c)
	})
}

// Such nodes refuse a sound call behind a refused one too, so each is found only in its turn.
func TestOpenBug46ALineOfRefusedCallsIsClearedWhereNodesRefuseWhateverIsAhead(t *testing.T) {
	knownbug.Expect(t, 46)
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		refusesCallsAndProbes(w, c)
		since := w.now
		w.awaitState(order.Sent, w.submitPlain(c, 8)...)
		w.fills(c, 9, since)
	})
}

func mineOnEveryLane(w *world, c *modelChain) {
	var specs []*order.Spec
	for key := range w.keys {
		specs = append(specs, sendOnLane(w, c, key))
	}
	w.awaitState(order.Included, specs...)
}

func TestALongOutageBehindNodesThatValidateCostsOneCallAtWorst(t *testing.T) {
	for busy, most := range map[int]int{1: 0, maxKeys: 1} {
		t.Run(fmt.Sprint(busy, " busy"), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				mineOnEveryLane(w, c)
				c.refuses, w.beyondRemedy = everything, true
				var specs []*order.Spec
				for key := range busy {
					specs = append(specs, sendOnLane(w, c, key))
				}
				w.run(150 * time.Second)
				kept := slices.DeleteFunc(specs, func(s *order.Spec) bool { return w.order(s).Failure != nil })
				require(busy-len(kept) <= most, "%d are kept", len(kept))
				c.refuses = func(*transaction) bool { return false }
				w.runsWithoutNoop(kept...)
			}, withKeys(maxKeys))
		})
	}
}

func TestALoneLaneClearsACallThatAnIdleSequencerRefuses(t *testing.T) {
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

func TestARefusedCallIsClearedInTimeThroughTakeoversOnASlowIdleChain(t *testing.T) {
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

func clearsACallBesideBannedAddresses(w *world, c *modelChain) {
	c.refuses = func(tx *transaction) bool { return tx.from != keyAddress(0) || calls(tx) }
	since := w.now
	sendOnLane(w, c, 0)
	w.fills(c, 1, since)
}

func TestARefusedCallIsClearedBesideOnlyABannedAddress(t *testing.T) {
	scenario(t, sequencer, clearsACallBesideBannedAddresses, withKeys(2))
}

// Two other lanes' probes are refused too, as they would be in an outage.
func TestOpenBug46ARefusedCallIsClearedBesideOnlyTwoBannedAddresses(t *testing.T) {
	knownbug.Expect(t, 46)
	scenario(t, sequencer, clearsACallBesideBannedAddresses, withKeys(3))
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
