package schedule

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A liquidation rests on its own position's health, so its first condition names no market. Its market is guessed from the first
// other trait that it shares with a recent order: a precondition's call, or one of its own call's first arguments.
// A wrong guess only costs gas. See journal/full-blocks.md.

const (
	// traitsKept is how many are remembered, and traitArguments how many of a call's arguments count as traits.
	traitsKept, traitArguments = 4096, 6
	selectorSize               = 4
)

// traits has the hashes of recent orders' traits. A newer one takes the place of any other.
type traits [traitsKept]struct {
	hash uint64
	of   order.ID
}

// shared notes an order's trait, and reports whether another has shown it.
func (t *traits) shared(o *order.Order, place int, data []byte) bool {
	hash := xxhash.Sum64(data) + uint64(place)
	seen := &t[hash%traitsKept]
	if seen.hash == hash && seen.of != o.ID {
		return true
	}
	seen.hash, seen.of = hash, o.ID
	return false
}

// marketOf returns the book for an order whose first condition no other has. At worst that is of its whole contract.
func (t *traits) marketOf(o *order.Order) bookID {
	spec := o.Spec
	id, further := bookID{priority: spec.Priority, to: spec.Call.To}, spec.Preconditions
	if spec.Trigger == nil && len(further) > 0 {
		further = further[1:]
	}
	for i := range further {
		if probe := &further[i].Probe; t.shared(o, 0, probe.Data) {
			id.probe, id.data = probe.To, string(probe.Data)
			return id
		}
	}
	arguments, place := spec.Call.Data[min(selectorSize, len(spec.Call.Data)):], 0
	for word := range slices.Chunk(arguments[:min(len(arguments), traitArguments*common.HashLength)], common.HashLength) {
		if place++; t.shared(o, place, word) {
			id.data = string(append(bytes.Clone(word), byte(place)))
			break
		}
	}
	return id
}
