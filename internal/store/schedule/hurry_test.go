package schedule

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const usualTip, noTip = 20_000_000, maxPrice

// stream is a chain that gets a short-lived order in each block. Its miners want floor, and its endpoints suggest what a call last paid.
type stream struct {
	*rig
	floor uint64
	// suggests, unless zero, is what they suggest in place of that.
	suggests uint64
	// life is in blocks. signer, if set, is named by every order.
	life   int
	signer *common.Address
	// trials counts the no-ops.
	trials int
}

func newStream(lanes, life int) *stream {
	s := &stream{rig: newRig(lanes), life: life}
	s.version = 5
	s.queue.Suggest(usualTip)
	s.block(wire.Load{BaseFee: baseFee / 10})
	return s
}

// run returns what the order of each block offers.
func (s *stream) run(blocks int) (offers []uint64) {
	for range blocks {
		noop := s.sendTrial()
		id := s.submit(order.Spec{Key: "brief", Signer: s.signer, ExpiresAt: s.clock.Wall.Add(time.Duration(s.life) * s.profile.BlockTime)})
		s.sign()
		offer := max(s.queue.Prices().Suggested, s.queue.Prices().Tip[order.Normal])
		if offers = append(offers, offer); noop != 0 {
			tip := s.orders[noop].Attempts[0].Fees.Tip
			if tip < s.floor || s.orders[id].Signer == s.orders[noop].Signer {
				s.mine(noop, order.NoopMined, tip, offer)
			} else {
				s.mine(noop, order.NoopMined, tip)
			}
		}
		if offer >= s.floor {
			s.mine(id, order.CallSucceeded, offer)
			s.queue.Suggest(cmp.Or(s.suggests, offer))
		}
		s.block(wire.Load{BaseFee: baseFee / 10})
	}
	return offers
}

func (s *stream) sendTrial() order.ID {
	from, due := s.TryLowerTip(s.queue, s.clock)
	if !due {
		return 0
	}
	s.trials++
	id, prices := order.ID(len(s.orders)+1), s.queue.Prices()
	s.change(id, func(o *order.Order) {
		o.Spec, o.State, o.Signer = &order.Spec{ChainID: 1}, order.Sent, from
		o.Attempts = []order.Attempt{{Kind: order.Noop, Fees: order.Fees{Tip: max(wire.TrialTip(prices.Suggested), prices.Tip[order.Normal])}}}
	})
	return id
}

// mine gives a slot attempts with these tips, and mines the last.
func (s *stream) mine(id order.ID, outcome order.Outcome, tips ...uint64) {
	s.change(id, func(o *order.Order) {
		mined := minedAt(tips...)
		mined.Attempts[0].Kind, mined.Inclusion.Outcome, mined.Inclusion.Block.Number = o.Attempts[0].Kind, outcome, s.state.Cursor.Number+1
		o.State, o.Attempts, o.Inclusion = order.Included, mined.Attempts, mined.Inclusion
	})
}

// payDearly has an order with no expiry offer a tip, which endpoints then suggest.
func (s *stream) payDearly(kind order.Kind, tip uint64) {
	id := s.submit(order.Spec{Key: "dear"})
	s.sign()
	s.change(id, func(o *order.Order) {
		o.Attempts = append(o.Attempts, order.Attempt{Kind: kind, Fees: order.Fees{Tip: tip}})
	})
	s.queue.Suggest(tip)
}

