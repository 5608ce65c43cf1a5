package ledger

import (
	"cmp"
	"iter"

	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Ended is the stored row of an order or a carrier that has ended.
type Ended struct {
	Row     []byte
	At      order.Time
	Carrier bool
}

// AllEnded visits those of a saved state that have not shrunk, by their IDs. What it yields is valid until the next step.
func AllEnded(view Disk) iter.Seq[Ended] {
	return func(yield func(Ended) bool) {
		for _, row := range scanTable(view, tableOrder) {
			if at := endedAtOf(row); at != 0 && !yield(Ended{row, at, order.IsCarrierKey(keyOf(row))}) {
				return
			}
		}
	}
}

// End is zero for a key that is open or unknown.
type End struct {
	At order.Time
	// Found, unless empty, is the Trade of an adopted order.
	Found Trade `json:",omitempty"`
	// Mined, unless empty, is that of any other whole order that was mined.
	Mined  Trade `json:",omitempty"`
	Shrunk bool  `json:",omitempty"`
}

// Trade returns whichever it has.
func (e End) Trade() Trade { return cmp.Or(e.Found, e.Mined) }

// Trade names a state, with the transaction and the block that gave it.
type Trade string

// TradeOf takes them as the API writes them.
func TradeOf(state, tx, block string) Trade { return Trade(state + " " + tx + " " + block) }

// EndOf returns an order's.
func EndOf(o *order.Order) End {
	if o.Inclusion == nil || o.Shrunk != nil && o.Adoption == nil {
		return End{At: o.EndedAt, Shrunk: o.Shrunk != nil}
	}
	trade := TradeOf(o.State.String(), o.Inclusion.Hash.Hex(), o.Inclusion.Block.Hash.Hex())
	if o.Adoption == nil {
		return End{At: o.EndedAt, Mined: trade}
	}
	return End{At: o.EndedAt, Found: trade}
}

// EndsOf returns each key's.
func EndsOf(view Disk, keys []string) []End {
	ends := make([]End, len(keys))
	for i, key := range keys {
		if id := readID(view, key); id != 0 {
			ends[i] = EndOf(readOrders(view, []order.ID{id})[0])
		}
	}
	return ends
}

// These read a field or two of a stored order, in a fraction of the time that all would take. What is no order gives zeros.

func keyOf(row []byte) string {
	_, rest, _ := msgp.ReadArrayHeaderBytes(skipFields(row, 1))
	key, _, _ := msgp.ReadStringZC(rest)
	return string(key)
}

func endedAtOf(row []byte) (at order.Time) {
	_, _ = at.UnmarshalMsg(skipFields(row, 4))
	return at
}

func skipFields(row []byte, count int) []byte {
	_, rest, _ := msgp.ReadArrayHeaderBytes(row)
	for range count {
		rest, _ = msgp.Skip(rest)
	}
	return rest
}
