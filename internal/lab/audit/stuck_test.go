package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// full fills every block but those listed with gas at one price. A call of the test's world offers 110.
func full(price uint64, but ...uint64) func(*history.Block) {
	return func(b *history.Block) {
		if len(but) == 0 || b.Number != but[0] {
			b.GasUsed, b.Txs = b.GasLimit, []history.Receipt{{Outside: true, Price: price}}
		}
	}
}

func baseFee(wei uint64) func(*history.Block) { return func(b *history.Block) { b.BaseFee = wei } }

func TestACallIsGivenUpOnlyForACause(t *testing.T) {
	for _, c := range []struct {
		name           string
		blocks         func(*history.Block)
		feeCap, maxFee uint64 // for each gas
		noopIn         uint64
		reason         string
		excused        bool
	}{
		{"blocks with room shun it", nil, 200, 0, 100, "unincludable", true},
		{"full blocks take cheaper gas", full(105), 200, 0, 100, "unincludable", true},
		{"its own max_fee prices it out", baseFee(300), 200, 200, 100, "fee_limit", true},
		{"it is outbid with its cap at the ceiling", full(150), defaultCeiling, 0, 100, "fee_limit", true},

		{"the minute is not at stake", nil, 200, 0, 40, "unincludable", false},
		{"its own max_fee prices it out for a moment", baseFee(300), 200, 200, 14, "fee_limit", false},
		{"it is outbid, and never bumped", full(150), 200, 0, 100, "unincludable", false},
		{"it is outbid, and one block skips it", full(150, 50), 200, 0, 100, "fee_limit", false},
		{"the fee passes its cap, and it is never bumped", baseFee(300), 200, 0, 100, "fee_limit", false},
		{"the ceiling prices out every call", baseFee(2 * defaultCeiling), defaultCeiling, 0, 100, "fee_limit", false},
		{"no policy forbids it", nil, 200, 0, 100, "policy", false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := &world{change: c.blocks}
			o := w.accept("k", 2, func(q *client.Request) { q.MaxFee = client.Int(int64(c.maxFee * perps.OrderGas)) })
			w.sign(o, original, 2).FeeCap = c.feeCap
			w.sign(o, noop, c.noopIn)
			o.mine(c.noopIn+1, client.Failed, c.reason)
			if report := must.Get(Check(w.record(t))); report.OK() != c.excused || report.Violations != report.ByRule[falseReason.name] {
				t.Errorf("excused should be %t:\n%s", c.excused, report)
			}
		})
	}
}

func TestACallBehindAStuckNonceGoesOnlyForAFaultOfItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		maxFee, noopIn uint64
		excused        bool
	}{
		"no block could have taken it": {0, 102, false},
		"a block then leaves it out":   {0, 105, true},
		"its own max_fee is too low":   {1, 102, true},
	} {
		w := new(world)
		first := w.accept("first", 2)
		second := w.accept("second", 90, unguarded, func(q *client.Request) { q.MaxFee = client.Int(int64(c.maxFee * perps.OrderGas)) })
		w.sign(first, original, 2)
		w.sign(second, original, 90)
		w.sign(first, noop, 102)
		first.mine(103, client.Failed, "unincludable")
		w.sign(second, noop, c.noopIn)
		second.mine(c.noopIn+1, client.Failed, "delayed")
		if report := must.Get(Check(w.record(t))); report.OK() != c.excused || report.Violations != report.ByRule[falseReason.name] {
			t.Errorf("%s, excused should be %t:\n%s", name, c.excused, report)
		}
	}
}

