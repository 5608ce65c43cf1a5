package ledger

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// cause is a reason to halt. Rules compare causes, and its words are only for display. The zero cause is none.
type cause causeRecord

// The kinds of cause, each with the fields that it sets.
const (
	// inWords has only Words, which came from the log or from version 3.
	inWords uint8 = iota
	// usedOutside: transaction Hash used Nonce.
	usedOutside
	// usedUnseen: Nonce was used without a receipt.
	usedUnseen
	// pendingOutside: Nonce is pending.
	pendingOutside
	// tooFarAhead and behind: the chain's nonce is Nonce, and the journal's Journal.
	tooFarAhead
	behind
	// undoneBeforeFirst: the chain's nonce is Nonce, and the lane began at Journal.
	undoneBeforeFirst
	// lostInRestart, twoLanesUsed and openOrdersCall suggest that the journal has lost data. They arose on Chain, the last by transaction Hash.
	lostInRestart
	twoLanesUsed
	openOrdersCall
	// forked and forkedDeep: final block Number has gone.
	forked
	forkedDeep
	// wentBack: generation Number is recovering, for the reason in Words.
	wentBack
	// usedByLost: transaction Hash, which has our mark, used Nonce on Chain.
	usedByLost
	// ticketUsed: carrier Hash found the ticket of the key in Words used.
	ticketUsed
	// recordsLacking: the receipt of carrier Hash does not tell of its members.
	recordsLacking
	// changeRefused: the ledger met the illegal change that Words describe.
	changeRefused
)

var none cause

// String may be reworded once version 3, which compares the words, is no longer supported.
func (c cause) String() string {
	switch c.Kind {
	case usedOutside:
		return fmt.Sprintf("nonce %d was used by transaction %s, which the journal does not hold", c.Nonce, c.Hash)
	case usedUnseen:
		return fmt.Sprintf("nonce %d was used without a transaction from the signer, as by an EIP-7702 delegation", c.Nonce)
	case pendingOutside:
		return fmt.Sprintf("a transaction with nonce %d is pending, which the journal does not hold", c.Nonce)
	case tooFarAhead:
		return fmt.Sprintf("the endpoints report nonce %d, too far past the journal's %d to follow: mend them, or retire the key", c.Nonce, c.Journal)
	case behind:
		return fmt.Sprintf("the chain's nonce is %d, below the journal's %d", c.Nonce, c.Journal)
	case undoneBeforeFirst:
		return fmt.Sprintf("a reorg undid an outside transaction from before the lane's first nonce, %d: use nonce %d again with another wallet", c.Journal, c.Nonce)
	case lostInRestart:
		return fmt.Sprintf("after every store restarted, chain %d showed a nonce that the journal cannot explain, so it may have lost data", c.Chain)
	case twoLanesUsed:
		return fmt.Sprintf("two lanes of chain %d have nonces that the journal cannot explain, so it may have lost data", c.Chain)
	case openOrdersCall:
		return fmt.Sprintf("transaction %s on chain %d is not in the journal but makes an open order's call, so the journal may have lost data; `kestrel recover list` shows the order", c.Hash, c.Chain)
	case forked:
		return fmt.Sprintf("final block %d was reorganised away, so ended orders may be wrong", c.Number)
	case forkedDeep:
		return fmt.Sprintf("final block %d was reorganised away, and perhaps earlier ones, so ended orders may be wrong", c.Number)
	case usedByLost:
		return fmt.Sprintf("this cluster signed transaction %s, which used nonce %d on chain %d, and the journal does not hold it", c.Hash, c.Nonce, c.Chain)
	case ticketUsed:
		return fmt.Sprintf("carrier %s found the ticket of order %s used, and no carrier in the journal has used it: the order may have run, by another keeper or in a lost history", c.Hash, c.Words)
	case recordsLacking:
		return fmt.Sprintf("the endpoints' receipt of carrier %s lacks the guard's logs, so its block cannot be followed: mend the endpoints", c.Hash)
	case wentBack:
		return c.Words + wire.RecoveryHint
	}
	return c.Words
}

func unseenUse(nonce order.Nonce) cause { return cause{Kind: usedUnseen, Nonce: nonce} }

func (c *chain) lostInRestart() cause { return cause{Kind: lostInRestart, Chain: c.ID} }

// kept returns a cause in the form that the command's version stores.
func (l *Ledger) kept(c cause) cause {
	if l.version < 4 {
		return cause{Words: c.String()}
	}
	return c
}

// MarshalMsg implements msgp.Marshaler. A cause that has only words is stored as a string, which version 3 can read.
func (c *cause) MarshalMsg(b []byte) ([]byte, error) {
	if c.Kind == inWords {
		return msgp.AppendString(b, c.Words), nil
	}
	return (*causeRecord)(c).MarshalMsg(b)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (c *cause) UnmarshalMsg(b []byte) (rest []byte, err error) {
	*c = none
	if msgp.NextType(b) != msgp.StrType {
		return (*causeRecord)(c).UnmarshalMsg(b)
	}
	c.Words, rest, err = msgp.ReadStringBytes(b)
	return rest, err
}

// Msgsize implements msgp.Sizer.
func (c *cause) Msgsize() int { return (*causeRecord)(c).Msgsize() }
