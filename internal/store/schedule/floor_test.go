package schedule

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// minedAt is a call whose last attempt was mined.
func minedAt(tips ...uint64) *order.Order {
	o := &order.Order{Inclusion: &order.Inclusion{Hash: common.Hash{byte(len(tips))}}}
	for i, tip := range tips {
		o.Attempts = append(o.Attempts, order.Attempt{Hash: common.Hash{byte(i + 1)}, Fees: order.Fees{Tip: tip, Cap: 4*baseFee + tip}})
	}
	return o
}

func TestAFloorThatSufficesDoesNotClimb(t *testing.T) {
	m, lesson := marketAfter(1, baseFee/2, blocks{1, 0, 30, 0}), floorLesson{hadRoom: true}
	first := m.leastTip()
	// Every other block takes only a call that was raised by chance.
	for block := range 1000 {
		tips := []uint64{m.leastTip(), 2 * m.leastTip()}
		lesson.mined(minedAt(tips[:1+block%2]...), m)
		if lesson.conclude(m, time.Hour+time.Duration(block)*m.profile.BlockTime); m.leastTip() > 2*first {
			t.Fatalf("after %d blocks the least tip has gone from %d to %d", block, first, m.leastTip())
		}
	}
}

func TestAFloorThatNoLongerSufficesRises(t *testing.T) {
	m, lesson := marketAfter(1, baseFee/2, blocks{1, 0, 30, 0}), floorLesson{hadRoom: true}
	wanted := 4 * m.leastTip()
	for block := range 12 {
		if block == 3 {
			wanted *= 4
		}
		if m.leastTip() < wanted {
			lesson.mined(minedAt(m.leastTip(), wanted), m)
		} else {
			lesson.mined(minedAt(m.leastTip()), m)
		}
		lesson.conclude(m, time.Hour+time.Duration(block)*m.profile.BlockTime)
	}
	if m.leastTip() != wanted {
		t.Errorf("the least tip is %d, and miners want %d", m.leastTip(), wanted)
	}
}

func TestALearntFloorNeverPricesOutTheCeiling(t *testing.T) {
	m := marketAfter(1, baseFee, blocks{1, 0, 30, 0})
	m.ceiling, m.TipFloor = 50*baseFee, 50*baseFee
	if tips := m.under(m.prices(orderGas)).Tip; m.BaseFee+max(tips[order.Normal], tips[order.Urgent]) > m.ceiling {
		t.Errorf("the tips are %v", tips)
	}
}

func TestAnOrderWithNoTimeForARaiseOffersTheSuggestedTip(t *testing.T) {
	const suggested = 300_000_000
	for name, c := range map[string]struct {
		life time.Duration
		used uint64
		want bool
	}{
		"short-lived":            {30 * time.Second, 0, true},
		"with time to find out":  {time.Hour, 0, false},
		"where bids set the tip": {30 * time.Second, blockGas, false},
	} {
		r := newRig(2)
		r.queue.Suggest(suggested)
		r.block(wire.Load{BaseFee: baseFee, GasUsed: c.used})
		r.submit(order.Spec{Key: "a", ExpiresAt: r.clock.Wall.Add(c.life)})
		r.submit(order.Spec{Key: "b", ExpiresAt: r.clock.Wall.Add(c.life), Priority: order.Urgent})
		signed := r.sign()
		if prices := r.queue.Prices(); len(signed) != 2 || (prices.Suggested == suggested) != c.want || prices.Tip[order.Urgent] >= suggested {
			t.Errorf("%s: %d were signed, and the prices are %+v", name, len(signed), prices)
		}
		for range 10 {
			r.block(wire.Load{BaseFee: baseFee})
		}
		if prices := r.queue.Prices(); prices.Suggested != 0 {
			t.Errorf("%s: the prices stay at %+v", name, prices)
		}
	}
}

func TestAMultipliedOfferIsNotMultipliedAgainByItsEcho(t *testing.T) {
	const usual = 20_000_000
	r := newRig(1)
	r.queue.Suggest(usual)
	for block := range 100 {
		id := r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(4 * r.profile.BlockTime)})
		r.sign()
		offer := r.queue.Prices().Suggested
		if offer > maxHurry*usual || block == 8 && offer == usual || block == 99 && offer != usual {
			t.Fatalf("at block %d the offer is %d", block, offer)
		}
		if block >= 10 { // Until then blocks take nothing.
			r.change(id, func(o *order.Order) {
				o.State, o.Inclusion = order.Included, &order.Inclusion{Outcome: order.CallSucceeded}
			})
		}
		r.queue.Suggest(offer)
		r.block(wire.Load{BaseFee: baseFee / 10})
	}
}

