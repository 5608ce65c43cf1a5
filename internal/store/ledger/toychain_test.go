package ledger_test

import (
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// toyDepth is how far a toy chain's final block is behind its head.
const toyDepth = 4

// toyChain is a chain with two lanes, and its follower.
type toyChain struct {
	s     *shard
	id    uint64
	lanes []order.LaneID
	// meddled means that others use its keys.
	meddled bool
	blocks  []toyBlock
	told    ledger.Followed
}

type toyBlock struct {
	ref order.BlockRef
	txs []toyTx
}

// toyTx has no hash if it uses its nonce without a receipt.
type toyTx struct {
	order.Slot
	hash common.Hash
	call order.Call
}

func newToyChain(s *shard, id uint64) *toyChain {
	c := &toyChain{s: s, id: id, lanes: []order.LaneID{{ChainID: id, Signer: laneA.Signer}, {ChainID: id, Signer: laneB.Signer}}, meddled: s.oneIn(2)}
	s.do(ledger.Op{AddLanes: c.lanes})
	for _, lane := range append(c.lanes, order.WholeChain(id)) {
		s.do(ledger.Op{Grant: &ledger.Grant{Lane: lane, Holder: "executor"}})
	}
	for range 4 * toyDepth {
		c.grow()
	}
	c.told.Next = c.head()
	c.catchUp(c.head(), true)
	return c
}

func (c *toyChain) head() uint64 { return uint64(len(c.blocks) - 1) }

func (c *toyChain) grow(txs ...toyTx) {
	c.blocks = append(c.blocks, toyBlock{order.BlockRef{Number: uint64(len(c.blocks)), Hash: c.s.newHash()}, txs})
}

func (c *toyChain) nonce(lane order.LaneID, at uint64) (next order.Nonce) {
	for _, b := range c.blocks[:at+1] {
		for _, tx := range b.txs {
			if tx.Lane == lane {
				next++
			}
		}
	}
	return next
}

// pending returns up to so many of a lane's next transactions, each any attempt of its slot.
func (c *toyChain) pending(lane order.LaneID, most int) (txs []toyTx) {
	for slot := (order.Slot{Lane: lane, Nonce: c.nonce(lane, c.head())}); len(txs) < most && c.s.At(slot) != nil; slot.Nonce++ {
		txs = append(txs, toyTx{slot, anyOf(c.s, c.s.At(slot).Attempts...).Hash, c.s.At(slot).Call()})
	}
	return txs
}

func (c *toyChain) mine() {
	var txs []toyTx
	for _, lane := range c.lanes {
		if c.meddled && c.s.oneIn(12) {
			txs = append(txs, toyTx{order.Slot{Lane: lane, Nonce: c.nonce(lane, c.head())}, anyOf(c.s, c.s.newHash(), c.s.newHash(), c.s.newHash(), common.Hash{}), c.s.drawCall()})
		} else {
			txs = append(txs, c.pending(lane, c.s.IntN(5))...)
		}
	}
	c.grow(txs...)
}

func (c *toyChain) reorg() {
	depth := 1 + c.s.IntN(toyDepth)
	if c.meddled && c.s.oneIn(10) {
		depth += c.s.IntN(2 * toyDepth)
	}
	c.blocks = c.blocks[:len(c.blocks)-depth]
	for range depth + 1 {
		c.mine()
	}
}

// outage has the follower, once it is up to date, miss so many empty blocks that it leaps.
func (c *toyChain) outage() {
	for range 4 {
		c.catchUp(c.head(), true)
	}
	cursor := c.s.Chain(c.id).Cursor
	for range 2 * toyDepth {
		c.grow()
	}
	if cursor == c.blocks[c.head()-2*toyDepth].ref {
		c.report(wire.Observation{Leap: &wire.Leap{To: c.blocks[c.head()].ref, Final: c.blocks[c.head()-toyDepth].ref}})
	}
}

func (c *toyChain) report(seen wire.Observation) (goOn bool) {
	seen.ChainID, seen.Epoch = c.id, c.s.Chain(c.id).Epoch
	c.told = *c.s.do(ledger.Op{Observation: &seen}).Followed
	return !c.told.Stopped
}

func (c *toyChain) follow() { c.catchUp(c.told.Next+c.s.Uint64N(3), c.s.oneIn(2)) }

func (c *toyChain) readNonces(at uint64) *wire.Nonces {
	nonces := &wire.Nonces{At: c.blocks[at].ref}
	for _, lane := range c.lanes {
		nonces.Slots = append(nonces.Slots, order.Slot{Lane: lane, Nonce: c.nonce(lane, at)})
	}
	return nonces
}

// catchUp reports the blocks that the ledger has asked for, up to one, and then all that a follower reads there.
func (c *toyChain) catchUp(to uint64, agreed bool) {
	wanted := c.s.Wanted(c.id)
	if wanted.Base {
		c.report(wire.Observation{Base: c.readNonces(0)})
		return
	}
	to = min(to, c.head())
	for number := max(min(c.told.Next, to), 1); number <= to; number++ {
		if !c.reportBlock(number, agreed || number == wanted.Confirm) {
			return
		}
	}
	seen := wire.Observation{
		At: c.blocks[to].ref, Compared: true, Nonces: c.readNonces(to), Final: &c.blocks[min(to, c.head()-toyDepth)].ref,
		Readings: []wire.Reading{{Probe: toyProbe.Digest(), Value: *uint256.NewInt(c.s.Uint64N(4))}},
	}
	for _, slot := range seen.Nonces.Slots {
		seen.Accounts = append(seen.Accounts, wire.Account{Signer: slot.Lane.Signer, Nonce: slot.Nonce, Quiet: true})
	}
	for number := to; agreed && number > c.s.Wanted(c.id).AgreedTo; number-- {
		seen.Agreed = append(seen.Agreed, wire.AgreedBlock{Ref: c.blocks[number].ref})
	}
	c.report(seen)
}

func (c *toyChain) reportBlock(number uint64, agreed bool) (goOn bool) {
	b := wire.Block{Ref: c.blocks[number].ref, Parent: c.blocks[number-1].ref.Hash, Tentative: !agreed, Time: uint64(c.s.now.Std().Unix())}
	for _, tx := range c.blocks[number].txs {
		if tx.hash != (common.Hash{}) {
			summary := (&wire.OutsideTx{Hash: tx.hash, Nonce: tx.Nonce, Call: tx.call}).Summary(tx.Lane.Signer)
			b.Receipts = append(b.Receipts, wire.Receipt{Signer: tx.Lane.Signer, Hash: tx.hash, Reverted: tx.hash[31]%8 == 0 && len(tx.call.Data) > 0, Tx: summary})
		}
	}
	seen := wire.Observation{Blocks: []wire.Block{b}}
	if c.s.Chain(c.id).Cursor.Number == 0 {
		seen.Final = &c.blocks[number-min(number, toyDepth)].ref
	}
	if all := b.Receipts; len(all) > 1 && c.s.oneIn(3) {
		first, rest := b, &seen.Blocks[0]
		first.Receipts, first.More, rest.Receipts, rest.Part = all[:1], true, all[1:], 1
		if all[0].Signer == all[1].Signer {
			rest.Skipped = 1
		}
		if !c.report(wire.Observation{Blocks: []wire.Block{first}}) || !agreed && c.s.oneIn(3) {
			return false
		}
	}
	return c.report(seen)
}

// nonsense returns a report whose parts are each drawn from what is true, stale, invented or extreme.
func (c *toyChain) nonsense() (seen wire.Observation) {
	s, cursor := c.s, c.s.Chain(c.id).Cursor
	ref := func() order.BlockRef {
		invented := anyOf(s, cursor.Number+1, cursor.Number+1, s.Uint64N(c.head()+12), s.Uint64N(c.head()+12), s.Chain(c.id).Final, anyOf[uint64](s, 0, math.MaxUint64))
		return anyOf(s, cursor, cursor, anyOf(s, c.blocks...).ref, order.BlockRef{Number: invented, Hash: s.newHash()})
	}
	slot := func() order.Slot {
		lane := anyOf(s, c.lanes...)
		if s.oneIn(50) {
			return order.Slot{Lane: lane, Nonce: math.MaxUint64}
		}
		return order.Slot{Lane: lane, Nonce: order.Nonce(s.IntN(int(s.lane(lane).Next) + 3))}
	}
	nonces := func() *wire.Nonces { return &wire.Nonces{At: ref(), Slots: []order.Slot{slot(), slot()}} }
	b := wire.Block{Ref: ref(), Parent: ref().Hash, More: s.oneIn(4), Part: s.IntN(5) / 4, Tentative: s.oneIn(3), Sole: s.oneIn(2), Skipped: s.IntN(3) - 1}
	for range s.IntN(3) {
		used := slot()
		receipt := wire.Receipt{Signer: used.Lane.Signer, Hash: anyOf(s, s.newHash(), common.Hash{}), Tx: anyOf(s, nil, &wire.Transaction{Nonce: used.Nonce}, &wire.Transaction{Nonce: used.Nonce})}
		if o := s.At(used); o != nil && s.oneIn(2) {
			receipt.Hash = o.Newest().Hash
		}
		b.Receipts = append(b.Receipts, receipt)
	}
	return wire.Observation{
		At: ref(), Depth: anyOf[uint64](s, 0, 0, 0, 3), Blocks: anyOf(s, nil, []wire.Block{b}), Nonces: anyOf(s, nil, nonces()), Base: anyOf(s, nil, nonces()),
		Final: anyOf(s, nil, nil, new(ref())), Leap: anyOf(s, nil, nil, nil, &wire.Leap{To: ref(), Final: ref()}), Agreed: anyOf(s, nil, nil, nil, []wire.AgreedBlock{{Ref: ref()}}),
	}
}
