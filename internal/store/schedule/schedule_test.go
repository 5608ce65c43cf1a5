package schedule

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// specs reads keys, of which one that ends in ! is urgent and one that ends in - is low.
func specs(keys string) (specs []order.Spec) {
	for key := range strings.FieldsSeq(keys) {
		specs = append(specs, order.Spec{Key: key, Priority: map[byte]order.Priority{'!': order.Urgent, '-': order.Low}[key[len(key)-1]]})
	}
	return specs
}

func TestTheOrderOfService(t *testing.T) {
	revise := func(r *rig) {
		r.change(1, func(o *order.Order) { o.Spec = new(*o.Spec) })
	}
	// The first order was saved first, and its trigger fired last.
	fireLast := func(r *rig) {
		r.change(1, func(o *order.Order) { o.State = order.Waiting })
		r.pass(time.Second)
		r.change(1, func(o *order.Order) { o.State, o.DueAt = order.Queued, r.clock.Wall })
	}
	loseBatch := func(r *rig) {
		r.HandOut(r.queue, r.clock)
		r.submit(order.Spec{Key: "late"})
		r.handed = nil
		r.Reset(r.queue.lanes[0], wire.Reconciling, r.clock)
		r.tell(r.queue.lanes[0], wire.Ready{})
	}
	for _, c := range []struct {
		name, submitted string
		then            []func(*rig)
		want            string
	}{
		{"age", "a b c", nil, "a b c"},
		{"priority", "a- b c!", nil, "c! b a-"},
		{"tags take turns", "{f}1 {f}2 {f}3 {g}1 {g}2 h", nil, "{f}1 {g}1 h {f}2 {g}2 {f}3"},
		{"within each priority", "{f}1 {f}2! {f}3! g!", nil, "{f}2! g! {f}3! {f}1"},
		{"a revision keeps its age", "a b", []func(*rig){revise}, "a b"},
		{"an election keeps ages", "a b c", []func(*rig){fireLast, (*rig).elect}, "b c a"},
		{"a lost batch keeps its turns", "{f}1 {f}2 a", []func(*rig){loseBatch}, "{f}1 a late {f}2"},
	} {
		r := newRig(1)
		for _, spec := range specs(c.submitted) {
			r.submit(spec)
		}
		for _, step := range c.then {
			step(r)
		}
		if got := strings.Join(keysOf(r.sign()), " "); got != c.want {
			t.Errorf("%s: got %s, want %s", c.name, got, c.want)
		}
	}
}

func TestHowMuchIsSignedForOneBlock(t *testing.T) {
	for _, c := range []struct {
		name      string
		exhausted bool
		priority  order.Priority
		life      time.Duration
		want      int
	}{
		{"a block, and its lead", false, order.Normal, 0, 213},
		{"low orders lift nothing", false, order.Low, 0, 50},
		{"past the lift, a quarter of the target", true, order.Normal, 0, 25},
		{"urgent orders skip the budget", true, order.Urgent, 0, 425},
		{"so do those that it would make expire", true, order.Normal, 2 * time.Minute, 213},
		{"but not while they have time", true, order.Normal, time.Hour, 25},
	} {
		r := newRig(16)
		if c.exhausted {
			r.exhaust()
		}
		spec := order.Spec{Priority: c.priority}
		if c.life != 0 {
			spec.ExpiresAt = r.clock.Wall.Add(c.life)
		}
		r.flood("f", 1000, spec)
		if got := len(r.sign()); got != c.want {
			t.Errorf("%s: %d were signed, want %d", c.name, got, c.want)
		}
	}
}

func TestASlowBlockHasLittleSignedBeyondIt(t *testing.T) {
	for blockTime, want := range map[time.Duration]int{time.Second: 350, 2 * time.Second: 213} {
		r := newRig(16)
		r.profile.BlockTime = blockTime
		r.flood("f", 1000, order.Spec{})
		if got := len(r.sign()); got != want {
			t.Errorf("with blocks of %s, %d were signed, want %d", blockTime, got, want)
		}
	}
}