func TestAStopGoesUnsentOnlyIfAReorgUnfiredIt(t *testing.T) {
	onlyAsADelay(t, func(t *testing.T, reason string, mayBeTrue bool) {
		for name, c := range map[string]struct {
			firedIn, noopIn, dipIn, dipFor uint64
			removed, excused               bool
		}{
			"its trigger stays false":       {2, 102, 0, 1, true, true},
			"it is given up too soon":       {2, 16, 0, 1, true, false},
			"it has not waited 25 s":        {2, 90, 0, 1, true, false},
			"its trigger holds again":       {150, 250, 0, 1, true, false},
			"its trigger held a moment ago": {2, 130, 120, 1, true, false},
			"it held a second ago":          {2, 130, 126, 1, true, false},
			"it holds as it is given up":    {2, 130, 130, 1, true, true},
			"its trigger held long ago":     {2, 130, 20, 1, true, true},
			"it held for 10 s, long ago":    {2, 170, 20, 40, true, false},
			"the block that fired it stays": {2, 102, 2, 1, false, false},
		} {
			// The price is halved in the block that fires it, in dipIn, and from block 200 on.
			w := &world{crashIn: 200, dipIn: c.dipIn, dipFor: c.dipFor}
			if c.removed {
				w.wickIn = c.firedIn
			}
			o := w.accept("k", 1, unguarded, func(q *client.Request) { q.Trigger = new(priceIs(client.Lt, 2000)) })
			w.sign(o, original, c.firedIn)
			if c.removed {
				o.final.Attempts[0].CheckedBlockHash = orphanHash
			}
			w.sign(o, noop, c.noopIn)
			w.txs = w.txs[1:] // The chain never has its call.
			o.mine(c.noopIn+1, client.Failed, reason)
			if report := must.Get(Check(w.record(t))); (report.ByRule[falseReason.name] == 0) != (c.excused && mayBeTrue) {
				t.Errorf("%s, excused should be %t:\n%s", name, c.excused, report)
			}
		}
	})
}

func TestAnUnfiredStopIsACauseOnlyAfter25sAndIfNoBlockCouldTakeIt(t *testing.T) {
	onlyAsADelay(t, func(t *testing.T, reason string, mayBeTrue bool) {
		for name, c := range map[string]struct {
			// The block cheapIn has room. The trigger holds for 10 s from dipIn.
			noopIn, droppedIn, cheapIn, dipIn uint64
			orphaned, second, pays, excused   bool
		}{
			"a pool holds it, and it is outbid":        {noopIn: 104, excused: true},
			"it is outbid and given up early":          {noopIn: 90},
			"it is outbid and could have been bumped":  {noopIn: 104, dipIn: 20},
			"so, and a block with room skipped it":     {noopIn: 104, dipIn: 20, cheapIn: 82},
			"only its no-op displaces it":              {noopIn: 104, droppedIn: 105, excused: true},
			"the pool has dropped it":                  {noopIn: 104, droppedIn: 100, excused: true},
			"it is dropped and given up early":         {noopIn: 90, droppedIn: 4},
			"a reorg has undone it":                    {noopIn: 104, orphaned: true, excused: true},
			"that put it back in the pool":             {noopIn: 104, orphaned: true, droppedIn: 105, excused: true},
			"that was a moment ago":                    {noopIn: 24, orphaned: true},
			"it is outbid behind a gap":                {noopIn: 104, orphaned: true, second: true, excused: true},
			"it pays enough behind a gap":              {noopIn: 104, orphaned: true, second: true, pays: true},
			"it pays enough, but was dropped":          {noopIn: 104, orphaned: true, second: true, pays: true, droppedIn: 4, excused: true},
			"it is outbid behind a call":               {noopIn: 104, second: true, excused: true},
			"it pays enough behind a call":             {noopIn: 104, second: true, pays: true},
			"it paid enough for a block just over 5 s": {noopIn: 104, second: true, cheapIn: 82, excused: true},
			"it paid enough for one just under 5 s":    {noopIn: 104, second: true, cheapIn: 88},
		} {
			// Blocks are full of dearer gas, so leaving it out gives no cause by itself.
			w := &world{crashIn: 200, wickIn: 2, dipIn: c.dipIn, dipFor: 40, change: func(b *history.Block) {
				if b.Number != c.cheapIn {
					full(150, c.noopIn+1)(b)
				}
			}}
			if c.second {
				ahead := w.accept("ahead", 1, unguarded)
				w.sign(ahead, original, 1)
				ahead.mine(c.noopIn+1, client.Confirmed, "")
			}
			o := w.accept("k", 1, unguarded, func(q *client.Request) { q.Trigger = new(priceIs(client.Lt, 2000)) })
			call := w.sign(o, original, 2)
			if call.droppedIn = c.droppedIn; c.pays {
				call.TipCap = 60
			}
			o.final.Attempts[0].CheckedBlockHash, w.txs[0].orphaned, w.wickFor = orphanHash, c.orphaned, 100*time.Millisecond
			w.sign(o, noop, c.noopIn)
			o.mine(c.noopIn+1, client.Failed, reason)
			if report := must.Get(Check(w.record(t))); (report.ByRule[falseReason.name] == 0) != (c.excused && mayBeTrue) {
				t.Errorf("%s, excused should be %t:\n%s", name, c.excused, report)
			}
		}
	})
}