func last(offers []uint64) uint64 { return offers[len(offers)-1] }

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
	s := newStream(2, 4)
	s.floor = noTip
	for range 10 {
		s.queue.Suggest(last(s.run(1)))
	}
	s.floor = 0
	if offers := s.run(10); offers[0] == usualTip || slices.Max(offers) > maxHurry*usualTip || last(offers) > usualTip {
		t.Errorf("the offers are %d", offers)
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

// hiccup has blocks take nothing, while a no-op is raised. It returns the offers after that, when miners want floor.
func hiccup(noop, floor uint64) []uint64 {
	s := newStream(2, 4)
	s.floor = noTip
	s.run(10)
	s.payDearly(order.Noop, noop)
	s.queue.Suggest(cmp.Or(floor, noop))
	s.floor = floor
	return s.run(50)
}

func TestTheEchoOfANoOpsTipIsNotTakenForTheMarket(t *testing.T) {
	if offers := hiccup(2000*usualTip, 0); slices.Max(offers) > maxHurry*usualTip || last(offers) > usualTip {
		t.Errorf("the offers are %d", offers)
	}
}

func TestATrueRiseIsFollowedThoughANoOpHasPaidMore(t *testing.T) {
	const risen = 300 * usualTip
	offers := hiccup(2000*usualTip, risen)
	if first := slices.IndexFunc(offers, func(offer uint64) bool { return offer >= risen }); first < 0 || first > 8 || slices.Max(offers) > hurryStep*risen {
		t.Errorf("the offers are %d", offers)
	}
}

func TestANewLeaderTakesNoEchoForTheSuggestion(t *testing.T) {
	s := newStream(2, 4)
	s.floor = noTip
	s.run(10)
	s.elect()
	s.queue.Suggest(maxHurry * usualTip)
	offers := s.run(10)
	s.floor = 0
	if offers = append(offers, s.run(10)...); slices.Max(offers) > maxHurry*usualTip || last(offers) > usualTip {
		t.Errorf("the offers are %d", offers)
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

func TestNoTipOfOursIsTakenForTheMarket(t *testing.T) {
	const dear = 2000 * usualTip
	for _, kind := range []order.Kind{order.Original, order.FeeBump, order.Noop} {
		s := newStream(2, 4)
		s.payDearly(kind, dear)
		for block := range 40 {
			s.suggests = []uint64{dear, usualTip}[block/20]
			if got := last(s.run(1)); got != usualTip {
				t.Fatalf("%d blocks after a %s, the offer is %d", block, kind, got)
			}
		}
		if s.queue.Suggest(dear / 2); last(s.run(1)) != dear/2 {
			t.Errorf("long after a %s, a true rise is not taken", kind)
		}
	}
}

func TestAPassingRiseIsNotHeldUpByOfferingIt(t *testing.T) {
	const risen = 2000 * usualTip
	for name, c := range map[string]struct {
		lanes, life, blocks int
		before              func(*stream)
	}{
		"with time to live":       {4, 7, 10, func(*stream) {}},
		"with two blocks to live": {4, 2, 10, func(*stream) {}},
		"after an election":       {4, 7, 10, func(s *stream) { s.elect() }},
		"after a true rise":       {4, 4, 10, func(s *stream) { s.floor = 20 * usualTip; s.run(500); s.floor = 0 }},
		"naming a signer":         {2, 4, 10, func(s *stream) { s.signer = &s.lanes[0].ID.Signer }},
		"in one busy lane":        {1, 4, 35, func(*stream) {}},
		"at version 4":            {4, 4, 35, func(s *stream) { s.version = 4 }},
	} {
		s := newStream(c.lanes, c.life)
		c.before(s)
		s.queue.Suggest(risen)
		if offers := s.run(c.blocks); offers[0] != risen || last(offers) > hurryStep*usualTip {
			t.Errorf("%s: the offers are %d", name, offers)
		}
	}
}

func TestANoisySuggestionDoesNotPutOffTheTrial(t *testing.T) {
	s, offer := newStream(4, 4), uint64(2000*usualTip)
	for range 20 {
		s.suggests = offer + offer/100
		s.queue.Suggest(s.suggests)
		offer = last(s.run(1))
	}
	if offer > hurryStep*usualTip {
		t.Errorf("the offer is %d", offer)
	}
}

func TestNoOrderTestsATrueRise(t *testing.T) {
	const risen = 300 * usualTip
	for _, life := range []int{2, 4, 7} {
		s := newStream(2, life)
		s.queue.Suggest(risen)
		s.floor = risen
		if offers := s.run(1000); slices.Min(offers) != risen || slices.Max(offers) != risen || s.trials > 15 {
			t.Errorf("with %d blocks to live, orders offer from %d to %d, beside %d no-ops", life, slices.Min(offers), slices.Max(offers), s.trials)
		}
		s.floor = 0
		if offers := s.run(5*maxPauses + 10); last(offers) > hurryStep*usualTip {
			t.Errorf("once miners want less, the offers are %d", offers)
		}
	}
}

func TestOrdersInOneBusyLaneTestATrueRiseRarelyAndBriefly(t *testing.T) {
	const risen = 300 * usualTip
	s := newStream(1, 7)
	s.queue.Suggest(risen)
	s.floor = risen
	offers, low, run := s.run(100), 0, 0
	for _, offer := range offers {
		if run++; offer >= risen {
			run = 0
		}
		if low += min(run, 1); low > 6 || run > hurryBlocks || offer > risen {
			t.Fatalf("the offers are %d", offers)
		}
	}
}
