package dst

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxKeys is the most keys of the usual stories, and keyRoom the most of any.
	maxKeys, keyRoom = 4, 16

	gwei           = params.GWei
	usualBaseFee   = gwei / 10
	usualTip       = gwei / 100
	usualGasLimit  = 30_000_000
	usualFunds     = 10 * params.Ether
	finalityBlocks = 4
	slowBlockTime  = 12 * time.Second
)

// flavour is a kind of chain.
type flavour struct {
	name string
	// A sequencer has no pool: it takes only the next nonce, and replaces nothing.
	sequencer, emptyBlocks, pendingNonce bool
}

var (
	publicPool  = flavour{name: "public pool", emptyBlocks: true, pendingNonce: true}
	privatePool = flavour{name: "private pool", emptyBlocks: true}
	idlePool    = flavour{name: "pool without empty blocks", pendingNonce: true}
	sequencer   = flavour{name: "sequencer", sequencer: true, emptyBlocks: true, pendingNonce: true}
	idleRollup  = flavour{name: "sequencer without empty blocks", sequencer: true}
	flavours    = []flavour{publicPool, privatePool, idlePool, sequencer, idleRollup}
)

// Key i has the address whose first byte is i+1.
func keyAddress(i int) common.Address  { return common.Address{byte(i + 1)} }
func keyOf(address common.Address) int { return int(address[0]) - 1 }

// conditions are what the world outside Kestrel decides. Each block takes them as they then are.
type conditions struct {
	price             int64
	baseFee, gasLimit uint64
	funds             [keyRoom]uint64
	// withdrawn is taken from what a key has received.
	withdrawn [keyRoom]uint64
	// denied keys have no rights on the exchange.
	denied [keyRoom]bool
	// tradesOnce means that the exchange ignores all but the first trade of a transaction.
	tradesOnce bool
	// gasInHand is what a guarded trade with dearMark must have.
	gasInHand uint64
}

type transaction struct {
	hash  common.Hash
	from  common.Address
	nonce order.Nonce
	call  order.Call
	// fees has the transaction's whole limit as its Gas.
	fees order.Fees
	list types.AccessList
	// outside means that Kestrel did not sign it.
	outside bool
	// arrived is when a node first had it, and sent when one last did.
	arrived, sent time.Duration
}

func (tx *transaction) noop() bool { return tx.call.Equal(order.Call{To: tx.from}) }
func (tx *transaction) cost() uint64 {
	return tx.fees.Gas*tx.fees.Cap + tx.call.Value.Uint64()
}

// leastGas is the lowest limit with which it is valid. Only a carrier has enough data to count.
func (tx *transaction) leastGas() uint64 {
	if tx.call.To != guard {
		return plainGas + listGas(tx.list)
	}
	forData, floor := dataGas(tx.call.Data)
	return max(plainGas+listGas(tx.list)+forData, floor)
}

type receipt struct {
	*transaction
	block    *block
	reverted bool
	gas, fee uint64
	// served has what became of each member of a carrier that did not revert.
	served []served
}

type block struct {
	chain.Head
	parent     *block
	minedAt    time.Duration
	lostAt     time.Duration
	conditions conditions
	market     market
	tickets    tickets
	nonces     [keyRoom]order.Nonce
	spent      [keyRoom]uint64
	// received is what each key has been sent by another.
	received [keyRoom]uint64
	receipts []*receipt
	// bids are the crowd's transactions, in their order, and lift is how many times the lowest base fee the block costs.
	bids []bid
	lift float64
}

func (b *block) balance(key int) uint64 {
	funds := b.conditions.funds[key] + b.received[key]
	return funds - min(b.spent[key]+b.conditions.withdrawn[key], funds)
}

func (b *block) ancestor(number uint64) *block {
	for b.Number > number {
		b = b.parent
	}
	return b
}

func (b *block) descendsFrom(a *block) bool { return b.ancestor(a.Number) == a }

// consumer returns the block that used an order's nonce, which b or an ancestor has done.
func (b *block) consumer(o *order.Order) *block {
	for consumed(b.parent, o) {
		b = b.parent
	}
	return b
}

// receipt returns what used a nonce in b or its ancestors, or nil if no transaction did.
func (b *block) receipt(from common.Address, nonce order.Nonce) *receipt {
	for ; b != nil && b.nonces[keyOf(from)] > nonce; b = b.parent {
		if i := slices.IndexFunc(b.receipts, func(r *receipt) bool { return r.from == from && r.nonce == nonce }); i >= 0 {
			return b.receipts[i]
		}
	}
	return nil
}

func (b *block) affords(tx *transaction) bool {
	return tx.fees.Cap >= b.BaseFee && tx.fees.Gas <= b.GasLimit && tx.fees.Gas >= tx.leastGas() && tx.cost() <= b.balance(keyOf(tx.from))
}