func TestASmallBudgetGoesInWholeBatchesToEmptyLanes(t *testing.T) {
	r := newRig(16)
	r.exhaust()
	r.lanes[1].Next++ // It is the next in turn.
	r.flood("f", 1000, order.Spec{})
	r.sign()
	var got []int
	for _, ln := range r.lanes[:5] {
		got = append(got, ln.Unmined())
	}
	if want := []int{0, 1, 16, 9, 0}; !slices.Equal(got, want) {
		t.Errorf("the lanes hold %v, want %v", got, want)
	}
}

func TestTheBudgetOutlastsAnElection(t *testing.T) {
	r := newRig(16)
	r.exhaust()
	r.flood("f", 1000, order.Spec{})
	r.elect()
	if got := len(r.sign()); got != 25 {
		t.Fatalf("%d were signed, want 25", got)
	}
}

func TestFailedChecksGiveTheirGasBack(t *testing.T) {
	r := newRig(16)
	r.exhaust()
	r.flood("bad", 100, order.Spec{Priority: order.Urgent})
	r.flood("good", 100, order.Spec{})
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Priority == order.Urgent {
			return &wire.Verdict{Failure: order.Failure{Reason: order.Unincludable}}
		}
		return nil
	}
	if got := len(r.sign()); got != 25 {
		t.Fatalf("%d were signed, want 25", got)
	}
}

func TestOthersNeedNotWaitBehindAFlood(t *testing.T) {
	for _, exhausted := range []bool{false, true} {
		r := newRig(16)
		if exhausted {
			r.exhaust()
		}
		r.flood("f", 1000, order.Spec{})
		flood := r.sign()
		for _, spec := range specs("stop liquidation!") {
			r.submit(spec)
		}
		later := r.sign()
		slices.SortFunc(later, func(a, b *order.Order) int { return strings.Compare(a.Spec.Key, b.Spec.Key) })
		if got := keysOf(later); !slices.Equal(got, []string{"liquidation!", "stop"}) {
			t.Fatalf("before the next block, %v were signed", got)
		}
		if urgent, usual := later[0], flood[0]; urgent.Nonce != 0 || urgent.Attempts[0].Fees.Tip < 2*usual.Attempts[0].Fees.Tip {
			t.Errorf("the urgent order has nonce %d and fees %+v, beside %+v", urgent.Nonce, urgent.Attempts[0].Fees, usual.Attempts[0].Fees)
		}
	}
}

func TestAnUrgentOrderThatRevertsHoldsUpNoOther(t *testing.T) {
	r := newRig(4)
	r.flood("flood", 1000, order.Spec{})
	r.sign()
	r.verdict = func(spec *order.Spec) *wire.Verdict {
		if spec.Key != "reverts" {
			return nil
		}
		return &wire.Verdict{Block: 1, Failure: order.Failure{Reason: order.SimulationReverted}}
	}
	r.submit(order.Spec{Key: "reverts", Priority: order.Urgent})
	r.sign()
	r.submit(order.Spec{Key: "sound", Priority: order.Urgent})
	if keys := keysOf(r.sign()); len(keys) != 1 || keys[0] != "sound" {
		t.Errorf("it signed %v", keys)
	}
}

func TestAnUrgentOrderThatRevertedIsNotPassedBetweenLanes(t *testing.T) {
	r := newRig(4)
	r.exhaust()
	r.flood("flood", 1000, order.Spec{})
	r.sign()
	// It has reverted on the kept lane. The first lane is clear too, but busy, and the second has room behind the flood.
	busy, mixed, kept := r.queue.lanes[0], r.queue.lanes[1], r.queue.lanes[3]
	busy.state.Mined, busy.batch, mixed.room = busy.state.Next, &batch{}, 1
	id := r.submit(order.Spec{Key: "reverts", Priority: order.Urgent})
	r.tickets[id].reverts = []revert{{from: kept.state.ID.Signer}}
	r.pass(time.Second)
	r.HandOut(r.queue, r.clock)
	if r.tickets[id].batch != nil {
		t.Fatalf("it does not wait for the clear lane: %+v", r.tickets[id])
	}
	busy.batch, busy.room = nil, 1
	r.pass(time.Second)
	if r.HandOut(r.queue, r.clock); busy.batch == nil || r.tickets[id].batch != busy.batch {
		t.Errorf("the clear lane does not get it: %+v", r.tickets[id])
	}
}

