package dst

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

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
					w.runsOnItsFirstTry(banned...)
				}, withKeys(keys))
			})
		}
	}
}

func clearsACallThatASequencerRefuses(w *world, c *modelChain) {
	w.once = true
	c.refuses = func(tx *transaction) bool { return tx.from == keyAddress(0) && tx.nonce == 0 && calls(tx) }
	since, refused, behind := w.now, sendOnLane(w, c, 0), sendOnLane(w, c, 0)
	w.fills(c, 1, since)
	w.fails(order.Unincludable, refused)
	w.runsWithoutNoop(behind)
}

func TestOneOfTwoLanesClearsACallThatAnIdleSequencerRefuses(t *testing.T) {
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
			w.fills(c, w.order(spec).Nonce+1, since)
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

// outlastsNonceChecks requires two sound calls on each lane to run on their first try, though nodes check nonces and pass nothing on for a time.
func outlastsNonceChecks(w *world, c *modelChain, lasting time.Duration) {
	c.refuses = func(tx *transaction) bool { return tx.nonce == c.head.nonces[keyOf(tx.from)] }
	var first, second []*order.Spec
	for key := range w.keys {
		for _, specs := range []*[]*order.Spec{&first, &second} {
			spec := w.newOrder(c, 0)
			spec.Signer = new(keyAddress(key))
			*specs = append(*specs, spec)
		}
	}
	w.submit(slices.Concat(first, second)...)
	w.awaitState(order.Sent, first...)
	w.run(lasting)
	c.refuses, c.halted = nil, false
	w.runsOnItsFirstTry(first...)
	w.runsWithoutNoop(second...)
}

// runsOnItsFirstTry requires orders to confirm with no no-op mined. Their calls may have outbid one.
func (w *world) runsOnItsFirstTry(specs ...*order.Spec) {
	w.confirms(specs...)
	for _, spec := range specs {
		require(len(w.order(spec).Tries) == 0, "a no-op of %s was mined", spec.Key)
	}
}

// Bug 32.
func TestNodesThatCheckNoncesAndPassNothingOnCostNoTry(t *testing.T) {
	for _, lasting := range []time.Duration{40 * time.Second, 50 * time.Second, 58 * time.Second, 150 * time.Second} {
		for _, halted := range []bool{false, true} {
			t.Run(fmt.Sprint(lasting, "/halted ", halted), func(t *testing.T) {
				scenario(t, sequencer, func(w *world, c *modelChain) {
					c.halted, w.beyondRemedy = halted, !halted && lasting > gapLimit // Nodes refuse the no-ops too.
					outlastsNonceChecks(w, c, lasting)
				}, withKeys(maxKeys))
			})
		}
	}
}

// Bug 46.
func TestCallsThatAnIdleSequencerRefusesOnEveryLaneAreCleared(t *testing.T) {
	scenario(t, idleRollup, clearsEveryLane, withKeys(2))
}

func TestAHaltedSequencerThatRefusesEveryLaneCostsNoCall(t *testing.T) {
	scenario(t, idleRollup, func(w *world, c *modelChain) {
		c.halted = true
		outlastsNonceChecks(w, c, 150*time.Second)
	}, withKeys(2))
}

func TestCallsAreClearedOnEveryLaneWhereNodesRefuseWhatIsAheadToo(t *testing.T) {
	for _, pace := range []time.Duration{blockTime, 2 * time.Second, slowBlockTime} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				refusesCallsAndWhatIsAhead(w, c)
				clearsACallOnEachLane(w, c)
			}, withKeys(maxKeys))
		})
	}
}

func refusesCallsAndWhatIsAhead(w *world, c *modelChain) {
	mineOnEveryLane(w, c)
	c.refuses = func(tx *transaction) bool { return calls(tx) || tx.nonce > c.head.nonces[keyOf(tx.from)] }
}

func TestALateRestartDoesNotPutOffTheNoop(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		refusesCallsAndWhatIsAhead(w, c)
		w.after(50*time.Second, w.restartExecutors)
		clearsACallOnEachLane(w, c)
	})
}

// Bug 46.
// Bug 183.
func TestALineOfRefusedCallsIsClearedWhereNodesRefuseWhateverIsAhead(t *testing.T) {
	pacedScenario(t, publicPool, 2*time.Second, func(w *world, c *modelChain) {
		refusesCallsAndWhatIsAhead(w, c)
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

func TestALongOutageBehindNodesThatValidateCostsNoTry(t *testing.T) {
	for _, busy := range []int{1, maxKeys} {
		t.Run(fmt.Sprint(busy, " busy"), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				mineOnEveryLane(w, c)
				c.refuses, w.beyondRemedy = everything, true
				var specs []*order.Spec
				for key := range busy {
					specs = append(specs, sendOnLane(w, c, key))
				}
				w.run(150 * time.Second)
				c.refuses = nil
				w.runsOnItsFirstTry(specs...)
			}, withKeys(maxKeys))
		})
	}
}

