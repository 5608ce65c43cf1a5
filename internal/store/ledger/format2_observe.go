package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// These replay the observations in log entries of formats 1 and 2, which believed one endpoint.
// Their effect must never change.

// receiptPatience is how long a used nonce may lack a receipt before it counts as used outside.
const receiptPatience = 3 * time.Second

// observe2 brings a chain up to what its follower saw. It returns nil for a fenced follower.
func (l *Ledger) observe2(seen *wire.Observation) *Followed {
	c := l.chains[seen.ChainID]
	if c == nil || c.Follower == "" || c.Epoch != seen.Epoch {
		return nil
	}
	if len(c.blocks) == 0 {
		// Following starts at the head. A reorg of that is followed from the final block instead.
		if seen.Final == nil || len(seen.Blocks) == 0 {
			return &Followed{}
		}
		c.Final = min(seen.Final.Number, seen.Blocks[0].Ref.Number)
		c.push(seen.Blocks[0].Ref, true)
	}
	next, outsideTxs := c.Cursor.Number+1, seen.OutsideTxs
	for i := range seen.Blocks {
		if stopped := l.follow2(c, &seen.Blocks[i], outsideTxs); stopped != nil {
			stopped.Stopped = true
			return stopped
		}
		next, outsideTxs = seen.Blocks[i].Ref.Number+1, nil // They are all of the first block.
	}
	// While the next block lacks parts, some lanes are past the cursor.
	atCursor := seen.At == c.Cursor && c.newest().Ref == c.Cursor
	if atCursor {
		for i := range seen.Accounts {
			l.compare2(c, &seen.Accounts[i])
		}
		l.fire(c, seen.Readings, seen.At.Number, c.Cursor.Number)
	}
	if final := seen.Final; final != nil {
		if b := c.block(final.Number); b != nil && (b.Ref == *final || atCursor && final.Hash == (common.Hash{})) {
			l.finalize(c, final.Number)
		}
	}
	return &Followed{Next: next, Compared: atCursor && seen.Compared}
}

// follow2 makes b the cursor unless it is remembered already, or is a part with more to come. If it
// cannot, it says what it needs.
func (l *Ledger) follow2(c *chain, b *wire.Block, outsideTxs []wire.OutsideTx) *Followed {
	number := b.Ref.Number
	if known := c.block(number); known != nil && known.Ref == b.Ref {
		return nil
	}
	begun := c.newest()
	if begun.Ref != b.Ref {
		begun = &block{}
	}
	if b.Part != 0 && b.Part != begun.Parts {
		return &Followed{Next: c.Cursor.Number + 1}
	}
	if begun.Ref != b.Ref {
		if stopped := l.link2(c, b); stopped != nil || c.Cursor == b.Ref {
			return stopped
		}
	}
	begun.Parts, c.unsavedFrom = 0, min(c.unsavedFrom, number) // No later part may follow one that fails.
	uses, unexplained := l.explain2(c, b.Receipts, outsideTxs, begun)
	if len(unexplained) > 0 {
		return &Followed{Next: number, Explain: unexplained}
	}
	if begun.Ref != b.Ref {
		c.push(b.Ref, false)
	}
	for _, u := range uses {
		l.consume2(c, u)
	}
	if b.More {
		c.newest().Parts = b.Part + 1
	} else {
		c.Cursor = b.Ref
	}
	l.suspectLostJournal2(c, outsideTxs)
	return nil
}

// link2 makes b's parent the cursor, or b itself if it can hold nothing of ours. If it cannot, it
// says which block it needs first.
func (l *Ledger) link2(c *chain, b *wire.Block) *Followed {
	number, oldest := b.Ref.Number, c.blocks[0].Ref.Number
	parent := c.block(number - 1)
	switch {
	case number > c.Cursor.Number+1:
		return &Followed{Next: c.Cursor.Number + 1}
	case parent != nil && parent.Ref.Hash == b.Parent:
		l.rewind2(c, number)
	case c.Final < oldest && number <= c.Final:
		// This block was final before any lane started.
		l.rewind2(c, oldest)
		c.push(b.Ref, true)
	case c.Final < oldest && number <= oldest+1:
		return &Followed{Next: c.Final}
	case number <= oldest+1:
		c.Halt = fmt.Sprintf("the chain no longer descends from final block %d", oldest)
		return &Followed{Next: oldest + 1}
	default: // Step back twice as far.
		return &Followed{Next: number - min(max(c.Cursor.Number+1-number, 1), number-oldest-1)}
	}
	return nil
}

