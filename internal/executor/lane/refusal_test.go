package lane

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func ofCalls(tx *types.Transaction) bool { return tx.Gas() == callGas }

func onlyNoops(o *order.Order) bool { return o.Newest().Kind == order.Noop }

func TestACallRefusedInUnknownWordsIsClearedWhateverCameBefore(t *testing.T) {
	for name, before := range map[string]func(r *rig){
		"nothing": func(*rig) {},
		"a call":  func(r *rig) { r.offer(1) },
		"a revert": func(r *rig) {
			r.offer(1)
			r.orders[0].Failure = &order.Failure{Reason: order.Reverted}
		},
	} {
		for _, chainID := range []uint64{simulatedID, baseID, ethereumID} {
			for _, outage := range []bool{false, true} {
				r := newRig(chainID)
				r.mines = everything
				before(r)
				r.run(13 * time.Second)
				nonce := r.state.Lane.Next
				r.mines, r.refuses = func(*order.Order) bool { return false }, func(tx *types.Transaction) bool { return outage || ofCalls(tx) }
				r.offer(1)
				if r.run(40 * time.Second); r.hasNoop(nonce) == outage {
					t.Errorf("on chain %d after %s, with outage %v, it has %d attempts", chainID, name, outage, len(r.orders[nonce].Attempts))
				}
			}
		}
	}
}

func TestAnOutageOfSendsCostsOneProbeAndNoCall(t *testing.T) {
	for name, refuses := range map[string]func(r *rig, tx *types.Transaction) bool{
		"every send fails": func(*rig, *types.Transaction) bool { return true },
		"nodes validate, and pass nothing on": func(r *rig, tx *types.Transaction) bool {
			return order.Nonce(tx.Nonce()) >= r.state.Lane.Mined
		},
		"only the probe's first sends get through": func(r *rig, tx *types.Transaction) bool {
			return ofCalls(tx) || r.clock > time.Hour+10*time.Second
		},
		"the probe slips in, and is then already known": func() func(*rig, *types.Transaction) bool {
			var known common.Hash
			return func(r *rig, tx *types.Transaction) bool {
				if known == (common.Hash{}) && !ofCalls(tx) && r.clock > time.Hour+10*time.Second {
					known = tx.Hash()
				}
				return tx.Hash() != known
			}
		}(),
		"one send of the probe in twenty gets through": func(r *rig, tx *types.Transaction) bool {
			return ofCalls(tx) || r.sends%20 != 0
		},
	} {
		r := newRig(simulatedID)
		r.refuses = func(tx *types.Transaction) bool { return refuses(r, tx) }
		r.offer(3)
		if r.run(2 * time.Minute); r.hasNoop(0) || len(r.orders) != 4 || r.ready.Room != 0 {
			t.Errorf("%s: the first of %d slots has %d attempts, and the lane says %+v", name, len(r.orders), len(r.orders[0].Attempts), r.ready)
		}
	}
}

// The leader then gives the lane to another.
func TestAHolderWhoseSendsAllFailSaysSo(t *testing.T) {
	r := newRig(simulatedID)
	r.node = r.answering(chain.Unanswered)
	r.offer(1)
	if r.run(10 * time.Second); r.ready.Health != wire.ChainUnreachable {
		t.Errorf("it says %+v", r.ready)
	}
}

func TestALineOfRefusedCallsIsClearedTogether(t *testing.T) {
	r := newRig(simulatedID)
	r.mines, r.refuses = onlyNoops, ofCalls
	r.offer(200)
	if r.run(time.Minute); r.state.Lane.Mined < r.state.Lane.Next {
		t.Errorf("after 60 s, %d of %d are cleared", r.state.Lane.Mined, r.state.Lane.Next)
	}
}

func TestACallThatSpoilsWholeSendsCostsNoOther(t *testing.T) {
	r := newRig(simulatedID)
	r.wholeSends, r.refuses = true, func(tx *types.Transaction) bool { return tx.Nonce() == 2 && ofCalls(tx) }
	r.mines = func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
	r.offer(4)
	r.run(time.Minute)
	for nonce := range order.Nonce(4) {
		if r.hasNoop(nonce) != (nonce == 2) || nonce >= r.state.Lane.Mined {
			t.Errorf("nonce %d has %d attempts, and %d are mined", nonce, len(r.orders[nonce].Attempts), r.state.Lane.Mined)
		}
	}
}

