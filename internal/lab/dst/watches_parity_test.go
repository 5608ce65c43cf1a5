package dst

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// The same stop is given as a client's order and through a watch, and meets the same upsets on a chain whose finality is far off.
// The run must trade within two blocks and a resolver's call of the client's.

const (
	twinTrigger = -5
	// twinLag is in blocks. A resolver's call takes less than one, unless the venue says otherwise.
	twinLag = 3
)

// twins are one stop, kept both ways.
type twins struct {
	*world
	c      *modelChain
	client *order.Spec
	stop   stop
}

func (w *world) placeTwins() *twins {
	t := &twins{world: w, c: w.chains[0], stop: stop{opening: 1, trades: 1, below: twinTrigger, limited: true}}
	t.c.addNode()
	t.c.addNode()
	w.startWatch()
	w.putStop(0, t.stop)
	w.awaitArmed(10 * time.Second)
	t.client = w.newOrder(t.c, 1)
	t.client.Call, t.client.Trigger, t.client.RetriesByDefault = w.call(trade, 1, t.stop.floor()), priceIs(order.Lte, twinTrigger), true
	w.submit(t.client)
	w.run(2 * blockTime)
	return t
}

// tradedIn returns the blocks of the two trades, or zeros.
func (t *twins) tradedIn() (client, run uint64) {
	for b := t.c.head; b.parent != nil; b = b.parent {
		if len(t.venue.tradesBy(b)) > len(t.venue.tradesBy(b.parent)) {
			run = b.Number
		}
		if slices.ContainsFunc(b.receipts, func(r *receipt) bool { return slices.ContainsFunc(r.effects(), t.client.Call.Equal) }) {
			client = b.Number
		}
	}
	return client, run
}

// fire lets the price cross until both are signed. No call is mined until shunned is cleared.
func (t *twins) fire() {
	t.c.shunned, t.c.price = calls, twinTrigger
	t.await("both signatures", func() bool {
		return t.order(t.client).State == order.Sent && slices.ContainsFunc(t.checker.records, func(r *record) bool {
			return order.IsRunKey(r.key) && r.order().State == order.Sent
		})
	})
}

// wick has both mined at a price, which then goes back up.
func (t *twins) wick(price int64) {
	t.fire()
	t.c.shunned, t.c.price = nil, price
	t.run(2 * blockTime)
	t.c.price = 0
	t.run(2 * blockTime)
}

func (t *twins) change(edit func(*stop)) {
	edit(&t.stop)
	t.putStop(0, t.stop)
}

func (t *twins) changeWhileSigned(edit func(*stop)) {
	t.fire()
	t.c.price = 0
	t.change(edit)
	t.run(5 * blockTime)
	t.c.shunned = nil
	t.run(2 * blockTime)
}

func renew(s *stop) { s.opening++ }
func move(s *stop)  { s.edits++ }

type upset struct {
	name string
	// guardedOnly is for those that would have a plain stop trade, or that leave the watch's waiting for terms which it has disowned.
	guardedOnly bool
	befall      func(*twins)
}

var upsets = []upset{
	{"a revert", false, func(t *twins) { t.wick(twinTrigger - 2*slippage) }}, // Bug 855.
	{"a skip", true, func(t *twins) { t.wick(0) }},
	{"a skip and a new version", true, func(t *twins) { t.wick(0); t.change(renew) }}, // Bug 863.
	{"a move while it is signed", true, func(t *twins) { t.changeWhileSigned(move) }}, // Bug 862.
	{"a new version while it is signed", true, func(t *twins) { t.changeWhileSigned(renew) }},
	{"a new version", false, func(t *twins) { t.change(renew) }},
	{"an election", false, func(t *twins) { t.replaceLeaderAfter(0); t.run(5 * time.Second) }},
	{"a dead holder", false, func(t *twins) { t.holder().kill(); t.startAll(); t.run(5 * time.Second) }},
}

// race lets the price cross for good.
func (t *twins) race() {
	t.c.price = twinTrigger
	t.expectBothTrade()
}

func (t *twins) expectBothTrade() {
	require(t.until(3*time.Duration(t.confirmations)*blockTime, func() bool { client, _ := t.tradedIn(); return client != 0 }), "the client's stop has not traded:%s", lazy(t.describe))
	lag := twinLag + uint64(t.venue.resolverTakes/blockTime)
	t.run(twinLag*blockTime + t.venue.resolverTakes)
	client, run := t.tradedIn()
	require(run != 0 && run <= client+lag, "the client's stop traded in block %d, and the run in %d:%s", client, run, lazy(t.describe))
}

