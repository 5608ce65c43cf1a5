package slot

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	gwei     = params.GWei
	callGas  = 100_000
	blockGas = 30_000_000
	fast     = 250 * time.Millisecond
	slow     = 12 * time.Second
	// queueLimit is how long a call may surely wait for room.
	queueLimit = 3 * slow
	origin     = order.Time(1_800_000_000_000_000)
)

// rig is a lane on a chain that mines what takes says. It signs and sends whatever Decide asks for at once.
type rig struct {
	View
	line  Line
	slots []*Slot
	takes func(o *order.Order) bool
	// hint is what endpoints suggest.
	hint  uint64
	mined []*order.Order
	// minedAt is when the last of them was.
	minedAt time.Duration
	// stall is what the stores keep.
	stall wire.Stall
	// together has a block's decisions all taken before any is signed.
	together bool
	// version is what Order.SignedIn is given.
	version uint8
}

func newRig(blockTime time.Duration) *rig {
	ceilings := order.Ceilings{Call: 50 * gwei, Noop: 100 * gwei}
	r := &rig{version: 6, takes: func(*order.Order) bool { return false }, View: View{
		Profile: &chain.Profile{BlockTime: blockTime, EmptyBlocks: true, Replacement: true, PendingNonce: true, InclusionBlocks: 2, MinTip: gwei / 1000, FeeHeadroom: 8},
		Head:    chain.Head{BaseFee: gwei / 10, GasLimit: blockGas}, Wall: origin, Prices: wire.Prices{Block: 1},
		Ceilings: ceilings, Configured: ceilings, NoopGas: params.TxGas, MaxGas: blockGas, Answering: true, ShowsPool: true, Pending: math.MaxUint32,
		Progress: wire.Progress{Largest: [3]wire.Size{{Gas: callGas}, {Gas: callGas}, {Gas: callGas}}},
		Balance:  params.Ether, Spare: params.Ether, Share: params.Ether,
	}}
	return r
}

func (r *rig) open(spec order.Spec) *Slot {
	fees, delay := r.First(&wire.Item{Spec: &spec}, callGas, r.Spare)
	if delay != nil {
		panic(delay.Detail)
	}
	s := &Slot{}
	r.sign(s, order.Order{Spec: &spec, Nonce: r.Next, State: order.Sent, SignedIn: r.version}, order.Original, fees)
	r.Next++
	r.slots, r.Ends[spec.Priority] = append(r.slots, s), r.Next
	r.line.Follow(r.slots[0], &r.View)
	return s
}

func (r *rig) sign(s *Slot, o order.Order, kind order.Kind, fees order.Fees) {
	o.Attempts = append(slices.Clone(o.Attempts), order.Attempt{Kind: kind, Fees: fees, Hash: common.Hash{byte(len(o.Attempts))}, Checked: r.Head.BlockRef, At: r.Wall})
	r.line.Take(s, &o, &r.View)
	s.Sent, s.Complaint = true, chain.Acknowledged
}

func (r *rig) wait(d time.Duration) { r.Now, r.Wall = r.Now+d, r.Wall.Add(d) }

// block makes one, and has the lane act on it.
func (r *rig) block() {
	r.wait(r.Profile.BlockTime)
	r.Head.Number++
	r.Cursor++
	for len(r.slots) > 0 && r.slots[0].Attempt.Fees.Cap >= r.Head.BaseFee && r.takes(r.slots[0].Order) {
		o := r.slots[0].Order
		o.Inclusion = &order.Inclusion{Block: r.Head.BlockRef}
		r.line.Mined(o)
		r.mined, r.minedAt, r.slots, r.Mined = append(r.mined, o), r.Now, r.slots[1:], o.Nonce+1
	}
	r.act()
}

