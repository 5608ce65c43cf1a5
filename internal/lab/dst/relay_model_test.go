package dst

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// relayBlocks is for how many block times a relay tries a transaction.
const relayBlocks = 25

// relay has a pool that only miners see. On a chain with a sequencer, it is that one's own address.
type relay struct {
	*node
	state relayState
	// marked are the bytes that it acknowledges, whatever its state, and never passes on.
	marked map[string]bool
	// refusesAfter is how much longer a refusal takes than any other answer.
	refusesAfter time.Duration
}

type relayState string

const (
	relayWorks  relayState = ""
	relayIsDown relayState = "is down"
	relayHangs  relayState = "hangs"
	// relayErrs answers every send with an error in unknown words.
	relayErrs relayState = "errs"
	// relayErrsOnce does so only for new bytes, and marks them, as Flashbots Protect does while its backend is down.
	relayErrsOnce relayState = "errs once"
	// relaySwallows acknowledges everything, and passes nothing on. No sender can tell that from calls that are shunned.
	relaySwallows relayState = "swallows"
	// relayCancelsNothing works, but answers each no-op with an error in unknown words.
	relayCancelsNothing relayState = "cancels nothing"
)

var relayOutages = []relayState{relayIsDown, relayHangs, relayErrs}

func (c *modelChain) addRelays() {
	for range c.w.relayCount {
		r := &relay{marked: map[string]bool{}, node: &node{chain: c, ghosts: map[*transaction]bool{}, pool: c.nodes[0].pool}}
		for key := 0; key < keyRoom && !c.sequencer; key++ {
			r.pool[key] = map[order.Nonce]*transaction{}
		}
		c.relays = append(c.relays, r)
	}
}

// become loses what the relay holds, if it ceases to work.
func (r *relay) become(state relayState) {
	r.state, r.hangs, r.lie = state, state == relayHangs, ""
	if state == relayIsDown {
		r.lie = silence
	}
	for key := 0; key < keyRoom && state != relayWorks && !r.chain.sequencer; key++ {
		clear(r.pool[key])
	}
}

func (c *modelChain) setRelays(state relayState) {
	for _, r := range c.relays {
		r.become(state)
	}
}

func (c *modelChain) lacksRelays() bool {
	return len(c.relays) > 0 && !slices.ContainsFunc(c.relays, func(r *relay) bool { return !slices.Contains(relayOutages, r.state) && r.state != relayErrsOnce })
}

// senders returns the executors whose files let them send the chain's calls.
func (c *modelChain) senders() []*host {
	return slices.DeleteFunc(c.w.executorHosts(), func(h *host) bool { return len(c.relays) > 0 && !h.listsRelays(c) })
}

func (h *host) listsRelays(c *modelChain) bool {
	listed := h.file().Chain(c.ID)
	return listed != nil && len(listed.Relays) > 0
}

// requireNoLeak is the invariant. It sees whatever is sent to a node.
func (c *modelChain) requireNoLeak(id order.LaneID, raws [][]byte) {
	for i := 0; i < len(raws) && len(c.relays) > 0; i++ {
		var tx types.Transaction
		must.Succeed(tx.UnmarshalBinary(raws[i]))
		require(*tx.To() == id.Signer && len(tx.Data()) == 0 && tx.Value().Sign() == 0, "the call at nonce %d of %v is sent to a public pool", tx.Nonce(), id)
	}
}

func (r *relay) take(raws [][]byte) chain.Sent {
	c, sent := r.chain, chain.Sent{Classes: make([]chain.Class, len(raws)), Refused: len(raws) == 0 || r.state == relayErrs}
	r.head = c.head
	for i := 0; i < len(raws) && r.state != relayErrs; i++ {
		sent.Classes[i] = chain.Acknowledged
		if r.state == relaySwallows || r.marked[string(raws[i])] {
			continue
		}
		if r.state == relayErrsOnce {
			r.marked[string(raws[i])], sent.Classes[i], sent.Refused = true, chain.Unanswered, sent.Refused || i == 0
			continue
		}
		if tx := c.decode(raws[i]); tx.noop() && r.state == relayCancelsNothing {
			sent.Classes[i], sent.Refused = chain.Unanswered, sent.Refused || i == 0
		} else if tx.noop() && !c.sequencer {
			c.w.counts["cancellations at a relay"]++
			delete(r.pool[keyOf(tx.from)], tx.nonce)
		} else {
			sent.Classes[i] = r.accept(tx)
			c.w.logf("a relay of chain %d gets %x/%d %.4x: class %d", c.ID, tx.from[0], tx.nonce, tx.hash[:], sent.Classes[i])
		}
	}
	return sent
}

