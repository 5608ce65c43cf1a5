package ledger

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// From version 5 the ledger finds every attempt by its hash, since the chain's nodes prune their index. Before that it left to them an only attempt that was mined.

func attemptKey(hash common.Hash) []byte { return append([]byte{tableAttempt}, hash[:]...) }

// sharedKey is one member's row under a lost carrier's hash. No record lists that carrier's members, and each is known only once its key is used again.
func sharedKey(hash common.Hash, id order.ID) []byte {
	return binary.BigEndian.AppendUint64(attemptKey(hash), uint64(id))
}

// findByHash returns the one order or carrier that has a hash, or else the known members of a lost carrier, oldest first.
func findByHash(view Disk, hash common.Hash) []order.ID {
	return slices.Collect(idsOf(view.Scan(attemptKey(hash), sharedKey(hash, math.MaxInt64))))
}

// indexedAttempts returns those that the disk finds by hash. They only ever grow. o may be nil. Only an order that
// fell due from version 4 on has any, so that older entries leave the disk as older builds did.
func indexedAttempts(o *order.Order) []order.Attempt {
	if o == nil || o.IsMember() { // A member's attempts are its carrier's.
		return nil
	}
	// No slot leads from an outside transaction to its order. A lost carrier's hash is no one member's: see sharedKey.
	if o.Adoption != nil && o.Adoption.Indexed && o.Inclusion.Record == nil {
		return append(slices.Clip(o.Attempts), order.Attempt{Hash: o.Inclusion.Hash})
	}
	if o.Indexed || o.DueAt != 0 && wasReplaced(o) {
		return o.Attempts
	}
	return nil
}

// unjournaledHashes visits the final transactions that made an order's call in one of its own slots, and are none of its attempts, such as a lost fee bump.
func unjournaledHashes(o *order.Order) iter.Seq[common.Hash] {
	return func(yield func(common.Hash) bool) {
		if len(o.Tries) == 0 && !isUnjournaled(o.Inclusion, o.Attempts) { // Nearly every order, whose current try need not be built.
			return
		}
		for try := range o.AllTries {
			final := o.Ended() || !o.HasSlot() || try.Slot != o.Slot()
			if try.SignedIn >= sumsTriesFrom && try.Seat == nil && final && isUnjournaled(&try.Inclusion, try.Attempts) && !yield(try.Inclusion.Hash) {
				return
			}
		}
	}
}

func isUnjournaled(in *order.Inclusion, attempts []order.Attempt) bool {
	return in.Ours() && !slices.ContainsFunc(attempts, func(a order.Attempt) bool { return a.Hash == in.Hash })
}

// Unmined returns the sent order that has an attempt with a hash, or nil.
func (l *Ledger) Unmined(hash common.Hash) *order.Order {
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			from := ln.Mined
			if ln.TakenBelow > ln.Final { // An order whose nonce an outside transaction took is still sent.
				from = ln.Final
			}
			for nonce := from; nonce < ln.Next; nonce++ {
				e := l.orders.byID.get(ln.orderAt(nonce))
				if e != nil && slices.ContainsFunc(e.order.Attempts, func(a order.Attempt) bool { return a.Hash == hash }) {
					return e.order
				}
			}
		}
	}
	return nil
}

// wasReplaced reports whether an order's first attempt was followed by another, or lost its slot to some other transaction.
func wasReplaced(o *order.Order) bool {
	return len(o.Attempts) > 1 || o.HasSlot() && o.Ended() && o.Inclusion.Hash != o.Attempts[0].Hash
}