func TestALongMaxCheckAgeExcusesNoStopWhoseTriggerHeld(t *testing.T) {
	w := &world{change: full(150, 105), crashIn: 200, wickIn: 2, wickFor: 100 * time.Millisecond, dipIn: 4, dipFor: 150}
	o := w.accept("k", 1, unguarded, func(q *client.Request) { q.Trigger = new(priceIs(client.Lt, 2000)) })
	w.sign(o, original, 2)
	o.final.Attempts[0].CheckedBlockHash = orphanHash
	w.sign(o, noop, 104)
	o.mine(105, client.Failed, "delayed")
	record := w.record(t)
	record.run.Setup.MaxCheckAge = 30 * time.Second
	if report := must.Get(Check(record)); report.ByRule[falseReason.name] == 0 {
		t.Error(report)
	}
}

func TestAFailingCallWaitsUnsentOnlyForItsTag(t *testing.T) {
	onlyAsADelay(t, func(t *testing.T, reason string, mayBeTrue bool) {
		// The price is halved from crashIn on, which makes the precondition false. A stop has none, and fires on a dip.
		for name, c := range map[string]struct {
			earlier, key             string
			crashIn, minedIn, noopIn uint64
			stop, excused            bool
		}{
			"an earlier call is unmined":  {"{t}first", "{t}second", 100, 205, 200, false, true},
			"that call is of another tag": {"{u}first", "{t}second", 100, 205, 200, false, false},
			"neither has a tag":           {"first", "second", 100, 205, 200, false, false},
			"that call is soon mined":     {"{t}first", "{t}second", 100, 110, 200, false, false},
			"it is given up too soon":     {"{t}first", "{t}second", 100, 205, 180, false, false},
			"it has only just failed":     {"{t}first", "{t}second", 195, 205, 200, false, false},
			"only its trigger is false":   {"{t}first", "{t}second", 300, 205, 200, true, false},
		} {
			// Blocks are full of dearer gas, so the earlier call gives no cause by itself.
			w := &world{change: full(150, c.minedIn), crashIn: c.crashIn}
			var terms []func(*client.Request)
			if c.stop {
				w.dipIn, w.dipFor = 98, 1
				terms = append(terms, unguarded, func(q *client.Request) { q.Trigger = new(priceIs(client.Lt, 2000)) })
			}
			first, second := w.accept(c.earlier, 90, unguarded), w.accept(c.key, 90, terms...)
			w.sign(first, original, 97)
			first.mine(c.minedIn, client.Confirmed, "")
			w.sign(second, original, 98)
			w.sign(second, noop, c.noopIn)
			w.txs = slices.Delete(w.txs, 1, 2)
			second.mine(206, client.Failed, reason)
			if report := must.Get(Check(w.record(t))); (report.ByRule[falseReason.name] == 0) != (c.excused && mayBeTrue) {
				t.Errorf("%s, excused should be %t:\n%s", name, c.excused, report)
			}
		}
	})
}