// offering returns the pools from which a block may take a key's next transaction. Relays first drop theirs, if it is old or would revert there.
func (c *modelChain) offering(b *block, key int) []*node {
	pools := slices.Clip(c.nodes)
	for i := 0; i < len(c.relays) && !c.sequencer; i++ {
		maps.DeleteFunc(c.relays[i].pool[key], func(nonce order.Nonce, tx *transaction) bool {
			return nonce < b.nonces[key] || c.w.now-tx.sent > relayBlocks*c.BlockTime || nonce == b.nonces[key] && b.wouldRevert(tx)
		})
		pools = append(pools, c.relays[i].node)
	}
	return pools
}

func (b *block) wouldRevert(tx *transaction) bool {
	trial := *b
	trial.receipts = nil
	trial.include(tx)
	return trial.receipts[0].reverted
}

// The rest stands in for ethrpc/relays.go.

func (r *rpcClient) HasRelays() bool { return r.listsRelays(r.chain) }

func (r *rpcClient) RelayPace() float64 { return r.relays.Pace() }

func (r *rpcClient) HasSpareRelay() bool { return r.relays.HasSpare() }

func (r *rpcClient) watchRelays() {
	r.relays = endpoint.NewRelays()
	var all []*endpoint.Endpoint
	for place := 0; place < len(r.chain.relays) && r.HasRelays(); place++ {
		e, to := &endpoint.Endpoint{Place: place}, r.chain.relays[place]
		all = append(all, e)
		r.every(endpoint.RelayPollPeriod, func() {
			began := r.clock()
			r.call(to.node, endpoint.RelayPollPeriod, 0, func() {}, func(answered bool) { r.relays.Polled(e, resultOf(answered), began, r.clock()) })
		})
	}
	r.relays.Configure(r.chain.Profile, all)
}

func (h *heldLane) Relay(id uint64, raws [][]byte, again bool) {
	signer, nonces, deadline := h.w.lanes[h.index].Signer, endpoint.SpanOf(raws), h.w.now+sendTimeout
	done := func(sent chain.Sent) { h.step(func(now time.Duration) { h.core.Sent(id, sent, now) }) }
	var next func(tried []*endpoint.Endpoint)
	next = func(tried []*endpoint.Endpoint) {
		e, began := h.relays.Set.Route(signer, nonces, again, tried, h.clock()), h.clock()
		if e == nil || h.w.now >= deadline {
			h.after(0, func() { done(chain.Sent{Classes: make([]chain.Class, len(raws))}) })
			return
		}
		to, sent := h.chain.relays[e.Place], chain.Sent{}
		send := h.relays.Begin(e, raws)
		ended := func(answered bool) {
			if !answered {
				sent.Classes = make([]chain.Class, len(raws))
			}
			send.End(sent.Classes, answered)
			if len(raws) > 0 {
				h.relays.Took(e, sent.Classes, began, h.clock())
			}
			h.relays.Set.Sent(signer, e, nonces, resultOf(answered), h.clock())
			if answered {
				sent.By = slices.Repeat([]chain.Witness{h.relays.Set.Witness(e)}, len(raws))
				done(sent)
			} else {
				next(append(tried, e))
			}
		}
		h.call(to.node, deadline-h.w.now, h.w.rates.hungSend, func() { sent = to.take(raws) }, func(answered bool) {
			if answered && sent.Refused && to.refusesAfter > 0 {
				h.after(to.refusesAfter, func() { ended(true) })
			} else {
				ended(answered)
			}
		})
	}
	h.reach(inBroadcast, func() { next(nil) })
}

func (h *heldLane) Withdraw(id uint64, raws [][]byte) {
	h.relays.Withdrawn(h.w.lanes[h.index].Signer)
	left, everywhere := len(h.chain.relays), h.HasRelays()
	done := func() { h.step(func(time.Duration) { h.core.Withdrawn(id, everywhere) }) }
	if !h.HasRelays() {
		h.after(0, done)
		return
	}
	for _, to := range h.chain.relays {
		var sent chain.Sent
		h.call(to.node, sendTimeout, h.w.rates.hungSend, func() { sent = to.take(raws) }, func(answered bool) {
			left, everywhere = left-1, everywhere && answered && !sent.Refused
			if left == 0 {
				done()
			}
		})
	}
}
