package schedule

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// memberGas is what an order of orderGas uses in a carrier.
const memberGas = orderGas / 3

var (
	guard   = common.Address{0x9a}
	guarded = order.Spec{Call: order.Call{To: common.Address{0x7e}}}
)

func newGuardedRig(lanes int) *rig {
	r := newRig(lanes)
	r.queue.Policy = &policy.Rules{Guard: guard, Allow: []policy.Allow{{To: guarded.Call.To, Guarded: true, Batched: true}}}
	r.guards = map[common.Address]common.Address{}
	for _, ln := range r.queue.lanes {
		r.guards[ln.state.ID.Signer] = guard
		r.tell(ln, wire.Ready{})
	}
	return r
}

// carry plays a lane that signs all of a guarded batch.
func (r *rig) carry(ln *Lane, work *wire.Work) (signed []*order.Order) {
	items := work.Items
	for _, size := range work.Carriers {
		id, manifest := order.ID(len(r.orders)+1), &order.Manifest{Guard: work.Guard}
		for _, item := range items[:size] {
			manifest.Members = append(manifest.Members, order.Member{Order: item.Order, Gas: item.Spec.GasLimit, Uses: memberGas})
		}
		sign := func(o *order.Order) {
			o.State, o.Signer, o.Nonce = order.Sent, work.Lane.Signer, ln.state.Next-1
			o.Attempts = []order.Attempt{{Checked: work.Cursor, Fees: order.Fees{Gas: uint64(size+1) * orderGas}}}
		}
		ln.state.Next++
		r.change(id, func(o *order.Order) {
			o.Manifest, o.Spec = manifest, &order.Spec{ChainID: 1, Priority: items[0].Spec.Priority}
			sign(o)
		})
		for place, member := range manifest.Members {
			r.change(member.Order, func(o *order.Order) {
				o.Seat = &order.Seat{Carrier: id, Place: place, Members: size}
				sign(o)
			})
			signed = append(signed, r.orders[member.Order])
		}
		items = items[size:]
	}
	r.tell(ln, wire.Ready{Batch: work.Batch})
	return signed
}

func carriersOf(orders []*order.Order) map[order.ID][]*order.Order {
	carriers := map[order.ID][]*order.Order{}
	for _, o := range orders {
		carriers[o.Seat.Carrier] = append(carriers[o.Seat.Carrier], o)
	}
	return carriers
}

func TestTheBudgetCountsWhatMembersUseAndTheWindowsCountCarriers(t *testing.T) {
	r := newGuardedRig(4)
	r.profile.MaxInFlight = 100
	r.flood("", 2000, guarded)
	signed := r.sign()
	if count := len(signed); count < blockGas/memberGas*9/10 || count > blockGas/memberGas*5/4 || count < 30*len(carriersOf(signed)) {
		t.Fatalf("%d are signed in %d carriers, for a block that holds %d", count, len(carriersOf(signed)), blockGas/memberGas)
	}
	if drain := r.queue.View().Drain; drain > 4*r.profile.BlockTime {
		t.Errorf("the rest, which fill under three blocks, are said to need %s", drain)
	}
}

func TestOnlyAnOrderThatIsNotUrgentWaitsForCompanyAndForAQuarterOfABlockAtMost(t *testing.T) {
	r := newGuardedRig(4)
	if r.flood("first", 1, guarded); len(r.sign()) != 1 {
		t.Fatal("the first in a long time has waited")
	}
	r.flood("next", 3, guarded)
	r.flood("plain", 1, order.Spec{})
	if keys := keysOf(r.sign()); !slices.Equal(keys, []string{"{plain}0"}) {
		t.Fatalf("just behind a carrier, it signed %v", keys)
	}
	if wait := r.HandOut(r.queue, r.clock) - r.clock.Monotonic; wait > r.profile.BlockTime/4 {
		t.Fatalf("it would look again in %s", wait)
	}
	r.pass(r.profile.BlockTime / 4)
	if signed := r.sign(); len(signed) != 3 || len(carriersOf(signed)) != 1 {
		t.Fatalf("after a quarter of a block it signed %v", keysOf(signed))
	}
	urgent := guarded
	urgent.Priority = order.Urgent
	if r.flood("urgent", 1, urgent); len(r.sign()) != 1 {
		t.Fatal("an urgent order has waited")
	}
}

func TestNoOrderMissesASlowBlockForCompany(t *testing.T) {
	r := newGuardedRig(4)
	r.pass(r.profile.BlockTime - 2*time.Second)
	for _, tag := range []string{"first", "next"} {
		if r.flood(tag, 1, guarded); len(r.sign()) != 1 {
			t.Fatalf("the %s has waited", tag)
		}
	}
}

func TestPlainAndGuardedOrdersShareTheBudgetInTurn(t *testing.T) {
	r := newGuardedRig(4)
	r.flood("plain", 1000, order.Spec{})
	r.flood("guarded", 1000, guarded)
	signed := r.sign()
	members := slices.DeleteFunc(slices.Clone(signed), func(o *order.Order) bool { return !o.IsMember() })
	if len(members) < len(signed)/3 || len(members) > len(signed)*4/5 {
		t.Errorf("%d of %d are guarded", len(members), len(signed))
	}
	if slices.ContainsFunc(signed, func(o *order.Order) bool { return o.IsMember() != (o.Spec.Call.To == guarded.Call.To) }) {
		t.Error("an order has taken the other route")
	}
}

