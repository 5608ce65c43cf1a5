package dst

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// mendable answers such a query as a node's eth_simulateV1 would.
func (b *block) mendable(q *chain.Query) uint64 {
	seen := b.market
	var outcomes []chain.Outcome
	for _, call := range q.Sequence() {
		if call.From != (common.Address{}) && b.denies(call.From) {
			outcomes = append(outcomes, chain.Outcome{})
			continue
		}
		result, ok := seen.execute(call.Call, call.Gas, true)
		outcomes = append(outcomes, chain.Outcome{Succeeded: ok, Result: string(new(word(result)).PaddedBytes(common.HashLength))})
	}
	if q.Prelude.MayMend(outcomes) {
		return 1
	}
	return 0
}

// undoneLine has a call of one tag mined in each of some blocks, in turn on each lane. A reorg then drops them, and the price falls.
func (w *world) undoneLine(c *modelChain, count int, amend func(i int, spec *order.Spec)) (specs []*order.Spec) {
	from := c.head.Number
	for i := range count {
		spec := w.newOrder(c, 0)
		spec.Signer = new(keyAddress(i % 3))
		amend(i, spec)
		w.submit(spec)
		w.awaitState(order.Included, spec)
		specs = append(specs, spec)
	}
	c.price -= 10
	c.fork(from, false)
	return specs
}

func (w *world) hasNoop(spec *order.Spec) bool {
	o := w.order(spec)
	return len(o.Tries) > 0 || o.Newest().Kind == order.Noop
}

func TestLapsedCallsDoNotWaitForEarlierOnesThatCannotMendThem(t *testing.T) {
	for name, test := range map[string]struct {
		fault  func(*world)
		within time.Duration
	}{
		"no fault":    {func(*world) {}, 5 * blockTime},
		"new holders": {(*world).restartExecutors, 12 * blockTime},
		"an election": {(*world).replaceLeader, 12 * blockTime},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				specs := w.undoneLine(c, 18, func(i int, spec *order.Spec) {
					if i%2 == 0 {
						spec.Preconditions = []order.Condition{*priceIs(order.Gte, c.price)}
					}
				})
				test.fault(w)
				w.run(test.within)
				for i, spec := range specs {
					require(w.hasNoop(spec) == (i%2 == 0), "call %d has a no-op: %t", i, w.hasNoop(spec))
				}
			}, threeKeys, slowToBeFinal)
		})
	}
}

// Its price, which the opening call cannot mend, fails on one block only. From then on it lacks only the position.
func TestACallStillWaitsForAnEarlierOneThatBearsOnWhatFails(t *testing.T) {
	pacedScenario(t, publicPool, time.Second, func(w *world, c *modelChain) {
		price := c.price
		specs := w.undoneLine(c, 2, func(i int, spec *order.Spec) {
			if i == 1 {
				spec.Preconditions = []order.Condition{*priceIs(order.Gte, price), *condition(readPosition, 0, order.Ne, 0)}
			}
		})
		c.price, c.shunned = price, func(tx *transaction) bool { return tx.from == keyAddress(0) && calls(tx) }
		w.run(15 * time.Second)
		require(!w.hasNoop(specs[1]), "it has not waited")
		c.shunned = nil
		w.confirms(specs...)
	}, threeKeys, slowToBeFinal)
}

func slowToBeFinal(w *world) { w.confirmations = 40 }
