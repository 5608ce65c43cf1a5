package ledger

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// use is a mined transaction with its nonce.
type use struct {
	lane    *lane
	nonce   order.Nonce
	receipt *wire.Receipt
	// minedAt is zero if the follower did not say.
	minedAt order.Time
	// attempt is nil for an outside transaction.
	attempt *order.Attempt
	// position is how many of the lane's receipts come before it in its block.
	position int
	// adopted means that a key had adopted it before the reorg of its final block, so that it alarms nobody.
	adopted bool
}

// explain finds each receipt's nonce, from the journal or else from its transaction, and returns the
// hashes of those that have neither. It skips what begun has taken, since a block that was
// interrupted is sent again from its first part.
func (l *Ledger) explain(c *chain, b *wire.Block, begun *block) (uses []use, unexplained []common.Hash) {
	type progress struct {
		expected        order.Nonce
		position, taken int
	}
	var ln *lane
	var p *progress
	lanes := map[*lane]*progress{}
	uses = make([]use, 0, len(b.Receipts))
	for i := range b.Receipts {
		receipt := &b.Receipts[i]
		if i == 0 || receipt.Signer != b.Receipts[i-1].Signer {
			if ln = c.lane(receipt.Signer); ln != nil && lanes[ln] == nil {
				lanes[ln] = &progress{expected: ln.Mined, taken: begun.taken(ln)}
			}
			if p = lanes[ln]; p != nil && i == 0 {
				p.position = b.Skipped
			}
			if p != nil {
				l.fetchSlots(ln, p.expected, signersRun(b.Receipts[i:]))
			}
		}
		if ln == nil || !ln.Started && l.version < 6 {
			continue
		}
		u := use{lane: ln, receipt: receipt, position: p.position, minedAt: order.TimeOf(time.Unix(int64(b.Time), 0))}
		p.position++
		if u.position < p.taken {
			continue
		}
		from := p.expected
		if receipt.Tx != nil {
			from = max(from, receipt.Tx.Nonce)
		}
		if u.nonce, u.attempt = l.findAttempt(ln, from, receipt.Hash); u.attempt == nil {
			if receipt.Tx == nil {
				return nil, []common.Hash{receipt.Hash}
			}
			u.nonce = receipt.Tx.Nonce
		}
		p.expected, uses = max(p.expected, u.nonce+1), append(uses, u)
	}
	return uses, nil
}

// signersRun counts the receipts in a row that are from the first one's signer.
func signersRun(receipts []wire.Receipt) (count int) {
	for count < len(receipts) && receipts[count].Signer == receipts[0].Signer {
		count++
	}
	return count
}

// taken returns how many of a lane's receipts have been applied from a block that lacks parts.
func (b *block) taken(ln *lane) int {
	if b.moveOf(ln) < 0 {
		return 0
	}
	return ln.Receipts
}

// findAttempt searches every attempt of every slot from a nonce on, since any of them can win.
func (l *Ledger) findAttempt(ln *lane, from order.Nonce, hash common.Hash) (order.Nonce, *order.Attempt) {
	for nonce := from; nonce < ln.Next; nonce++ {
		o := l.inSlot(ln, nonce)
		for i := 0; o != nil && i < len(o.Attempts); i++ {
			if o.Attempts[i].Hash == hash {
				return nonce, &o.Attempts[i]
			}
		}
	}
	return 0, nil
}

