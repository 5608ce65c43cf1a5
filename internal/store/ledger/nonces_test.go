package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// many is more readings than it takes to believe a nonce, and few fewer.
const few, many = 10, 20

// sight reports a lane's agreed nonce at the cursor, some times.
func (r *rig) sight(id order.LaneID, nonce order.Nonce, times int) {
	for range times {
		r.observe(wire.Observation{Nonces: &wire.Nonces{At: r.Chain(1).Cursor, Slots: []order.Slot{{Lane: id, Nonce: nonce}}}})
	}
}

// compare reports both lanes' pending nonces, as a new leader asks for them.
func (r *rig) compare(a, b order.Nonce) {
	r.observe(wire.Observation{At: r.Chain(1).Cursor, Compared: true, Pools: true, Accounts: []wire.Account{
		{Signer: laneA.Signer, Nonce: r.lane(laneA).Mined, Pending: a}, {Signer: laneB.Signer, Nonce: r.lane(laneB).Mined, Pending: b},
	}})
}

func (r *rig) expectHalt(halt string, want bool) {
	r.Helper()
	if (halt != "") != want {
		r.Fatalf("the halt is %q, and there should be one: %t", halt, want)
	}
}

func TestOneEndpointsNonceOnlyAsksForAgreement(t *testing.T) {
	run(t, func(r *rig) {
		for range many {
			r.observe(wire.Observation{At: r.Chain(1).Cursor, Accounts: []wire.Account{{Signer: laneA.Signer, Nonce: 1}}})
			r.pass(time.Minute)
		}
		if r.expectHalt(r.lane(laneA).Halt, false); len(r.Wanted(1).Doubted) != 1 || !r.NextNonceFree(laneA) {
			r.Fatalf("%+v", r.Wanted(1))
		}
	})
}

func TestAHaltForANonceLiftsWhenTheNonceIsTakenBack(t *testing.T) {
	for name, wrong := range map[string]order.Nonce{"too low": 0, "too high": 2, "absurd": 1 << 40} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.mine(r.sent(laneA, "a"))
				version := r.lane(laneA).SettingsVersion
				r.sight(laneA, wrong, many)
				r.sight(laneB, wrong, many)
				r.finalize()
				if r.expectHalt(r.lane(laneA).Halt, true); r.lane(laneA).SettingsVersion == version {
					r.Fatal("the halt left the settings' version as it was")
				}
				r.sight(laneA, 1, 1)
				r.sight(laneB, 0, 1)
				r.expectHalt(r.lane(laneA).Halt+r.lane(laneB).Halt+r.Chain(1).Halt, false)
				r.mine(r.sent(laneA, "b"))
				r.finalize()
				r.expect("b", order.Confirmed, "")
			})
		})
	}
}

func TestAnAbsurdNonceStopsOnlyItsLaneEvenIfResumed(t *testing.T) {
	run(t, func(r *rig) {
		r.sent(laneA, "a")
		r.mine(r.sent(laneB, "b"), outsideTx(laneA, 1<<40, order.Call{}))
		for range 3 {
			r.sight(laneA, 1<<40, many)
			r.finalize()
			r.resume(laneA)
		}
		r.expect("a", order.Sent, "")
		r.expect("b", order.Confirmed, "")
		if ln := r.lane(laneA); ln.Mined != 0 || ln.Next != 1 || r.NextNonceFree(laneA) {
			r.Fatalf("%+v", ln)
		}
	})
}

func TestResumedLaneSkipsAnOutsideTxsNonceOnlyOnceFinal(t *testing.T) {
	run(t, func(r *rig) {
		const used = 100_000
		r.sight(laneA, used, 1)
		r.submit(spec("a"), wire.Saved)
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrMode)
		r.resume(laneA)
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrNonce)
		if r.NextNonceFree(laneA) || !r.NextNonceFree(laneB) {
			r.Fatal("a nonce that only the account shows as used must not count as free")
		}
		r.sight(laneA, used, many)
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrNonce)
		if r.finalize(); !r.NextNonceFree(laneA) {
			r.Fatal("the nonce after the stranger's is not free")
		}
		r.sign(laneA, "a", order.Original)
		if nonce := r.Order("a").Nonce; nonce != used {
			r.Fatalf("it got nonce %d", nonce)
		}
	})
}

