package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A recovery must know of every lane that the lost history can have used. So a lane takes orders only once the backup has it,
// and one whose key has left the configuration keeps a tombstone until the key is back. See journal/signing-keys.md.

// newLanesStanding is that of a lane which has just been added.
func (l *Ledger) newLanesStanding(hasBackup bool) order.KeyStanding {
	if l.version < 6 || !hasBackup {
		return order.Usable
	}
	return order.Unrecorded
}

func (l *Ledger) moveKey(move *KeyMove) {
	if _, ln := l.lane(move.Lane); ln != nil && l.version >= 6 && l.MayMoveKey(&ln.Lane, move.To) {
		ln.Key = move.To
	}
}

// MayMoveKey reports whether a lane's key can take a step from Unrecorded to Usable, from either to Retired, or from there back to Unrecorded.
func (l *Ledger) MayMoveKey(ln *order.Lane, to order.KeyStanding) bool {
	switch to {
	case order.Usable:
		return ln.Key == order.Unrecorded && ln.Started
	case order.Retired: // In a recovery, the lost history may have signed more.
		unread := l.version >= fencesUnstartedFrom && l.HoldsUpRestart(ln.ID) // A removal is no word on who has used a key.
		return ln.Key != order.Retired && ln.Final >= ln.Next && !l.Recovering() && !unread
	case order.Unrecorded:
		return ln.Key == order.Retired
	}
	return false
}

// RetiredForGood reports whether a lane has a tombstone, and in a recovery that the lost history left it so. Witnesses are shown no
// such lane. A store that has served its old state may have laid the tombstone since, and then it takes a witness's word.
func (l *Ledger) RetiredForGood(id order.LaneID) bool {
	_, ln := l.lane(id)
	if ln == nil || ln.Key != order.Retired || ln.Final < ln.Next {
		return false
	}
	lost := &l.recovery.NewestLost
	putBack := slices.Contains(l.LostLanes(), id)
	usedAgain := slices.ContainsFunc(lost.Reached, func(next order.Slot) bool { return next.Lane == id && next.Nonce > ln.Next })
	unwitnessed := l.recovery.Rollback.ServedSince != 0 && lost.Index == 0
	return !l.Recovering() || !putBack && !usedAgain && !unwitnessed
}

// passesFormerKeysFrom is the first version in which others' use of a key that has left the configuration cannot keep a recovery from ending.
const passesFormerKeysFrom = 7

// onlyMarksCount reports whether a lane's owner may use it. A recovery still watches it, and a lost history that put it back marked what it signed.
func (l *Ledger) onlyMarksCount(ln *lane) bool {
	return l.version >= passesFormerKeysFrom && l.RetiredForGood(ln.ID)
}

// leaveToOwner ends the doubts that others' use of a key has raised.
func (ln *lane) leaveToOwner() { ln.Odd, ln.Pending, ln.Ahead = false, 0, 0 }

// noteOwnersNonce takes the nonce of a key with a tombstone, unless a lost history may have used some of those below it.
func (l *Ledger) noteOwnersNonce(c *chain, ln *lane, nonce order.Nonce) {
	ln.leaveToOwner()
	if !c.Restarted && !l.Recovering() {
		ln.OwnersNonce = nonce
	}
}

// LeftToOwner reports whether a lane's owner may use it, and so move its nonce in blocks that nobody reads.
func (l *Ledger) LeftToOwner(id order.LaneID) bool {
	_, ln := l.lane(id)
	return ln != nil && l.onlyMarksCount(ln) && ln.Behind == none
}

// AccountedNonce returns a lane's first nonce that neither its receipts nor its owner's use account for.
func (l *Ledger) AccountedNonce(id order.LaneID) order.Nonce {
	_, ln := l.lane(id)
	if l.onlyMarksCount(ln) {
		return max(ln.Mined, ln.OwnersNonce)
	}
	return max(ln.Mined, ln.Start.Used)
}

// usedSinceLeaving returns the outside transactions that have been mined during a recovery, from keys that are not configured. A thief may
// never stop, so they do not keep it from ending. They hold their orders afterwards, as any outside transaction does.
func (l *Ledger) usedSinceLeaving(configured []wire.LaneWindow) (txs []*Outside) {
	if max(l.version, l.Version()) < passesFormerKeysFrom {
		return nil
	}
	for _, c := range l.chains {
		for _, tx := range c.outside {
			if tx.MinedAt >= l.recovery.BeganAt && findWindow(configured, tx.Slot.Lane) < 0 {
				txs = append(txs, tx)
			}
		}
	}
	slices.SortFunc(txs, slotOrder)
	return txs
}
