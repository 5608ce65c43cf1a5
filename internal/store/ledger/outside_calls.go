package ledger

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"iter"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// callIndex finds the outside transactions of one chain that make an order's call. What a lost history appended to
// a call is not known, so an order with a feed is matched by every call that extends its own. The zero index is empty.
type callIndex struct {
	byCall, byStart *btree.BTreeG[*Outside]
	// successes is in the order of blocks.
	successes *btree.BTreeG[*Outside]
	// A million orders may be open, so a checksum rules out nearly all before any digest is made.
	checksums map[uint32]int
	unsummed  int
}

func minedOrder(a, b *Outside) int {
	if a.Inclusion.Block.Number != b.Inclusion.Block.Number {
		return cmp.Compare(a.Inclusion.Block.Number, b.Inclusion.Block.Number)
	}
	return a.Inclusion.Hash.Cmp(b.Inclusion.Hash)
}

func startOrder(a, b *order.Call) int {
	return cmp.Or(a.To.Cmp(b.To), a.Value.Cmp(&b.Value), bytes.Compare(a.Data, b.Data))
}

func (x *callIndex) treesOf(tx *Outside) []*btree.BTreeG[*Outside] {
	if x.byCall == nil {
		x.byCall = NewTree(func(a, b *Outside) bool { return cmp.Or(a.Call.Cmp(b.Call), minedOrder(a, b)) < 0 })
		x.byStart = NewTree(func(a, b *Outside) bool { return cmp.Or(startOrder(a.Start, b.Start), minedOrder(a, b)) < 0 })
		x.successes, x.checksums = NewTree(func(a, b *Outside) bool { return minedOrder(a, b) < 0 }), map[uint32]int{}
	}
	trees := []*btree.BTreeG[*Outside]{x.byCall}
	if tx.Start != nil {
		trees = append(trees, x.byStart)
	}
	if tx.succeeded() {
		trees = append(trees, x.successes)
	}
	return trees
}

func (x *callIndex) add(tx *Outside) {
	for _, tree := range x.treesOf(tx) {
		tree.Set(tx)
	}
	x.count(tx, 1)
}

func (x *callIndex) remove(tx *Outside) {
	for _, tree := range x.treesOf(tx) {
		tree.Delete(tx)
	}
	x.count(tx, -1)
}

func (x *callIndex) count(tx *Outside, times int) {
	if !tx.Summed {
		x.unsummed += times
	} else if x.checksums[tx.Checksum] += times; x.checksums[tx.Checksum] == 0 {
		delete(x.checksums, tx.Checksum)
	}
}

// making visits the transactions that make a spec's call, from any address.
func (x *callIndex) making(spec *order.Spec) iter.Seq[*Outside] {
	return func(yield func(*Outside) bool) {
		switch call := &spec.Call; {
		case x.empty():
		case spec.Append != nil:
			// The first start that is longer than the stem is the stem and a zero.
			x.byStart.Ascend(&Outside{Start: new(call.Extended([]byte{0}))}, func(tx *Outside) bool { return spec.Makes(tx.Call, tx.Start) && yield(tx) })
		case x.unsummed > 0 || x.checksums[crc32.ChecksumIEEE(call.Data)] > 0:
			digest := call.Digest()
			x.byCall.Ascend(&Outside{Call: digest}, func(tx *Outside) bool { return tx.Call == digest && yield(tx) })
		}
	}
}

func (x *callIndex) empty() bool { return x.unsummed+len(x.checksums) == 0 }

// makes reports whether making visits anything. Every new order asks, and a visit allocates.
func (x *callIndex) makes(spec *order.Spec) bool { return !x.empty() && firstOf(x.making(spec)) != nil }

// succeeded visits the transactions that succeeded, the oldest first.
func (x *callIndex) succeeded(yield func(*Outside) bool) {
	if x.successes != nil {
		x.successes.Scan(yield)
	}
}

func (tx *Outside) succeeded() bool { return tx.Inclusion.Outcome == order.CallSucceeded }

func (tx *Outside) sender() common.Address { return tx.Slot.Lane.Signer }

// making visits the outside transactions that make a spec's call on its chain, from any address.
func (l *Ledger) making(spec *order.Spec) iter.Seq[*Outside] {
	if c := l.chains[spec.ChainID]; c != nil {
		return c.calls.making(spec)
	}
	return func(func(*Outside) bool) {}
}

// suspected reports whether an order may have run as an outside transaction. Its signer does not clear it, since a person may use any address.
func (l *Ledger) suspected(spec *order.Spec) bool {
	c := l.chains[spec.ChainID]
	return c != nil && c.calls.makes(spec) || l.neighbours.suspect(spec)
}

func firstOf(transactions iter.Seq[*Outside]) *Outside {
	for tx := range transactions {
		return tx
	}
	return nil
}

func callOf(spec *order.Spec) chainCall {
	return chainCall{spec.ChainID, spec.Call.Digest(), spec.Append != nil}
}
