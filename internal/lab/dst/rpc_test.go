package dst

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// gappedKept is how far past a gap a pool keeps transactions.
const gappedKept = 8

// node is one RPC endpoint, with its own view of the chain and its own pool.
type node struct {
	chain       *modelChain
	head, final *block
	// lag is how late it imports blocks, the last of them at importAt.
	lag, importAt time.Duration
	// importTime is how long each import takes while it is behind.
	importTime time.Duration
	// catchUps counts the times that it dropped the imports that it had yet to make.
	catchUps int
	// delay is added to each round trip. Its last head reaches a client at pushedAt.
	delay, pushedAt time.Duration
	// receiptsTake is how much longer it needs for blocks.
	receiptsTake time.Duration
	// hangs means that it answers nothing, and refuses nothing either.
	hangs bool
	pool  [keyRoom]map[order.Nonce]*transaction
	// astray, unless nil, is the head of a node on a lost fork, to which a load balancer sends some reads of blocks.
	astray *block
	// ghosts were dropped, and are "already known" for ever.
	ghosts map[*transaction]bool
	lie    lie
	// swallows acknowledges every transaction and keeps none. stuckFinal never moves its final block, and frozen imports no block.
	swallows, stuckFinal, frozen bool
	// quota is nil unless it is a provider that limits calls.
	quota *providerQuota
}

func (c *modelChain) addNode() {
	n := &node{chain: c, head: c.head, final: c.final, ghosts: map[*transaction]bool{}}
	for key := range n.pool {
		if n.pool[key] = map[order.Nonce]*transaction{}; c.sequencer && len(c.nodes) > 0 {
			n.pool[key] = c.nodes[0].pool[key]
		}
	}
	c.nodes = append(c.nodes, n)
	for _, r := range c.clients {
		r.configure()
	}
}

func (n *node) has(block order.BlockRef) bool { return n.head.descendsFrom(n.chain.blocks[block.Hash]) }

func (c *modelChain) anyNode() *node { return pick(c.w, c.nodes...) }

func (c *modelChain) publish() {
	w, head, final := c.w, c.head, c.final
	for _, n := range c.nodes {
		n.importAt = max(n.importAt+n.importTime, w.now+n.lag)
		catchUps := n.catchUps
		w.after(n.importAt-w.now, func() {
			if n.catchUps == catchUps {
				n.importBlock(head, final)
			}
		})
	}
}

// catchUp ends what is left of a lag.
func (n *node) catchUp() {
	if c := n.chain; n.importAt > c.w.now {
		n.importAt = c.w.now
		n.catchUps++
		n.importBlock(c.head, c.final)
	}
}

func (n *node) importBlock(head, final *block) {
	if n.frozen {
		return
	}
	if n.lie == losingFork {
		head, final = n.ownFork(head.Number)
	}
	if n.lie == falseHead {
		head = n.chain.renumbered(head)
	}
	if !n.stuckFinal {
		n.final = final
	}
	if n.head == head {
		return
	}
	n.head = head
	for key, pool := range n.pool {
		maps.DeleteFunc(pool, func(nonce order.Nonce, _ *transaction) bool { return nonce < head.nonces[key] })
	}
	n.chain.clients = slices.DeleteFunc(n.chain.clients, func(r *rpcClient) bool { return r.dead })
	for _, r := range n.chain.clients {
		r.push(n, slices.Index(n.chain.nodes, n))
	}
}

// pending is the first nonce that is neither mined nor pooled.
func (n *node) pending(key int) order.Nonce {
	nonce := n.head.nonces[key]
	if n.chain.sequencer {
		nonce = n.chain.head.nonces[key]
	}
	for n.pool[key][nonce] != nil {
		nonce++
	}
	return nonce
}

func (n *node) reportedPending(key int) order.Nonce {
	if n.lie == stalePool {
		return n.pending(key) + 1
	}
	if n.chain.PendingNonce {
		return n.falseNonce(n.pending(key))
	}
	return n.falseNonce(n.head.nonces[key])
}

func (n *node) send(signer common.Address, raws [][]byte) chain.Sent {
	sent := chain.Sent{HasPending: true}
	for _, raw := range raws {
		if n.swallows {
			sent.Classes = append(sent.Classes, chain.Acknowledged)
			continue
		}
		tx := n.chain.decode(raw)
		class := n.accept(tx)
		n.chain.w.logf("chain %d gets %x/%d %.4x: class %d", n.chain.ID, tx.from[0], tx.nonce, tx.hash[:], class)
		if sent.Classes = append(sent.Classes, class); class == chain.Acknowledged && n.chain.w.gossip {
			other := n.chain.anyNode()
			n.chain.w.after(n.chain.w.upTo(n.chain.BlockTime), func() { other.accept(tx) })
		}
	}
	sent.Pending = n.reportedPending(keyOf(signer))
	return sent
}

// decode reads a transaction with go-ethereum, and holds it against the digest that was signed.
func (c *modelChain) decode(raw []byte) *transaction {
	var decoded types.Transaction
	must.Succeed(decoded.UnmarshalBinary(raw))
	_, r, _ := decoded.RawSignatureValues()
	signed := c.w.signatureAt(r.Bytes())
	if signed.tx == nil || signed.tx.hash != decoded.Hash() {
		digest := types.NewLondonSigner(decoded.ChainId()).Hash(&decoded)
		require(digest == signed.digest && decoded.ChainId().Uint64() == c.ID, "chain %d got bytes that were not signed for it", c.ID)
		signed.tx = &transaction{
			hash: decoded.Hash(), from: signed.signer, nonce: order.Nonce(decoded.Nonce()),
			call: order.Call{To: *decoded.To(), Value: *uint256.MustFromBig(decoded.Value()), Data: decoded.Data()},
			fees: order.Fees{Gas: decoded.Gas(), Tip: decoded.GasTipCap().Uint64(), Cap: decoded.GasFeeCap().Uint64()},
			list: decoded.AccessList(),
		}
		c.see(signed.tx)
		c.w.ownerOf(signed.signer).checker.broadcast(c, signed)
	}
	c.w.counts["sends"]++
	signed.tx.sent = c.w.now
	return signed.tx
}