// dropTrades has a reorg take both trades away, and makes their calls need fee bumps. The resolver is slower than the holder.
func (t *twins) dropTrades() {
	client, run := t.tradedIn()
	t.venue.resolverTakes = 5 * blockTime
	t.c.tipFloor = 3 * usualTip
	t.c.suggestedTip = t.c.tipFloor
	t.c.reorg(t.c.head.Number-min(client, run)+1, false)
	t.expectBothTrade()
}

func twinStory(isGuarded bool, story func(*twins)) func(*world) {
	return func(w *world) {
		if w.confirmations = 60; isGuarded {
			guarded(w)
		}
		w.addChain(publicPool, blockTime, 1, true)
		w.found()
		story(w.placeTwins())
		w.closeVenue()
		w.settle()
	}
}

func playTwins(t *testing.T, name string, isGuarded bool, story func(*twins)) {
	t.Run(name+map[bool]string{false: "/plain", true: "/guarded"}[isGuarded], func(t *testing.T) {
		t.Parallel()
		w := tracedWorld(*firstSeed)
		if failure := w.play(func() { twinStory(isGuarded, story)(w) }); failure != "" {
			t.Error(failure)
		}
	})
}

func TestARunTradesWhenAClientsStopDoes(t *testing.T) {
	for _, isGuarded := range []bool{false, true} {
		for _, u := range upsets {
			if isGuarded || !u.guardedOnly {
				playTwins(t, u.name, isGuarded, func(t *twins) { u.befall(t); t.race() })
			}
		}
		playTwins(t, "a reorg of their trades", isGuarded, func(t *twins) { t.race(); t.dropTrades() }) // Bug 861.
	}
}

// Two upsets cost too few tries for a subject to cool.
func TestGuardedTwinSeeds(t *testing.T) {
	sweep(t, *seedCount/20, twinStory(true, func(t *twins) {
		for range 2 {
			t.run(t.upTo(2 * blockTime))
			pick(t.world, upsets...).befall(t)
			pick(t.world, upsets[len(upsets)-3:]...).befall(t)
		}
		t.race()
	}))
}

// A reorg mines the skipped try of the old version again, at a price that lets it run, beside the try of the new one.
func TestTheTriesOfTwoVersionsDoNotBothTradeAfterAReorg(t *testing.T) {
	playTwins(t, "revived", true, func(t *twins) {
		before := t.c.head.Number
		t.wick(0)
		t.change(renew)
		t.race()
		t.c.reorg(t.c.head.Number-before, true)
		first := t.c.head
		require(t.venue.tradesBy(first)[tradeName(0, versionsPerOpening)] == 1 && len(t.venue.tradesBy(first)) == 1, "the trades are %v", t.venue.tradesBy(first))
		// The new version is still owed, and may now follow.
		require(t.until(2*twinLag*blockTime, func() bool { return len(t.venue.tradesBy(t.c.head)) == 2 }), "it waits for finality:%s", lazy(t.describe))
	})
}

// Bug 970. The endpoint is wrong throughout.
func TestOneEndpointsFalseHeadHoldsUpNoRun(t *testing.T) {
	for _, isGuarded := range []bool{false, true} {
		playTwins(t, "false head", isGuarded, func(t *twins) {
			t.c.nodes[2].tell(falseHead)
			t.run(time.Second)
			t.change(move)
			t.run(2 * blockTime)
			require(t.unarmed() == "", "%s is not armed", t.unarmed())
			t.race()
			t.c.nodes[2].tell("")
		})
	}
}

// dust gives the stop a new version, and so a new call, in every block. Its trigger moves in steps of drift, and stays true.
func dust(declared intent, drift int64) func(*twins) {
	return func(t *twins) {
		for _, n := range t.c.nodes {
			n.slowBy(blockTime)
		}
		for block := 0; len(t.venue.tradesBy(t.c.head)) == 0; block++ {
			t.change(func(s *stop) { s.opening, s.intent, s.below = s.opening+1, declared, twinTrigger+drift*int64(block%8) })
			if block == 8 {
				t.c.price = twinTrigger
			}
			client, run := t.tradedIn()
			require(client == 0 || cmp.Or(run, t.c.head.Number+1) <= client+twinLag, "the client's stop traded in block %d, and the run has not", client)
		}
	}
}

// Bug 864.
func TestAStopWhoseVersionChangesInEveryBlockTrades(t *testing.T) {
	for _, isGuarded := range []bool{false, true} {
		playTwins(t, "dust", isGuarded, dust(wholeIntent, 0))
	}
}

func TestOpenBug864AStopWithNoIntentWhoseCallChangesInEveryBlockTrades(t *testing.T) {
	knownbug.Expect(t, 864, "the run has not")
	playTwins(t, "dust", false, dust(noIntent, 0))
}

func TestOpenBug864AStopWhoseTriggerMovesInEveryBlockTrades(t *testing.T) {
	knownbug.Expect(t, 864, "the run has not")
	playTwins(t, "dust", false, dust(wholeIntent, 1))
}
