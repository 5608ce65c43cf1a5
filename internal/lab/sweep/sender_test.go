package sweep

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// A block reaches the leader followDelay after it is sealed, and a batch reaches the pool signDelay after it is handed out.
	followDelay, signDelay = 60 * time.Millisecond, 40 * time.Millisecond
	// epoch is when slot 0 is sealed, on every clock.
	epoch = 24 * time.Hour
	// horizon is when a run gives up, as the ideal sender does.
	horizon = time.Hour
)

var chainIDs = map[string]uint64{"ethereum": 1, "base": 8453, "arbitrum": 42161, "bsc": 56, "9001-cut": 9001}

// sender is Kestrel in one market.
type sender struct {
	world    market.World
	random   *rand.Rand
	profile  chain.Profile
	ceilings order.Ceilings
	now      time.Duration
	// agenda is sorted by time, the next last.
	agenda []appointment
	head   chain.Head
	shards []*shard
	lanes  []*lane

	// limits are the orders' max_fee for each gas, in turn. Zero is none.
	limits []uint64

	landings    []ideal.Landing
	left, noops int
	// bumps counts fee bumps, and batches the checks of one lane's orders together.
	bumps, batches int
	hashes         uint64
	// waste is the wei paid for no-ops.
	waste float64
}

type appointment struct {
	at time.Duration
	do func()
}

// shard is a scheduler with the little that it needs of a ledger and a leader.
type shard struct {
	*sender
	*schedule.Scheduler
	state    order.Chain
	queue    *schedule.Chain
	own      []*lane
	queued   map[order.ID]*order.Order
	progress wire.Progress
	wakeAt   time.Duration
}

type lane struct {
	shard *shard
	state order.Lane
	queue *schedule.Lane
	line  slot.Line
	// slots are signed and not yet seen mined. A block has taken the first taken of them.
	slots []*pooled
	taken int
	told  wire.Ready
	busy  bool
}

type pooled struct {
	slot.Slot
	// arrival is when the first attempt reached the pool, or the newest one did.
	arrival time.Duration
}

func (*shard) ItemThrough(o *order.Order, _ common.Address) (wire.Item, string) {
	return wire.Item{Order: o.ID, Spec: o.Spec}, ""
}
func (*shard) Predecessors([]order.Slot) []order.Predecessor { return nil }
func (*shard) Fate(*order.Doom) ([]order.ID, bool)           { return nil, false }
func (*shard) InFlight(*order.Spec) bool                     { return false }
func (*shard) Unagreed(*order.Spec) bool                     { return false }
func (*shard) NextNonceFree(order.LaneID) bool               { return true }
func (*shard) Version() uint8                                { return ledger.Format }
func (*shard) Waited(time.Duration)                          {}
func (*shard) Rule(_ []ledger.Ruling, then func())           { then() }

// send returns each order's landing, and how many no-ops were mined.
func send(r run, spec market.Spec, orders []ideal.Order) *sender {
	s := &sender{world: market.New(r.rules, spec), random: rand.New(rand.NewPCG(spec.Seed, 2)), landings: make([]ideal.Landing, len(orders)), left: len(orders)}
	s.profile, s.ceilings, _ = chain.DefaultProfile(chainIDs[r.rules.Name])
	s.profile.MaxFeeLift, s.now = r.lift, s.sealing()-r.rules.BlockTime
	for _, factor := range r.limits {
		s.limits = append(s.limits, uint64(factor*float64(s.world.BaseFee+s.profile.MinTip)))
	}
	if r.ceiling != 0 {
		s.ceilings.Call = uint64(r.ceiling * float64(s.world.BaseFee+s.profile.MinTip))
	}
	for range r.shards {
		s.addShard(r.shards)
	}
	for next := 0; s.left > 0 && s.now < epoch+horizon; {
		at := s.sealing()
		if n := len(s.agenda); n > 0 {
			at = min(at, s.agenda[n-1].at)
		}
		if next < len(orders) {
			at = min(at, epoch+orders[next].Due+followDelay)
		}
		if s.now = at; at == s.sealing() {
			s.seal()
		}
		for n := len(s.agenda); n > 0 && s.agenda[n-1].at <= at; n = len(s.agenda) {
			do := s.agenda[n-1].do
			s.agenda = s.agenda[:n-1]
			do()
		}
		for ; next < len(orders) && epoch+orders[next].Due+followDelay <= at; next++ {
			s.submit(next, &orders[next])
		}
		for _, h := range s.shards {
			h.step()
		}
	}
	return s
}

