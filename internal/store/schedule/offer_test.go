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

// stream is a chain that gets an order in each block. Its miners want floor, and its endpoints suggest what a call last paid.
type stream struct {
	*rig
	floor uint64
	// suggests, unless zero, is what they suggest in place of that.
	suggests uint64
	// life is in blocks, or zero for no deadline. signer, if set, is named by every order.
	life     int
	signer   *common.Address
	priority order.Priority
	// trials counts the no-ops.
	trials int
}

func newStream(lanes, life int) *stream {
	s := &stream{rig: newRig(lanes), life: life}
	s.queue.Suggest(usualTip)
	s.block(wire.Load{BaseFee: baseFee / 10})
	return s
}

// run returns what the order of each block offers first. One that tries a lower tip in vain is mined with the offer.
func (s *stream) run(blocks int) (offers []uint64) {
	for range blocks {
		noop := s.sendTrial()
		spec := order.Spec{Key: "brief", Signer: s.signer, Priority: s.priority}
		if s.life != 0 {
			spec.ExpiresAt = s.clock.Wall.Add(time.Duration(s.life) * s.profile.BlockTime)
		}
		id := s.submit(spec)
		s.sign()
		first, offer := s.orders[id].Attempts[0].Fees.Tip, s.offered()
		offers = append(offers, first)
		if noop != 0 {
			s.mineOrRaise(noop, order.NoopMined, offer)
		}
		if offer >= s.floor {
			paid := s.mineOrRaise(id, order.CallSucceeded, offer)
			s.queue.Suggest(cmp.Or(s.suggests, paid))
		}
		s.block(wire.Load{BaseFee: baseFee / 10})
	}
	return offers
}

func (r *rig) offered() uint64 {
	return max(r.queue.Prices().Suggested, r.queue.Prices().Tip[order.Normal])
}

// mineOrRaise returns the tip that is paid.
func (s *stream) mineOrRaise(id order.ID, outcome order.Outcome, raised uint64) uint64 {
	tips := []uint64{s.orders[id].Attempts[0].Fees.Tip}
	if tips[0] < s.floor {
		tips = append(tips, raised)
	}
	s.mine(id, outcome, tips...)
	return last(tips)
}

func (s *stream) sendTrial() order.ID {
	from, due := s.TryLowerTip(s.queue, s.clock)
	if !due {
		return 0
	}
	s.trials++
	id := order.ID(len(s.orders) + 1)
	s.change(id, func(o *order.Order) {
		o.Spec, o.State, o.Signer = &order.Spec{ChainID: 1}, order.Sent, from
		o.Attempts = []order.Attempt{{Kind: order.Noop, Fees: order.Fees{Tip: s.queue.Prices().TrialTip}}}
	})
	return id
}

