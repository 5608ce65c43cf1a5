package ledger

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// New rows fall all over the tables of hashes and names, and an old stop may end today. So no range of keys stays the same
// for a day. An era does: the rows of a table that last changed in one stretch of the shard's past. See journal/bases-in-parts.md.

const (
	// Each doubling of the past has 1<<eraBits eras. So they are few, and the newest is a small share of the whole.
	eraBits = 5
	// The shortest eras have so many orders, or last an hour.
	eraOrders = 1 << 15
)

// Row is a key and its value. Its era is the same on every store, and decides nothing but what a backup keeps together.
type Row struct {
	Key, Value []byte
	Era        uint64
}

// VersionOf returns the version of a saved state.
func VersionOf(view Disk) uint8 {
	if value := view.Get([]byte{tableMeta}); value != nil {
		return value[0]
	}
	return 0
}

// Rows visits a whole state in the order of its keys. What it yields is valid until the next step.
func Rows(view Disk) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		var began order.Time
		if nextID(view) > 1 {
			began = readOrders(view, []order.ID{1})[0].AcceptedAt
		}
		since := func(hour uint64) uint64 { return era(hour - min(hour, hourOf(began))) }
		for key, value := range view.Scan(nil, []byte{math.MaxUint8}) {
			row := Row{Key: key, Value: value}
			switch key[0] {
			case tableAttempt, tableKey:
				id, n := binary.Uvarint(value)
				row.Era = 2 * era(id/eraOrders)
				if hour, _ := binary.Uvarint(value[n:]); hour != 0 {
					row.Era = 2*since(hour) + 1
				}
			case tableGroup:
				var g group
				mustDecode(value, &g)
				row.Era = 2 * era(uint64(g.ChangedAfter)/eraOrders)
				if key[len(key)-1] == '}' { // A tag's row changes for as long as its account trades.
					row.Era++
				}
			case tableShrunk:
				head, _ := readShrunkHead(value)
				row.Era = since(hourOf(head.ended))
			case tableOrder:
				row.Era = math.MaxUint64
				if ended := endedAtOf(value); ended != 0 {
					row.Era = since(hourOf(ended))
				}
			}
			if !yield(row) {
				return
			}
		}
	}
}

func hourOf(t order.Time) uint64 { return uint64(t) / uint64(time.Hour/time.Microsecond) }

// dated returns the row of an attempt's hash. That of an order which rested for hours also has the hour, since its ID is of a past era.
func dated(id []byte, o *order.Order, signedIn uint8, a *order.Attempt) []byte {
	if signedIn < 8 || hourOf(a.At) <= hourOf(o.AcceptedAt)+1 {
		return id
	}
	return binary.AppendUvarint(slices.Clip(id), hourOf(a.At))
}

// era rounds a count down to its first few bits.
func era(count uint64) uint64 {
	cut := max(bits.Len64(count)-1-eraBits, 0)
	return count >> cut << cut
}