func (s *sender) sealing() time.Duration {
	return epoch + time.Duration(s.world.Slot)*s.world.BlockTime
}

func (s *sender) clock() schedule.Clock {
	return schedule.Clock{Monotonic: s.now, Wall: order.Time(0).Add(s.now)}
}

func (s *sender) after(delay time.Duration, do func()) {
	at := s.now + delay
	i, _ := slices.BinarySearchFunc(s.agenda, at, func(a appointment, at time.Duration) int { return int(at - a.at) })
	s.agenda = slices.Insert(s.agenda, i, appointment{at, do})
}

func (s *sender) addShard(shards int) {
	h := &shard{sender: s, state: order.Chain{ID: s.profile.ID, Window: uint64(s.profile.Window)}, queued: map[order.ID]*order.Order{}}
	h.Scheduler = schedule.New(config.DefaultTuning(), shards, h, h, s.clock())
	h.queue = h.Track(&h.state, &s.profile)
	h.queue.Ceiling = s.ceilings.Call
	for range *keys {
		ln := &lane{shard: h, state: order.Lane{ID: order.LaneID{ChainID: s.profile.ID, Signer: common.Address{byte(len(s.lanes))}}}}
		ln.queue = h.queue.AddLane(&ln.state, nil, func() bool { return true })
		h.own, s.lanes = append(h.own, ln), append(s.lanes, ln)
	}
	s.shards = append(s.shards, h)
}

func (s *sender) submit(index int, due *ideal.Order) {
	// A limit is set a quarter above what the call uses.
	spec := &order.Spec{Key: "{" + due.Tag + "}" + strconv.Itoa(index), ChainID: s.profile.ID, GasLimit: due.Gas * 5 / 4}
	if len(s.limits) > 0 {
		spec.MaxFee.SetUint64(s.limits[index%len(s.limits)] * spec.GasLimit)
	}
	if due.Urgent {
		spec.Priority = order.Urgent
	}
	o, h := &order.Order{ID: order.ID(index + 1), Spec: spec, State: order.Queued}, s.shards[order.ShardOf(spec.Key, len(s.shards))]
	h.queued[o.ID] = o
	h.Changed(ledger.Change{New: o}, s.clock())
}

func (h *shard) step() {
	wake := min(h.Wake(h.clock()), h.HandOut(h.queue, h.clock()))
	if wake != math.MaxInt64 && wake != h.wakeAt {
		h.wakeAt = wake
		h.after(wake-h.now, func() {})
	}
}

func (ln *lane) view() *slot.View {
	h := ln.shard
	v := &slot.View{
		Profile: &h.profile, Now: h.now, Wall: h.clock().Wall, Head: h.head, Cursor: h.state.Cursor.Number, Prices: h.queue.Prices(), Progress: h.progress,
		Ceilings: h.ceilings, Configured: h.ceilings, NoopGas: noopGas, MaxGas: h.world.Limit, Mined: ln.state.Mined, Next: ln.state.Next, Answering: true,
		ShowsPool: h.profile.Replacement && h.profile.PendingNonce, Pending: math.MaxUint64,
		Balance: math.MaxUint64, Spare: math.MaxUint64, Share: math.MaxUint64,
	}
	for _, p := range ln.slots {
		v.Ends[p.Order.Spec.Priority] = p.Order.Nonce + 1
	}
	return v
}

