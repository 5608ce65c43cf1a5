package order

import (
	"math"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"
)

// Tx is an unsigned EIP-1559 transaction. Signers, stores and executors all derive bytes and
// hashes from it, which is how a store knows that a signature is for its order's call.
type Tx struct {
	Slot Slot
	Call Call
	Fees Fees
	// Mark is zero before version 6.
	Mark Mark
}

// NewTx returns the transaction of one kind for a slot. A no-op ignores call: it sends nothing to
// the signer itself.
func NewTx(slot Slot, kind Kind, call Call, fees Fees) Tx {
	if kind == Noop {
		call = Call{To: slot.Lane.Signer}
	}
	return Tx{Slot: slot, Call: call, Fees: fees}
}

// With returns the transaction with a mark, which may be zero.
func (t Tx) With(mark Mark) Tx {
	t.Mark = mark
	return t
}

// Raw returns the signed bytes of one of the order's attempts.
func (o *Order) Raw(a *Attempt) []byte {
	return NewTx(o.Slot(), a.Kind, o.Call(), a.Fees).With(a.Mark).appendTo(nil, &a.Signature)
}

// Digest is the hash that the signer's key signs.
func (t Tx) Digest() common.Hash { return t.Hash(nil) }

// Hash is the transaction's hash once it has this signature.
func (t Tx) Hash(signature *[65]byte) common.Hash {
	buf := encodings.Get().(*[]byte)
	defer encodings.Put(buf)
	*buf = t.appendTo((*buf)[:0], signature)
	return crypto.Keccak256Hash(*buf)
}

var encodings = sync.Pool{New: func() any { return new([]byte) }}

// MaxCost is the balance that a node requires for the transaction.
func (t Tx) MaxCost() uint256.Int {
	cost := t.Fees.MaxFee()
	if _, overflow := cost.AddOverflow(&cost, &t.Call.Value); overflow {
		cost.SetAllOne()
	}
	return cost
}

// Limit is the transaction's gas limit.
func (f Fees) Limit() uint64 { return f.Gas + min(f.MarkGas, math.MaxUint64-f.Gas) }

// MaxFee is the most wei that a transaction with these fees can spend on gas.
func (f Fees) MaxFee() (fee uint256.Int) {
	fee.Mul(uint256.NewInt(f.Limit()), uint256.NewInt(f.Cap))
	return fee
}

// appendTo avoids types.Transaction, whose big integers and reflection would be paid for each
// attempt on every store node.
func (t Tx) appendTo(buf []byte, signature *[65]byte) []byte {
	w := rlp.NewEncoderBuffer(nil)
	fields := w.List()
	for _, n := range [...]uint64{t.Slot.Lane.ChainID, uint64(t.Slot.Nonce), t.Fees.Tip, t.Fees.Cap, t.Fees.Limit()} {
		w.WriteUint64(n)
	}
	w.WriteBytes(t.Call.To[:])
	w.WriteUint256(&t.Call.Value)
	w.WriteBytes(t.Call.Data)
	accessList := w.List()
	if !t.Mark.IsZero() {
		address, storageKey := t.Mark.Entry()
		entry := w.List()
		w.WriteBytes(address[:])
		storageKeys := w.List()
		w.WriteBytes(storageKey[:])
		w.ListEnd(storageKeys)
		w.ListEnd(entry)
	}
	w.ListEnd(accessList)
	if signature != nil {
		var word uint256.Int
		w.WriteUint64(uint64(signature[64]))
		w.WriteUint256(word.SetBytes32(signature[:32]))
		w.WriteUint256(word.SetBytes32(signature[32:64]))
	}
	w.ListEnd(fields)
	const overhead = 192
	encoded := w.AppendToBytes(append(slices.Grow(buf, overhead+len(t.Mark)+len(t.Call.Data)), types.DynamicFeeTxType))
	_ = w.Flush() // With no writer, Flush only returns the buffer to its pool.
	return encoded
}