// refuseCallAndProbe has nodes that would take a call's own no-op, but give a transaction whose nonce is ahead unknown words too.
func (r *rig) refuseCallAndProbe() {
	refused := r.state.Lane.Next
	r.refuses = func(tx *types.Transaction) bool {
		nonce := order.Nonce(tx.Nonce())
		return nonce > r.state.Lane.Mined || nonce == refused && ofCalls(tx)
	}
}

// afterACall is a lane that has had one call mined.
func afterACall(chainID uint64) *rig {
	r := newRig(chainID)
	r.mines = everything
	r.offer(1)
	r.run(13 * time.Second)
	r.mines = func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
	return r
}

func TestOtherLanesShowThatNodesRefuseACallAndItsProbe(t *testing.T) {
	for _, othersMined := range []bool{false, true} {
		r := afterACall(simulatedID)
		r.refuseCallAndProbe()
		r.offer(3)
		for range 55 {
			if r.run(time.Second); othersMined {
				r.state.Progress = &wire.Progress{Served: [3]uint64{r.head.Number}}
			}
		}
		if r.hasNoop(1) != othersMined || r.hasNoop(2) || r.hasNoop(3) {
			t.Errorf("with others mined %v, it has %d attempts", othersMined, len(r.orders[1].Attempts))
		}
	}
}

// A sequencer keeps none of the calls behind a refused one, so each is sent over and over, and some sends fail by chance.
func TestFlakySendsCostNoCallBehindARefusedOne(t *testing.T) {
	r, chance := newRig(arbitrumID), rand.New(rand.NewPCG(1, 0))
	r.node = func(nonces []order.Nonce) (sent chain.Sent, _ bool) {
		for _, nonce := range nonces {
			if sent.Classes = append(sent.Classes, chain.NonceGap); nonce == r.state.Lane.Mined {
				sent.Classes[len(sent.Classes)-1] = chain.Acknowledged
			}
		}
		return sent, false
	}
	r.refuses = func(tx *types.Transaction) bool { return ofCalls(tx) && (tx.Nonce() == 0 || chance.IntN(3) == 0) }
	r.mines = func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
	r.offer(50)
	for range 90 {
		r.run(time.Second)
		r.state.Progress = &wire.Progress{Served: [3]uint64{r.head.Number}}
	}
	if len(r.whys) != 1 || !r.hasNoop(0) {
		t.Errorf("the no-ops are %v", r.whys)
	}
}

// Nodes answer for a mined transaction by themselves.
func TestARareSendThatReachesASequencerCostsNoCall(t *testing.T) {
	for _, class := range []chain.Class{chain.Acknowledged, chain.NonceGap} {
		r := afterACall(arbitrumID)
		r.node, r.grantsTests = r.answering(class), true
		probes := 0
		r.refuses = func(tx *types.Transaction) bool {
			if !ofCalls(tx) {
				probes++
				return probes%40 != 0
			}
			return tx.Nonce() > 0
		}
		r.offer(1)
		if r.run(3 * time.Minute); r.hasNoop(1) {
			t.Errorf("with class %d it is given up", class)
		}
	}
}

func TestAProbeWhoseAttemptsRunOutIsFollowedByAnother(t *testing.T) {
	const lucky = 12
	r := newRig(simulatedID)
	r.mines = func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
	// Each call gets through just before there is proof against it, but the last.
	const enoughPassed = 5
	taken, passed := map[common.Hash]bool{}, map[uint64]bool{}
	r.refuses = func(tx *types.Transaction) bool {
		if !ofCalls(tx) {
			taken[tx.Hash()] = true
			return false
		}
		if nonce := tx.Nonce(); nonce != lucky && order.Nonce(nonce) == r.state.Lane.Mined && !passed[nonce] && len(taken) >= enoughPassed-1 {
			passed[nonce], taken = true, map[common.Hash]bool{}
		}
		return !passed[tx.Nonce()]
	}
	r.offer(lucky + 1)
	for end := r.clock + 5*time.Minute; r.state.Lane.Mined < lucky && r.clock < end; {
		r.run(time.Second)
	}
	if r.run(time.Minute); !r.hasNoop(lucky) || r.hasNoop(lucky-1) || len(r.orders) < lucky+3 {
		t.Errorf("%d of %d slots are mined", r.state.Lane.Mined, len(r.orders))
	}
}

