package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const slotsPerPage = 1024

// newSlots collects slots for the disk. There, a page holds the order IDs of consecutive nonces, and
// stands under the last of them. That spares the disk a key for every order.
type newSlots map[order.LaneID][]filledSlot

type filledSlot struct {
	nonce order.Nonce
	id    order.ID
}

func (s newSlots) add(o *order.Order) {
	lane := o.Slot().Lane
	s[lane] = append(s[lane], filledSlot{o.Nonce, o.ID})
}

// pages returns the writes that save the slots, in the order of their keys.
func (s newSlots) pages() (writes []write) {
	for _, lane := range slices.SortedFunc(maps.Keys(s), order.LaneID.Compare) {
		slots := s[lane]
		slices.SortFunc(slots, func(a, b filledSlot) int { return cmp.Compare(a.nonce, b.nonce) })
		var page []byte
		for i, slot := range slots {
			page = binary.AppendUvarint(page, uint64(slot.id))
			if next := i + 1; next == len(slots) || next%slotsPerPage == 0 || slots[next].nonce != slot.nonce+1 {
				writes, page = append(writes, write{slotKey(order.Slot{Lane: lane, Nonce: slot.nonce}), page}), nil
			}
		}
	}
	return writes
}

// scanSlots visits a lane's saved slots in order, from one on.
func scanSlots(disk Disk, from order.Slot) iter.Seq2[order.Nonce, order.ID] {
	end := append(slotKey(order.Slot{Lane: from.Lane, Nonce: math.MaxUint64}), 0)
	return func(yield func(order.Nonce, order.ID) bool) {
		for key, page := range disk.Scan(slotKey(from), end) {
			var ids []order.ID
			for len(page) > 0 {
				id, size := binary.Uvarint(page)
				ids, page = append(ids, order.ID(id)), page[size:]
			}
			for i, id := range ids {
				if nonce := order.Nonce(lastNumber(key)) - order.Nonce(len(ids)-1-i); nonce >= from.Nonce && !yield(nonce, id) {
					return
				}
			}
		}
	}
}