func (n *node) accept(tx *transaction) chain.Class {
	c, key := n.chain, keyOf(tx.from)
	held, pending := n.pool[key][tx.nonce], n.pending(key)
	switch {
	case tx.nonce < n.head.nonces[key], c.sequencer && tx.nonce < pending:
		return chain.NonceLow
	case tx.fees.Gas > n.head.GasLimit, tx.fees.Gas < tx.leastGas():
		return chain.BadGas
	case tx.cost() > n.head.balance(key):
		return chain.NoFunds
	case c.refuses != nil && c.refuses(tx):
		return chain.Unanswered
	case c.sequencer && tx.nonce > pending:
		return chain.NonceGap
	case c.sequencer && tx.fees.Cap < c.feeAfter(c.head):
		return chain.Cheap
	case held != nil && held != tx && (tx.fees.Tip*10 < held.fees.Tip*11 || tx.fees.Cap*10 < held.fees.Cap*11):
		return chain.SlotHeld
	case n.ghosts[tx], tx.nonce > pending+gappedKept, c.delegated[key] && tx.nonce > n.head.nonces[key],
		c.perSender != 0 && !c.sequencer && tx.nonce >= n.head.nonces[key]+c.perSender:
		return chain.Acknowledged // And dropped.
	case c.w.chance(c.w.rates.droppedSend):
		n.ghosts[tx] = held != tx && c.w.chance(c.w.rates.ghost)
		return chain.Acknowledged
	}
	n.pool[key][tx.nonce] = tx
	return chain.Acknowledged
}

func (c *modelChain) answer(b *block, q *chain.Query) chain.Answer {
	number := uint64(plainGas)
	switch q.Kind {
	case chain.Nonce:
		number = uint64(b.nonces[keyOf(q.From)])
	case chain.Balance:
		if c.w.chance(c.w.rates.failedBalance) {
			return chain.Answer{}
		}
		number = b.balance(keyOf(q.From))
	case chain.Fingerprint:
		return fingerprint(b, q, func(nonce order.Nonce) order.Nonce { return nonce })
	case chain.Codeless: // Every address that the model's orders call is a contract.
		if q.Call.To == guard {
			c.w.counts[guardReads]++
			return chain.Answer{Status: chain.Answered, Data: guardCodeHash}
		}
		number = 0
	case chain.Tip:
		number = c.suggestedTip
	case chain.Call, chain.Estimate:
		if q.Call.To == guard {
			return b.askGuard(q)
		}
		seen := b.market
		for _, supply := range q.Supplies {
			seen.takes(supply.Update.Call.Extended(supply.Data), false)
		}
		result, ok := seen.execute(q.Call, q.Gas, false)
		if !ok {
			return chain.Answer{Status: chain.Reverted, Detail: "reverted"}
		}
		if value := word(result); q.Kind == chain.Call {
			return chain.Answer{Status: chain.Answered, Data: value.PaddedBytes(common.HashLength)}
		}
		if q.Call.To == exchange {
			number = tradeGas
		}
	}
	return chain.Answer{Status: chain.Answered, Number: uint256.Int{number}}
}

func fingerprint(b *block, q *chain.Query, shown func(order.Nonce) order.Nonce) chain.Answer {
	var f wire.Fingerprint
	for _, account := range q.Accounts {
		chain.AddAccount(&f, account, shown(b.nonces[keyOf(account)]), uint256.NewInt(b.balance(keyOf(account))))
	}
	return chain.Answer{Status: chain.Answered, Data: append(f.Balances.PaddedBytes(common.HashLength), f.Nonces.PaddedBytes(common.HashLength)...)}
}

// blocks returns those that the node has from one number to another.
func (n *node) blocks(from, last uint64, signers map[common.Address]bool, others map[common.Address]int) (blocks []wire.Block) {
	head := n.head
	if n.astray != nil && n.chain.w.chance(0.7) {
		head = n.astray
	}
	for b := head.ancestor(last); b != nil && b.Number >= from; b = b.parent {
		out := wire.Block{Ref: b.BlockRef, Parent: b.Parent, Load: b.load(signers, others)}
		for _, r := range b.receipts {
			if signers[r.from] {
				out.Receipts = append(out.Receipts, wire.Receipt{Signer: r.from, Hash: r.hash, Reverted: r.reverted, GasUsed: r.gas, Fee: uint256.Int{r.fee}, Members: r.members(), Updates: r.updatesMade()})
			}
		}
		out.Receipts = n.falseReceipts(out.Receipts)
		blocks = append(blocks, out)
	}
	slices.Reverse(blocks)
	return blocks
}

// load is what a follower of the keys measures in the block.
func (b *block) load(signers map[common.Address]bool, others map[common.Address]int) *wire.Load {
	var payments []chain.Payment
	for _, r := range b.receipts {
		payments = append(payments, chain.Payment{From: r.from, Gas: r.gas, Price: b.BaseFee + b.tip(r.transaction)})
	}
	for _, outside := range b.bids {
		payments = append(payments, chain.Payment{Gas: outside.gas, Price: b.BaseFee + outside.tip})
	}
	return chain.LoadOf(b.Head, payments, signers, others)
}
