package dst

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The serve methods stand in for ethrpc.Client's reads, and decide as it does, with package agree. Each runs
// on the chain's side of a call, and gives false, or unknown answers, where the real one would fail or wait.

func (r *rpcClient) clock() time.Time { return time.Unix(0, 0).Add(r.w.now) }

// panel has a record for each node, in their order.
func (r *rpcClient) panel() agree.Panel {
	for len(r.records) < len(r.chain.nodes) {
		r.records = append(r.records, new(agree.Record))
	}
	return r.records
}

// examine does what the client's polls and tests do.
func (r *rpcClient) examine(reached bool) {
	panel, now := r.panel(), r.clock()
	for i, n := range r.chain.nodes {
		if !reached || n.lie == silence {
			panel[i].Forked = false
			panel[i].Missed(agree.Heads, now, now)
			continue
		}
		panel[i].Forked = slices.ContainsFunc(r.chain.nodes, func(other *node) bool {
			return other.lie != silence && !other.head.descendsFrom(n.head) && !n.head.descendsFrom(other.head)
		})
		if panel.Answered(panel[i], now); n.failsCanary() && r.w.chance(0.2) {
			panel[i].Refute("it failed a canary", now)
		} else if !n.failsCanary() {
			panel[i].Passed(now)
		}
	}
}

// consult calls ask for each node that answers and suits, in a random order. Unless the caller waits for
// them, those after the first may be too slow. Of wrong nodes, only samples are taken.
func (r *rpcClient) consult(wait bool, suits func(*node) bool, ask func(n *node, record *agree.Record, leads bool)) {
	panel, led, first := r.panel(), false, r.w.rand.IntN(len(r.chain.nodes))
	for k := range panel {
		i := (first + k) % len(panel)
		if n := r.chain.nodes[i]; n.lie != silence && suits(n) && (wait || !led || !r.w.chance(r.chain.lateness)) {
			leads := !led && !panel[i].Wrong()
			ask(n, panel[i], leads)
			led = led || leads
		}
	}
}

func (r *rpcClient) serveRead(at order.BlockRef, queries []chain.Query) []chain.Answer {
	return r.serveQueries(at, queries, false)
}

func (r *rpcClient) serveConfirm(at order.BlockRef, queries []chain.Query) []chain.Answer {
	return r.serveQueries(at, queries, true)
}

func (r *rpcClient) serveQueries(at order.BlockRef, queries []chain.Query, strict bool) []chain.Answer {
	c, now := r.chain, r.clock()
	b, whole := c.blocks[at.Hash], strict || r.panel().InDispute(now)
	type response struct {
		*node
		agree.Vote[*chain.Answer]
	}
	var responses []response
	r.consult(whole, func(n *node) bool { return n.head.descendsFrom(b) }, func(n *node, record *agree.Record, leads bool) {
		if tested := leads || strict; tested && n.failsCanary() {
			record.Refute("it failed a canary", now)
		} else {
			responses = append(responses, response{n, agree.Vote[*chain.Answer]{By: record, Untested: !tested}})
		}
	})
	// A firing or a passing check may rest on one node that passes its canary, so there a lie that no canary
	// shows needs a second fault to be caught out: that the others are slow. Such lies wait for company.
	company := strict || slices.ContainsFunc(queries, func(q chain.Query) bool { return q.Kind == chain.Balance }) ||
		slices.ContainsFunc(responses, func(o response) bool { return o.lie == "" })
	answers := make([]chain.Answer, len(queries))
	for i := range queries {
		q := &queries[i]
		if c.w.chance(c.w.rates.failedRead) {
			continue
		}
		truth, compared := c.answer(b, q), whole || q.Kind == chain.Nonce || q.Kind == chain.Estimate || q.Decisive || q.Kind == chain.Call && q.From == common.Address{}
		var votes []agree.Vote[*chain.Answer]
		for _, o := range responses {
			if compared || !o.Untested {
				o.Value = o.falsify(q, truth, company && compared)
				votes = append(votes, o.Vote)
			}
		}
		if a, outcome := chain.CountAnswers(r.panel(), q, votes, now); outcome == agree.Agreed || outcome == agree.Tentative && !strict {
			answers[i] = a
		}
	}
	return answers
}