func TestALaneIsKeptBeforeAnyBlockIsSeen(t *testing.T) {
	r := newRig(4)
	r.state.Debt = order.Debt{}
	r.elect()
	r.flood("f", 4*laneRoom, order.Spec{})
	r.sign()
	r.submit(specs("liquidation!")[0])
	if later := r.sign(); len(later) != 1 || later[0].Nonce != 0 {
		t.Fatalf("%v were signed, and not first in their lanes", keysOf(later))
	}
}

func TestABlockedLaneUsesNoneOfTheDepth(t *testing.T) {
	for _, health := range []wire.Health{wire.Stuck, wire.FeesTooHigh, wire.Unfunded} {
		r := newRig(16)
		r.flood("f", 1000, order.Spec{})
		r.sign()
		blocked := r.queue.lanes[1]
		r.Ready(blocked, &wire.Ready{Health: health}, r.clock)
		if got, want := len(r.sign()), blocked.state.Unmined(); got != want || got == 0 {
			t.Errorf("beside a lane that is %s, %d more were signed, want %d", health, got, want)
		}
	}
}

func TestALowOrderThatWaitsForTheReservedLaneHoldsUpNoOthers(t *testing.T) {
	r := newRig(4)
	last := r.queue.lanes[3]
	r.Ready(last, &wire.Ready{Health: wire.Healthy}, r.clock) // It has no room.
	r.submit(order.Spec{Key: "named", Priority: order.Low, Signer: &last.state.ID.Signer})
	r.sign()
	r.tell(last, wire.Ready{})
	r.flood("f", 1000, order.Spec{})
	if got := len(r.sign()); got != 3*laneRoom {
		t.Fatalf("%d were signed, want %d", got, 3*laneRoom)
	}
}

func TestAnOrderThatIsSetAsideIsNotCheckedUntilItsCauseEnds(t *testing.T) {
	for _, c := range []struct {
		verdict wire.Verdict
		want    wire.Obstacle
		checks  int
		end     func(*rig)
	}{
		{wire.Verdict{Needs: baseFee / 2}, wire.ForFees, 1, func(r *rig) { r.block(wire.Load{BaseFee: baseFee / 3}) }},
		{wire.Verdict{Failure: order.Failure{Reason: order.Policy}}, wire.ForPolicy, 2, (*rig).PolicyChanged},
	} {
		r, checks := newRig(1), 0
		r.verdict = func(*order.Spec) *wire.Verdict { checks++; return new(c.verdict) }
		id := r.submit(order.Spec{Key: "a"})
		for range 4 {
			r.sign()
			r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2})
		}
		if got := r.Place(id).WaitingFor; checks != c.checks || got != c.want || len(r.ruled) != c.checks || r.ruled[0].Failure.Reason != order.Undecided {
			t.Errorf("%s: after %d checks it waits for %s, with the rulings %+v", c.want, checks, got, r.ruled)
		}
		r.verdict = nil
		if c.end(r); len(r.sign()) != 1 {
			t.Errorf("%s: it is still held", c.want)
		}
	}
}

func TestAFloodLeavesRoomForOthersToBeAccepted(t *testing.T) {
	for _, c := range []struct {
		flood    order.Priority
		key      string
		accepted bool
	}{
		{order.Normal, "{f}more", false},
		{order.Normal, "{other}", true},
		{order.Normal, "untagged", true},
		{order.Normal, "{f}more!", true},
		{order.Normal, "{other}-", false},
		{order.Low, "{f}more", true},
		{order.Urgent, "{f}more!", false},
		{order.Urgent, "{other}!", true},
	} {
		r := newRig(1)
		r.tuning.MaxQueued = 500
		r.flood("f", 2000, order.Spec{Priority: c.flood})
		spec := specs(c.key)[0]
		if spec.ChainID = 1; r.HasRoom(&spec) != c.accepted {
			t.Errorf("beside a %s flood, %s is accepted: %t", c.flood, c.key, !c.accepted)
		}
	}
}