// explain2 finds each receipt's nonce, from the journal or else from outside transactions. If outsideTxs lacks
// any, it asks for all of the block's: the follower's next answer holds only what it was asked for.
// It skips the lanes that have moved in begun, since a new follower starts a block from its first part.
func (l *Ledger) explain2(c *chain, receipts []wire.Receipt, outsideTxs []wire.OutsideTx, begun *block) (uses []use, unexplained []common.Hash) {
	expected, complete := map[*lane]order.Nonce{}, true
	nonceOf := make(map[common.Hash]order.Nonce, len(outsideTxs))
	for i := range outsideTxs {
		nonceOf[outsideTxs[i].Hash] = outsideTxs[i].Nonce
	}
	var ln *lane
	for i := range receipts {
		receipt := &receipts[i]
		if i == 0 || receipt.Signer != receipts[i-1].Signer {
			if ln = c.lane(receipt.Signer); ln != nil && (!ln.Started || begun.moveOf(ln) >= 0) {
				ln = nil
			}
		}
		if ln == nil {
			continue
		}
		u := use{lane: ln, receipt: receipt}
		u.nonce, u.attempt = l.findAttempt(ln, max(ln.Mined, expected[ln]), receipt.Hash)
		if u.attempt == nil {
			nonce, known := nonceOf[receipt.Hash]
			unexplained = append(unexplained, receipt.Hash)
			if !known {
				complete = false
				continue
			}
			u.nonce = nonce
		}
		expected[ln] = u.nonce + 1
		uses = append(uses, u)
	}
	if complete {
		return uses, nil
	}
	return nil, unexplained
}

// consume2 records that the newest block used a nonce.
func (l *Ledger) consume2(c *chain, u use) {
	ln, receipt := u.lane, u.receipt
	if u.nonce < ln.Mined {
		return // It is from before the lane's first nonce, and a reorg has brought it again.
	}
	l.consumeUnseen2(c, ln, u.nonce)
	inclusion := &order.Inclusion{Block: c.newest().Ref, Hash: receipt.Hash, GasUsed: receipt.GasUsed, Fee: receipt.Fee}
	switch {
	case u.attempt == nil:
		inclusion = &order.Inclusion{Block: c.newest().Ref, Hash: receipt.Hash, Outcome: order.TakenByOutsideTx}
		c.halt2(ln, fmt.Sprintf("nonce %d was used by transaction %s, which the journal does not hold", u.nonce, receipt.Hash))
	case u.attempt.Kind == order.Noop:
		inclusion.Outcome = order.NoopMined
	case receipt.Reverted:
		inclusion.Outcome, inclusion.Revert = order.CallReverted, receipt.Revert
	default:
		inclusion.Outcome = order.CallSucceeded
		ln.debit(&l.order(ln.orderAt(u.nonce)).Spec.Call.Value)
	}
	ln.debit(&receipt.Fee)
	l.include(ln, u.nonce, inclusion)
	l.advance(c, ln, u.nonce+1)
}

// consumeUnseen2 records that the nonces below end were used without a transaction from the signer,
// as an EIP-7702 authorization does. Every block so far has been scanned in full for the lane, so
// none of their attempts was mined.
func (l *Ledger) consumeUnseen2(c *chain, ln *lane, end order.Nonce) {
	if end <= ln.Mined {
		return
	}
	if reported := ln.Unmined() == 0 && end <= ln.Ahead; !reported {
		c.haltForUnseen(ln, ln.Mined)
	}
	for nonce := ln.Mined; nonce < min(end, ln.Next); nonce++ {
		l.include(ln, nonce, &order.Inclusion{Block: c.newest().Ref, Outcome: order.TakenByOutsideTx})
	}
	l.advance(c, ln, end)
}