// consume records that the newest block used a nonce. It reports whether that was by a call that neither an order's slot nor a mark explains.
func (l *Ledger) consume(c *chain, u use) (outside bool) {
	ln, receipt := u.lane, u.receipt
	if !ln.Started && l.openMark(ln, receipt.Tx) != nil { // A lost history had started it.
		ln.startAt(u.nonce)
	}
	switch {
	case !ln.Started || u.nonce < ln.First:
		if name := l.openMark(ln, receipt.Tx); name != nil {
			l.recordUse(c, u, inclusionOf(c, receipt), name)
		}
		return false
	case u.nonce < ln.Mined:
		return false // It is from before the lane's first nonce, and a reorg has brought it again.
	case !ln.canSkipTo(u.nonce):
		l.alarm(c, alarm{Signer: ln.ID.Signer, Why: outsideUse(u)})
		return false
	case u.attempt == nil && l.onlyMarksCount(ln) && l.openMark(ln, receipt.Tx) == nil:
		l.advance(c, ln, u.nonce+1)
		ln.Receipts = u.position + 1
		return false
	case u.nonce > ln.Mined:
		l.alarm(c, alarm{Signer: ln.ID.Signer, Why: unseenUse(ln.Mined), End: u.nonce, Unseen: true})
		l.consumeUnseen(c, ln, u.nonce)
	}
	inclusion := inclusionOf(c, receipt)
	o := l.inSlot(ln, u.nonce)
	var name *order.Name
	if u.attempt == nil && !u.adopted {
		name = l.openMark(ln, receipt.Tx)
	}
	switch tx := receipt.Tx; {
	case u.attempt != nil && u.attempt.Kind == order.Noop:
		inclusion.Outcome, inclusion.Revert, inclusion.RevertData = order.NoopMined, "", ""
	case u.attempt == nil && !l.isOwnCall(o, tx, name):
		outside = l.recordUse(c, u, inclusion, name)
		inclusion = order.Inclusion{Block: inclusion.Block, Hash: receipt.Hash, Outcome: order.TakenByOutsideTx}
		inclusion.Unmarked = l.version >= tellsUnmarkedFrom && name == nil && !u.adopted
	case !receipt.Reverted: // The order's own call has run, even if a wallet signed it again.
		inclusion.Refunded = l.refunded(o, &inclusion, receipt)
		ln.debit(inclusion.ValueSpent(o.Spec.Call.Value))
	}
	if u.attempt == nil && !u.adopted {
		raised := alarm{Signer: ln.ID.Signer, Why: outsideUse(u), End: u.nonce + 1}
		if receipt.Tx.Size > 0 && inclusion.Block.Number <= c.RestartWindowEnd {
			raised.Shard = c.lostInRestart()
		}
		if name != nil {
			lost := cause{Kind: usedByLost, Chain: c.ID, Nonce: u.nonce, Hash: receipt.Hash}
			raised.Why, raised.Shard, raised.Lost = lost, lost, lost
		} else if l.version >= 6 && receipt.Tx.Noop {
			raised.SelfSend = raised.Why
		}
		l.alarm(c, raised)
	}
	ln.debit(l.feeToDebit(c, u))
	l.includeBy(ln, u.nonce, &inclusion, receipt)
	l.advance(c, ln, u.nonce+1)
	ln.Receipts = u.position + 1
	return outside
}

// inclusionOf returns what the newest block did with a call.
func inclusionOf(c *chain, receipt *wire.Receipt) order.Inclusion {
	inclusion := order.Inclusion{Block: c.newest().Ref, Hash: receipt.Hash, GasUsed: receipt.GasUsed, Fee: receipt.Fee, Outcome: order.CallSucceeded}
	if receipt.Reverted {
		inclusion.Outcome, inclusion.Revert, inclusion.RevertData = order.CallReverted, receipt.Revert, receipt.RevertData
	}
	return inclusion
}

// isOwnCall reports whether a transaction that the journal lacks makes the call of the order in its slot, and names no other. o and name may be nil.
func (l *Ledger) isOwnCall(o *order.Order, tx *wire.Transaction, name *order.Name) bool {
	if o == nil || o.Call().Digest() != tx.Call || l.version >= 5 && o.FillsFence() {
		return false
	}
	return name == nil || *name == l.MarkSecret().NameOf(o)
}

// recordUse keeps a transaction that is no slot's own. It reports whether that is a call without our mark.
func (l *Ledger) recordUse(c *chain, u use, inclusion order.Inclusion, name *order.Name) (unmarked bool) {
	tx := u.receipt.Tx
	if tx.Noop {
		if l.version == 5 && l.Recovering() {
			u.lane.SelfSend = outsideUse(u)
		}
		l.noteLostNoop(c, inclusion, name)
		return false
	}
	record := &Outside{Slot: order.Slot{Lane: u.lane.ID, Nonce: u.nonce}, Inclusion: inclusion, To: tx.To, Call: tx.Call}
	if l.version >= 4 {
		record.MinedAt, record.Checksum, record.Summed, record.Start = u.minedAt, tx.Checksum, true, tx.Start
	}
	if name != nil && *name == order.CarrierName {
		l.noteLostMembers(c, record, u.receipt)
		return false
	}
	if name != nil {
		l.noteLostCall(c, lostCall{Tx: *record, Name: *name})
		return false
	}
	c.recordOutside(record)
	return true
}