func TestALoneLaneClearsACallThatAnIdleSequencerRefuses(t *testing.T) {
	scenario(t, idleRollup, clearsACallThatASequencerRefuses, withKeys(1))
}

func TestARefusedCallIsClearedInTimeOnSlowBlocks(t *testing.T) {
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

// Bug 46.
func TestARefusedCallIsClearedBesideOnlyTwoBannedAddresses(t *testing.T) {
	scenario(t, sequencer, clearsACallBesideBannedAddresses, withKeys(3))
}

func TestABannedAddressDoesNotKeepAnotherLaneFromItsNoop(t *testing.T) {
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

// Bug 32.
func TestNodesThatFailEveryHolderOfOneLaneCostNoCall(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(sendOnLane(w, c, 0))
		c.refuses = func(tx *transaction) bool { return tx.from == keyAddress(0) }
		spec := sendOnLane(w, c, 0)
		w.run(40 * time.Second)
		c.refuses = nil
		w.runsOnItsFirstTry(spec)
	}, withKeys(2))
}

func TestNodesThatValidateAndPassNothingOnCostNoCall(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(sendOnLane(w, c, 0), sendOnLane(w, c, 1))
		c.refuses = everything
		specs := []*order.Spec{sendOnLane(w, c, 0), sendOnLane(w, c, 1)}
		w.run(50 * time.Second)
		c.refuses = nil
		w.runsOnItsFirstTry(specs...)
	}, withKeys(2))
}

// Bug 32.
func TestAnUnreadableContractHoldsNoOrderOfAnother(t *testing.T) {
	other := common.Address{0xdd}
	for _, pace := range []time.Duration{blockTime, 12 * time.Second} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				c.shunned = func(tx *transaction) bool { return tx.call.To == exchange }
				since := w.now
				w.send(c)
				w.send(c)
				c.unreadable = true
				w.fills(c, 2, since)
				sound := w.newOrder(c, 0)
				sound.Call.To = other
				w.submit(sound)
				w.confirms(sound)
			}, func(w *world) {
				w.policy.Allow = append(w.policy.Allow, policy.Allow{To: other})
				w.signerPolicy.Allow = append(w.signerPolicy.Allow, policy.Allow{To: other})
			})
		})
	}
}

func TestACallThatAnIdleChainOfSlowBlocksIgnoresIsClearedInTime(t *testing.T) {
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

func TestNewHoldersSignNothingBehindACallThatNoNodeTakes(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		w.confirms(w.send(c))
		c.refuses = everything
		w.send(c)
		w.run(3 * time.Second)
		late := w.submitPlain(c, 1)[0]
		for range 4 {
			w.restartExecutors()
			w.run(4 * time.Second)
		}
		require(!w.order(late).HasSlot(), "it joined the line")
		c.refuses = nil
	})
}

func TestRefusedCallsBetweenSoundOnesAreClearedTogether(t *testing.T) {
	for _, pace := range []time.Duration{blockTime, 2 * time.Second, slowBlockTime} {
		t.Run(pace.String(), func(t *testing.T) {
			pacedScenario(t, publicPool, pace, func(w *world, c *modelChain) {
				length := order.Nonce(30)
				if pace == slowBlockTime { // Its lanes hold fewer.
					length = 15
				}
				refused := func(nonce order.Nonce) bool { return nonce < length && nonce%3 == 0 }
				c.refuses = func(tx *transaction) bool { return refused(tx.nonce) && calls(tx) }
				since, specs := w.now, w.submitPlain(c, int(length))
				w.awaitState(order.Sent, specs...)
				sound := slices.DeleteFunc(specs, func(spec *order.Spec) bool { return refused(w.order(spec).Nonce) })
				w.fills(c, length, since)
				w.runsWithoutNoop(sound...)
			})
		})
	}
}

func TestALineOfRefusedCallsIsClearedInTime(t *testing.T) {
	onEachPace(t, func(w *world, c *modelChain) {
		c.refuses = calls
		w.awaitState(order.Sent, w.submitPlain(c, 10)...)
		w.fills(c, 10, w.now)
	})
}
