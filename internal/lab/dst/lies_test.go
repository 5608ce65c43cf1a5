package dst

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// lie is how a node is wrong.
type lie string

const (
	// A canary shows these.
	zeros      lie = "zero for every call"
	reverts    lie = "a revert for every call"
	everyNonce lie = "every nonce too high"

	// Only another node shows these.
	wrongPrice      lie = "a wrong price"
	zeroPrice       lie = "a price of zero"
	contractReverts lie = "a revert for the contract's calls"
	successes       lie = "success for calls that revert"
	nextNonce       lie = "the keys' nonces one too high"
	hugeNonce       lie = "the keys' nonces at 2^40"
	earlyFinality   lie = "the head as final"
	losingFork      lie = "a fork of equal height"
	falseHead       lie = "a head that is far too high"
	wrongStatus     lie = "receipts of the wrong status"
	wrongFee        lie = "receipts with the wrong fee"
	noBalance       lie = "no balance for any key"
	lostTransfers   lie = "balances without what the keys have received"
	lostReceipts    lie = "blocks without some receipts"
	silence         lie = "nothing"
)

var (
	plainLies = []lie{zeros, reverts, everyNonce}
	allLies   = append([]lie{wrongPrice, contractReverts, successes, nextNonce, hugeNonce, earlyFinality, losingFork, wrongStatus, lostReceipts, silence}, plainLies...)
)

// turnOfLiars is the least time between one node's lie and another's. Two that are wrong at once are beyond the fault model.
const turnOfLiars = 500 * time.Millisecond

// wrongEndpoint strikes one node at a time. Where one opinion is enough, only a lie that a canary shows is inside the fault model.
func wrongEndpoint(w *world, c *modelChain) {
	lies := allLies
	if len(c.nodes) == 1 || c.MinEndpoints == 1 {
		lies = plainLies
	}
	n, span := c.anyNode(), pick(w, w.outage(), w.outage(), 15*time.Second)
	if c.liar != nil && w.now < c.liesUntil+turnOfLiars+c.liar.lag+c.liar.delay {
		n = c.liar
	}
	if n.lie == "" {
		c.liar, c.liesUntil = n, w.now+span
		n.tell(pick(w, lies...))
		w.after(span, func() { n.tell("") })
	}
}

func slowEndpoints(w *world, c *modelChain) {
	change(w, &c.anyNode().delay, pick(w, 100*time.Millisecond, 250*time.Millisecond, 1200*time.Millisecond), 0)
}

func (n *node) slowBy(delay time.Duration) { n.delay = delay }

// tell starts a lie, or with "" ends it.
func (n *node) tell(l lie) {
	c := n.chain
	if n.lie == l {
		return
	}
	c.w.logf("a node of chain %d gives %q", c.ID, l)
	c.w.counts["lie: "+string(l)]++
	if l == nextNonce || l == hugeNonce || l == lostReceipts {
		c.misled = true
	}
	n.lie = l
	c.publish()
}

// misled reports whether a node has given cause for a halt, which must then lift itself.
func (w *world) misled() bool {
	return slices.ContainsFunc(w.chains, func(c *modelChain) bool { return c.misled })
}

// haltsAreFalse reports whether nothing but a wrong node can have caused a halt.
func (w *world) haltsAreFalse() bool {
	return w.misled() && w.checker.rollbacks == 0 && !slices.ContainsFunc(w.chains, func(c *modelChain) bool { return c.meddled || c.finalReorged() })
}

const failedCanary = "it failed a canary"

func (n *node) failsCanary() bool { return slices.Contains(plainLies, n.lie) }

// ownFork returns the head and final block of a node that makes empty blocks of its own, as many as the chain.
func (n *node) ownFork(height uint64) (head, final *block) {
	for head = n.head; head.Number < height; {
		head = n.chain.seal(n.chain.open(head))
	}
	return head, head.ancestor(head.Number - min(head.Number, n.chain.finality))
}

// renumbered returns a block that follows one, with the same state and far too high a number.
func (c *modelChain) renumbered(head *block) *block {
	const lead = 100_000
	b := c.open(head)
	b.Number, b.market = b.Number+lead, head.market
	return c.seal(b)
}

func (n *node) falseNonce(nonce order.Nonce) order.Nonce {
	switch n.lie {
	case everyNonce, nextNonce:
		return nonce + 1
	case hugeNonce:
		return 1 << 40
	}
	return nonce
}

// fingerprint shows the node's false nonces. One that loses receipts also shows the nonces from before them.
func (n *node) fingerprint(b *block, q *chain.Query) chain.Answer {
	if n.lie == lostReceipts && b.parent != nil {
		b = b.parent
	}
	return fingerprint(b, q, n.falseNonce)
}