func outsideUse(u use) cause { return cause{Kind: usedOutside, Nonce: u.nonce, Hash: u.receipt.Hash} }

// debit lowers the balance until it is next read. A mined slot's reserve is freed at once, and
// would otherwise be spent a second time.
func (ln *lane) debit(amount *uint256.Int) {
	if _, short := ln.Balance.SubOverflow(&ln.Balance, amount); short {
		ln.Balance.Clear()
	}
}

// include sets what the canonical chain did with a slot, or nil once a reorg undoes it.
func (l *Ledger) include(ln *lane, nonce order.Nonce, inclusion *order.Inclusion) {
	l.includeBy(ln, nonce, inclusion, &wire.Receipt{})
}

// includeBy is include with the receipt, which has a carrier's records.
func (l *Ledger) includeBy(ln *lane, nonce order.Nonce, inclusion *order.Inclusion, receipt *wire.Receipt) {
	switch o := l.inSlot(ln, nonce); {
	case o == nil:
	case o.IsCarrier():
		l.includeCarrier(ln, o, inclusion, receipt)
	default:
		l.includeOwner(ln, o, inclusion)
	}
}

// includeOwner is include for the order that owns the slot.
func (l *Ledger) includeOwner(ln *lane, o *order.Order, inclusion *order.Inclusion) {
	nonce := o.Nonce
	if inclusion != nil {
		l.putOffJudging(o)
		l.noteMiss(o, inclusion)
	}
	if o.Ended() {
		// Only a reorg of a final block comes here. Its holder must learn that the slot needs filling again.
		if o.Void != nil {
			ln.TakenBelow = max(ln.TakenBelow, nonce+1)
		}
		l.reopenTurn(o)
		l.stopSuccessors(o)
		l.noteUndone(o, inclusion)
		return
	}
	state := order.Sent
	if inclusion != nil && inclusion.Outcome == order.TakenByOutsideTx {
		ln.TakenBelow = max(ln.TakenBelow, nonce+1)
	} else if inclusion != nil {
		state = order.Included
	}
	if l.version >= 4 {
		l.chains[ln.ID.ChainID].spend(o.Inclusion, inclusion)
	}
	l.update(o, func(o *order.Order) {
		o.State, o.Inclusion = state, inclusion
		l.noteTurn(o)
	})
}

// spend counts one inclusion's fee in place of another's, which may be from before fees were counted. Either may be nil.
func (c *chain) spend(undone, done *order.Inclusion) {
	if undone != nil {
		if _, short := c.Spent.SubOverflow(&c.Spent, &undone.Fee); short {
			c.Spent.Clear()
		}
	}
	if done != nil {
		c.Spent.Add(&c.Spent, &done.Fee)
	}
}

// suspectLostJournal looks for an outside transaction of the newest block that made the very call
// of an order that we may still send: that is how a forgotten slot would look.
func (l *Ledger) suspectLostJournal(c *chain, outside []*wire.Receipt) {
	if len(outside) == 0 || l.Recovering() { // A recovery has halted every chain and holds every order.
		return
	}
	var calls callIndex
	for i, receipt := range outside { // Its place stands in for its block.
		place := order.Inclusion{Block: order.BlockRef{Number: uint64(i)}}
		calls.add(&Outside{Inclusion: place, Call: receipt.Tx.Call, Checksum: receipt.Tx.Checksum, Summed: true, Start: receipt.Tx.Start})
	}
	first, seen := len(outside), map[chainCall]bool{} // The first is named, whatever the order of the scan.
	suspects := l.residents(func(o *order.Order) bool {
		if o.Spec.ChainID != c.ID || firstOf(calls.making(o.Spec)) == nil {
			return false
		}
		if call := callOf(o.Spec); !seen[call] {
			seen[call] = true
			for tx := range calls.making(o.Spec) {
				first = min(first, int(tx.Inclusion.Block.Number))
			}
		}
		return true
	})
	l.holdSuspects(suspects)
	if first < len(outside) && (l.version >= 4 || c.Halt == "" || c.Doubt.Lifts) {
		l.alarm(c, alarm{Signer: outside[first].Signer, Shard: cause{Kind: openOrdersCall, Chain: c.ID, Hash: outside[first].Hash}})
	}
}
