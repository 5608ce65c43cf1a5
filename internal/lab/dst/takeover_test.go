package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// takeover follows "Taking over from another keeper" in docs/operations.md. Each of three positions has an entry, and after it an oco
// set of a stop and a take-profit. The other keeper trades nothing of the first, the second's entry, and the third's entry and stop.
type takeover struct {
	*world
	chain *modelChain
	// orders has each position's, and traded those that the other keeper has traded.
	orders [3][]*order.Spec
	traded []*order.Spec
	// named are the orders of step 5, and renewed those of step 6.
	named, renewed []*order.Spec
}

// rehearse takes steps 1 to 4. Kestrel never sees the move that fires the third position's stop.
func (k *takeover) rehearse() {
	k.suspend(order.Suspension{Name: "cutover", ChainID: k.chain.ID})
	for i := range k.orders {
		entry := k.newOrder(k.chain, byte(i))
		k.orders[i] = []*order.Spec{entry, k.exit(i, priceIs(order.Lte, -5), entry.Key), k.exit(i, priceIs(order.Gte, 5), entry.Key)}
		k.submit(k.orders[i]...)
	}
	k.await("the entries' passes", func() bool { return k.stopped().Passed == len(k.orders) })
	k.traded = []*order.Spec{k.orders[1][0], k.orders[2][0], k.orders[2][1]}
	k.named = append(slices.Clone(k.traded), k.orders[2][2])
}

func (k *takeover) exit(position int, trigger *order.Condition, after string) *order.Spec {
	spec := k.newOrder(k.chain, byte(position))
	spec.Trigger, spec.After, spec.OCO = trigger, after, "exits"
	return spec
}

// cancelTraded takes step 5. No client knows of these cancellations, so none replays them after a restore.
func (k *takeover) cancelTraded() {
	for _, spec := range k.named {
		k.cancel(spec.Key)
	}
	k.await("the cancellations", func() bool { return k.clients.unanswered == 0 })
	for _, spec := range k.named {
		k.checker.record(spec.Key).cancelling = false
	}
}

// renew takes step 6, and leaves out the given orders.
func (k *takeover) renew(leftOut []*order.Spec) {
	for i, orders := range k.orders {
		for _, spec := range orders[1:3] {
			if slices.Contains(k.traded, orders[0]) && !slices.Contains(leftOut, spec) {
				k.awaitState(order.Failed, spec)
				renewed := k.exit(i, spec.Trigger, "")
				k.orders[i], k.renewed = append(k.orders[i], renewed), append(k.renewed, renewed)
			}
		}
	}
	k.submit(k.renewed...)
}

// release takes step 7.
func (k *takeover) release() {
	k.await("the replies", func() bool { return k.clients.unanswered == 0 })
	k.liftAll(false)
	k.await("the lift", func() bool { return len(k.checker.suspensions) == 0 })
	k.confirms(k.orders[0][0])
}

// requireOneTradeEach fires the stops, and counts both keepers' trades.
func (k *takeover) requireOneTradeEach() {
	k.chain.price = -5
	k.await("every order's end", func() bool { return k.checker.open == 0 })
	for i, orders := range k.orders {
		trades := func(specs []*order.Spec) (n int) {
			for _, spec := range specs {
				if slices.Contains(k.traded, spec) {
					n++
				}
				if k.order(spec).State == order.Confirmed {
					n++
				}
			}
			return n
		}
		entries, exits := trades(orders[:1]), trades(orders[1:])
		require(entries == 1 && exits == 1, "position %d has %d entries and %d exits", i, entries, exits)
	}
}

// takeOver follows the guide, but for the slip if there is one. A restore goes back to the rehearsal, after the lift.
func takeOver(w *world, c *modelChain, restores bool, slip string) {
	k := &takeover{world: w, chain: c}
	k.rehearse()
	backup := w.mark()
	k.cancelTraded()
	if slip == "renews all" {
		k.renew(nil)
	} else {
		k.renew(k.named)
	}
	k.release()
	if restores {
		w.goBack(backup, true)
		w.awaitResumed()
		w.suspend(order.Suspension{Name: "cutover", ChainID: c.ID})
		if slip != "only lifts again" {
			k.cancelTraded()
			w.submit(k.renewed...)
		}
		k.release()
	}
	k.requireOneTradeEach()
}

// Bugs 720 and 721.
func TestTheGuideToATakeoverTradesEachPositionOnce(t *testing.T) {
	t.Parallel()
	for route, option := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
		for name, restores := range map[string]bool{"no restore": false, "a restore": true} {
			t.Run(route+"/"+name, func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) { takeOver(w, c, restores, "") }, option, smallWindow)
			})
		}
	}
}

func TestTheEarlierGuideToATakeoverTradedTwice(t *testing.T) {
	for slip, want := range map[string]string{"renews all": "position 2 has 1 entries and 2 exits", "only lifts again": "position 1 has 2 entries"} {
		w := tracedWorld(*firstSeed)
		failure := w.play(func() {
			smallWindow(w)
			w.addChain(publicPool, blockTime, 1, true)
			w.found()
			w.run(time.Second)
			takeOver(w, w.chains[0], true, slip)
		})
		if !strings.Contains(failure, want) {
			t.Errorf("%s: got %q", slip, failure)
		}
	}
}