func TestALineIsClearedOnlyOnceANoopIsMined(t *testing.T) {
	onlyAsADelay(t, func(t *testing.T, reason string, mayBeTrue bool) {
		for noopIn, excused := range map[uint64]bool{102: false, 105: true} {
			w := new(world)
			line := []*fakeOrder{w.accept("first", 2), w.accept("second", 2, unguarded), w.accept("third", 2, unguarded)}
			for _, o := range line {
				w.sign(o, original, 2)
			}
			w.sign(line[0], noop, 102)
			line[0].mine(103, client.Failed, "unincludable")
			w.sign(line[1], noop, 105)
			w.sign(line[2], noop, noopIn)
			line[1].mine(106, client.Failed, "unincludable")
			line[2].mine(106, client.Failed, reason)
			if report := must.Get(Check(w.record(t))); report.OK() != (excused && mayBeTrue) {
				t.Errorf("with the third's no-op in block %d, excused should be %t:\n%s", noopIn, excused, report)
			}
		}
	})
}

func TestAReopenedNonceHasStoodStillSinceItsReorg(t *testing.T) {
	for name, c := range map[string]struct {
		reorg   uint64
		excused bool
	}{"long ago": {11, true}, "a moment ago": {90, false}} {
		w := new(world)
		first, second := w.accept("first", 2), w.accept("second", c.reorg-1)
		w.sign(first, original, 2)
		w.sign(second, original, c.reorg-1)
		for i, o := range []*fakeOrder{first, second} {
			w.sign(o, noop, uint64(112+3*i))
			o.mine(uint64(113+3*i), client.Failed, "unincludable")
		}
		// Its nonce counts as used for a while, which is all that the audit reads of a reorg.
		w.change = func(b *history.Block) {
			if next, changes := map[uint64]uint64{3: 1, c.reorg: 0}[b.Number]; changes {
				b.Writes = append(b.Writes, history.Write{Address: testSigner, Field: history.Nonce, Value: numbered(0, next)})
			}
		}
		if report := must.Get(Check(w.record(t))); (report.Verdicts[RightlyFailed] == 2) != c.excused {
			t.Errorf("%s, excused should be %t:\n%s", name, c.excused, report)
		}
	}
}

func TestANonceIsNoGapWhileAnOrphanHasUsedIt(t *testing.T) {
	for _, c := range []struct {
		usedIn uint64
		long   int
	}{{150, 0}, {20, 1}, {280, 1}} {
		w := &world{change: func(b *history.Block) {
			if next, changes := map[uint64]uint64{c.usedIn: 1, c.usedIn + 4: 0}[b.Number]; changes {
				b.Writes = append(b.Writes, history.Write{Address: testSigner, Field: history.Nonce, Value: numbered(0, next)})
			}
		}}
		o := w.accept("k", 2, unguarded)
		w.sign(o, original, 2)
		o.mine(300, client.Confirmed, "")
		if report := must.Get(Check(w.record(t))); report.ByRule[longGap.name] != c.long {
			t.Errorf("used in block %d, it should break the limit %d times:\n%s", c.usedIn, c.long, report)
		}
	}
}

func TestNoncesThatBlockInTurnAddUp(t *testing.T) {
	for noopIn, excused := range map[uint64]bool{100: true, 70: false} {
		w := new(world)
		first, second := w.accept("first", 2, unguarded), w.accept("second", 2)
		w.sign(first, original, 2)
		w.sign(second, original, 2)
		first.mine(50, client.Confirmed, "")
		w.sign(second, noop, noopIn)
		second.mine(noopIn+1, client.Failed, "unincludable")
		if report := must.Get(Check(w.record(t))); report.OK() != excused {
			t.Errorf("with a no-op in block %d, excused should be %t:\n%s", noopIn, excused, report)
		}
	}
}

