package ledger_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var wholeChain = order.WholeChain(1)

// haltOnFork shows the ledger a block in place of a final one, and returns it.
func (r *rig) haltOnFork() wire.Block {
	r.mine(r.sent(laneA, "a"))
	r.finalize()
	fork := r.block(firstBlock + 1)
	r.show(fork)
	r.says(r.Chain(1).Halt, "reorganised")
	return fork
}

func (r *rig) expectFork(fork wire.Block, taken bool) {
	r.Helper()
	if r.show(fork); (r.Chain(1).Cursor == fork.Ref) != taken || taken == strings.Contains(r.Chain(1).Halt, "final block") {
		r.Fatalf("the fork should be taken: %v; the chain is %+v", taken, r.Chain(1))
	}
}

// The edit on disk stands in for a halt that another build, with other words, has saved.
func TestRewordingAHaltChangesNothingElse(t *testing.T) {
	run(t, func(r *rig) {
		fork := r.haltOnFork()
		version := r.Chain(1).SettingsVersion
		r.save()
		for key, value := range r.disk.Scan(nil, []byte{0xff}) {
			r.disk.Set(key, bytes.ReplaceAll(value, []byte("reorganised"), []byte("reorganized")))
		}
		r.reopen()
		if r.expectFork(fork, false); r.Chain(1).SettingsVersion != version {
			r.Fatal("the same halt counted as a new one")
		}
		r.resume(wholeChain)
		r.expectFork(fork, true)
	})
}

func TestBeginningARecoveryAcceptsNoFork(t *testing.T) {
	run(t, func(r *rig) {
		fork := r.haltOnFork()
		r.restore()
		r.expectFork(fork, false)
		r.resume(wholeChain)
		r.expectFork(fork, true)
		r.says(r.Chain(1).Halt, wire.RecoveryHint)
	})
}

func TestHaltsOutliveTheUpgrade(t *testing.T) {
	raise := func(r *rig) {
		r.Helper()
		chain, lane := *r.Chain(1), *r.lane(laneA)
		if r.do(ledger.Op{Raise: 4}); chain != *r.Chain(1) || lane != *r.lane(laneA) {
			r.Fatalf("raising made %+v and %+v\nof %+v and %+v", r.Chain(1), r.lane(laneA), chain, lane)
		}
	}
	for name, story := range map[string]func(*rig){
		"a fork that is accepted later": func(r *rig) {
			fork := r.haltOnFork()
			raise(r)
			r.expectFork(fork, false)
			r.resume(wholeChain)
			r.expectFork(fork, true)
		},
		"a fork that was accepted": func(r *rig) {
			fork := r.haltOnFork()
			r.resume(wholeChain)
			raise(r)
			r.expectFork(fork, true)
		},
		"a proved halt": func(r *rig) {
			r.mineOutsideTx(laneA, spec("by hand").Call)
			raise(r)
			r.mine()
			r.expectHalt(r.lane(laneA).Halt, true)
			r.resume(laneA)
			r.mine()
			r.expectHalt(r.lane(laneA).Halt, false)
		},
		"a doubt that lifts": func(r *rig) {
			r.sight(laneA, 1, 3)
			r.expectHalt(r.lane(laneA).Halt, true)
			raise(r)
			r.sight(laneA, 0, 1)
			r.expectHalt(r.lane(laneA).Halt, false)
		},
		"a doubt that was resumed": func(r *rig) {
			r.sight(laneA, 1, 3)
			r.resume(laneA)
			raise(r)
			r.sight(laneA, 1, 1)
			r.expectHalt(r.lane(laneA).Halt, false)
		},
		"a recovery": func(r *rig) {
			r.restore()
			raise(r)
			r.resume(wholeChain)
			r.expectHalt(r.Chain(1).Halt, true)
			r.fence()
			r.endRecovery("")
			r.expectHalt(r.Chain(1).Halt, false)
		},
	} {
		t.Run(name, func(t *testing.T) { runAt(t, 3, story) })
	}
}
