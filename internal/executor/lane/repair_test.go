package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// repairWorld keeps the last read and the last request for signatures.
type repairWorld struct {
	World
	read    uint64
	queries []chain.Query
	signed  *wire.Sign
}

func (*repairWorld) Stamp() (wire.Stamp, bool) { return wire.Stamp{}, true }
func (w *repairWorld) Sign(request *wire.Sign, _ bool, _ []string) bool {
	w.signed = request
	return true
}

func (w *repairWorld) Read(id uint64, _ order.BlockRef, queries []chain.Query) {
	w.read, w.queries = id, queries
}

// noopForFirst cancels the first slot, and returns its no-op's fees if a few rounds of repair sign one.
// A read with a recheck in it runs out of time.
func noopForFirst(l *Lane) (order.Fees, bool) {
	world := &repairWorld{}
	l.world, l.current, l.cfg.MaxCheckAge, l.cfg.Policy.MaxGas = world, true, time.Second, 1<<20
	l.head = chain.Head{BaseFee: 1000, GasLimit: 1 << 20}
	l.slots[0].order.Failure = &order.Failure{Reason: order.Cancelled}
	for range 10 {
		l.now += time.Second
		l.stepRepair()
		answers := make([]chain.Answer, len(world.queries))
		if slices.ContainsFunc(world.queries, func(q chain.Query) bool { return q.Kind == chain.Call }) {
			l.now += l.cfg.MaxCheckAge
		} else {
			answers[l.repair.nonce].Status = chain.Answered
		}
		if l.Answered(world.read, answers, l.now); world.signed != nil {
			return world.signed.Txs[0].Fees, true
		}
	}
	return order.Fees{}, false
}

func TestLoweredCeilingsLeaveRoomForANoop(t *testing.T) {
	for _, set := range []order.Ceilings{{Noop: 1}, {Call: 1, Noop: 1}} {
		l, _ := laneWith(1, order.Original)
		l.chain.Ceilings = set
		if fees, signed := noopForFirst(l); !signed || set.Call == 1 && fees.Cap > 10_000 {
			t.Errorf("under %+v: signed is %v, at %+v", set, signed, fees)
		}
	}
}

func TestASlowRecheckDoesNotKeepAnEarlierSlotFromItsNoop(t *testing.T) {
	l, _ := laneWith(2, order.Original)
	l.slots[1].attempt.Fees.Cap = 1
	if _, signed := noopForFirst(l); !signed {
		t.Fatal("no no-op was signed")
	}
}