func TestASuggestionAboveAllThatWasOfferedIsNoEcho(t *testing.T) {
	const usual, risen = 20_000_000, 300 * 20_000_000
	r := newRig(1)
	r.queue.Suggest(usual)
	for block := range 11 {
		r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(4 * r.profile.BlockTime)})
		r.sign()
		if block == 10 {
			if offer := r.queue.Prices().Suggested; offer <= usual {
				t.Fatalf("blocks take nothing, and the offer is %d", offer)
			}
			r.queue.Suggest(risen)
		}
		r.block(wire.Load{BaseFee: baseFee / 10})
	}
	if offer := r.queue.Prices().Suggested; offer < risen || offer > hurryStep*risen {
		t.Errorf("the offer is %d", offer)
	}
}

// hiccup has blocks take no call for ten blocks, and then a no-op that was raised meanwhile. It returns the offers of the blocks
// after that, in which miners want floor, and endpoints suggest that or whatever was last paid.
func hiccup(usual, noop, floor uint64) (offers []uint64) {
	r := newRig(1)
	r.queue.Suggest(usual)
	for block := range 60 {
		id := r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(4 * r.profile.BlockTime)})
		r.sign()
		offer := r.queue.Prices().Suggested
		switch {
		case block == 9:
			r.change(id, func(o *order.Order) {
				o.Attempts = append(o.Attempts, order.Attempt{Kind: order.Noop, Fees: order.Fees{Tip: noop}})
			})
			r.queue.Suggest(cmp.Or(floor, noop))
			r.change(id, func(o *order.Order) { o.State, o.Inclusion = order.Included, &order.Inclusion{} })
		case block > 9 && offer >= floor:
			r.change(id, func(o *order.Order) {
				o.State, o.Inclusion = order.Included, &order.Inclusion{Outcome: order.CallSucceeded}
			})
			r.queue.Suggest(offer)
		}
		if r.block(wire.Load{BaseFee: baseFee / 10}); block > 9 {
			offers = append(offers, offer)
		}
	}
	return offers
}

func TestTheEchoOfANoOpsTipIsNotTakenForTheMarket(t *testing.T) {
	const usual = 20_000_000
	if offers := hiccup(usual, 2000*usual, 0); slices.Max(offers) > maxHurry*usual || offers[len(offers)-1] != usual {
		t.Errorf("the offers are %d", offers)
	}
}

func TestATrueRiseIsFollowedThoughANoOpHasPaidMore(t *testing.T) {
	const usual, risen = 20_000_000, 300 * 20_000_000
	offers := hiccup(usual, 2000*usual, risen)
	if first := slices.IndexFunc(offers, func(offer uint64) bool { return offer >= risen }); first < 0 || first > 8 || slices.Max(offers) > hurryStep*risen {
		t.Errorf("the offers are %d", offers)
	}
}

// Blocks take nothing at first, and endpoints suggest whatever Kestrel last offered.
func TestANewLeaderTakesNoEchoForTheSuggestion(t *testing.T) {
	const usual = 20_000_000
	r, offer := newRig(1), uint64(usual)
	r.version = 5
	for block := range 100 {
		if block == 10 {
			r.elect()
		}
		r.queue.Suggest(offer)
		id := r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(4 * r.profile.BlockTime)})
		r.sign()
		if offer = r.queue.Prices().Suggested; block >= 10 {
			r.change(id, func(o *order.Order) {
				o.State, o.Inclusion = order.Included, &order.Inclusion{Outcome: order.CallSucceeded}
			})
		}
		r.block(wire.Load{BaseFee: baseFee / 10})
	}
	if offer != usual {
		t.Errorf("90 blocks after miners went back to %d, the offer is %d", usual, offer)
	}
}

func TestANewLeaderKeepsTheOfferThatMinersWant(t *testing.T) {
	for version, kept := range map[uint8]bool{4: false, 5: true} {
		r := newRig(1)
		r.version = version
		r.queue.Suggest(20_000_000)
		offer := func() uint64 {
			r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(4 * r.profile.BlockTime)})
			r.sign()
			return r.queue.Prices().Suggested
		}
		for range 5 { // A step is saved with the block after it.
			offer()
			r.block(wire.Load{BaseFee: baseFee / 10})
		}
		before := offer()
		r.elect()
		r.queue.Suggest(20_000_000)
		if after := offer(); before == 20_000_000 || after == before != kept {
			t.Errorf("at version %d the offer was %d, and is %d", version, before, after)
		}
	}
}

