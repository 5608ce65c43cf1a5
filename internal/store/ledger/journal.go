package ledger

import (
	"errors"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Why a journal write, or the rest of one, is refused.
var (
	ErrWrongEpoch = errors.New("not the lane's current epoch")
	ErrMode       = errors.New("the lane's mode forbids it")
	ErrNonce      = errors.New("not the lane's next nonce")
	ErrWindow     = errors.New("the lane has a whole window of unmined slots")
	ErrOrder      = errors.New("the order is not as it was when checked")
	ErrGroup      = errors.New("another order of its tag or oco set came first")
	ErrSlot       = errors.New("the slot is not as it was when checked")
	ErrStopped    = errors.New("only a no-op may fill the slot")
	ErrOldCheck   = errors.New("the checked block is older than the order's min_block")
	ErrFees       = errors.New("the fees exceed a ceiling")
	ErrCall       = errors.New("the signature is not for the order's call")
	ErrTicket     = errors.New("a member has another ticket than its order's, or one that was given before")
	ErrIllegal    = errors.New("a bug in the ledger would change the order illegally")
)

// WrongEpoch reports whether a write lacks its lane's current epoch.
func (l *Ledger) WrongEpoch(write *wire.Journal) bool {
	_, ln := l.lane(write.Lane)
	return ln == nil || !ln.Started || ln.Holder == "" || ln.Epoch != write.Epoch
}

// NextNonceFree reports whether a lane's next nonce can take an order. It cannot while the chain has
// reported it used by someone else, until that is final or taken back.
func (l *Ledger) NextNonceFree(id order.LaneID) bool {
	_, ln := l.lane(id)
	return ln != nil && ln.nextFree()
}

func (ln *lane) nextFree() bool { return ln.unused() == ln.Next }

// journal commits a write's longest valid prefix.
func (l *Ledger) journal(write *wire.Journal, proofs []proof) (int, error) {
	if l.WrongEpoch(write) {
		return 0, ErrWrongEpoch
	}
	c, ln := l.lane(write.Lane)
	for i := range write.Txs {
		if i%prefetch.Run == 0 {
			l.fetchSigned(write.Txs[i:])
		}
		var proven proof
		if proofs != nil {
			proven = proofs[i]
		}
		var err error
		switch signed := &write.Txs[i]; {
		case signed.Tx.FillsFence():
			err = l.fill(ln, signed, write.Checked)
		case signed.Tx.Manifest != nil:
			err = l.carry(c, ln, signed, write.Checked, &proven)
		default:
			err = l.attempt(c, ln, signed, write.Checked, &proven)
		}
		if err != nil {
			return i, err
		}
	}
	return len(write.Txs), nil
}

// attempt journals a transaction of an order that is saved.
func (l *Ledger) attempt(c *chain, ln *lane, signed *wire.Signed, checked order.BlockRef, proven *proof) error {
	o := l.order(signed.Tx.Order)
	if o != nil && signed.Tx.Kind != order.Original {
		o = o.InSlot(order.Slot{Lane: ln.ID, Nonce: signed.Tx.Nonce})
	}
	if err := l.admit(c, ln, o, signed, checked); err != nil {
		return err
	}
	if !l.signsFor(o, ln.ID, signed, proven.signs == o) {
		return ErrCall
	}
	if signed.Tx.Kind == order.FeeBump && !l.runsAreOwed(o) {
		return ErrStopped
	}
	if !l.legallyWithin(&ln.Halts, func() { l.record(ln, o, signed, checked) }) {
		return ErrIllegal
	}
	return nil
}

func (l *Ledger) admit(c *chain, ln *lane, o *order.Order, signed *wire.Signed, checked order.BlockRef) error {
	tx := &signed.Tx
	if o == nil || o.Spec.ChainID != c.ID || o.Spec.Revision != tx.Revision {
		return ErrOrder
	}
	// Only an original brings bytes. Its replacements are rebuilt with the same.
	if brings := tx.Kind == order.Original && o.Spec.Append != nil; brings != (len(tx.Appended) > 0) || len(tx.Appended) > order.MaxAppended {
		return ErrCall
	}
	var err error
	switch tx.Kind {
	case order.Original:
		err = l.admitOriginal(c, ln, o, tx, checked)
	case order.FeeBump, order.Noop:
		err = admitReplacement(ln, o, tx)
	default:
		err = ErrSlot
	}
	if err == nil && tx.Kind != order.Noop {
		err = l.admitCall(c, ln, o, tx, checked)
	}
	return err
}

// admitSlot says why a lane may not give a call a new slot, or nil.
func (l *Ledger) admitSlot(c *chain, ln *lane, spec *order.Spec, tx *wire.Unsigned) error {
	switch {
	case ln.ModeOn(&c.Chain) != order.Active:
		return ErrMode
	case c.Fork != 0 && (l.version >= 5 || order.IsSuccessor(spec.Key)): // The fork may be about to undo what the order follows.
		return ErrMode
	case tx.Nonce != ln.Next || !ln.nextFree():
		return ErrNonce
	case c.Window != 0 && uint64(ln.Unmined()) >= c.Window:
		return ErrWindow
	}
	return nil
}

func (l *Ledger) admitOriginal(c *chain, ln *lane, o *order.Order, tx *wire.Unsigned, checked order.BlockRef) error {
	if err := l.admitSlot(c, ln, o.Spec, tx); err != nil {
		return err
	}
	if o.Spec.NeedsGuard() || !l.mayStartTry(o) || !o.Spec.Allows(ln.ID.Signer) || !l.followsPrerequisite(o, ln, checked) {
		return ErrOrder
	}
	if item, blockedBy := l.Item(o); blockedBy != "" || item.Turn != tx.Turn {
		return ErrGroup
	}
	return nil
}

func admitReplacement(ln *lane, o *order.Order, tx *wire.Unsigned) error {
	if tx.Nonce < ln.Mined || ln.orderAt(tx.Nonce) != o.ID || tx.Position != len(o.Attempts) || tx.Position >= order.MaxAttempts {
		return ErrSlot
	}
	return nil
}

// admitCall holds the rules for every transaction that moves money.
func (l *Ledger) admitCall(c *chain, ln *lane, o *order.Order, tx *wire.Unsigned, checked order.BlockRef) error {
	ceiling, maxFee, allowed := ln.Ceilings.Lower(c.Ceilings).Call, tx.Fees.MaxFee(), o.MaxFee()
	switch {
	case ln.ModeOn(&c.Chain) == order.Paused:
		return ErrMode
	// A no-op always leaves a Failure on an open order.
	case o.Failure != nil && !l.mayOutbidNoop(o), o.Ended() || !o.InTime(l.time) || len(o.Attempts) >= order.MaxCallAttempts:
		return ErrStopped
	case checked.Number < o.MinBlock:
		return ErrOldCheck
	case ceiling != 0 && tx.Fees.Cap > ceiling, !allowed.IsZero() && maxFee.Gt(&allowed):
		return ErrFees
	}
	return nil
}

func (l *Ledger) attemptOf(ln *lane, signed *wire.Signed, checked order.BlockRef) order.Attempt {
	tx := &signed.Tx
	attempt := order.Attempt{Kind: tx.Kind, Fees: tx.Fees, Hash: signed.Hash, Signature: signed.Signature, Epoch: ln.Epoch, Checked: checked, At: l.now, Mark: tx.Mark}
	if l.version >= 4 {
		attempt.Agreed = tx.Agreed
	}
	if l.version >= 6 {
		attempt.Made = tx.Made
	}
	return attempt
}

func (l *Ledger) record(ln *lane, o *order.Order, signed *wire.Signed, checked order.BlockRef) {
	tx, attempt := &signed.Tx, l.attemptOf(ln, signed, checked)
	o = l.update(o, func(o *order.Order) {
		o.Attempts = append(slices.Clip(o.Attempts), attempt)
		if tx.Kind == order.Original {
			o.State, o.Signer, o.Nonce, o.Appended = order.Sent, ln.ID.Signer, tx.Nonce, tx.Appended
			o.Indexed = l.version >= 5
			if l.version >= 6 {
				o.SignedIn = l.version
			}
		}
		if tx.Kind == order.FeeBump { // It may have outbid a no-op.
			o.Failure = nil
		}
		if tx.Kind == order.Noop && o.Failure == nil && !o.Ended() {
			if o.Failure = tx.Why; o.Failure == nil {
				o.Failure = &order.Failure{Reason: order.Unincludable}
			}
			l.noteForerunners(o)
		} else if tx.Kind == order.Noop && l.acquits(tx.Why, o) {
			o.Failure = tx.Why
		}
	})
	if o.IsCarrier() {
		l.showAttempts(o)
	}
	if amends(o).Undone {
		l.dependents.revoked = true
	}
	if tx.Kind == order.Original {
		ln.ids = append(ln.ids, o.ID)
		ln.Next++
		l.takeTurn(o)
	}
}