// Hand signs a batch after its delay. Every check passes.
func (h *shard) Hand(work *wire.Work) {
	ln := h.lanes[work.Lane.Signer[0]]
	ln.busy, h.batches = true, h.batches+1
	h.after(signDelay, func() {
		v, ready := ln.view(), wire.Ready{Batch: work.Batch}
		for _, item := range work.Items {
			fees, delay := v.First(&item, item.Spec.GasLimit, math.MaxUint64)
			if delay != nil {
				ready.Verdicts = append(ready.Verdicts, wire.Verdict{Order: item.Order, Needs: delay.Needs})
				continue
			}
			old := h.queued[item.Order]
			o := ln.withAttempt(old, order.Original, fees)
			o.State, o.Signer, o.Nonce, o.SignedIn = order.Sent, work.Lane.Signer, ln.state.Next, ledger.Format
			p := &pooled{arrival: h.now}
			ln.line.Take(&p.Slot, o, v)
			p.Sent, ln.state.Next, ln.slots = true, ln.state.Next+1, append(ln.slots, p)
			h.Changed(ledger.Change{Old: old, New: o}, h.clock())
		}
		ln.line.Follow(ln.first(), v)
		ln.busy = false
		ln.tell(ready)
	})
}

func (ln *lane) first() *slot.Slot {
	if len(ln.slots) == 0 {
		return nil
	}
	return &ln.slots[0].Slot
}

func (ln *lane) withAttempt(old *order.Order, kind order.Kind, fees order.Fees) *order.Order {
	h, o := ln.shard, *old
	h.hashes++
	attempt := order.Attempt{Kind: kind, Fees: fees, Checked: h.head.BlockRef, At: h.clock().Wall}
	binary.BigEndian.PutUint64(attempt.Hash[:], h.hashes)
	o.Attempts = append(slices.Clip(o.Attempts), attempt)
	return &o
}

func (ln *lane) tell(ready wire.Ready) {
	h, v := ln.shard, ln.view()
	switch {
	case v.Price() > h.ceilings.Call:
		ready.Health = wire.FeesTooHigh
	case ln.line.Stuck(v):
		ready.Health = wire.Stuck
	default:
		ready.Health, ready.Room = wire.Healthy, h.profile.Window-len(ln.slots)
	}
	ln.told = ready
	h.Ready(ln.queue, &ready, h.clock())
}

// follow tells a shard of a block.
func (h *shard) follow(load *wire.Load, mined []inclusion) {
	from := h.state.Cursor.Number
	h.state.Cursor.Number, h.progress.Cursor = load.Block, load.Block
	for _, in := range mined {
		if ln := in.lane; ln.shard == h {
			old := ln.slots[0].Order
			o := *old
			o.State, o.Inclusion = order.Included, &in.Inclusion
			ln.slots, ln.taken, ln.state.Mined = ln.slots[1:], ln.taken-1, ln.state.Mined+1
			ln.line.Mined(&o)
			h.progress.NoteMined(&o)
			h.Changed(ledger.Change{Old: old, New: &o}, h.clock())
		}
	}
	h.Followed(h.queue, []wire.Load{*load}, from, h.clock())
	for _, ln := range h.own {
		if ln.repair(); !ln.busy {
			ln.tell(wire.Ready{Batch: ln.told.Batch})
		}
	}
}

// repair does what the slots' decision says.
func (ln *lane) repair() {
	v, before := ln.view(), ln.shard.bumps
	ln.line.Follow(ln.first(), v)
	for _, p := range ln.slots[ln.taken:] {
		action, kind := slot.Decide(&p.Slot, &ln.line, v), order.FeeBump
		switch action.Verb {
		case slot.Cancel:
			kind = order.Noop
		case slot.Replace:
			ln.shard.bumps++
		default:
			continue
		}
		o := ln.withAttempt(p.Order, kind, action.Fees)
		if action.Why != nil {
			o.Failure = action.Why
		}
		ln.line.Take(&p.Slot, o, v)
		p.Sent, p.arrival = true, ln.shard.now
	}
	ln.shard.batches += min(ln.shard.bumps-before, 1)
}

const noopGas = 21_000

type inclusion struct {
	lane *lane
	order.Inclusion
}