// falsify returns the node's answer.
func (n *node) falsify(b *block, q *chain.Query, a chain.Answer) chain.Answer {
	switch runs := q.Kind == chain.Call || q.Kind == chain.Estimate; {
	case a.Status == chain.Unknown:
	case q.Carrier && a.Status == chain.Answered && (n.lie == wrongPrice || n.lie == contractReverts || n.lie == successes):
		a.Data = n.falseRecords(b, q)
	case runs && (n.lie == reverts || n.lie == contractReverts):
		a = chain.Answer{Status: chain.Reverted, Detail: "reverted"}
	case runs && n.lie == successes && a.Status == chain.Reverted && q.From != common.Address{}:
		a = chain.Answer{Status: chain.Answered, Number: uint256.Int{plainGas}}
	case q.Kind == chain.Call && n.lie == zeros, q.Kind == chain.Call && q.From == common.Address{} && n.lie == zeroPrice:
		a = chain.Answer{Status: chain.Answered, Data: make([]byte, common.HashLength)}
	case q.Kind == chain.Call && q.From == common.Address{} && n.lie == wrongPrice:
		price := word(pick[int64](n.chain.w, -100, 100))
		a = chain.Answer{Status: chain.Answered, Data: price.PaddedBytes(common.HashLength)}
	case q.Kind == chain.Balance && n.lie == noBalance:
		a.Number.Clear()
	case q.Kind == chain.Balance && n.lie == lostTransfers:
		a.Number[0] -= min(a.Number[0], b.received[keyOf(q.From)])
	case q.Kind == chain.Nonce:
		a.Number = uint256.Int{uint64(n.falseNonce(order.Nonce(a.Number.Uint64())))}
	}
	return a
}

func (n *node) falseReceipts(receipts []wire.Receipt) []wire.Receipt {
	switch {
	case len(receipts) == 0:
	case n.lie == lostReceipts:
		return receipts[:len(receipts)-1]
	case n.lie == wrongFee:
		receipts[0].Fee[0] *= 1000
	case n.lie == wrongStatus && len(receipts[0].Members) > 0:
		outcome := &receipts[0].Members[0].Record.Outcome
		*outcome = map[bool]contracts.Outcome{true: contracts.Reverted, false: contracts.Succeeded}[*outcome == contracts.Succeeded]
	case n.lie == wrongStatus:
		receipts[0].Reverted = !receipts[0].Reverted
	}
	return receipts
}

// The checker holds each order's end against the chain. No operator comes to resume anything.
func TestOneWrongEndpointChangesNoOrdersFate(t *testing.T) {
	for _, l := range allLies {
		for name, other := range map[string]struct{ delay, lag time.Duration }{
			"the other is prompt": {}, "the other is slow": {delay: 250 * time.Millisecond},
			"the other is behind": {lag: 400 * time.Millisecond}, "the other is far behind": {lag: 1500 * time.Millisecond},
		} {
			t.Run(string(l)+"/"+name, func(t *testing.T) {
				scenario(t, publicPool, func(w *world, c *modelChain) { w.outlastLie(c, l, other.delay, other.lag) })
			})
		}
	}
}

// outlastLie trades while one of two nodes is wrong, and the other may be slow or behind.
func (w *world) outlastLie(c *modelChain, l lie, delay, lag time.Duration) {
	c.addNode()
	c.nodes[0].lag = lag
	c.nodes[0].slowBy(delay)
	w.confirms(w.send(c))
	stop := w.newOrder(c, 1)
	stop.Trigger = priceIs(order.Lt, 1)
	c.price = 5
	w.run(5 * time.Second)
	w.submit(stop)
	c.nodes[1].tell(l)
	specs := w.flow(c, 8, 2*time.Second)
	c.reorg(3, false)
	w.restartExecutors()
	specs = append(specs, w.flow(c, 8, 4*time.Second)...)
	c.nodes[1].tell("")
	w.confirms(specs...)
	require(w.order(stop).State == order.Waiting, "the stop fired on a price that did not move")
}

func TestAProvedLiarOrASilentEndpointDoesNotStopAChainThatHasThree(t *testing.T) {
	for _, l := range append([]lie{silence, earlyFinality}, plainLies...) {
		t.Run(string(l), func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.addNode()
				c.addNode()
				c.nodes[1].tell(l)
				w.confirms(w.flow(c, 8, 2*time.Second)...)
			})
		})
	}
}