func (b *block) tip(tx *transaction) uint64 { return min(tx.fees.Tip, tx.fees.Cap-b.BaseFee) }

func (b *block) include(tx *transaction) {
	r, key := &receipt{transaction: tx, block: b, gas: plainGas}, keyOf(tx.from)
	listed := listGas(tx.list)
	if tx.call.To == guard {
		run, used := b.carry(tx.from, tx.call, tx.fees.Gas-listed, true)
		r.reverted, r.gas, r.served = run.reverted, used, run.served
		b.spent[key] += b.keep(run, tx.call.Value.Uint64())
	} else if b.conditions.denied[key] && tx.call.To == exchange {
		r.reverted = true
	} else if _, ok := b.market.execute(tx.call, tx.fees.Gas-listed, true); !ok {
		r.reverted, r.gas = true, tx.fees.Gas-listed
	} else if tx.call.To == exchange {
		r.gas = tradeGas
		b.spent[key] += tx.call.Value.Uint64()
	} else if tx.paysKey() {
		b.spent[key] += tx.call.Value.Uint64()
		b.received[keyOf(tx.call.To)] += tx.call.Value.Uint64()
	}
	r.gas += listed
	r.fee = r.gas * (b.BaseFee + b.tip(tx))
	b.spent[key] += r.fee
	b.nonces[key]++
	b.GasUsed += r.gas
	b.receipts = append(b.receipts, r)
}

// modelChain is a chain with its RPC nodes. It shares no logic with package simchain.
type modelChain struct {
	*host
	chain.Profile
	flavour
	conditions
	callFaults
	index int
	// unlisted means that some store has run on a file that lacks the chain.
	unlisted bool

	// capacity is the usual gas limit. crowd is nil on a chain that only Kestrel uses.
	capacity uint64
	crowd    *crowd
	// perSender, unless zero, is how many of a key's transactions a pool keeps. It drops the rest in silence.
	perSender order.Nonce
	// mostMined, unless zero, is how many transactions fill a block with bytes, whatever gas is left.
	mostMined int
	// finality is how many blocks make one final.
	finality uint64
	// period is the time between its blocks, whatever its profile says. missedSlot means that the last did not come.
	period     time.Duration
	missedSlot bool
	// minutes and lowestCeilings are the checker's.
	minutes        [keyRoom]minute
	lowestCeilings [keyRoom]uint64
	// trials are the checker's too: the no-ops that have tried a lower tip in trialTerm.
	trials    []audit.Trial
	trialTerm uint64

	head, final  *block
	blocks       map[common.Hash]*block
	atHeight     map[uint64][]*block
	nodes        []*node
	relays       []*relay
	clients      []*rpcClient
	transactions map[common.Hash]*transaction
	// seen holds every transaction that ever reached a node. A miner may have kept any of them.
	seen map[order.Slot][]*transaction

	// tipFloor is the least tip that miners take, and suggestedTip what nodes advise.
	tipFloor, suggestedTip uint64
	// halted makes no blocks, and shunned transactions are left out of those that are made.
	halted  bool
	shunned func(*transaction) bool
	// refuses says which valid transactions nodes refuse in unknown words.
	refuses func(*transaction) bool
	// favoured picks among a slot's attempts, in the order seen, ahead of the pools. It may return nil.
	favoured func([]*transaction) *transaction
	// delegating keys lose a nonce in the next block, and delegated ones get one transaction in flight.
	delegating, delegated [keyRoom]bool
	// liar is the node that the deck of faults last made wrong, and liesUntil when it mends.
	liar      *node
	liesUntil time.Duration
	// liedAt is when a node last gave a false answer to a check or a trigger.
	liedAt time.Duration
	// misled means that a node has reported nonces that the journal cannot explain.
	misled bool
	// meddled means that something besides Kestrel has used its keys.
	meddled bool
	// onceFinal is empty inside the fault model. It holds the blocks that passed for final around each reorg of one.
	onceFinal []*block
}