// mine gives a slot attempts with these tips, and mines the last.
func (r *rig) mine(id order.ID, outcome order.Outcome, tips ...uint64) {
	r.change(id, func(o *order.Order) {
		first := o.Attempts[0]
		o.State, o.Attempts = order.Included, nil
		for i, tip := range tips {
			o.Attempts = append(o.Attempts, order.Attempt{Kind: first.Kind, Checked: first.Checked, Hash: common.Hash{byte(i + 1)}, Fees: order.Fees{Tip: tip, Cap: 4*baseFee + tip}})
		}
		o.Inclusion = &order.Inclusion{Hash: common.Hash{byte(len(tips))}, Outcome: outcome, Block: order.BlockRef{Number: r.state.Cursor.Number + 1}}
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

func TestWhichSuggestionsAreOffered(t *testing.T) {
	const least, high, wild = 10_000_000, 300_000_000, 30_000_000_000
	for name, c := range map[string]struct {
		life                  time.Duration
		used, suggested, want uint64
	}{
		"a high one":                           {time.Hour, 0, high, high},
		"a wild one":                           {time.Hour, 0, wild, least},
		"a wild one, with no time to find out": {30 * time.Second, 0, wild, wild},
		"one that tells of a full block":       {30 * time.Second, blockGas, high, least},
	} {
		r := newRig(2)
		r.block(wire.Load{BaseFee: baseFee / 10})
		r.block(wire.Load{BaseFee: baseFee / 10, GasUsed: c.used})
		r.queue.Suggest(c.suggested)
		r.submit(order.Spec{Key: "a", ExpiresAt: r.clock.Wall.Add(c.life)})
		signed := r.sign()
		if prices := r.queue.Prices(); signed[0].Attempts[0].Fees.Tip != c.want || prices.Tip[order.Urgent] >= high {
			t.Errorf("%s: it offers %d, and the prices are %+v", name, signed[0].Attempts[0].Fees.Tip, prices)
		}
	}
}

func TestTheOfferIsLearntOnlyFromBlocksThatTookNothingCheaper(t *testing.T) {
	const least = 10_000_000
	for name, c := range map[string]struct {
		used  uint64
		mined [][]uint64
		want  uint64
	}{
		"only replacements":        {0, [][]uint64{{least, 5 * least}, {least, 3 * least}}, 3 * least},
		"one lesson is bounded":    {0, [][]uint64{{least, 1000 * least}}, 16 * least},
		"a first offer was enough": {0, [][]uint64{{least, 5 * least}, {least}}, least},
		"whichever came first":     {0, [][]uint64{{least}, {least, 5 * least}}, least},
		"the block was full":       {blockGas, [][]uint64{{least, 5 * least}}, least},
	} {
		r := newRig(2)
		r.block(wire.Load{BaseFee: baseFee / 10})
		r.block(wire.Load{BaseFee: baseFee / 10})
		r.flood("calls", len(c.mined), order.Spec{})
		for i, o := range r.sign() {
			r.mine(o.ID, order.CallSucceeded, c.mined[i]...)
		}
		if r.block(wire.Load{BaseFee: baseFee / 10, GasUsed: c.used}); r.offered() != c.want {
			t.Errorf("%s: the offer is %d, want %d", name, r.offered(), c.want)
		}
	}
}

func TestAnOfferThatSufficesDoesNotClimb(t *testing.T) {
	s := newStream(2, 0)
	for block := range 1000 { // Every other block takes only a call that was raised by chance.
		id := s.submit(order.Spec{Key: "plain"})
		first := s.sign()[0].Attempts[0].Fees.Tip
		s.mine(id, order.CallSucceeded, []uint64{first, 2 * first}[:1+block%2]...)
		if s.block(wire.Load{BaseFee: baseFee / 10}); s.offered() > 2*usualTip {
			t.Fatalf("after %d blocks the offer is %d", block, s.offered())
		}
	}
}

func TestAnOfferThatNoLongerSufficesRises(t *testing.T) {
	s := newStream(2, 0)
	for _, wanted := range []uint64{4 * usualTip, 16 * usualTip} {
		for range 6 {
			id := s.submit(order.Spec{Key: "plain"})
			s.floor = wanted
			s.sign()
			s.mineOrRaise(id, order.CallSucceeded, wanted)
			s.block(wire.Load{BaseFee: baseFee / 10})
		}
		if s.offered() != wanted {
			t.Errorf("the offer is %d, and miners want %d", s.offered(), wanted)
		}
	}
}

func TestAProvenOfferNeverPricesOutTheCeiling(t *testing.T) {
	s := newStream(2, 0)
	s.floor = 20 * usualTip
	s.queue.Suggest(s.floor)
	s.run(3)
	s.queue.Ceiling = baseFee/10 + s.floor/2
	s.block(wire.Load{BaseFee: baseFee / 10})
	if tips := s.queue.Prices().Tip; tips[order.Normal] <= usualTip || baseFee/10+max(tips[order.Normal], tips[order.Urgent]) > s.queue.Ceiling {
		t.Errorf("the tips are %v", tips)
	}
}

func TestOneOrderTriesALowerTipWhileTheRestOfferWhatHasWorked(t *testing.T) {
	s := newStream(4, 0)
	s.floor = 20 * usualTip
	s.queue.Suggest(s.floor)
	s.run(1)
	s.flood("calls", 20, order.Spec{})
	signed := s.sign()
	lower := slices.DeleteFunc(slices.Clone(signed), func(o *order.Order) bool { return o.Attempts[0].Fees.Tip >= s.floor })
	if len(signed) != 20 || len(lower) != 1 {
		t.Fatalf("%d of %d offer less", len(lower), len(signed))
	}
	if behind := s.queue.lane(lower[0].Signer).state.Next - lower[0].Nonce - 1; behind != 0 {
		t.Errorf("%d wait behind it", behind)
	}
}

func TestAMultipliedOfferIsNotMultipliedAgainByItsEcho(t *testing.T) {
	s := newStream(2, 4)
	s.floor = noTip
	for range 10 {
		s.queue.Suggest(last(s.run(1)))
	}
	s.floor = 0
	if offers := s.run(10); offers[0] == usualTip || slices.Max(offers) > wildAbove*usualTip || last(offers) > usualTip {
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
	if offer := r.queue.Prices().Suggested; offer < risen || offer > offerStep*risen {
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
	if offers := hiccup(2000*usualTip, 0); slices.Max(offers) > wildAbove*usualTip || last(offers) > usualTip {
		t.Errorf("the offers are %d", offers)
	}
}

func TestATrueRiseIsFollowedThoughANoOpHasPaidMore(t *testing.T) {
	const risen = 300 * usualTip
	offers := hiccup(2000*usualTip, risen)
	if first := slices.IndexFunc(offers, func(offer uint64) bool { return offer >= risen }); first < 0 || first > 8 || slices.Max(offers) > offerStep*risen {
		t.Errorf("the offers are %d", offers)
	}
}

func TestANewLeaderTakesNoEchoForTheSuggestion(t *testing.T) {
	s := newStream(2, 4)
	s.floor = noTip
	s.run(10)
	s.elect()
	s.queue.Suggest(wildAbove * usualTip)
	offers := s.run(10)
	s.floor = 0
	if offers = append(offers, s.run(10)...); slices.Max(offers) > wildAbove*usualTip || last(offers) > usualTip {
		t.Errorf("the offers are %d", offers)
	}
}

func TestANewLeaderKeepsTheOfferThatMinersWant(t *testing.T) {
	s := newStream(1, 4)
	s.floor = noTip
	before := last(s.run(6))
	s.elect()
	s.queue.Suggest(usualTip)
	if after := last(s.run(1)); before == usualTip || after != before {
		t.Errorf("the offer was %d, and is %d", before, after)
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
		"in one busy lane":        {1, 7, 35, func(*stream) {}},
	} {
		s := newStream(c.lanes, c.life)
		c.before(s)
		s.queue.Suggest(risen)
		if offers := s.run(c.blocks); offers[0] != risen || last(offers) > offerStep*usualTip {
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
	if offer > offerStep*usualTip {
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
		if offers := s.run(5*maxPauses + 10); last(offers) > offerStep*usualTip {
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

func TestNoOrderThatWouldNotOutlastATrialCarriesOneInOneBusyLane(t *testing.T) {
	const risen = 300 * usualTip
	s := newStream(1, 2)
	s.queue.Suggest(risen)
	s.floor = risen
	if least := slices.Min(s.run(100)); least < risen {
		t.Errorf("an order with two blocks to live offers %d", least)
	}
}