func TestAStopIsSentWithinThreeRoundTripsOfTheSlowerEndpoint(t *testing.T) {
	const quick, slow = 20 * time.Millisecond, 250 * time.Millisecond
	for name, tc := range map[string]struct {
		// hangs is the node that stops answering as the price moves, or -1.
		hangs int
		limit time.Duration
	}{
		"both answer":     {-1, 3*slow + 50*time.Millisecond},
		"the quick hangs": {0, 6*slow + quick + 350*time.Millisecond},
		"the slow hangs":  {1, 6*quick + slow + 350*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, publicPool, func(w *world, c *modelChain) {
				c.addNode()
				c.nodes[0].slowBy(quick)
				c.nodes[1].slowBy(slow)
				if tc.hangs >= 0 {
					c.addNode()
					c.nodes[2].slowBy(slow)
				}
				w.confirms(w.send(c))
				stop := w.newOrder(c, 1)
				stop.Trigger, c.price = priceIs(order.Lt, 1), 5
				w.run(3 * time.Second)
				w.submit(stop)
				w.run(3 * time.Second)
				c.price = 0
				sends := w.counts["sends"]
				w.await("the price moves", func() bool { return c.head.market.price == 0 })
				if tc.hangs >= 0 {
					c.nodes[tc.hangs].hangs = true
				}
				moved := w.now
				w.await("the stop is sent", func() bool { return w.counts["sends"] > sends })
				w.logf("TOOK %s", w.now-moved)
				require(w.now-moved <= tc.limit, "it took %s", w.now-moved)
			})
		})
	}
}

// While two endpoints disagree, each read needs both, so one that is lost must be asked again.
func TestALostRequestDoesNotLeaveAWrongEndpointUnopposed(t *testing.T) {
	scenario(t, publicPool, func(w *world, c *modelChain) {
		c.addNode()
		w.confirms(w.send(c))
		c.nodes[1].tell(wrongStatus)
		spec := w.send(c)
		w.rates.hungRead = 0.02
		w.run(2 * time.Minute)
		c.nodes[1].tell("")
		w.confirms(spec)
	})
}

func TestAFalsePendingNonceStopsALaneOnlyUntilItsEndpointIsTested(t *testing.T) {
	for liar := range 2 {
		t.Run(fmt.Sprint(liar), func(t *testing.T) {
			scenario(t, sequencer, func(w *world, c *modelChain) {
				c.addNode()
				c.addNode()
				w.confirms(w.send(c))
				w.ambush(inBroadcast, func(*host) { c.nodes[liar].tell(everyNonce) })
				w.confirms(w.send(c))
				since := w.now
				w.send(c)
				require(w.now-since < 5*time.Second, "the next order waited %s", w.now-since)
			})
		})
	}
}

// lagBehind gives the chain a second node, and has the first import its blocks late.
func (w *world) lagBehind(c *modelChain, lag time.Duration) {
	c.addNode()
	c.nodes[0].lag = lag
	w.confirms(w.send(c))
	w.run(5 * time.Second)
}

func (w *world) movePrice(c *modelChain, price int64) {
	c.price = price
	w.await("the price's move", func() bool { return c.head.market.price == price })
	w.run(blockTime / 5)
}

func TestACheckBesideALaggingEndpointRestsOnTheBlockThatBothHave(t *testing.T) {
	const lag = 6 * blockTime
	variant(t, "the journal names that block", func(w *world, c *modelChain) {
		w.lagBehind(c, lag)
		c.nodes[1].tell(successes)
		w.movePrice(c, -5)
		spec := w.newOrder(c, 0)
		spec.Call = w.call(trade, 0, 0)
		w.submit(spec)
		w.awaitState(order.Sent, spec)
		attempt := w.order(spec).Attempts[0]
		require(c.blocks[attempt.RestsOn().Hash].market.price == 0 && c.blocks[attempt.Checked.Hash].market.price == -5, "the attempt is %+v", attempt)
	})
	variant(t, "it is not before min_block", func(w *world, c *modelChain) {
		w.lagBehind(c, lag)
		c.nodes[1].tell(successes)
		w.movePrice(c, -5)
		spec := w.newOrder(c, 0)
		spec.Call, spec.MinBlock = w.call(trade, 0, 0), c.head.Number
		w.submit(spec)
		w.run(2 * lag)
		c.nodes[1].tell("")
		w.fails(order.SimulationReverted, spec)
	})
	variant(t, "a simulation passes on the same block as its conditions", func(w *world, c *modelChain) {
		w.lagBehind(c, lag)
		w.movePrice(c, 5)
		specs := make([]*order.Spec, 3)
		for i := range specs {
			specs[i] = w.newOrder(c, 0)
			specs[i].Call, specs[i].GasLimit, specs[i].Preconditions = w.call(trade, 0, 5), 100_000, []order.Condition{*priceIs(order.Gte, 0)}
			w.submit(specs[i])
			w.run(blockTime)
		}
		w.confirms(specs...)
	})
}
