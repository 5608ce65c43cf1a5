package ledger

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// finalBlocksKept is how deep into final blocks a reorg is found by hash. A deeper one needs a new base.
	finalBlocksKept = 256
	// settlementsPerApply keeps new orders from waiting long when many blocks become final together.
	// An order that has waited on disk takes about 10 µs.
	settlementsPerApply = 256
)

// block returns a remembered block that is whole, or nil.
func (c *chain) block(number uint64) *block {
	if len(c.blocks) == 0 || number < c.blocks[0].Ref.Number || number > c.Cursor.Number {
		return nil
	}
	return &c.blocks[number-c.blocks[0].Ref.Number]
}

func (c *chain) newest() *block { return &c.blocks[len(c.blocks)-1] }

// unfinal returns the remembered blocks that are not final.
func (c *chain) unfinal() []block {
	if len(c.blocks) == 0 {
		return nil
	}
	oldest := c.blocks[0].Ref.Number
	return c.blocks[min(max(c.Final+1, oldest)-oldest, uint64(len(c.blocks))):]
}

// agreedTo returns the number of the last block up to which all are whole and agreed.
func (c *chain) agreedTo() uint64 {
	blocks := c.unfinal()
	for i := range blocks {
		if blocks[i].Tentative {
			return blocks[i].Ref.Number - 1
		}
	}
	return c.Cursor.Number
}

// changed returns a block, which the next checkpoint must save.
func (c *chain) changed(b *block) *block {
	c.unsavedFrom = min(c.unsavedFrom, b.Ref.Number)
	return b
}

// push adds a block, whole or not.
func (c *chain) push(ref order.BlockRef, whole bool) {
	c.blocks = append(c.blocks, block{Ref: ref})
	if whole {
		c.Cursor = ref
	}
	c.unsavedFrom = min(c.unsavedFrom, ref.Number)
}

// moveOf returns the index of a lane's move, or -1. It is most likely the last.
func (b *block) moveOf(ln *lane) int {
	i := len(b.Moves) - 1
	for i >= 0 && b.Moves[i].Signer != ln.ID.Signer {
		i--
	}
	return i
}

// advance moves a lane's mined nonce to end, and records that in the newest block.
func (l *Ledger) advance(c *chain, ln *lane, end order.Nonce) {
	b := c.newest()
	i := b.moveOf(ln)
	if i < 0 {
		i, b.Moves = len(b.Moves), append(b.Moves, move{Signer: ln.ID.Signer, From: ln.Mined})
	}
	b.Moves[i].To, ln.Mined = end, end
	c.unsavedFrom = min(c.unsavedFrom, b.Ref.Number)
	if b.Ref.Number <= c.Final {
		ln.SettleTo, l.unsettled = end, true
	}
}

// rewind undoes every block from a number on.
func (l *Ledger) rewind(c *chain, from uint64) {
	if from <= c.Final {
		l.rereadLogs(c, from)
	}
	if from <= max(c.Final, c.AdoptedIn) && from <= c.newest().Ref.Number {
		c.Final = min(c.Final, from-1)
		c.forgetLapses()
		l.undoAdoptions(c, from, func(o *order.Order) bool { return c.mayHold(o.Inclusion.Block) })
	}
	if from <= c.newest().Ref.Number {
		l.undoOutside(c, from)
		c.uncover(from)
	}
	for len(c.blocks) > 0 && c.newest().Ref.Number >= from {
		last := len(c.blocks) - 1
		l.undoLostCalls(c, &c.blocks[last])
		for _, m := range c.blocks[last].Moves {
			ln := c.lane(m.Signer)
			for nonce := m.From; nonce < min(m.To, ln.Next); nonce++ {
				l.include(ln, nonce, nil)
			}
			l.stopFenced(ln, m.From, min(m.To, ln.Next))
			ln.Mined, ln.SettleTo, ln.Final = m.From, min(ln.SettleTo, m.From), min(ln.Final, m.From)
		}
		c.blocks = c.blocks[:last]
		if last > 0 {
			c.Cursor = c.blocks[last-1].Ref
		}
	}
}