// One order with no expiry has tipped far over the suggestion. Endpoints then suggest whatever was last paid.
func TestNoTipOfOursIsTakenForTheMarket(t *testing.T) {
	const usual, dear = 20_000_000, 2000 * 20_000_000
	for _, attempt := range []order.Attempt{{Kind: order.Original}, {Kind: order.FeeBump}, {Kind: order.Noop}} {
		r := newRig(1)
		r.queue.Suggest(usual)
		id := r.submit(order.Spec{Key: "dear"})
		r.sign()
		attempt.Fees.Tip = dear
		r.change(id, func(o *order.Order) { o.Attempts = append(o.Attempts, attempt) })
		offer := func(suggested uint64) uint64 {
			r.queue.Suggest(suggested)
			id := r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(4 * r.profile.BlockTime)})
			r.sign()
			r.change(id, func(o *order.Order) {
				o.State, o.Inclusion = order.Included, &order.Inclusion{Outcome: order.CallSucceeded}
			})
			defer r.block(wire.Load{BaseFee: baseFee / 10})
			return r.queue.Prices().Suggested
		}
		for block := range 40 {
			if got := offer([]uint64{dear, usual}[block/20]); got != usual {
				t.Fatalf("%d blocks after a %s, the offer is %d", block, attempt.Kind, got)
			}
		}
		if got := offer(dear / 2); got != dear/2 {
			t.Errorf("long after a %s, a true rise gives an offer of %d", attempt.Kind, got)
		}
	}
}

// afterARise has endpoints suggest a tip that this shard never offered, and from then on what it last paid. Miners want floor.
// An order comes in each block and lives for life blocks. It returns each block's offer.
func afterARise(risen, floor uint64, life int, meanwhile ...func(*rig)) (offers []uint64) {
	const usual = 20_000_000
	r := newRig(1)
	r.version = 5
	r.queue.Suggest(usual)
	r.block(wire.Load{BaseFee: baseFee / 10})
	for _, happen := range meanwhile {
		happen(r)
	}
	r.queue.Suggest(risen)
	for range 100 {
		id := r.submit(order.Spec{Key: "brief", ExpiresAt: r.clock.Wall.Add(time.Duration(life) * r.profile.BlockTime)})
		r.sign()
		offer := r.queue.Prices().Suggested
		if offers = append(offers, offer); offer >= floor {
			r.change(id, func(o *order.Order) {
				o.State, o.Inclusion = order.Included, &order.Inclusion{Outcome: order.CallSucceeded}
			})
			r.queue.Suggest(offer)
		}
		r.block(wire.Load{BaseFee: baseFee / 10})
	}
	return offers
}

func TestAPassingRiseIsNotHeldUpByOfferingIt(t *testing.T) {
	const usual, risen = 20_000_000, 2000 * 20_000_000
	if offers := afterARise(risen, 0, 7); offers[0] != risen || offers[len(offers)-1] > hurryStep*usual {
		t.Errorf("the offers are %d", offers)
	}
}

func TestATrueRiseIsTestedRarelyAndOnlyByOrdersWithTimeForIt(t *testing.T) {
	const risen = 300 * 20_000_000
	for life, allowed := range map[int]int{4: 0, 7: 9} {
		offers, low, run := afterARise(risen, risen, life), 0, 0
		for _, offer := range offers {
			if run++; offer >= risen {
				run = 0
			}
			if low += min(run, 1); low > allowed || run > life-hurryBlocks-1 || offer > hurryStep*risen {
				t.Fatalf("with %d blocks to live, the offers are %d", life, offers)
			}
		}
	}
}

func TestOpenBug35APassingRiseFallsUnderOrdersWithFewBlocksToLive(t *testing.T) {
	knownbug.Expect(t, 35)
	const usual = 20_000_000
	if offers := afterARise(2000*usual, 0, 4); offers[len(offers)-1] > hurryStep*usual {
		t.Errorf("the offer stays at %d", offers[len(offers)-1])
	}
}

func TestOpenBug35APassingRiseFallsAfterAnElection(t *testing.T) {
	knownbug.Expect(t, 35)
	const usual = 20_000_000
	if offers := afterARise(2000*usual, 0, 7, func(r *rig) { r.elect() }); offers[len(offers)-1] > hurryStep*usual {
		t.Errorf("the offer stays at %d", offers[len(offers)-1])
	}
}
