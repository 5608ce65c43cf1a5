package schedule

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// A block holds 200 orders, and its target is 100.
	orderGas, blockGas = 300_000, 60_000_000
	baseFee            = 1_000_000_000
	laneRoom           = 64
)

// rig is a scheduler for Ethereum, whose lanes answer at once.
type rig struct {
	*Scheduler
	queue   *Chain
	state   order.Chain
	profile chain.Profile
	limits  config.Tuning
	clock   Clock
	lanes   []*order.Lane
	orders  map[order.ID]*order.Order
	handed  []*wire.Work
	ruled   []ledger.Ruling
	// verdict, if set, says why an order is not signed.
	verdict func(*order.Spec) *wire.Verdict
	version uint8
	// playing is the lane that verdict is asked about, and measuring means that it only cross-checks.
	playing   *order.Lane
	measuring bool
	// shunned, unless zero, is an address that blocks leave out.
	shunned common.Address
	// mines, if set, is how many slots the next block takes.
	mines *uint64
	// estimates, if set, gives the gas of orders, which then have no limit of their own.
	estimates func(*order.Spec) uint64
	// guards has the guard that each address has verified.
	guards map[common.Address]common.Address
}

func (*rig) ItemThrough(o *order.Order, _ common.Address) (wire.Item, string) {
	return wire.Item{Order: o.ID, Spec: o.Spec}, ""
}
func (*rig) Order(string) *order.Order                     { return nil }
func (*rig) Predecessors([]order.Slot) []order.Predecessor { return nil }
func (*rig) Fate(*order.Doom) ([]order.ID, bool)           { return nil, false }
func (*rig) InFlight(*order.Spec) bool                     { return false }
func (*rig) Unagreed(*order.Spec) bool                     { return false }
func (*rig) NextNonceFree(order.LaneID) bool               { return true }
func (*rig) Waited(time.Duration)                          {}
func (r *rig) Version() uint8                              { return r.version }
func (r *rig) Hand(work *wire.Work)                        { r.handed = append(r.handed, work) }
func (r *rig) Rule(rulings []ledger.Ruling, _ func())      { r.ruled = append(r.ruled, rulings...) }

func newRig(lanes int) *rig {
	r := &rig{state: order.Chain{ID: 1, Window: laneRoom}, limits: config.DefaultTuning(), orders: map[order.ID]*order.Order{}, version: 7}
	r.profile, _, _ = chain.DefaultProfile(1)
	for i := range lanes {
		r.lanes = append(r.lanes, &order.Lane{ID: order.LaneID{ChainID: 1, Signer: common.Address{byte(i)}}})
	}
	r.pass(time.Hour)
	r.elect()
	r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2})
	return r
}

func (r *rig) pass(d time.Duration) {
	r.clock = Clock{Monotonic: r.clock.Monotonic + d, Wall: r.clock.Wall.Add(d)}
}

// elect begins a term.
func (r *rig) elect() {
	r.Scheduler = New(r.limits, 1, r, r, r.clock)
	r.queue = r.Track(&r.state, &r.profile)
	for _, state := range r.lanes {
		r.tell(r.queue.AddLane(state, nil, func() bool { return true }), wire.Ready{})
	}
	var lengths [order.Priorities]int
	for _, p := range serviceOrder {
		lengths[p] = len(slices.Collect(r.Line(1, p, ledger.QueuePlace{})))
	}
	r.Inherit(maps.All(map[uint64][order.Priorities]int{1: lengths}))
}

func (r *rig) Line(_ uint64, p order.Priority, from ledger.QueuePlace) iter.Seq[*order.Order] {
	var line []*order.Order
	for _, o := range r.orders {
		if o.State == order.Queued && o.Spec.Priority == p && !ledger.PlaceOf(o).Before(from) {
			line = append(line, o)
		}
	}
	slices.SortFunc(line, func(a, b *order.Order) int { return cmp.Or(cmp.Compare(a.DueAt, b.DueAt), cmp.Compare(a.ID, b.ID)) })
	return slices.Values(line)
}

func (r *rig) tell(ln *Lane, ready wire.Ready) {
	ready.Guard, ready.Health, ready.Room = r.guards[ln.state.ID.Signer], wire.Healthy, laneRoom-ln.state.Unmined()
	r.Ready(ln, &ready, r.clock)
}

func (r *rig) change(id order.ID, edit func(*order.Order)) {
	old, o := r.orders[id], &order.Order{ID: id}
	if old != nil {
		*o = *old
	}
	edit(o)
	r.orders[id] = o
	r.Changed(ledger.Change{Old: old, New: o}, r.clock)
}

func (r *rig) submit(spec order.Spec) order.ID {
	id := order.ID(len(r.orders) + 1)
	if spec.ChainID = 1; r.estimates == nil {
		spec.GasLimit = cmp.Or(spec.GasLimit, orderGas)
	}
	r.pass(time.Microsecond)
	r.change(id, func(o *order.Order) {
		o.Spec, o.State, o.DueAt, o.Deadline = &spec, order.Queued, r.clock.Wall, spec.ExpiresAt
		o.AcceptedAt = r.clock.Wall
	})
	return id
}