func (c *chain) haltForUnseen(ln *lane, nonce order.Nonce) {
	c.halt2(ln, fmt.Sprintf("nonce %d was used without a transaction from the signer, as by an EIP-7702 delegation", nonce))
}

// compare2 sets a new lane's first nonce, or holds a lane against its account at the cursor.
func (l *Ledger) compare2(c *chain, account *wire.Account) {
	ln := c.lane(account.Signer)
	if ln == nil {
		return
	}
	ln.Balance = account.Balance
	if !ln.Started {
		if n := account.Nonce; account.Quiet {
			ln.Started, ln.First, ln.Base, ln.Final, ln.SettleTo, ln.Mined, ln.Next = true, n, n, n, n, n, n
		}
		return
	}
	if account.Nonce > ln.unused() {
		c.haltForUnseen(ln, ln.unused()) // In whichever block it was used, it was not by us.
	}
	l.consumeUnseen2(c, ln, ln.believed(account.Nonce, l.now))
	if account.Nonce < ln.First {
		c.halt2(ln, fmt.Sprintf("a reorg undid an outside transaction from before the lane's first nonce, %d: use nonce %d again with another wallet", ln.First, account.Nonce))
	} else if account.Nonce < ln.Mined {
		c.halt2(ln, fmt.Sprintf("the chain's nonce is %d, below the journal's %d", account.Nonce, ln.Mined))
	}
	if known := ln.unused(); account.Pending > known {
		c.halt2(ln, fmt.Sprintf("a transaction with nonce %d is pending, which the journal does not hold", known))
	}
}

// believed returns how much of a reported nonce to believe. Asked for one block's state, a node may
// answer from the next, as anvil does while it mines. That would fail an order whose call has run, or
// skip a nonce for good that a reorg of the next block frees. So a higher nonce counts only once
// receipts have had time to account for it.
func (ln *lane) believed(nonce order.Nonce, now order.Time) order.Nonce {
	switch {
	case nonce <= ln.Mined:
		ln.Ahead = 0
		return nonce
	case ln.Ahead <= ln.Mined:
		ln.Ahead, ln.AheadAt = nonce, now
	case now >= ln.AheadAt.Add(receiptPatience):
		return min(nonce, ln.Ahead)
	}
	return ln.Mined
}

// halt2 stops a lane. One outside transaction may come from a person with the key; two suggest a journal that lost data.
func (c *chain) halt2(ln *lane, why string) {
	if ln.Halt != "" {
		return
	}
	if c.Halt == "" && slices.ContainsFunc(c.lanes, func(other *lane) bool { return other.Halt != "" }) {
		c.Halt = "two lanes have nonces that the journal cannot explain, so it may have lost data"
	}
	ln.Halt = why
}

// suspectLostJournal2 pauses the chain if an outside transaction made the very call of an order that we may
// still send: that is how a forgotten slot would look.
func (l *Ledger) suspectLostJournal2(c *chain, outsideTxs []wire.OutsideTx) {
	if c.Halt != "" || len(outsideTxs) == 0 {
		return
	}
	type call struct {
		to    common.Address
		value uint256.Int
		data  string
	}
	made := make(map[call]int, len(outsideTxs))
	for i, s := range slices.Backward(outsideTxs) {
		made[call{s.Call.To, s.Call.Value, string(s.Call.Data)}] = i
	}
	first := len(outsideTxs) // The first outside transaction is named, whatever the order of the scan.
	for o := range l.orders.byID.all {
		if !resident(o) || o.Spec.ChainID != c.ID {
			continue
		}
		if i, ok := made[call{o.Spec.Call.To, o.Spec.Call.Value, string(o.Spec.Call.Data)}]; ok {
			first = min(first, i)
		}
	}
	if first < len(outsideTxs) {
		c.Halt = fmt.Sprintf("transaction %s is not in the journal but makes an open order's call, so the journal may have lost data", outsideTxs[first].Hash)
	}
}

func (l *Ledger) rewind2(c *chain, from uint64) {
	if from <= c.Final && from <= c.newest().Ref.Number {
		c.Halt = fmt.Sprintf("final block %d was reorganised away, so ended orders may be wrong", from)
	}
	l.rewind(c, from)
}
