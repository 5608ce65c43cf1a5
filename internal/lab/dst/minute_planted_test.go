package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Miners leave out whatever has the first nonce, so that nothing but an exception keeps the checker quiet.
func TestOnlyTheStatedExceptionsExcuseALateLine(t *testing.T) {
	t.Parallel()
	thrice := func(w *world, do func()) {
		for at := gapLimit / 2; at < 2*gapLimit; at += gapLimit / 2 {
			w.after(at, do)
		}
	}
	briefly := func(w *world, set func(on bool)) {
		thrice(w, func() { set(true); w.after(time.Second, func() { set(false) }) })
	}
	for name, test := range map[string]struct {
		excused bool
		fault   func(*world, *modelChain)
	}{
		"a pause":                        {true, func(w *world, c *modelChain) { w.pause(c.laneOf(0)) }},
		"no funds":                       {true, func(_ *world, c *modelChain) { c.funds[0] = 0 }},
		"no majority":                    {true, func(w *world, _ *modelChain) { w.stores[0].kill(); w.stores[1].kill() }},
		"no endpoint":                    {true, func(_ *world, c *modelChain) { c.nodes[0].hangs = true }},
		"a stopped chain":                {true, func(_ *world, c *modelChain) { c.halted = true }},
		"no answer to any send":          {true, func(w *world, _ *modelChain) { w.rates.hungSend = 1 }},
		"a fee over the no-op's ceiling": {true, func(_ *world, c *modelChain) { c.baseFee = 101 * gwei }},

		"a fee between the ceilings": {false, func(_ *world, c *modelChain) { c.baseFee = 70 * gwei }},
		"a tip between the ceilings": {false, func(_ *world, c *modelChain) { c.tipFloor = 70 * gwei }},
		"half the funds":             {false, func(_ *world, c *modelChain) { c.funds[0] /= 2 }},
		"smaller blocks":             {false, func(_ *world, c *modelChain) { c.gasLimit /= 2 }},
		"checks without a verdict":   {false, func(_ *world, c *modelChain) { c.unreadable = true }},
		"a little delay":             {false, func(_ *world, c *modelChain) { c.nodes[0].delay = 10 * time.Millisecond }},
		"reorgs that reopen nothing": {false, func(w *world, c *modelChain) { thrice(w, func() { c.reorg(1, true) }) }},
		"short stops of the chain":   {false, func(w *world, c *modelChain) { briefly(w, func(on bool) { c.halted = on }) }},
		"short outages":              {false, func(w *world, c *modelChain) { briefly(w, func(on bool) { c.nodes[0].hangs = on }) }},
		"a lower ceiling for calls": {false, func(w *world, c *modelChain) {
			w.configure(wire.Configure{Lane: c.laneOf(0), CallCeiling: new(uint64(gwei))})
		}},
	} {
		failure := plantedGap(func(w *world) { test.fault(w, w.chains[0]) })
		if test.excused && failure != "" || !test.excused && !strings.Contains(failure, "leaves a gap") {
			t.Errorf("with %s, the checker says %.200q", name, failure)
		}
	}
}

// Miners take one call every 15 s, so the lane never stands still for long.
func TestTheMinuteIsCountedForAWholeLine(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		calls              int
		borne, fails, late bool
	}{{calls: 3}, {calls: 5, fails: true}, {calls: 5, borne: true, late: true}} {
		w := tracedWorld(*firstSeed)
		w.measuresLines = test.borne
		failure := w.play(func() {
			w.addChain(publicPool, blockTime, 1, true)
			c := w.chains[0]
			w.found()
			w.confirms(w.send(c))
			since := w.now
			c.shunned = func(tx *transaction) bool { return w.now-since < time.Duration(min(tx.nonce, 5))*15*time.Second }
			w.submitPlain(c, test.calls)
			w.run(gapLimit + 10*time.Second)
		})
		if strings.Contains(failure, overAMinute) != test.fails || !test.fails && failure != "" || (w.counts[string(lateLine)] > 0) != test.late {
			t.Errorf("%+v: the checker says %.200q, and counts %d", test, failure, w.counts[string(lateLine)])
		}
	}
}