// flood submits many orders of one tag.
func (r *rig) flood(tag string, count int, spec order.Spec) {
	for i := range count {
		spec.Key = fmt.Sprintf("{%s}%d", tag, i)
		r.submit(spec)
	}
}

// sign plays the lanes until they are given nothing more, and returns what they signed.
func (r *rig) sign() (signed []*order.Order) {
	for {
		r.pass(r.limits.BatchInterval)
		r.Wake(r.clock)
		r.Tick(r.queue, r.clock)
		r.HandOut(r.queue, r.clock)
		r.finishSteps()
		handed := r.handed
		if r.handed = nil; len(handed) == 0 {
			return signed
		}
		for _, work := range handed {
			signed = append(signed, r.play(work)...)
		}
	}
}

// finishSteps steps for as long as a leader would at once.
func (r *rig) finishSteps() {
	for again := true; again; {
		again = min(r.Wake(r.clock), r.HandOut(r.queue, r.clock)) <= r.clock.Monotonic
	}
}

func (r *rig) play(work *wire.Work) (signed []*order.Order) {
	ln, ready := r.queue.lane(work.Lane.Signer), wire.Ready{Batch: work.Batch}
	if r.playing, r.measuring = ln.state, work.CrossCheck; work.CrossCheck && work.Items[0].Measures {
		r.measure(ln, &work.Items[0])
		return nil
	}
	if work.Carriers != nil {
		return r.carry(ln, work)
	}
	var write wire.Journal
	for _, item := range work.Items {
		if r.verdict != nil {
			if verdict := r.verdict(item.Spec); verdict != nil {
				verdict.Order = item.Order
				ready.Verdicts = append(ready.Verdicts, *verdict)
				continue
			}
		}
		write.Txs = append(write.Txs, wire.Signed{Tx: wire.Unsigned{Kind: order.Original, Order: item.Order}})
	}
	for _, kept := range r.InTurn(ln, &write, r.clock).Txs {
		item := kept.Tx
		ln.state.Next++
		r.change(item.Order, func(o *order.Order) {
			o.State, o.Signer, o.Nonce = order.Sent, work.Lane.Signer, ln.state.Next-1
			gas := o.Spec.GasLimit
			if gas == 0 {
				gas = r.estimates(o.Spec)
			}
			tip := max(work.Prices.Tip[o.Spec.Priority], work.Prices.Suggested)
			if work.Prices.Trial == item.Order {
				tip = work.Prices.TrialTip
			}
			o.Attempts = []order.Attempt{{Checked: work.Cursor, Fees: order.Fees{Gas: gas, Tip: tip}}}
		})
		signed = append(signed, r.orders[item.Order])
	}
	r.tell(ln, ready)
	return signed
}

// measure plays a cross-check that reports a pass too.
func (r *rig) measure(ln *Lane, item *wire.Item) {
	finding := wire.Verdict{}
	if verdict := r.verdict(item.Spec); verdict != nil && verdict.Failure.Reason == order.Undecided {
		return
	} else if verdict != nil {
		finding = *verdict
	}
	finding.Order, finding.Revision, finding.Turn = item.Order, item.Spec.Revision, item.Turn
	r.Ready(ln, &wire.Ready{Findings: []wire.Verdict{finding}}, r.clock)
}

// block follows a block that mines everything signed.
func (r *rig) block(load wire.Load) {
	r.pass(r.profile.BlockTime)
	from := r.state.Cursor.Number
	load.Block, load.GasLimit, load.Time = from+1, blockGas, uint64(r.clock.Monotonic.Seconds())
	r.state.Debt, r.state.Cursor.Number = *r.queue.DebtAfter([]wire.Load{load}), load.Block
	r.Followed(r.queue, []wire.Load{load}, from, r.clock)
	for _, ln := range r.queue.lanes {
		if r.mines != nil {
			count := min(*r.mines, uint64(ln.state.Unmined()))
			ln.state.Mined, *r.mines = ln.state.Mined+order.Nonce(count), *r.mines-count
		} else if r.shunned == (common.Address{}) || ln.state.ID.Signer != r.shunned {
			ln.state.Mined = ln.state.Next
		}
		r.tell(ln, wire.Ready{})
	}
}

// exhaust fills blocks until our gas has lifted the base fee past max_fee_lift, which leaves a budget of 25 orders.
func (r *rig) exhaust() {
	for fee := uint64(baseFee); fee < 24*baseFee; fee += fee / 8 {
		r.block(wire.Load{BaseFee: fee, GasUsed: blockGas, OurGas: blockGas})
	}
	r.queue.meter.allowance = [order.Priorities]float64{}
	r.queue.meter.refill(&r.queue.market)
}

func keysOf(orders []*order.Order) (keys []string) {
	for _, o := range orders {
		keys = append(keys, o.Spec.Key)
	}
	return keys
}

func (*rig) Forerunners(*order.Order, uint64) []order.Predecessor { return nil }
