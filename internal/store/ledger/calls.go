package ledger

import (
	"hash/crc32"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// callIndex finds the outside transactions that make an order's call. What a lost history appended to
// a call is not known, so an order with a feed is matched by every call that extends its own.
type callIndex struct {
	outside []*Outside
	// places holds indexes into outside. It has the stems of those sizes that have been asked for.
	places map[chainCall][]int
	stems  map[int]bool
	// A million orders may be open, so a checksum rules out nearly all before any digest is made.
	checksums map[uint32]bool
	summed    bool
}

func indexCalls(outside []*Outside) *callIndex {
	x := &callIndex{outside: outside, places: map[chainCall][]int{}, stems: map[int]bool{}, checksums: map[uint32]bool{}, summed: true}
	for i, tx := range outside {
		x.places[tx.call()] = append(x.places[tx.call()], i)
		x.checksums[tx.Checksum], x.summed = true, x.summed && tx.Summed
	}
	return x
}

func (tx *Outside) call() chainCall { return chainCall{chainID: tx.Slot.Lane.ChainID, digest: tx.Call} }

// making returns the places of the transactions that make a spec's call, in order.
func (x *callIndex) making(spec *order.Spec) []int {
	size := len(spec.Call.Data)
	switch {
	case spec.Append == nil && x.summed && !x.checksums[crc32.ChecksumIEEE(spec.Call.Data)], len(x.outside) == 0:
		return nil
	case spec.Append != nil && !x.stems[size]:
		x.stems[size] = true
		for i, tx := range x.outside {
			if stem, ok := tx.Start.Stem(size); ok {
				call := chainCall{tx.Slot.Lane.ChainID, stem.Digest(), true}
				x.places[call] = append(x.places[call], i)
			}
		}
	}
	return x.places[callOf(spec)]
}