// seal plays the next slot, and has each shard follow its block.
func (s *sender) seal() {
	w := &s.world
	number, fee := w.Slot, w.BaseFee
	if !w.Open() {
		return
	}
	mined, payments, ours := s.build(number)
	others := w.Seal(ours)
	const outsiders = 64
	for i := uint64(1); i <= outsiders && others > 0; i++ {
		payments = append(payments, chain.Payment{From: common.Address{1, 1}, Gas: others / outsiders, Price: fee + w.Bids.TipAt(others*i/outsiders)})
	}
	head := chain.Head{BlockRef: order.BlockRef{Number: s.head.Number + 1}, BaseFee: fee, GasLimit: headerGas(w), GasUsed: ours + others, Time: uint64(s.now / time.Second)}
	s.head = head
	for _, h := range s.shards {
		own, shardOf := map[common.Address]bool{}, map[common.Address]int{}
		for _, ln := range s.lanes {
			own[ln.state.ID.Signer], shardOf[ln.state.ID.Signer] = ln.shard == h, slices.Index(s.shards, ln.shard)
		}
		load := chain.LoadOf(head, payments, own, shardOf)
		s.after(followDelay, func() { h.follow(load, mined) })
	}
}

// headerGas is a header's gas limit. BSC's counts the share that it reserves for payments.
func headerGas(w *market.World) uint64 {
	if w.Name == market.BSC.Name {
		return w.Limit * 20 / 19
	}
	return w.Limit
}

// build mines our transactions: the best-paying first, and each lane in nonce order.
func (s *sender) build(number int) (mined []inclusion, payments []chain.Payment, gas uint64) {
	w := &s.world
	places := make([]int, len(s.lanes))
	for i, ln := range s.lanes {
		places[i] = min(len(ln.slots)-ln.taken, w.PerSender)
	}
	for {
		best, tip := s.bestOffer(places)
		room := w.Limit - min(w.Bids.Ahead(tip), w.Limit)
		if best < 0 || gas+w.OrderGas > room {
			return mined, payments, gas
		}
		if places[best]--; s.random.Float64() < w.PassOver {
			places[best] = 0
			continue
		}
		ln, price := s.lanes[best], w.BaseFee+tip
		p := ln.slots[ln.taken]
		in := order.Inclusion{Block: order.BlockRef{Number: s.head.Number + 1}, Outcome: order.CallSucceeded, Hash: p.Attempt.Hash, GasUsed: w.OrderGas}
		if s.left--; p.Attempt.Kind == order.Noop {
			in.Outcome, in.GasUsed, s.noops, s.waste = order.NoopMined, noopGas, s.noops+1, s.waste+float64(price*noopGas)
		} else {
			s.landings[p.Order.ID-1] = ideal.Landing{Slot: number, Price: price}
		}
		in.Fee, ln.taken, gas = *uint256.NewInt(price * in.GasUsed), ln.taken+1, gas+in.GasUsed
		mined, payments = append(mined, inclusion{ln, in}), append(payments, chain.Payment{From: ln.state.ID.Signer, Gas: in.GasUsed, Price: price})
	}
}

func (s *sender) bestOffer(places []int) (best int, bestTip uint64) {
	w, best := &s.world, -1
	var arrival time.Duration
	for i, ln := range s.lanes {
		if places[i] == 0 {
			continue
		}
		p := ln.slots[ln.taken]
		fees := p.Attempt.Fees
		tip := min(fees.Tip, fees.Cap-w.BaseFee)
		if fees.Cap >= w.BaseFee && tip >= w.MinTip && (best < 0 || tip > bestTip || tip == bestTip && p.arrival < arrival) {
			best, bestTip, arrival = i, tip, p.arrival
		}
	}
	return best, bestTip
}

func (*shard) Line(uint64, order.Priority, ledger.QueuePlace) iter.Seq[*order.Order] {
	return slices.Values([]*order.Order(nil))
}

func (*shard) Forerunners(*order.Order, uint64) []order.Predecessor { return nil }

func (*shard) Order(string) *order.Order { return nil }