func (r *rpcClient) serveBlocksSoFar(from uint64, count int, signers map[common.Address]bool) (blocks []wire.Block, agreed int, ok bool) {
	blocks, agreed = r.serveBlocks(from, count, signers, false)
	return blocks, agreed, len(blocks) > 0
}

func (r *rpcClient) serveConfirmBlocks(from uint64, count int, signers map[common.Address]bool) ([]wire.Block, bool) {
	blocks, agreed := r.serveBlocks(from, count, signers, true)
	return blocks[:agreed], agreed > 0
}

func (r *rpcClient) serveBlocks(from uint64, count int, signers map[common.Address]bool, strict bool) ([]wire.Block, int) {
	if r.head == nil || from > r.head.Number || r.failsBlocks || r.w.chance(r.w.rates.failedBlocks) {
		return nil, 0
	}
	last := min(from+uint64(count)-1, r.head.Number)
	var lists []agree.Vote[[]wire.Block]
	r.consult(strict || r.panel().InDispute(r.clock()), func(n *node) bool { return n.head.Number >= last || strict && n.head.Number >= from },
		func(n *node, record *agree.Record, _ bool) {
			lists = append(lists, agree.Vote[[]wire.Block]{By: record, Value: n.blocks(from, last, signers)})
		})
	blocks, agreed := chain.CountBlocks(r.panel(), lists, nil, r.clock())
	r.w.counts["tentative blocks"] += len(blocks) - agreed
	return blocks, agreed
}

func anyNode(*node) bool { return true }

func (r *rpcClient) serveFinalized() (order.BlockRef, bool) {
	r.consult(false, anyNode, func(n *node, record *agree.Record, _ bool) {
		final := n.final
		if n.lie == earlyFinality {
			final = n.head
		}
		record.Finalizes(final.BlockRef)
		for _, number := range r.panel().Unmatched(record) {
			record.HasBelowFinal(final.ancestor(number).BlockRef)
		}
	})
	return r.panel().Final()
}

func (r *rpcClient) serveNonces(signers []common.Address) ([]chain.Nonces, bool) {
	var lists []agree.Vote[[]chain.Nonces]
	r.consult(true, anyNode, func(n *node, record *agree.Record, _ bool) {
		var list []chain.Nonces
		for _, signer := range signers {
			list = append(list, chain.Nonces{Lowest: n.falseNonce(n.head.nonces[keyOf(signer)]), Highest: n.reportedPending(keyOf(signer))})
		}
		if lists = append(lists, agree.Vote[[]chain.Nonces]{By: record, Value: list}); n.lie == everyNonce {
			record.Refute("it failed a canary", r.clock())
		}
	})
	extremes := chain.Extremes(lists)
	return extremes, extremes != nil
}

func (r *rpcClient) serveOutsideTxs(at order.BlockRef, hashes []common.Hash) (outsideTxs []wire.OutsideTx, ok bool) {
	var votes []agree.Vote[bool]
	r.consult(true, func(n *node) bool { return n.head.descendsFrom(r.chain.blocks[at.Hash]) }, func(_ *node, record *agree.Record, _ bool) {
		votes = append(votes, agree.Vote[bool]{By: record})
	})
	for _, hash := range hashes {
		tx := r.chain.transactions[hash]
		outsideTxs = append(outsideTxs, wire.OutsideTx{Hash: hash, Nonce: tx.nonce, Call: tx.call})
	}
	_, outcome := agree.Count(r.panel(), agree.Blocks, votes, func(_, _ bool) agree.Relation { return agree.Same }, r.clock())
	return outsideTxs, outcome == agree.Agreed
}