func TestAnOrdersPlace(t *testing.T) {
	r := newRig(16)
	r.flood("f", 1000, order.Spec{})
	other, urgent := r.submit(order.Spec{Key: "other"}), r.submit(order.Spec{Key: "u", Priority: order.Urgent})
	for id, want := range map[order.ID]int{urgent: 0, 1: 1, other: 2, 2: 3, 1000: 1001} {
		if got := r.Place(id); got.Ahead != want || got.WaitingFor != wire.ForRoom {
			t.Errorf("%s stands at %+v, want %d ahead", r.orders[id].Spec.Key, got, want)
		}
	}
	if eta := r.Place(1000).ETA.Round(time.Second); eta != time.Minute {
		t.Errorf("five blocks are said to take %s", eta)
	}
}

func TestAFloodThatNamesItsSignersLeavesAnotherTagHalfItsShare(t *testing.T) {
	r := newRig(4)
	r.exhaust()
	for i, ln := range r.lanes {
		r.flood(fmt.Sprint("named", i), 500, order.Spec{Signer: &ln.ID.Signer})
	}
	r.sign()
	r.flood("other", 500, order.Spec{})
	var all, others int
	for range 4 {
		r.block(wire.Load{BaseFee: r.queue.market.BaseFee, GasUsed: blockGas / 2})
		for _, o := range r.sign() {
			if all++; !o.Spec.Allows(o.Signer) {
				t.Fatalf("%s was given to %s", o.Spec.Key, o.Signer)
			} else if o.Spec.Signer == nil {
				others++
			}
		}
	}
	if share := all / (len(r.lanes) + 1); others < share/2 || others == all {
		t.Errorf("%d of %d orders were the other tag's", others, all)
	}
}

func TestATipLeavesTheCallUnderItsCeiling(t *testing.T) {
	r := newRig(16)
	r.queue.Ceiling = 3 * baseFee
	r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas / 2, Bids: []wire.Bid{{Tip: 10 * baseFee, Gas: blockGas / 2}}})
	r.flood("f", 1000, order.Spec{})
	r.sign()
	if got := r.queue.Prices().Tip; got[order.Normal] != 1.8*baseFee || got[order.Urgent] != 2*baseFee {
		t.Fatalf("the tips are %v", got)
	}
}

func TestTheEndOfABoundIsRationed(t *testing.T) {
	var r Ration
	for _, c := range []struct {
		key         string
		used        float64
		at          time.Duration
		tried, want int
	}{
		{"{f}", 0.5, 0, 500, 500},
		{"{f}", 0.95, 0, 500, 100},
		{"{other}", 0.95, time.Second, 3, 3},
		{"{other}-", 0.95, time.Second, 3, 0},
		{"{f}", 0.95, time.Minute, 500, 100},
		{"{other}!", 1, time.Minute, 3, 0},
	} {
		taken := 0
		for range c.tried {
			if r.Take(&specs(c.key)[0], c.used, c.at) {
				taken++
			}
		}
		if taken != c.want {
			t.Errorf("%+v: %d were taken", c, taken)
		}
	}
}

func TestAnIdleChainsTipForgetsTheLastBlocksBids(t *testing.T) {
	r := newRig(1)
	r.profile.EmptyBlocks = false
	r.block(wire.Load{BaseFee: baseFee, GasUsed: blockGas, Bids: []wire.Bid{{Tip: 30 * baseFee, Gas: blockGas}}})
	if r.Tick(r.queue, r.clock) || r.queue.Prices().Tip[order.Normal] < 30*baseFee {
		t.Fatalf("after a full block the tips are %v", r.queue.Prices().Tip)
	}
	if r.pass(r.profile.MaxHeadAge); !r.Tick(r.queue, r.clock) || r.queue.Prices().Tip[order.Urgent] > baseFee {
		t.Fatalf("long after it they are %v", r.queue.Prices().Tip)
	}
}