func (w *world) addChain(f flavour, blockTime time.Duration, nodes int, byDepth bool, reshape ...func(*modelChain)) {
	c := &modelChain{
		flavour: f, period: blockTime, index: len(w.chains), blocks: map[common.Hash]*block{}, atHeight: map[uint64][]*block{},
		transactions: map[common.Hash]*transaction{}, seen: map[order.Slot][]*transaction{}, capacity: usualGasLimit, finality: w.confirmations,
		Profile: chain.Profile{
			ID: uint64(len(w.chains) + 1), BlockTime: blockTime, EmptyBlocks: f.emptyBlocks, Replacement: !f.sequencer,
			PendingNonce: f.pendingNonce, MaxHeadAge: 2*time.Second + 3*blockTime, InclusionBlocks: 2,
			FinalByDepth: byDepth && f.emptyBlocks, Confirmations: w.confirmations, AfterIncluded: w.afterIncluded,
			MaxInFlight: cmp.Or(w.chainInFlight, w.inFlight*w.keys), MaxInFlightPerSigner: w.inFlight, MaxBatch: 100, MinTip: gwei / 1000, FeeHeadroom: 8,
			Window: w.inFlight, MaxFeeLift: 4,
		},
	}
	c.host = &host{w: w, cutFrom: map[*host]bool{}}
	for _, change := range reshape {
		change(c)
	}
	c.calm()
	genesis := c.open(nil)
	for key := range w.keys {
		genesis.nonces[key] = genesisNonce(key)
		w.lanes = append(w.lanes, order.LaneID{ChainID: c.ID, Signer: keyAddress(key)})
	}
	c.head, c.final = c.seal(genesis), genesis
	for range nodes {
		c.addNode()
	}
	c.addRelays()
	w.chains = append(w.chains, c)
	w.every(blockTime, c.tick)
	w.every(glance, c.glanceAtLines)
}

// calm ends every fault of the chain but a raised tip floor, which is only the market.
func (c *modelChain) calm() {
	c.conditions = conditions{price: c.price, baseFee: usualBaseFee, gasLimit: c.capacity, funds: [keyRoom]uint64(slices.Repeat([]uint64{usualFunds}, keyRoom))}
	c.halted, c.shunned, c.favoured, c.delegated, c.callFaults = false, nil, nil, [keyRoom]bool{}, callFaults{}
	c.suggestedTip, c.refuses = max(c.tipFloor, usualTip), nil
	for _, n := range c.nodes {
		n.lag, n.importTime, n.delay, n.hangs = 0, 0, 0, false
		if n.frozen {
			n.frozen = false
			c.publish()
		}
		n.tell("")
		n.catchUp()
	}
	c.setRelays(relayWorks)
	if c.crowd != nil {
		c.crowd.rush = 1
	}
	for _, r := range c.clients {
		r.hidden = nil
	}
	clear(c.cutFrom)
}

// open begins an empty block, or without a parent the first.
func (c *modelChain) open(parent *block) *block {
	b := &block{parent: parent, conditions: c.conditions, lift: c.liftAfter(parent)}
	if parent != nil {
		b.Number, b.Parent, b.market, b.nonces, b.spent = parent.Number+1, parent.Hash, parent.market, parent.nonces, parent.spent
		b.tickets, b.received = parent.tickets, parent.received
	}
	b.minedAt, b.Time = c.w.now, uint64(c.w.wall().Std().Unix())
	b.BaseFee, b.GasLimit, b.market.price = c.feeAfter(parent), c.gasLimit, c.price
	return b
}

func (c *modelChain) seal(b *block) *block {
	binary.BigEndian.PutUint64(b.Hash[:], c.ID<<32+uint64(len(c.blocks)))
	c.blocks[b.Hash], c.atHeight[b.Number] = b, append(c.atHeight[b.Number], b)
	return b
}

func (c *modelChain) tick() {
	if c.halted {
		return
	}
	c.judgeLines()
	if c.missedSlot = c.BlockTime >= slowBlockTime && c.w.chance(c.w.rates.missedSlot); !c.missedSlot {
		c.mine(c.EmptyBlocks || c.conditions != c.head.conditions || c.feeAfter(c.head) != c.head.BaseFee)
		c.finalize()
		c.publish()
	}
	for _, shard := range c.w.shards {
		shard.checker.noteCeilings(c)
	}
}

// slowFinality is how long a transaction takes to become final, on a chain where that is a good part of a minute.
func (c *modelChain) slowFinality() time.Duration {
	if c.BlockTime < slowBlockTime {
		return 0
	}
	return time.Duration(c.finality+1) * c.BlockTime
}

// finalize goes by depth, or by age where blocks need transactions.
func (c *modelChain) finalize() {
	final := c.head.ancestor(c.head.Number - min(c.head.Number, c.finality))
	for b := c.head; !c.EmptyBlocks && b != final; b = b.parent {
		if c.w.now-b.minedAt >= time.Duration(c.finality)*c.BlockTime {
			final = b
			break
		}
	}
	if final.Number > c.final.Number {
		c.final = final
	}
}

func (c *modelChain) mine(evenIfEmpty bool) {
	b := c.open(c.head)
	c.fill(b)
	for key := range c.w.keys {
		if c.delegating[key] {
			b.nonces[key]++
			c.delegating[key], c.delegated[key] = false, !c.w.healed
		}
	}
	if evenIfEmpty || b.GasUsed > 0 || b.nonces != c.head.nonces {
		c.head = c.seal(b)
		c.auditMembers(b)
		c.w.checker.auditTransfers(b)
		c.w.logf("chain %d makes block %d: base fee %d, least tip %d, gas %d of %d, nonces %v", c.ID, b.Number, b.BaseFee, c.tipFloor, b.GasUsed, b.GasLimit, b.nonces[:c.w.keys])
	}
}

