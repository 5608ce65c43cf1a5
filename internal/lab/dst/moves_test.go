package dst

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// move sends the exchange's functions through the guard, or past it, in every node's rules at once.
func (w *world) move(guarded bool) {
	var through common.Address
	if guarded {
		through = guard
	}
	w.policy.Guard, w.signerPolicy.Guard = through, through
}

// fedAt returns an order that starts in three seconds, with a precondition that appends.
func (w *world) fedAt(c *modelChain, op order.Op) *order.Spec {
	spec := w.newOrder(c, 0)
	spec.Preconditions = []order.Condition{*priceIs(op, lowPrice)}
	spec.Preconditions[0].Probe.Append = &order.Feed{Source: "prices", ID: "a"}
	spec.MinBlock = c.head.Number + uint64(3*time.Second/c.BlockTime)
	return spec
}

func TestAnOrderKeepsItsMeaningWhenItsContractMoves(t *testing.T) {
	throughGuard(t, "to plain", func(w *world, c *modelChain) {
		stop, checked, trade, other := w.fedStop(c), w.fedAt(c, order.Gt), fed(w.newOrder(c, 0), "prices", "a"), w.newOrder(c, 0)
		trade.MinBlock, other.MinBlock = checked.MinBlock, checked.MinBlock
		w.submit(stop, checked, trade, other)
		w.run(time.Second)
		w.move(false)
		c.price = lowPrice
		w.confirms(other)
		w.run(20 * time.Second)
		for _, spec := range []*order.Spec{stop, checked, trade} {
			require(w.order(spec).State <= order.Queued, "%s is %s without its update call", spec.Key, w.order(spec).State)
			require(w.policy.Order(w.order(spec).Spec) != nil, "no rule says why %s waits", spec.Key)
		}
		c.price = 0
		w.run(time.Second)
		w.move(true)
		w.confirms(checked, trade)
		require(w.order(stop).State == order.Waiting, "the stop is %s", w.order(stop).State)
		c.source.mark = lowMark
		w.confirms(stop)
	})
	throughGuard(t, "to the guard", func(w *world, c *modelChain) {
		w.move(false)
		stop, untrue, disputed, sound := w.fedStop(c), w.fedAt(c, order.Lte), w.fedAt(c, order.Gt), w.atPrice(c, 0)
		sound.MinBlock = untrue.MinBlock
		w.submit(stop, untrue, disputed, sound)
		w.run(time.Second)
		w.move(true)
		c.source.mark = lowMark // Only the guard's reading sees that price.
		w.confirms(sound)
		w.fails(order.PreconditionFailed, untrue)
		w.run(20 * time.Second)
		o := w.order(disputed)
		require(o.State == order.Queued && strings.Contains(o.LastCheck.Failure.Detail, "accepted as a plain order"), "it is %s: %+v", o.State, o.LastCheck)
		require(w.order(stop).State == order.Waiting && len(w.seats(sound)) == 1, "the stop has fired, or the sound order was not carried")
		c.source.mark = ""
		w.confirms(disputed)
		c.price = lowPrice
		w.confirms(stop)
	})
}

// Bug 199.
func TestAGuardedOrderWaitsWhileItsUpdateCallIsDeleted(t *testing.T) {
	throughGuard(t, "from every file", func(w *world, c *modelChain) {
		stop, checked, other := w.fedStop(c), w.fedAt(c, order.Gt), w.newOrder(c, 0)
		other.MinBlock = checked.MinBlock
		w.submit(stop, checked, other)
		w.run(time.Second)
		w.policy.Updates, w.signerPolicy.Updates, c.price = nil, nil, lowPrice
		w.confirms(other)
		w.run(20 * time.Second)
		for _, spec := range []*order.Spec{stop, checked} {
			require(w.order(spec).State <= order.Queued, "%s is %s without its update call", spec.Key, w.order(spec).State)
			require(w.policy.Order(w.order(spec).Spec) != nil, "no rule says why %s waits", spec.Key)
		}
		c.price = 0
		w.run(time.Second)
		w.policy.Updates, w.signerPolicy.Updates = updates, updates
		w.confirms(checked)
		w.run(10 * time.Second)
		require(w.order(stop).State == order.Waiting, "the stop is %s", w.order(stop).State)
		c.source.mark = lowMark
		w.confirms(stop)
	})
}

// Bug 323.
func TestAGasLimitLeavesItsCallAsMuchOffTheGuard(t *testing.T) {
	throughGuard(t, "a stop and a timed order", func(w *world, c *modelChain) {
		stop, timed := w.newOrder(c, 0), w.newOrder(c, 0)
		stop.Trigger, stop.GasLimit = priceIs(order.Lte, lowPrice), workGas
		timed.MinBlock, timed.GasLimit = c.head.Number+uint64(3*time.Second/c.BlockTime), workGas
		w.submit(stop, timed)
		w.run(time.Second)
		w.move(false)
		c.price = lowPrice
		w.confirms(stop, timed)
	})
}

func TestAStopKeepsItsGasIfItIsRevisedOffTheGuard(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		stop, named := w.newOrder(c, 0), w.newOrder(c, 0)
		for _, spec := range []*order.Spec{stop, named} {
			spec.Trigger, spec.GasLimit = priceIs(order.Lte, lowPrice), workGas
			w.submit(spec)
		}
		w.run(time.Second)
		w.move(false)
		for n := range uint64(2) {
			revised := *stop
			revised.Revision, revised.GasLimit = n+1, workGas+n
			w.submit(&revised)
			w.run(time.Second)
			w.submit(&revised)
			w.run(time.Second)
		}
		require(w.order(stop).Spec.Revision == 2, "the revisions are not saved")
		plain := *named
		plain.Revision, plain.GasLimit, plain.Signer = 1, tradeGas, &w.lanes[0].Signer
		w.submit(&plain)
		w.run(time.Second)
		c.price = lowPrice
		w.confirms(stop, named)
		require(w.order(named).Newest().Fees.Gas == tradeGas, "one that names a signer gets %d gas", w.order(named).Newest().Fees.Gas)
	}, guarded)
}