func TestALoneLaneClearsACallWhereNodesRefuseItsProbeTooOnlyAtTheLastMoment(t *testing.T) {
	r := afterACall(simulatedID)
	r.refuseCallAndProbe()
	r.grantsTests = true
	r.offer(3)
	if r.run(50 * time.Second); r.hasNoop(1) {
		t.Error("it is given up early")
	}
	if r.run(5 * time.Second); !r.hasNoop(1) || r.hasNoop(2) || r.hasNoop(3) || r.state.Lane.Mined < 4 {
		t.Errorf("%d are mined, and the no-ops are %v", r.state.Lane.Mined, r.whys)
	}
}

// Such nodes go on refusing the next call until they have seen the block with the no-op.
func TestACallBehindARefusedOneOutlastsNodesThatLag(t *testing.T) {
	r := afterACall(simulatedID)
	var seen uint64 = 1
	minedAt := r.clock
	r.grantsTests, r.refuses = true, func(tx *types.Transaction) bool {
		if mined := uint64(r.state.Lane.Mined); mined == seen {
			minedAt = r.clock
		} else if r.clock-minedAt > 3*time.Second {
			seen = mined
		}
		return tx.Nonce() > seen || tx.Nonce() == 1 && ofCalls(tx)
	}
	r.offer(2)
	if r.run(70 * time.Second); !r.hasNoop(1) || r.hasNoop(2) || r.state.Lane.Mined < 3 {
		t.Errorf("%d are mined, and the no-ops are %v", r.state.Lane.Mined, r.whys)
	}
}

// A refusal ahead of it shows nothing of what miners ignore, however little is left of the 60 s.
func TestACallBehindARefusedOneHasAFullTrial(t *testing.T) {
	r := afterACall(arbitrumID)
	r.cfg.Profile.PendingNonce, r.broadcast.showsPool = true, true
	r.node, r.grantsTests = r.answering(chain.Acknowledged), true
	r.refuseCallAndProbe()
	r.mines = func(o *order.Order) bool {
		s := r.slots[o.Nonce]
		return s.Sent && (onlyNoops(o) || r.clock-s.takenAt > time.Second)
	}
	r.offer(2)
	if r.run(70 * time.Second); !r.hasNoop(1) || r.hasNoop(2) || r.state.Lane.Mined < 3 {
		t.Errorf("%d are mined, and the no-ops are %v", r.state.Lane.Mined, r.whys)
	}
}

// Nodes that pass nothing on may let the test's no-op through in the end, by luck.
func TestATestThatIsMinedLateCostsNoCallBehindIt(t *testing.T) {
	r := afterACall(arbitrumID)
	lucky := r.clock + 70*time.Second
	r.grantsTests, r.refuses = true, func(tx *types.Transaction) bool {
		return tx.Nonce() > 1 || tx.Nonce() == 1 && (ofCalls(tx) || r.clock < lucky)
	}
	r.offer(3)
	if r.run(110 * time.Second); r.state.Lane.Mined != 2 || r.hasNoop(2) {
		t.Errorf("%d are mined, and the no-ops are %v", r.state.Lane.Mined, r.whys)
	}
}

func TestOpenBug46TheFirstCallOfAnAddressIsClearedWhereNodesRefuseItsProbeToo(t *testing.T) {
	knownbug.Expect(t, 46)
	r := newRig(simulatedID)
	r.refuseCallAndProbe()
	r.grantsTests = true
	r.offer(1)
	if r.run(time.Minute); !r.hasNoop(0) {
		t.Error("it keeps its nonce")
	}
}