// choose returns a key's next transaction for a block, or nil.
func (c *modelChain) choose(b *block, key int) (best *transaction) {
	w, nonce := c.w, b.nonces[key]
	seen := c.seen[order.Slot{Lane: order.LaneID{ChainID: c.ID, Signer: keyAddress(key)}, Nonce: nonce}]
	if len(seen) == 0 || !c.sequencer && w.chance(w.rates.slowInclusion) {
		c.passOver(b, key)
		return nil
	}
	if c.favoured != nil {
		best = c.favoured(seen)
	} else if w.chance(w.rates.oldAttempt) {
		best = pick(w, seen...)
	}
	if best != nil && b.affords(best) {
		return best
	}
	best = nil
	for _, n := range c.offering(b, key) {
		switch tx := n.pool[key][nonce]; {
		case tx == nil:
		case c.sequencer && !b.affords(tx):
			clear(n.pool[key])
		case !b.affords(tx) || c.shunned != nil && c.shunned(tx) || !c.sequencer && b.tip(tx) < c.tipFloor:
		case best == nil || b.tip(tx) > b.tip(best):
			best = tx
		}
	}
	return best
}

// reorg replaces the newest blocks that are not final. Their transactions go back to the pools if kept.
func (c *modelChain) reorg(depth uint64, kept bool) {
	c.fork(c.head.Number-min(depth, c.head.Number-c.final.Number), kept)
}

// fork replaces every block above a number, final or not, with as many new ones.
func (c *modelChain) fork(number uint64, kept bool) {
	c.w.logf("chain %d forks after block %d", c.ID, number)
	height, used := c.head.Number, c.head.nonces
	for ; c.head.Number > number; c.head = c.head.parent {
		c.head.lostAt = c.w.now
		for _, r := range c.head.receipts {
			c.w.counts["transactions reorged"]++
			for _, n := range c.nodes {
				if pool := n.pool[keyOf(r.from)]; !kept {
					delete(pool, r.nonce)
				} else if pool[r.nonce] == nil {
					pool[r.nonce] = r.transaction
				}
			}
		}
	}
	final := c.final
	c.final = final.ancestor(number)
	if c.EmptyBlocks && c.w.chance(c.w.rates.shorterFork) {
		height = min(number+1, height)
	}
	for c.head.Number < height {
		c.mine(true)
	}
	for key, next := range c.head.nonces {
		if next < used[key] {
			c.restartMinute(key)
		}
	}
	if final != c.final {
		// Whoever counts confirmations takes new blocks for final at once, and a reorg may still reach those.
		c.onceFinal = append(c.onceFinal, final, c.head.ancestor(c.head.Number-min(c.head.Number, c.finality)))
	}
	c.publish()
}

func (c *modelChain) finalReorged() bool { return len(c.onceFinal) > 0 }

// finals are the blocks on whose word an order may have ended.
func (c *modelChain) finals() []*block { return append([]*block{c.final}, c.onceFinal...) }

// undid reports whether an order's nonce was used in a final block that a reorg has since replaced.
func (c *modelChain) undid(o *order.Order) bool {
	return o.HasSlot() && slices.ContainsFunc(c.onceFinal, func(b *block) bool { return consumed(b, o) && !c.head.descendsFrom(b.consumer(o)) })
}

// meddle has another wallet send a transaction with a key's next nonce, straight to the miners.
func (c *modelChain) meddle(key int, call order.Call) *transaction {
	tx := &transaction{
		from: keyAddress(key), nonce: c.head.nonces[key], call: call, outside: true,
		fees: order.Fees{Gas: tradeGas, Tip: 2 * gwei, Cap: 5 * gwei},
	}
	binary.BigEndian.PutUint32(tx.hash[:], uint32(len(c.transactions)))
	tx.hash[len(tx.hash)-1] = 1 // No real hash is zero.
	c.meddled = true
	c.see(tx)
	for _, n := range c.nodes {
		n.pool[key][tx.nonce] = tx
	}
	return tx
}

func (c *modelChain) see(tx *transaction) {
	slot := order.Slot{Lane: order.LaneID{ChainID: c.ID, Signer: tx.from}, Nonce: tx.nonce}
	c.transactions[tx.hash], c.seen[slot], tx.arrived = tx, append(c.seen[slot], tx), c.w.now
}

func (c *modelChain) emptyPools() {
	for _, n := range c.nodes {
		for _, pool := range n.pool {
			clear(pool)
		}
	}
}