func (r *rig) act() {
	if len(r.slots) == 0 {
		return
	}
	r.line.Follow(r.slots[0], &r.View)
	if stall := r.line.Stall(&r.View); stall != nil {
		r.stall = *stall
	}
	view := r.View
	view.Hint = r.hint
	var decided []Action
	for i := 0; r.together && i < len(r.slots); i++ {
		decided = append(decided, Decide(r.slots[i], &r.line, &view))
	}
	for i, s := range r.slots {
		if !r.together {
			decided = append(decided, Decide(s, &r.line, &view))
		}
		switch action, o := decided[i], *s.Order; action.Verb {
		case Replace:
			r.sign(s, o, order.FeeBump, action.Fees)
		case Cancel:
			if o.Failure == nil || action.Why != nil {
				o.Failure = action.Why
			}
			r.sign(s, o, order.Noop, action.Fees)
		case Wait, Resend:
		}
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.Now + d; r.Now < end; {
		r.block()
	}
}

// takeOver forgets all that the stores do not hold.
func (r *rig) takeOver() {
	if r.line = (Line{}); len(r.mined) > 0 {
		r.line.Mined(r.mined[len(r.mined)-1])
	}
	for i, old := range r.slots {
		r.slots[i] = &Slot{}
		r.line.Take(r.slots[i], old.Order, &r.View)
		r.slots[i].Sent = true
	}
	r.line.Resume(r.slots, r.stall, &r.View)
}

// takesEarlier has the next block mine another lane's call that is as old as the first slot's.
func (r *rig) takesEarlier() {
	first := &r.slots[0].Order.Attempts[0]
	first.Checked.Number = max(first.Checked.Number, 1) // Zero would mean that the leader does not say.
	r.Head.Number, r.Cursor = max(r.Head.Number, 1), max(r.Cursor, 1)
	r.Progress.Mined, r.Progress.Earliest = r.Cursor+1, first.Checked.Number
}

func isNoop(o *order.Order) bool { return o.Newest().Kind == order.Noop }

func withMaxFee(price uint64) order.Spec { return order.Spec{MaxFee: uint256.Int{price * callGas}} }

func TestFirstAttempts(t *testing.T) {
	for name, c := range map[string]struct {
		base, share, funds uint64
		spec               order.Spec
		tip, cap, needs    uint64
	}{
		"a rich lane caps generously":        {base: 100, tip: 10, cap: 810},
		"a poor one at four times":           {base: 100, share: 1, tip: 10, cap: 410},
		"or what it can pay":                 {base: 100, funds: 200 * callGas, tip: 10, cap: 200},
		"but not less than two blocks need":  {base: 100, funds: 120 * callGas},
		"it leaves room for replacements":    {base: 5000, tip: 10, cap: 7500},
		"for one, near the ceiling":          {base: 8000, tip: 10, cap: 9090},
		"or else offers all that it may":     {base: 8100, tip: 10_000, cap: 10_000},
		"it waits above the ceiling":         {base: 9991},
		"urgent tips more":                   {base: 100, spec: order.Spec{Priority: order.Urgent}, tip: 20, cap: 820},
		"as far as the ceiling allows":       {base: 9985, spec: order.Spec{Priority: order.Urgent}, tip: 10_000, cap: 10_000},
		"a max_fee bounds the cap":           {base: 100, spec: withMaxFee(200), tip: 10, cap: 150},
		"one that a full block passes waits": {base: 100, spec: withMaxFee(115), needs: 104},
		"one under the market waits":         {base: 100, spec: withMaxFee(55), needs: 50},
		"absurd prices do not wrap":          {base: math.MaxUint64 - 1},
	} {
		r := newRig(fast)
		r.Profile.MinTip, r.Prices.Tip, r.Ceilings.Call, r.Head.BaseFee = 1, [3]uint64{10, 20, 10}, 10_000, c.base
		if c.share != 0 {
			r.Share = c.share
		}
		if c.funds != 0 {
			r.Spare = c.funds
		}
		fees, delay := r.First(&wire.Item{Spec: &c.spec}, callGas, r.Spare)
		if delay != nil && (c.cap != 0 || delay.Needs != c.needs) || delay == nil && (fees.Tip != c.tip || fees.Cap != c.cap) {
			t.Errorf("%s: got %+v, %+v", name, fees, delay)
		}
	}
}

func TestReplacementsAlwaysReplace(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	price := func() uint64 { return random.Uint64() >> (20 + random.IntN(45)) }
	r, allowed := newRig(fast), 0
	r.Configured.Noop = math.MaxUint64
	for range 100_000 {
		last, want, limit := order.Fees{Tip: price()}, order.Fees{Tip: price(), Cap: price()}, price()
		last.Cap, r.Head.BaseFee = last.Tip+price(), price()
		fees, ok := r.replacement(last, want, limit)
		if !ok {
			continue
		}
		allowed++
		outbids := fees.Tip > last.Tip && fees.Tip*10 >= last.Tip*11 && fees.Cap > last.Cap && fees.Cap*10 >= last.Cap*11
		stranded := outbid(fees.Cap) > limit && fees.Tip < limit
		if !outbids || stranded || fees.Cap > limit || fees.Tip > fees.Cap || fees.Cap < r.Head.BaseFee {
			t.Fatalf("%+v after %+v at a base fee of %d under %d", fees, last, r.Head.BaseFee, limit)
		}
	}
	if allowed < 10_000 {
		t.Fatalf("only %d replacements were allowed", allowed)
	}
}

// Each row changes a lane of two calls, and then makes one block that mines neither.
func TestWhatOneBlockLeadsTo(t *testing.T) {
	full := func(r *rig) { r.Head.GasUsed = blockGas }
	for name, c := range map[string]struct {
		change        func(r *rig, first *Slot)
		standing      Standing
		first, second Verb
	}{
		"nothing":             {func(*rig, *Slot) {}, Skipped, Wait, Wait},
		"a node dropped it":   {func(_ *rig, s *Slot) { s.Sent = false }, Skipped, Resend, Wait},
		"a node wants more":   {func(_ *rig, s *Slot) { s.Sent, s.Complaint = false, chain.Cheap }, Skipped, Replace, Wait},
		"the tip rose":        {func(r *rig, _ *Slot) { r.Prices.Tip[order.Normal] = gwei * 105 / 100_000 }, Skipped, Wait, Wait},
		"by a tenth":          {func(r *rig, _ *Slot) { r.Prices.Tip[order.Normal] = gwei / 800 }, Skipped, Replace, Replace},
		"as a precaution":     {func(r *rig, _ *Slot) { r.Prices.Tip[order.Normal], r.Prices.Enough = gwei/500, gwei/1000 }, Skipped, Wait, Wait},
		"and not only as one": {func(r *rig, _ *Slot) { r.Prices.Tip[order.Normal], r.Prices.Enough = gwei/500, gwei/800 }, Skipped, Replace, Replace},
		"an urgent one waits": {func(r *rig, _ *Slot) { r.Prices.Tip[order.Urgent], r.Ends[order.Urgent] = gwei, 2 }, Skipped, Replace, Replace},
		"the base fee nears":  {func(r *rig, _ *Slot) { r.Head.BaseFee = gwei * 3 / 4 }, Skipped, Replace, Replace},
		"past the ceiling":    {func(r *rig, _ *Slot) { r.Head.BaseFee = 60 * gwei }, PricedOut, Wait, Wait},
		"past the balance":    {func(r *rig, _ *Slot) { r.Head.BaseFee, r.Spare, r.Balance = gwei, 0, callGas*gwei-1 }, Unfunded, Wait, Wait},
		"past what is spare":  {func(r *rig, _ *Slot) { r.Head.BaseFee, r.Spare = gwei, 0 }, Skipped, Replace, Wait},
		"a node lacked funds": {func(r *rig, s *Slot) { s.Sent, s.Complaint, r.Overdrawn = false, chain.NoFunds, true }, Unfunded, Resend, Wait},
		"or only said so":     {func(_ *rig, s *Slot) { s.Sent, s.Complaint = false, chain.NoFunds }, Skipped, Resend, Wait},
		"and it is barred": {func(r *rig, s *Slot) {
			s.Sent, s.Complaint, s.Barred, r.Overdrawn = false, chain.NoFunds, &order.Failure{}, true
		}, Skipped, Resend, Wait},
		"others filled it":      {func(r *rig, _ *Slot) { full(r) }, Outbid, Wait, Wait},
		"we filled it":          {func(r *rig, _ *Slot) { full(r); r.Progress.Mined = 1 }, Queued, Wait, Wait},
		"with later orders":     {func(r *rig, _ *Slot) { full(r); r.Progress.Mined, r.Progress.Served[order.Normal] = 1, 2 }, Skipped, Wait, Wait},
		"with later low ones":   {func(r *rig, _ *Slot) { full(r); r.Progress.Mined, r.Progress.Served[order.Low] = 1, 2 }, Skipped, Wait, Wait},
		"or urgent ones":        {func(r *rig, _ *Slot) { full(r); r.Progress.Mined, r.Progress.Served[order.Urgent] = 1, 2 }, Queued, Wait, Wait},
		"but not this block":    {func(r *rig, _ *Slot) { full(r); r.Progress.Served[order.Normal] = 2 }, Outbid, Wait, Wait},
		"first come":            {func(r *rig, _ *Slot) { r.Profile.Replacement = false; r.takesEarlier() }, Queued, Wait, Wait},
		"ours filled its bytes": {func(r *rig, _ *Slot) { r.takesEarlier() }, Queued, Wait, Wait},
		"or let a small one by": {func(r *rig, _ *Slot) {
			r.takesEarlier()
			r.Progress.Served[order.Normal], r.Progress.Largest[order.Normal].Gas = 3, callGas-1
		}, Queued, Wait, Wait},
		"but not an equal one": {func(r *rig, _ *Slot) { r.takesEarlier(); r.Progress.Served[order.Normal] = 3 }, Skipped, Wait, Wait},
		"no node answers":      {func(r *rig, _ *Slot) { r.Answering = false }, Unreachable, Wait, Wait},
		"paused before sent":   {func(r *rig, s *Slot) { r.Paused, s.Sent = true, false }, Paused, Wait, Wait},
		"it is cancelled":      {func(_ *rig, s *Slot) { s.Order.Failure = &order.Failure{Reason: order.Cancelled} }, Skipped, Cancel, Wait},
		"it has expired":       {func(_ *rig, s *Slot) { s.Order.Deadline = origin }, Skipped, Cancel, Wait},
		"its check lapsed":     {func(_ *rig, s *Slot) { s.Lapsed = &order.Failure{Reason: order.PreconditionFailed} }, Skipped, Cancel, Wait},
		"a sequencer has it":   {func(r *rig, s *Slot) { r.Profile.Replacement, s.Order.Deadline = false, origin }, Skipped, Wait, Wait},
	} {
		r := newRig(fast)
		first, second := r.open(order.Spec{}), r.open(order.Spec{})
		c.change(r, first)
		r.wait(fast)
		r.Cursor++
		r.line.Follow(first, &r.View)
		if a, b := Decide(first, &r.line, &r.View), Decide(second, &r.line, &r.View); r.line.Standing != c.standing || a.Verb != c.first || b.Verb != c.second {
			t.Errorf("%s: it stands at %d, and the slots get %+v and %+v", name, r.line.Standing, a, b)
		}
	}
}

func onEachPace(t *testing.T, name string, test func(t *testing.T, r *rig)) {
	t.Helper()
	for _, blockTime := range []time.Duration{fast, 2 * time.Second, slow} {
		t.Run(name+"/"+blockTime.String(), func(t *testing.T) { test(t, newRig(blockTime)) })
	}
}

func TestWaitingIsNoReasonForANoopBeforeTheDeadline(t *testing.T) {
	for name, c := range map[string]struct {
		pass            func(r *rig)
		bumped, excused bool
	}{
		"its turn": {bumped: true, pass: func(r *rig) {
			r.takes = func(o *order.Order) bool { return o.Newest().Fees.Tip > r.Tip(order.Normal) }
			r.Head.GasUsed, r.Progress.Mined = blockGas, r.Cursor+1
			r.block()
		}},
		"its turn at a sequencer":       {pass: func(r *rig) { r.Profile.Replacement = false; r.takesEarlier(); r.block() }},
		"ours, in blocks full of bytes": {pass: func(r *rig) { r.takesEarlier(); r.block() }},
		"ours, in full blocks":          {pass: func(r *rig) { r.Head.GasUsed = blockGas; r.takesEarlier(); r.block() }},
		"an outage":                     {excused: true, pass: func(r *rig) { r.wait(r.Profile.BlockTime); r.line.Follow(r.slots[0], &r.View) }},
		"no endpoint":                   {excused: true, pass: func(r *rig) { r.Answering = false; r.block() }},
		"past the ceiling":              {excused: true, pass: func(r *rig) { r.Head.BaseFee = 200 * gwei; r.block() }},
		"no funds":                      {excused: true, pass: func(r *rig) { r.Balance, r.Spare = 0, 0; r.block() }},
		"others' great tips":            {pass: func(r *rig) { r.Head.GasUsed, r.Prices.Tip = blockGas, [3]uint64{60 * gwei}; r.block() }, bumped: true},
	} {
		onEachPace(t, name, func(t *testing.T, r *rig) {
			r.Head.Hash = common.Hash{1}
			s, calm := r.open(order.Spec{}), r.View
			for r.Now < queueLimit || c.excused && r.Now < 3*promise {
				c.pass(r)
			}
			if bumped := len(s.Order.Attempts) > 1; isNoop(s.Order) || bumped != c.bumped {
				t.Fatalf("its attempts are %+v", s.Order.Attempts)
			}
			if !c.excused {
				for r.Now < queueLimit+slow {
					c.pass(r)
				}
				if len(r.slots) > 0 && !isNoop(s.Order) {
					t.Fatal("it waits on past its deadline")
				}
				return
			}
			calm.Now, calm.Wall, calm.Cursor, calm.Head.BlockRef = r.Now, r.Wall, r.Cursor, r.Head.BlockRef
			r.View = calm
			if r.block(); isNoop(s.Order) {
				t.Fatalf("the first block after that ends it: %s", s.Order.Failure.Detail)
			}
		})
	}
}

// fills requires no-ops to clear the lane within the promise, and no sooner than they must.
func (r *rig) fills(t *testing.T, takeovers time.Duration, reason order.Reason) {
	t.Helper()
	for ; len(r.slots) > 0 && r.Now < promise; r.block() {
		if r.Now%takeovers < r.Profile.BlockTime {
			r.takeOver()
		}
	}
	if len(r.slots) > 0 {
		t.Fatalf("%d slots are open, the first with %+v", len(r.slots), r.slots[0].Order.Attempts)
	}
	for _, o := range r.mined {
		noop := o.Attempts[slices.IndexFunc(o.Attempts, func(a order.Attempt) bool { return a.Kind == order.Noop })]
		if o.Failure.Reason != reason || noop.At < origin.Add(24*time.Second) || noop.Fees.Cap < outbid(o.DearestCall().Fees.Cap) {
			t.Fatalf("it ends as %+v by %+v", o.Failure, o.Attempts)
		}
	}
}

func TestEveryGapIsFilledInTime(t *testing.T) {
	noopsAbove := func(tip uint64) func(*order.Order) bool {
		return func(o *order.Order) bool { return isNoop(o) && o.Newest().Fees.Tip >= tip }
	}
	for name, c := range map[string]struct {
		slots   int
		spec    order.Spec
		baseFee uint64
		change  func(r *rig)
		reason  order.Reason
	}{
		"a shunned call":              {slots: 1, change: func(r *rig) { r.takes = isNoop }},
		"a no-op must tip 90 gwei":    {slots: 1, change: func(r *rig) { r.takes = noopsAbove(90 * gwei) }},
		"or 50 at a base fee of 40":   {slots: 1, baseFee: 40 * gwei, change: func(r *rig) { r.takes = noopsAbove(50 * gwei) }},
		"a sequencer keeps the call":  {slots: 1, change: func(r *rig) { r.takes, r.Profile.Replacement = isNoop, false }},
		"an operator lowers ceilings": {slots: 1, change: func(r *rig) { r.takes, r.Ceilings = isNoop, order.Ceilings{Call: 1, Noop: 1} }},
		"or the file does": {slots: 1, baseFee: 10 * gwei, change: func(r *rig) {
			r.takes, r.Ceilings, r.Configured = isNoop, order.Ceilings{Call: 12 * gwei, Noop: 15 * gwei}, order.Ceilings{Call: 12 * gwei, Noop: 15 * gwei}
		}},
		"a line past their max_fee": {slots: 128, spec: withMaxFee(gwei / 5), reason: order.FeeLimit, change: func(r *rig) {
			r.Head.BaseFee, r.Head.GasUsed, r.takes = gwei, blockGas, func(*order.Order) bool { return true }
		}},
	} {
		for _, takeovers := range []time.Duration{time.Hour, 20 * time.Second, 5 * time.Second} {
			onEachPace(t, name+"/takeovers every "+takeovers.String(), func(t *testing.T, r *rig) {
				r.Head.BaseFee = max(r.Head.BaseFee, c.baseFee)
				for range c.slots {
					r.open(c.spec)
				}
				c.change(r)
				r.fills(t, takeovers, cmp.Or(c.reason, order.Unincludable))
			})
		}
	}
}

func TestACallThatLaterOnesPassInFullBlocksIsClearedInTime(t *testing.T) {
	onEachPace(t, "full", func(t *testing.T, r *rig) {
		r.takes, r.Head.GasUsed, r.Prices.Tip = isNoop, blockGas, [3]uint64{gwei, 2 * gwei, gwei}
		for s := r.open(order.Spec{}); len(r.slots) > 0; r.block() {
			if r.Progress.Mined, r.Progress.Served[order.Normal] = r.Cursor+1, r.Cursor; r.Now >= promise {
				t.Fatalf("it is open with %+v", s.Order.Attempts)
			}
		}
	})
}

// Each shunned call takes a turn, and the promise has time for only a few.
func TestSoundCallsBehindAFewShunnedOnesRun(t *testing.T) {
	for blockTime, shunned := range map[time.Duration]int{fast: 3, time.Second: 3, 2 * time.Second: 3, 4 * time.Second: 2, slow: 1} {
		r := newRig(blockTime)
		r.takes = func(o *order.Order) bool { return int(o.Nonce) >= shunned || isNoop(o) }
		for range 128 {
			r.open(order.Spec{})
		}
		for r.Now < max(promise, 20*blockTime) {
			r.run(promise / 3)
			r.takeOver()
		}
		if noops := len(slices.DeleteFunc(r.mined, func(o *order.Order) bool { return !isNoop(o) })); noops != shunned || len(r.slots) > 0 {
			t.Errorf("with blocks of %s, %d got no-ops and %d are open", blockTime, noops, len(r.slots))
		}
	}
}

func TestALastBumpGetsABlockBeforeItIsJudged(t *testing.T) {
	r := newRig(slow)
	r.takes, r.Head.BaseFee = func(*order.Order) bool { return r.Cursor > 3 && r.Mined == 0 }, 38*gwei
	r.open(order.Spec{}).Order.Failure = &order.Failure{Reason: order.Cancelled}
	s := r.open(order.Spec{})
	for len(s.Order.Attempts) == 1 {
		r.block()
	}
	if action := Decide(s, &r.line, &r.View); s.Attempt.Kind != order.FeeBump || s.hasRoom(&r.View) || action.Verb != Wait {
		t.Errorf("a %s at %+v is followed by %+v", s.Attempt.Kind, s.Attempt.Fees, action)
	}
}

func TestACallThatNodesIgnoreIsGivenUpOnTimeThroughTakeovers(t *testing.T) {
	r := newRig(fast)
	r.Profile.Replacement, r.ShowsPool = false, false
	r.open(order.Spec{})
	for r.slots[0].isCall() {
		r.slots[0].Sent, r.slots[0].Ignored = false, true
		r.slots[0].Heard(chain.Unanswered, r.Now)
		if r.block(); r.Now%(5*time.Second) == 0 {
			r.takeOver()
		}
		if r.Now > patience+turn {
			t.Fatal("it still blocks its lane")
		}
	}
}

func TestABarredCallDoesNotHoldALaneForGoodOnAChainThatIdles(t *testing.T) {
	for barred, want := range map[*order.Failure]Verb{nil: Replace, {Reason: order.Unincludable}: Cancel} {
		r := newRig(fast)
		r.Profile.EmptyBlocks = false
		s := r.open(order.Spec{})
		for s.Barred = barred; r.Now < promise/2; {
			r.wait(fast)
			r.line.Follow(s, &r.View)
		}
		if got := Decide(s, &r.line, &r.View).Verb; got != want {
			t.Errorf("barred by %v, it gets %d", barred, got)
		}
	}
}

func TestACallSignedNearTheCeilingOutlastsRisingTips(t *testing.T) {
	for _, baseFee := range []uint64{30 * gwei, 40 * gwei, 45 * gwei, 49 * gwei} {
		onEachPace(t, order.Gwei(baseFee), func(t *testing.T, r *rig) {
			r.Head.BaseFee = baseFee
			s := r.open(order.Spec{})
			r.Head.BaseFee, r.Head.GasUsed = 10*gwei, blockGas
			r.takes = func(*order.Order) bool { return s.tip(&r.View) >= r.Tip(order.Normal) }
			for tip := uint64(gwei); len(r.slots) > 0 && r.Now < 3*promise; tip = min(2*tip, 30*gwei) {
				r.Prices.Tip[order.Normal], r.Progress.Mined = tip, r.Cursor+1
				r.block()
			}
			if len(r.slots) > 0 || isNoop(s.Order) {
				t.Fatalf("it is left with %s at %+v", s.Attempt.Kind, s.Attempt.Fees)
			}
		})
	}
}

func TestANewHolderCountsNoTimeThatHadAnExcuse(t *testing.T) {
	onEachPace(t, "past the ceiling", func(t *testing.T, r *rig) {
		usual := r.Head.BaseFee
		r.open(order.Spec{})
		r.run(patience / 2)
		r.Head.BaseFee = 200 * gwei
		r.run(3 * promise)
		r.Head.BaseFee = usual
		r.takeOver()
		if r.run(slow); !r.slots[0].isCall() {
			t.Fatal(r.slots[0].Order.Failure.Detail)
		}
		if r.run(patience); r.slots[0].isCall() {
			t.Fatal("it still blocks its lane")
		}
	})
}

func TestANewHolderCountsNoBlocksThatAFollowerOnlyCatchesUpWith(t *testing.T) {
	onEachPace(t, "after an outage", func(t *testing.T, r *rig) {
		r.open(order.Spec{})
		r.Now, r.Wall = r.Now+promise, r.Wall.Add(promise)
		r.takeOver()
		r.Head.Number += uint64(promise / r.Profile.BlockTime)
		r.Cursor = r.Head.Number
		if r.line.Follow(r.slots[0], &r.View); r.line.age(r.slots[0], &r.View) >= patience {
			t.Fatalf("it has blocked its lane for %s", r.line.age(r.slots[0], &r.View))
		}
	})
}

func TestALaneFindsTheTipThatAChainWants(t *testing.T) {
	for name, c := range map[string]struct {
		floor, hint uint64
		blocks      int
	}{
		"a little more":        {gwei / 100, 0, 5},
		"a thousand times":     {gwei, 0, 50},
		"which nodes suggest":  {gwei, gwei, 7},
		"a wild suggestion":    {gwei / 100, 1000 * gwei, 5},
		"no more than offered": {gwei / 1000, gwei, 1},
	} {
		r := newRig(fast)
		r.hint, r.takes = c.hint, func(o *order.Order) bool { return o.Newest().Fees.Tip >= c.floor }
		for range 200 {
			r.open(order.Spec{})
		}
		if r.run(promise); len(r.slots) > 0 || int(r.minedAt/fast) > c.blocks {
			t.Errorf("%s: %d are open, and the last was mined at %s", name, len(r.slots), r.minedAt)
		}
		for _, o := range r.mined {
			if paid := o.Newest().Fees.Tip; isNoop(o) || paid > max(2*c.floor, gwei/4) {
				t.Fatalf("%s: a slot paid a tip of %d with %+v", name, paid, o.Attempts)
			}
		}
	}
}

// behindTwoDearNoops returns three calls that stood behind two cancelled ones, on a chain with a hidden least tip.
func behindTwoDearNoops(t *testing.T, blockTime time.Duration) []*Slot {
	t.Helper()
	r := newRig(blockTime)
	r.takes = func(o *order.Order) bool { return o.Newest().Fees.Tip >= gwei }
	for range 2 {
		r.open(order.Spec{}).Order.Failure = &order.Failure{Reason: order.Cancelled}
	}
	calls := []*Slot{r.open(order.Spec{}), r.open(order.Spec{}), r.open(order.Spec{})}
	r.act()
	if r.run(promise); len(r.slots) > 0 {
		t.Fatalf("with blocks of %s, %d are open", blockTime, len(r.slots))
	}
	return calls
}

func TestALineOffersWhatANoopBeforeItPaidOnlyIfItsTimeIsShort(t *testing.T) {
	for blockTime, atStake := range map[time.Duration]bool{fast: false, slow: true} {
		for _, call := range behindTwoDearNoops(t, blockTime) {
			if paid := call.Attempt.Fees.Tip; isNoop(call.Order) || paid > 2*gwei != atStake {
				t.Errorf("with blocks of %s, a %s paid a tip of %d", blockTime, call.Attempt.Kind, paid)
			}
		}
	}
}

// Bug 342.
func TestACallOffersWhatANoopBeforeItPaidToAvoidOneOfItsOwn(t *testing.T) {
	for _, call := range behindTwoDearNoops(t, slow) {
		if isNoop(call.Order) {
			t.Errorf("the sound call at nonce %d got a no-op", call.Order.Nonce)
		}
	}
}

func TestARaiseDoublesTipAndCapOnceANodeHasRefusedOne(t *testing.T) {
	r := newRig(fast)
	r.Profile.FeeHeadroom = 200
	s := r.open(order.Spec{})
	r.run(2 * fast)
	s.Complaint = chain.SlotHeld
	r.run(2 * fast)
	if first, last := s.Order.Attempts[0].Fees, s.Attempt.Fees; last.Tip < 2*first.Tip || last.Cap < 2*first.Cap {
		t.Errorf("%+v follows %+v", last, first)
	}
}

func TestATipThatCreepsUpDoesNotUseUpTheAttempts(t *testing.T) {
	r := newRig(fast)
	r.Head.GasUsed, r.Prices.Tip[order.Normal] = blockGas, gwei/1000
	s := r.open(order.Spec{})
	for r.Prices.Tip[order.Normal] < gwei {
		r.Prices.Tip[order.Normal] += r.Prices.Tip[order.Normal] / 8
		r.Progress.Mined = r.Cursor + 1
		r.block()
	}
	if len(s.Order.Attempts) > order.MaxCallAttempts-spareAttempts || s.Attempt.Fees.Tip < gwei/2 {
		t.Errorf("after %d attempts it tips %d", len(s.Order.Attempts), s.Attempt.Fees.Tip)
	}
}

func TestANewHolderKnowsThatItsLaneIsStuck(t *testing.T) {
	for waited, want := range map[time.Duration]bool{time.Second: false, 20 * time.Second: true} {
		r := newRig(fast)
		r.open(order.Spec{})
		r.run(waited)
		if r.takeOver(); r.line.Stuck(&r.View) != want {
			t.Errorf("after %s, stuck is %v", waited, !want)
		}
	}
}

func TestASignedStopHasFiredForAMinute(t *testing.T) {
	for name, c := range map[string]struct {
		after    time.Duration
		progress wire.Progress
		want     bool
	}{
		"at once":                     {0, wire.Progress{Cursor: 5}, true},
		"a minute later":              {time.Minute, wire.Progress{Cursor: 5}, false},
		"its block was removed":       {0, wire.Progress{Cursor: 5, Unfired: []order.Nonce{0}}, false},
		"its block is not yet placed": {0, wire.Progress{Cursor: 4}, false},
	} {
		r := newRig(fast)
		r.Head.Number, r.Progress = 5, c.progress
		if got := r.open(order.Spec{}).HasFired(&r.View, order.Margin{}.Around(origin.Add(c.after))); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestACarrierIsStuckOnceItsSecondBlockShowsThatTheFirstWasNoQueue(t *testing.T) {
	for name, c := range map[string]struct {
		manifest    *order.Manifest
		queuedTwice bool
		want        bool
	}{"a carrier": {&order.Manifest{}, false, true}, "one in a real queue": {&order.Manifest{}, true, false}, "a plain call": {}} {
		r := newRig(slow)
		r.open(order.Spec{}).Order.Manifest = c.manifest
		r.takesEarlier()
		r.block()
		if c.queuedTwice {
			r.takesEarlier()
		}
		r.block()
		if r.line.Stuck(&r.View) != c.want {
			t.Errorf("%s: stuck is %v", name, !c.want)
		}
	}
}

// Urgent orders share one lane in a backlog, so no other urgent one can show that this is passed.
func TestAnUrgentCallThatNormalOnesPassShowsItsLaneStuck(t *testing.T) {
	r := newRig(fast)
	r.Profile.Replacement = false
	r.open(order.Spec{Priority: order.Urgent})
	for range 5 {
		r.Progress.Mined, r.Progress.Served[order.Normal] = r.Cursor+1, r.Cursor
		r.block()
	}
	if !r.line.Stuck(&r.View) {
		t.Errorf("it stands at %d", r.line.Standing)
	}
}

func TestAMaxFeeMustCoverWhatABacklogMayLeadTo(t *testing.T) {
	r := newRig(slow)
	r.Prices.Foreseen = 3 * r.Head.BaseFee / 2
	for _, c := range []struct {
		tenths   uint64
		priority order.Priority
		signed   bool
	}{{13, order.Normal, false}, {13, order.Urgent, true}, {16, order.Normal, true}} {
		spec := withMaxFee(r.Head.BaseFee * c.tenths / 10)
		spec.Priority = c.priority
		if _, delay := r.First(&wire.Item{Spec: &spec}, callGas, r.Spare); (delay == nil) != c.signed || delay != nil && delay.Needs >= r.Price() {
			t.Errorf("%+v: the delay is %+v", c, delay)
		}
	}
}

func TestInABacklogTheSlotsAheadOfAnUrgentOneMatchItsTipAtOnce(t *testing.T) {
	for foreseen, want := range map[uint64]Verb{0: Wait, gwei: Replace} {
		r := newRig(slow)
		r.Prices.Tip, r.Prices.Foreseen = [3]uint64{order.Normal: gwei, order.Urgent: 2 * gwei}, foreseen
		ahead, urgent, after := r.open(order.Spec{}), r.open(order.Spec{Priority: order.Urgent}), r.open(order.Spec{})
		if got := Decide(ahead, &r.line, &r.View); got.Verb != want || want == Replace && got.Fees.Tip != 2*gwei {
			t.Errorf("with %d foreseen, the one ahead gets %+v", foreseen, got)
		}
		if Decide(urgent, &r.line, &r.View).Verb != Wait || Decide(after, &r.line, &r.View).Verb != Wait {
			t.Errorf("with %d foreseen, the others do not wait", foreseen)
		}
	}
}

func TestRisingTipsDoNotHideAShunnedUrgentCall(t *testing.T) {
	r := newRig(slow)
	r.takes, r.Head.GasUsed, r.Prices.Tip = isNoop, blockGas, [3]uint64{order.Normal: gwei / 10, order.Urgent: gwei / 5}
	for s := r.open(order.Spec{Priority: order.Urgent}); len(r.slots) > 0; r.block() {
		r.Prices.Tip[order.Normal] += r.Prices.Tip[order.Normal] / 3
		r.Prices.Tip[order.Urgent] = 2 * r.Prices.Tip[order.Normal]
		if r.Progress.Mined, r.Progress.Served[order.Normal] = r.Cursor+1, r.Cursor; r.Now >= promise {
			t.Fatalf("it is open with %+v", s.Order.Attempts)
		}
	}
}