func TestOnAChainThatMakesNoBlockOnlyARefusalCostsACall(t *testing.T) {
	for _, halted := range []bool{false, true} {
		r := newRig(arbitrumID)
		r.cfg.Profile.Idling, r.blockAt, r.grantsTests = chain.MayIdle, r.blockAt+time.Hour, true
		ahead := r.answering(chain.NonceGap)
		r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
			sent, _ := ahead(nonces)
			if len(nonces) == 0 || nonces[0] > 0 {
				return sent, false
			}
			sent.Classes[0] = chain.Unanswered
			return sent, halted
		}
		r.offer(1)
		if r.run(55 * time.Second); r.hasNoop(0) == halted {
			t.Errorf("with halted %v, it has %d attempts", halted, len(r.orders[0].Attempts))
		}
	}
}

func TestANonceGapShowsNothingUntilAnotherLaneIsMined(t *testing.T) {
	for _, othersMined := range []bool{false, true} {
		r := newRig(arbitrumID)
		r.node, r.refuses = r.answering(chain.NonceGap), ofCalls
		r.offer(1)
		for range 45 {
			if r.run(time.Second); othersMined {
				r.state.Progress = &wire.Progress{Served: [3]uint64{r.head.Number}}
			}
		}
		if r.hasNoop(0) != othersMined {
			t.Errorf("with others mined %v, it has %d attempts", othersMined, len(r.orders[0].Attempts))
		}
	}
}

func TestANewHolderSignsNothingBehindAProbeWhileItsCallIsUnsent(t *testing.T) {
	r := newRig(simulatedID)
	r.node = r.answering(chain.Unanswered)
	r.offer(1)
	for range 5 {
		r.run(4 * time.Second)
		r.Lane, r.replies = New(r.cfg, r), nil
		r.tell(r.orders...)
		r.run(5 * tick)
		r.offer(1)
	}
	if len(r.orders) != 2 {
		t.Errorf("%d slots are open", len(r.orders))
	}
}

// Nodes check nonces by themselves, and now and then pass on a send of another lane by luck.
func TestLuckySendsOfOtherLanesCostNoCall(t *testing.T) {
	r := newRig(arbitrumID)
	r.node, r.refuses = r.answering(chain.NonceGap), func(tx *types.Transaction) bool { return tx.Nonce() == 0 }
	r.offer(1)
	for range 12 {
		r.run(10 * time.Second)
		r.state.Progress = &wire.Progress{Served: [3]uint64{r.head.Number}}
	}
	if r.hasNoop(0) {
		t.Error("it is given up")
	}
}

func TestARefusedCallIsClearedAfterASpellOfFlakySends(t *testing.T) {
	for _, chainID := range []uint64{simulatedID, baseID, ethereumID} {
		for _, spell := range []time.Duration{30 * time.Second, 5 * time.Minute} {
			r := newRig(chainID)
			mended := r.clock + spell
			r.refuses = func(tx *types.Transaction) bool {
				return ofCalls(tx) || r.clock < mended && r.clock%(5*time.Second) < time.Second
			}
			r.offer(1)
			if r.run(spell + 48*time.Second); !r.hasNoop(0) {
				t.Errorf("on chain %d after %s it keeps its nonce, and the probe has %d attempts", chainID, spell, len(r.orders[1].Attempts))
			}
		}
	}
}

// Sends fail for 3 s whenever the probe has been signed anew.
func TestARefusedCallIsClearedAfterManyShortOutagesOfSends(t *testing.T) {
	r := newRig(simulatedID)
	mended, newest, calm := r.clock+10*time.Minute, common.Hash{}, r.clock
	r.refuses = func(tx *types.Transaction) bool {
		if !ofCalls(tx) && tx.Hash() != newest && r.clock < mended {
			newest, calm = tx.Hash(), r.clock+3*time.Second
		}
		return ofCalls(tx) || r.clock < calm
	}
	r.offer(1)
	if r.run(11 * time.Minute); !r.hasNoop(0) {
		t.Errorf("it keeps its nonce, and the probe has %d attempts, the last at %+v", len(r.orders[1].Attempts), r.orders[1].Newest().Fees)
	}
}
