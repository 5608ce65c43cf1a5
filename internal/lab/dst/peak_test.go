package dst

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const guardReads = "reads of the guard's code"

func TestALaneKeepsWhatItKnowsOfItsGuardThroughAnElection(t *testing.T) {
	throughGuard(t, "and does not ask again", func(w *world, c *modelChain) {
		w.confirms(w.submitPlain(c, 3)...)
		w.run(2 * time.Second)
		before := w.counts[guardReads]
		w.leader().kill()
		w.confirms(w.submitPlain(c, 3)...)
		require(before > 0 && w.counts[guardReads] == before, "the guard was read %d times, and then %d more", before, w.counts[guardReads]-before)
	})
	throughGuard(t, "and still finds that its key was struck off meanwhile", func(w *world, c *modelChain) {
		w.confirms(w.submitPlain(c, 3)...)
		w.leader().kill()
		c.denied = [keyRoom]bool{true, true, false}
		w.run(time.Second)
		spent := c.head.spent
		w.confirms(w.flow(c, 20, 3*time.Second)...)
		require(c.head.spent[0] == spent[0] && c.head.spent[1] == spent[1], "they have paid for a carrier")
	}, threeKeys)
}

func TestACarrierThatAReorgDropsIsSentAgainWithNoRead(t *testing.T) {
	throughGuard(t, "while reads fail", func(w *world, c *modelChain) {
		specs := w.submitPlain(c, 2)
		w.runsWithin(2*time.Second, c, specs...)
		w.awaitState(order.Included, specs[0])
		w.rates.failedRead = 1
		c.reorg(c.head.Number-w.order(specs[0]).Inclusion.Block.Number+1, false)
		w.runsWithin(time.Second, c, specs...)
		w.rates.failedRead = 0
	}, farFromFinal)
}

// The quotas carry about 60 orders a second.
func TestAStopThatFiresAsAnOutageEndsPassesItsBacklog(t *testing.T) {
	behindProviders(t, 300, func(w *world, c *modelChain) {
		stop := w.newOrder(c, 0)
		stop.Trigger = priceIs(order.Gt, c.price)
		w.submit(stop)
		w.awaitState(order.Waiting, stop)
		for _, n := range c.nodes {
			n.quota.perSecond = 0
		}
		backlog := make([]*order.Spec, 1000)
		for i := range backlog {
			backlog[i] = w.newOrder(c, 0)
			backlog[i].Key = fmt.Sprint("own-tag-", i)
		}
		w.submit(backlog...)
		w.run(time.Minute)
		for _, n := range c.nodes {
			n.quota.perSecond = 300
		}
		c.price++
		w.awaitAttempts(stop, 1)
		require(w.signed(backlog) < len(backlog)/4, "%d orders of the backlog were signed first", w.signed(backlog))
		w.confirms(slices.Concat(backlog, []*order.Spec{stop})...)
	})
}