func TestNonceReadFromALaterBlockTakesNoSlotWhateverTheClock(t *testing.T) {
	run(t, func(r *rig) {
		report := func(nonce order.Nonce) {
			r.sight(laneA, nonce, 1)
			r.finalize()
			r.pass(time.Hour)
		}
		a, b := r.sent(laneA, "a"), r.sent(laneA, "b")
		r.sent(laneA, "c")
		report(1)
		report(1)
		r.mine(a)
		report(2)
		r.mine(b)
		report(3)
		r.expect("a", order.Confirmed, "")
		r.expect("b", order.Confirmed, "")
		r.expectHalt(r.lane(laneA).Halt, false)
		r.sight(laneA, 3, few)
		if r.Order("c").Ended() {
			r.Fatal("a few readings ended an order")
		}
		// A nonce that no receipt ever accounts for was used outside after all.
		r.sight(laneA, 3, few)
		r.expect("c", order.Failed, order.NonceTaken)
		r.expectHalt(r.lane(laneA).Halt, true)
	})
}

func TestABelievedNonceIsTakenBackUntilItIsFinal(t *testing.T) {
	for name, refute := range map[string]func(*rig, wire.Receipt){
		"by a reading": func(r *rig, _ wire.Receipt) { r.sight(laneA, 0, 1) },
		"by a receipt": func(r *rig, a wire.Receipt) { a.Tx = &wire.Transaction{}; r.mine(a) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				a := r.sent(laneA, "a")
				r.mine()
				if r.sight(laneA, 1, many); r.Order("a").Inclusion == nil {
					r.Fatal("the nonce is not believed")
				}
				refute(r, a)
				r.mine(a)
				r.finalize()
				r.expect("a", order.Confirmed, "")
				r.expectHalt(r.lane(laneA).Halt, false)
			})
		})
	}
}

func TestPendingNonceBeyondTheJournalHaltsTheLaneWhileItLasts(t *testing.T) {
	run(t, func(r *rig) {
		r.sent(laneA, "a")
		r.compare(1, 1)
		r.expectHalt(r.lane(laneA).Halt+r.Chain(1).Halt, false)
		if r.expectHalt(r.lane(laneB).Halt, true); !r.Wanted(1).Pools {
			r.Fatal("the pools are not read again")
		}
		r.compare(1, 0)
		r.expectHalt(r.lane(laneB).Halt, false)
	})
}

func (r *rig) restartEveryStore() {
	r.do(ledger.Op{AddLanes: []order.LaneID{{ChainID: 2, Signer: laneA.Signer}}})
	r.do(ledger.Op{Restarted: true})
}

func TestOneUnexplainedNonceAfterATotalRestartHaltsEveryChain(t *testing.T) {
	forgotten := spec("forgotten").Call
	for name, show := range map[string]func(*rig){
		"mined":   func(r *rig) { r.mineOutsideTx(laneA, forgotten); r.compare(1, 0) },
		"pending": func(r *rig) { r.compare(1, 0); r.compare(1, 0) },
		"pending, then mined": func(r *rig) {
			r.compare(1, 0)
			r.mineOutsideTx(laneA, order.Call{})
			r.compare(1, 0)
		},
		"mined from a private pool": func(r *rig) { r.compare(0, 0); r.mineOutsideTx(laneA, forgotten) },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *rig) {
				r.restartEveryStore()
				show(r)
				r.finalize()
				if !strings.Contains(r.Chain(1).Halt, "restarted") || r.Chain(2).Halt != r.Chain(1).Halt {
					r.Fatalf("%+v %+v", r.Chain(1), r.Chain(2))
				}
			})
		})
	}
}

func TestTheShardsHaltForAWrongPendingNonceLifts(t *testing.T) {
	run(t, func(r *rig) {
		r.restartEveryStore()
		r.compare(1, 0)
		r.expectHalt(r.Chain(2).Halt, true)
		r.compare(0, 0)
		r.expectHalt(r.lane(laneA).Halt+r.Chain(1).Halt+r.Chain(2).Halt, false)
	})
}

func TestALaneLeftHaltedDoesNotHaltTheShardAtARestart(t *testing.T) {
	run(t, func(r *rig) {
		r.sight(laneA, 1, 1)
		r.restartEveryStore()
		r.compare(1, 0)
		r.expectHalt(r.Chain(1).Halt, false)
	})
}

func TestADoubtDoesNotLiftAnotherHalt(t *testing.T) {
	run(t, func(r *rig) {
		r.restartEveryStore()
		r.compare(1, 0)
		r.do(ledger.Op{HaltAll: "recovered"})
		r.compare(0, 0)
		r.expectHalt(r.Chain(2).Halt, true)
	})
}