func TestOnlyASlotWithoutABlockIsMissed(t *testing.T) {
	f := &chainFacts{Chain: Chain{Slot: 12}, blocks: []block{{made: 0, outdated: 13}, {made: 13, outdated: 36}, {made: 36, outdated: never}}}
	if all, first := f.missed(0, 36), f.missed(0, 13); all != 12 || first != 0 {
		t.Errorf("%d is missed, and %d by the first block", all, first)
	}
}

func TestACallIsNotGivenUpBefore25Seconds(t *testing.T) {
	for noopIn, excused := range map[uint64]bool{86: false, 98: false, 102: true} {
		w := new(world)
		o := w.accept("k", 2, unguarded)
		w.sign(o, original, 2)
		w.sign(o, noop, noopIn)
		o.mine(noopIn+1, client.Failed, "unincludable")
		if report := must.Get(Check(w.record(t))); report.OK() != excused {
			t.Errorf("with a no-op at block %d:\n%s", noopIn, report)
		}
	}
}

// onlyAsADelay runs the cases of a call that no miner could have taken. None of them makes it unincludable.
func onlyAsADelay(t *testing.T, cases func(t *testing.T, reason string, mayBeTrue bool)) {
	t.Helper()
	t.Run("delayed", func(t *testing.T) { cases(t, "delayed", true) })
	t.Run("never unincludable", func(t *testing.T) { cases(t, "unincludable", false) })
}

func TestACallThatIsOpenAtARestartHasOneTurnAndNoBlame(t *testing.T) {
	for name, c := range map[string]struct {
		restarts, fenced bool
		noopIn           uint64
		reason           string
		excused          bool
	}{
		"after its turn":  {true, true, 40, "delayed", true},
		"before its turn": {true, true, 8, "delayed", false},
		"with the blame":  {true, true, 40, "unincludable", false},
		"with no restart": {false, false, 40, "delayed", false},
		"with no fence":   {true, false, 40, "delayed", false},
	} {
		w := &world{faults: []Fault{{Start: moment(3, 0), End: moment(4, 0), Restarts: c.restarts}}}
		w.faults = append(w.faults, Fault{Start: moment(1, 0), End: moment(4, 0), Upgrades: true}) // Version 7 may blame no more than this one.
		o := w.accept("k", 2, func(q *client.Request) { q.Once = true })
		w.sign(o, original, 2).FeeCap = 200
		w.sign(o, noop, c.noopIn)
		o.mine(c.noopIn+1, client.Failed, c.reason)
		if c.fenced {
			w.probe("fence-a-0", 5, c.noopIn+1)
		}
		if report := must.Get(Check(w.record(t))); report.OK() != c.excused || report.Violations != report.ByRule[falseReason.name] {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

// Bug 429.
func TestOnlyAnOldPriceExcusesAnEarlyNoop(t *testing.T) {
	const published = 1_000
	s := &story{
		spec:  &spec{To: perps.PullAddress, Data: perps.Execute(common.Hash{}, common.Address{}, 1, 1, 0), Append: feed{Source: "prices"}},
		last:  &view{Reason: "delayed", Appended: perps.Update{Market: 1, Price: 1, Time: published}.Signed()},
		chain: &chainFacts{},
	}
	for age, want := range map[time.Duration]bool{perps.MaxPriceAge - time.Second: false, 2 * perps.MaxPriceAge: true} {
		now := int64(published*time.Second + age)
		if s.chain.blocks = []block{{made: now, outdated: never}}; s.outlivedItsPrice(now) != want {
			t.Errorf("at an age of %s, that should be %t", age, want)
		}
	}
	if s.spec.To = perps.Address; s.outlivedItsPrice(s.chain.blocks[0].made) {
		t.Error("bytes that their contract does not read are said to be too old")
	}
}