// finalize makes the blocks up to a number final. settle ends their orders.
func (l *Ledger) finalize(c *chain, final uint64) {
	for number := max(c.Final+1, c.blocks[0].Ref.Number); number <= final; number++ {
		l.keepLostCalls(c.block(number).Lost)
		c.Reached = max(c.Reached, c.block(number).Reached)
		for _, m := range c.block(number).Moves {
			c.lane(m.Signer).SettleTo, l.unsettled = m.To, true
			l.settleGiven(c, m, c.block(number).Ref)
		}
	}
	c.Final = max(c.Final, final)
	l.dropReplaced(c)
	l.dropTaken()
}

// settle ends some of the orders whose slots are final, and more than the command has created.
// A lane in which a change was refused waits until it is resumed.
func (l *Ledger) settle(created int) {
	if l.unsettled || l.version >= sumsTriesFrom {
		budget, stuck, waiting := l.settlementsDue()+2*created, false, l.meta.Counts[order.Included]
		for _, c := range l.chainsToSettle(waiting) {
			for _, ln := range c.lanes {
				if ln.Final < ln.SettleTo && ln.Halts.Proved.Kind != changeRefused {
					stuck = !l.legallyWithin(&ln.Halts, func() { budget -= l.settleLane(ln, budget) }) || stuck
				}
			}
		}
		l.unsettled = budget == 0 || stuck
		l.paceSettlements(waiting, created)
	}
	for _, c := range l.chains {
		c.forgetOldBlocks()
	}
}

func (l *Ledger) settleLane(ln *lane, budget int) (used int) {
	if ln.Final < ln.SettleTo {
		l.fetchSlots(ln, ln.Final, int(min(ln.SettleTo-ln.Final, order.Nonce(budget))))
	}
	for ; ln.Final < ln.SettleTo && used < budget; used++ {
		if ln.Final == ln.Next && l.version >= 3 {
			ln.skipFinal()
			break
		}
		if ln.Final == ln.Next {
			ln.Next++
			ln.ids = append(ln.ids, 0)
		}
		o := l.inSlot(ln, ln.Final)
		if o != nil && o.IsCarrier() {
			l.closeMembers(o)
			used = min(used+len(o.Manifest.Members), budget-1)
		}
		switch {
		case o == nil:
		case o.Ended() && l.version >= sumsTriesFrom:
			l.endByAllTries(o)
		case o.Ended():
			l.endAgain(o)
		case l.version < 6:
			l.endWithSuccessor(o)
		default:
			l.endTry(o)
		}
		ln.Final++
	}
	return used
}

// skipFinal passes nonces that were used outside, beyond the journal. That waits until they are final: while a
// reorg could free them, it might leave a gap that no slot fills.
func (ln *lane) skipFinal() {
	if ln.SettleTo-ln.Next > maxUnseen*2 {
		ln.SettleTo = ln.Next // Only format 2 believed so many. The lane takes no more orders.
	}
	ln.ids = append(ln.ids, make([]order.ID, ln.SettleTo-ln.Next)...)
	ln.Next, ln.Final = ln.SettleTo, ln.SettleTo
}

func nonceTaken(in *order.Inclusion) *order.Failure {
	if in.Hash == (common.Hash{}) {
		return &order.Failure{Reason: order.NonceTaken, Detail: "its nonce was used without a transaction from the signer"}
	}
	return &order.Failure{Reason: order.NonceTaken, Detail: "its nonce was used by outside transaction " + in.Hash.Hex()}
}

// forgetOldBlocks drops long-final blocks, and their slots, from memory.
func (c *chain) forgetOldBlocks() {
	for len(c.blocks) > 0 && c.blocks[0].Ref.Number+finalBlocksKept < c.Final {
		moves := c.blocks[0].Moves
		if slices.ContainsFunc(moves, func(m move) bool { return c.lane(m.Signer).Final < m.To }) {
			return
		}
		for _, m := range moves {
			ln := c.lane(m.Signer)
			ln.ids, ln.Base = ln.ids[m.To-ln.Base:], m.To
		}
		c.blocks = c.blocks[1:]
	}
}
