package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) AskServed(id uint64) {
	r.replies = append(r.replies, func() { r.Served(id, chain.Served{Block: r.head.Number}, true, r.clock) })
}

// behindRig is a world whose endpoints have a newer block than the lane knows of, whenever they are asked.
type behindRig struct {
	*rig
	mute bool
	// asked holds the blocks that they have served.
	asked []uint64
}

func fallBehind(r *rig) *behindRig {
	b := &behindRig{rig: r}
	r.world = b
	return b
}

func (r *behindRig) AskServed(id uint64) {
	r.replies = append(r.replies, func() {
		r.head.Number++
		r.asked = append(r.asked, r.head.Number)
		r.Served(id, chain.Served{Block: r.head.Number}, !r.mute, r.clock)
	})
}

func TestNoCallIsSignedOnABlockThatTheEndpointsHaveLeft(t *testing.T) {
	r := fallBehind(newRig(ethereumID))
	if r.offer(1); len(r.orders) > 0 || r.ready.Verdicts[0].Served != r.head.Number {
		t.Fatalf("it signed %d, and says %+v", len(r.orders), r.ready)
	}
	served := r.ready.Verdicts[0].Served
	r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{{Order: 1, Spec: &order.Spec{ChainID: ethereumID, GasLimit: callGas}, Served: served}}}, r.clock)
	if r.run(10 * tick); len(r.orders) != 1 || r.orders[0].Attempts[0].Checked.Number != served {
		t.Fatalf("its second check, which the chain has outrun too, signed %d", len(r.orders))
	}
}

// rationedRig is a world whose quota has the credit for one check.
type rationedRig struct {
	*behindRig
	checks int
}

func (r *rationedRig) CheckRoom() int                  { return max(1-r.checks, 0) }
func (r *rationedRig) ReserveChecks(uint64, int, bool) { r.checks++ }

func TestASecondCheckWaitsForNoQuotaAndAThirdDoes(t *testing.T) {
	r := &rationedRig{behindRig: fallBehind(newRig(ethereumID))}
	r.world = r
	if r.offer(1); r.checks != 1 || r.ready.Verdicts[0].Served == 0 || r.ready.Room != 1 {
		t.Fatalf("after %d checks it says %+v", r.checks, r.ready)
	}
	if r.offer(1); r.checks != 2 || r.ready.Verdicts[0].Served == 0 || r.ready.Room != 0 {
		t.Fatalf("after %d checks it says %+v", r.checks, r.ready)
	}
}

func TestNoCallIsSignedUntilTheEndpointsHaveGivenTheirHeads(t *testing.T) {
	r := fallBehind(newRig(ethereumID))
	r.mute = true
	if r.offer(1); len(r.orders) > 0 || r.ready.Verdicts[0].Failure.Detail == "" {
		t.Fatalf("it signed %d, and says %+v", len(r.orders), r.ready)
	}
}

func TestNoFeeBumpIsSignedOnABlockThatTheEndpointsHaveLeft(t *testing.T) {
	inner := newRig(ethereumID)
	inner.offer(1)
	r := fallBehind(inner)
	for end := r.clock + time.Minute; len(r.orders[0].Attempts) == 1 && r.clock < end; {
		r.run(tick)
	}
	if bump := r.orders[0].Newest(); bump.Kind != order.FeeBump || len(r.asked) < 2 || bump.Checked.Number < r.asked[len(r.asked)-2] {
		t.Fatalf("the endpoints served %v, and it signed %+v", r.asked, bump)
	}
}

// staleRig is a world in which one endpoint has a newer block when it is first asked, and the other's head stands still.
type staleRig struct {
	*rig
	stale uint64
}

func (r *staleRig) AskServed(id uint64) {
	r.replies = append(r.replies, func() {
		r.head.Number = r.stale + 1
		r.Served(id, chain.Served{Block: r.stale, Shown: r.head.Number}, true, r.clock)
	})
}

func TestACallIsCheckedOnABlockThatOnlyOneEndpointHas(t *testing.T) {
	inner := newRig(ethereumID)
	r := &staleRig{inner, inner.head.Number}
	inner.world = r
	if r.offer(1); len(r.orders) > 0 {
		t.Fatalf("it is signed on block %d", r.orders[0].Attempts[0].Checked.Number)
	}
	told := r.ready.Verdicts[0]
	repeat := wire.Item{Order: 1, Spec: &order.Spec{ChainID: ethereumID, GasLimit: callGas}, Served: told.Served, Shown: told.Shown}
	other := newRig(ethereumID)
	other.Work(&wire.Work{Batch: other.ready.Batch + 1, Items: []wire.Item{repeat}}, other.clock)
	if other.run(10 * tick); len(other.orders) > 0 {
		t.Fatal("an executor that has not seen the newer block signs it")
	}
	r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{repeat}}, r.clock)
	if r.run(10 * tick); len(r.orders) != 1 || r.orders[0].Attempts[0].Checked.Number != r.stale+1 {
		t.Fatalf("its second check signed %d", len(r.orders))
	}
}
