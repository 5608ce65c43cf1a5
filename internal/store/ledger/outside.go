package ledger

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// tableFollowing holds chain → chainRecord, and chain, hash → Outside.
	tableFollowing = 'd'
	// maxOutside bounds the outside transactions that are recorded for a chain, at about 250 MB, or 700 MB if all have long calls.
	maxOutside = 500_000
)

// following is what the ledger knows of a chain besides its blocks and lanes.
type following struct {
	chainRecord
	// unsavedTallied stands in for Tallied before version 5.
	unsavedTallied Tallied
	outside        map[common.Hash]*Outside
	calls          callIndex
	// undone are those of outside that are in no block.
	undone map[common.Hash]*Outside
	// outsideChanges counts those of this process.
	outsideChanges uint64
	// unsavedOutside are the hashes that have entered or left outside since the last checkpoint.
	unsavedOutside map[common.Hash]struct{}
}

// Outside returns a chain's outside transactions, other than no-ops, by signer and nonce. A reorg
// may still undo those in blocks that are not final. The caller must not change them.
func (l *Ledger) Outside(chainID uint64) []*Outside {
	c := l.chains[chainID]
	if c == nil {
		return nil
	}
	return slices.SortedFunc(maps.Values(c.outside), slotOrder)
}

func slotOrder(a, b *Outside) int {
	return cmp.Or(a.Slot.Lane.Compare(b.Slot.Lane), cmp.Compare(a.Slot.Nonce, b.Slot.Nonce), a.Inclusion.Hash.Cmp(b.Inclusion.Hash))
}

// OutsideByHash returns one outside transaction, or nil.
func (l *Ledger) OutsideByHash(chainID uint64, hash common.Hash) *Outside {
	if c := l.chains[chainID]; c != nil {
		return c.outside[hash]
	}
	return nil
}

// Unrecorded returns how many of a chain's outside transactions there was no room to record.
func (l *Ledger) Unrecorded(chainID uint64) uint64 {
	if c := l.chains[chainID]; c != nil {
		return c.Unrecorded
	}
	return 0
}

func (c *chain) recordOutside(tx *Outside) {
	tx.Again = c.undone[tx.Inclusion.Hash] != nil
	if len(c.outside) >= maxOutside && !tx.Again {
		c.Unrecorded++
		return
	}
	c.setOutside(tx.Inclusion.Hash, tx)
}

func (l *Ledger) dropOutside(chainID uint64, hash common.Hash) {
	l.chains[chainID].setOutside(hash, nil)
	l.outsideResolved = true
}

// undoOutside takes the outside transactions out of every block from a number on. One that a single endpoint has shown may never
// have been signed. Any other can be mined again, so it is kept until its nonce is used in a final block.
func (l *Ledger) undoOutside(c *chain, from uint64) {
	for hash, tx := range c.outside {
		switch number := tx.Inclusion.Block.Number; {
		case number < from || tx.Undone:
		case l.version < 5 || c.tentative(number) && !tx.Again:
			l.dropOutside(c.ID, hash)
		default:
			undone := *tx
			undone.Undone = true
			c.setOutside(hash, &undone)
		}
	}
}

// tentative reports whether only one endpoint has shown a remembered block, which may lack parts.
func (c *chain) tentative(number uint64) bool {
	return slices.ContainsFunc(c.unfinal(), func(b block) bool { return b.Ref.Number == number && b.Tentative })
}

// dropReplaced forgets the undone transactions that can no longer be mined.
func (l *Ledger) dropReplaced(c *chain) {
	for hash, tx := range c.undone {
		if tx.Slot.Nonce < c.lane(tx.sender()).SettleTo {
			l.dropOutside(c.ID, hash)
		}
	}
}

func (c *chain) setOutside(hash common.Hash, tx *Outside) {
	if c.unsavedOutside == nil {
		c.unsavedOutside = map[common.Hash]struct{}{}
	}
	c.unsavedOutside[hash] = struct{}{}
	c.outsideChanges++
	if old := c.outside[hash]; old != nil {
		c.calls.remove(old)
		delete(c.outside, hash)
		delete(c.undone, hash)
	}
	if tx != nil {
		c.addOutside(tx)
	}
}

func (c *chain) addOutside(tx *Outside) {
	if c.outside == nil {
		c.outside, c.undone = map[common.Hash]*Outside{}, map[common.Hash]*Outside{}
	}
	c.outside[tx.Inclusion.Hash] = tx
	if tx.Undone {
		c.undone[tx.Inclusion.Hash] = tx
	}
	c.calls.add(tx)
}

func (cp *Checkpoint) takeFollowing(c *chain) {
	cp.set(numberKey(tableFollowing, c.ID), encode(nil, &c.chainRecord))
	for hash := range c.unsavedOutside {
		var value []byte
		if tx := c.outside[hash]; tx != nil {
			value = encode(nil, tx)
		}
		cp.set(append(numberKey(tableFollowing, c.ID), hash[:]...), value)
	}
	c.unsavedOutside = nil
}

func (l *Ledger) loadFollowing(c *chain) {
	first := numberKey(tableFollowing, c.ID)
	for key, value := range l.disk.Scan(first, append(slices.Clip(first), bytes.Repeat([]byte{0xff}, common.HashLength+1)...)) {
		if len(key) == len(first) {
			mustDecode(value, &c.chainRecord)
			continue
		}
		tx := new(Outside)
		mustDecode(value, tx)
		c.addOutside(tx)
	}
}

// restarted marks the chains on which the journal could have forgotten a signature.
func (l *Ledger) restarted(term uint64) {
	for _, c := range l.chains {
		if (!c.Restarted || c.RestartVouched) && l.version >= 4 {
			c.RestartedIn, c.RestartVouched, c.BeforeRestart = term, false, l.endOfEarlierTerms()
		}
		c.Restarted = c.Restarted || c.hasStarted() || l.version >= fencesUnstartedFrom
		c.Interrupted = c.CaughtUp
		l.dropFence(c) // A history that was lost since may have gone past it. A recovery's begins anew at once.
	}
	l.extendRestart(nil)
}

func (l *Ledger) vouchForRestart(chainID uint64) {
	if c := l.chains[chainID]; c != nil && l.version >= 5 {
		c.RestartVouched = c.Restarted
	}
}

// RestartVouched reports whether an earlier leader has heard the witnesses vouch for a chain's restart. They have since been shown newer commits.
func (l *Ledger) RestartVouched(chainID uint64) bool { return l.chains[chainID].RestartVouched }

func (l *Ledger) outlived(since uint64) {
	for id, c := range l.chains {
		if l.RestartedAfter(id, since) {
			c.Restarted = false
			l.dropRestartFence(c)
		}
	}
}

// RestartedAfter reports whether a chain is marked as Restarted only by the leaders of later terms than one.
func (l *Ledger) RestartedAfter(chainID, term uint64) bool {
	c := l.chains[chainID]
	return c.Restarted && c.RestartedIn > term
}

// Restarted reports whether every store has restarted, and a chain's lanes have not been found to match it since.
func (l *Ledger) Restarted(chainID uint64) bool { return l.chains[chainID].Restarted }