func TestAGuardedOrderWaitsForALaneThatHasVerifiedTheGuard(t *testing.T) {
	r := newGuardedRig(3)
	named := guarded
	named.Signer = &r.lanes[0].ID.Signer
	r.guards = map[common.Address]common.Address{}
	r.block(wire.Load{BaseFee: baseFee})
	r.flood("guarded", 100, guarded)
	r.flood("named", 1, named)
	if signed := r.sign(); len(signed) != 1 || signed[0].IsMember() {
		t.Fatalf("with no keeper it signed %v", keysOf(signed))
	}
	r.guards = map[common.Address]common.Address{r.lanes[1].ID.Signer: guard}
	r.block(wire.Load{BaseFee: baseFee})
	signed := r.sign()
	if len(signed) != 100 || slices.ContainsFunc(signed, func(o *order.Order) bool { return o.Signer != r.lanes[1].ID.Signer }) {
		t.Fatalf("it signed %d, and not all on the lane of the keeper", len(signed))
	}
}

// stop submits a guarded order in a market.
func (r *rig) stop(key string, market int) {
	spec := guarded
	spec.Key, spec.Trigger = key, &order.Condition{Probe: order.Probe{Data: []byte{byte(market)}}}
	r.submit(spec)
}

func TestOrdersThatFellDueTogetherRideWithTheirMarket(t *testing.T) {
	const markets = 20
	r := newGuardedRig(8)
	for i := range 2000 {
		r.stop(strconv.Itoa(i), i%markets)
	}
	carriers, visits := carriersOf(r.sign()), 0
	for _, members := range carriers {
		visits += len(slices.CompactFunc(members, func(a, b *order.Order) bool { return a.Spec.Trigger.Probe.Data[0] == b.Spec.Trigger.Probe.Data[0] }))
	}
	if visits > 2*len(carriers) {
		t.Errorf("%d carriers visit markets %d times", len(carriers), visits)
	}
}

func TestAFloodInOneMarketGetsNoMoreThanItsTagsShare(t *testing.T) {
	r := newGuardedRig(8)
	for i := range 2000 {
		r.stop(fmt.Sprint("{one}", i), 0)
	}
	for i := range 2000 {
		r.stop(fmt.Sprint("{many}", i), 1+i%250)
	}
	keys := keysOf(r.sign())
	ofOne := len(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return order.Tag(key) != "one" }))
	if lead := 2*ofOne - len(keys); max(lead, -lead) > maxBorrowed+1 {
		t.Errorf("it has %d of %d", ofOne, len(keys))
	}
}

func TestNoOrderBringsAlongOneThatFellDueABlockLater(t *testing.T) {
	r := newGuardedRig(8)
	for i := range 2000 {
		r.stop(fmt.Sprint("early", i), i%200)
	}
	r.pass(2 * r.profile.BlockTime)
	r.stop("late", 0)
	if slices.Contains(keysOf(r.sign()), "late") {
		t.Error("it has passed those that were waiting")
	}
}

func TestAWaitForCompanyEndsInTimeBesideAnOrderThatWaitsForItsLane(t *testing.T) {
	r := newGuardedRig(2)
	r.Ready(r.queue.lanes[0], &wire.Ready{Health: wire.Stuck}, r.clock)
	r.flood("named", 1, order.Spec{Signer: &r.lanes[0].ID.Signer})
	r.flood("first", 1, guarded)
	r.sign()
	r.flood("next", 1, guarded)
	if wait := r.HandOut(r.queue, r.clock) - r.clock.Monotonic; len(r.handed) > 0 || wait > r.profile.BlockTime/4 {
		t.Fatalf("it handed out %d batches, and would look again in %s", len(r.handed), wait)
	}
}

func TestALaneThatIsShortOfFundsIsStillOfferedAGuardedOrder(t *testing.T) {
	r := newGuardedRig(1)
	r.Ready(r.queue.lanes[0], &wire.Ready{Health: wire.Unfunded, Room: 1, Guard: guard}, r.clock)
	if r.flood("small", 1, guarded); len(r.sign()) != 1 {
		t.Fatal("it waits")
	}
}

func TestNoOrderPassesAMoreUrgentOneOfTheOtherRoute(t *testing.T) {
	r := newGuardedRig(1)
	urgent := guarded
	urgent.Priority = order.Urgent
	r.flood("plain", 1, order.Spec{Priority: order.Urgent})
	r.flood("guarded", 1, urgent)
	r.flood("flood", laneRoom, order.Spec{})
	if keys := keysOf(r.sign()); keys[1] != "{guarded}0" {
		t.Fatalf("it signed %v", keys)
	}
	r = newGuardedRig(1)
	r.flood("first", 1, guarded)
	r.sign()
	r.flood("normal", 1, guarded)
	r.flood("low", 1, order.Spec{Priority: order.Low})
	if keys := keysOf(r.sign()); keys[0] != "{normal}0" {
		t.Fatalf("while one waited for company, it signed %v", keys)
	}
}

// Bug 664.
func TestAFewLanesFillTheGasWindow(t *testing.T) {
	for _, lanes := range []int{1, 2, 4} {
		r := newGuardedRig(lanes)
		r.queue.market.GasLimit = 0 // No block holds them back.
		r.queue.gasWindow.size, r.queue.gasWindow.timedAt = 3*firstGasWindow, r.clock.Monotonic
		r.flood("stops", 5000, guarded)
		r.HandOut(r.queue, r.clock)
		if w := &r.queue.gasWindow; w.out < 0.9*w.most() || w.out > 1.5*w.most() {
			t.Errorf("%d lanes have taken %.0f of a window of %.0f", lanes, w.out, w.most())
		}
	}
}
