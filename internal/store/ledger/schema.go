package ledger

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Disk reads the saved checkpoints. A disk that cannot read must stop the process: "not found"
// would let a key be used twice.
type Disk interface {
	// Get returns a key's value, or nil. GetAll does so for many, which are likely to be there.
	Get(key []byte) []byte
	GetAll(keys [][]byte) [][]byte
	// Scan visits the keys from lo up to hi in order. What it yields is valid until the next step.
	Scan(lo, hi []byte) iter.Seq2[[]byte, []byte]
}

// Batch collects writes that reach the disk all together or not at all. It copies its arguments.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
}

// The first byte of a key names its table. The bulk of the data is written in order; only the small
// indexes have scattered keys.
const (
	tableAttempt = 'a' // hash → order ID; see indexedAttempts and sharedKey
	tableBlock   = 'b' // chain, number → block
	tableChain   = 'c' // chain → order.Chain
	tableEvents  = 'e' // number of the last event → events
	tableFence   = 'f' // → nothing; see SpanEnd
	tableGroup   = 'g' // bucket, name → group
	tableKey     = 'k' // bucket, key → order ID
	tableLane    = 'l' // chain, signer → laneRecord
	tableMeta    = 'm' // → version, meta; and see lineageKey
	tableOrder   = 'o' // order ID → order.Order
	tableOpen    = 'p' // key of an open order → order ID
	tableSlot    = 's' // chain, signer, nonce → order ID
)

var lineageKey = []byte{tableMeta, 'l'}

// OriginKey is left to a restore, which notes there what it read. The ledger never looks at it.
var OriginKey = []byte{tableMeta, 'o'}

// NamesFrom and NamesTo bound the tables whose keys are names that clients chose. Most names that are
// looked up are new, and none is ever deleted.
const (
	NamesFrom = tableGroup
	NamesTo   = tableKey + 1
)

// SpanEnd returns the key before which a file that holds key should end. A file that reached over
// the start of a large table would overlap all of it, and be merged with all of it. Events only
// grow at their end, so every checkpoint also writes the key after them. In quiet times their small
// files then overlap, and are merged instead of piling up.
func SpanEnd(key []byte) []byte {
	for _, start := range []byte{tableAttempt, tableBlock, tableEvents, tableGroup, tableKey, tableLane, tableOrder, tableOpen, tableSlot} {
		if key[0] < start {
			return []byte{start}
		}
	}
	return []byte{tableSlot + 1}
}

func numberKey(table byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), table)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// bucketKey keeps a bucket's keys together, so that it can move to another shard.
func bucketKey(table byte, name string) []byte {
	key := append(make([]byte, 0, 3+len(name)), table)
	return append(binary.BigEndian.AppendUint16(key, order.Bucket(name)), name...)
}

func indexKey(key string) []byte  { return bucketKey(tableKey, key) }
func groupKey(name string) []byte { return bucketKey(tableGroup, name) }
func openKey(key string) []byte   { return append([]byte{tableOpen}, key...) }
func orderKey(id order.ID) []byte { return numberKey(tableOrder, uint64(id)) }

func laneKey(table byte, id order.LaneID) []byte {
	key := append(make([]byte, 0, 1+8+len(id.Signer)+8), table) // A slot's key adds its nonce.
	return append(binary.BigEndian.AppendUint64(key, id.ChainID), id.Signer[:]...)
}

func slotKey(slot order.Slot) []byte {
	return binary.BigEndian.AppendUint64(laneKey(tableSlot, slot.Lane), uint64(slot.Nonce))
}

// lastNumber reads the number that ends a key.
func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func scanTable(disk Disk, table byte) iter.Seq2[[]byte, []byte] {
	return disk.Scan([]byte{table}, []byte{table + 1})
}

func encodeID(id order.ID) []byte { return binary.AppendUvarint(nil, uint64(id)) }

func decodeID(value []byte) order.ID {
	id, _ := binary.Uvarint(value)
	return order.ID(id)
}

func readID(disk Disk, key string) order.ID { return decodeID(disk.Get(indexKey(key))) }

func readOrders(disk Disk, ids []order.ID) []*order.Order {
	keys := make([][]byte, len(ids))
	for i, id := range ids {
		keys[i] = orderKey(id)
	}
	orders := make([]*order.Order, len(ids))
	for i, value := range disk.GetAll(keys) {
		if value == nil {
			orders[i] = decodeShrunk(ids[i], disk.Get(shrunkKey(ids[i])))
			continue
		}
		orders[i] = new(order.Order)
		mustDecode(value, orders[i])
	}
	return orders
}

// mustDecode stops the node if its own disk holds nonsense. Only this node is affected.
func mustDecode(value []byte, into msgp.Unmarshaler) (rest []byte) {
	rest, err := into.UnmarshalMsg(value)
	if err != nil {
		panic(fmt.Sprintf("the store's disk is corrupt (%T: %v); empty its data directory and start it again", into, err))
	}
	return rest
}

func encode(buf []byte, record msgp.Marshaler) []byte {
	buf, _ = record.MarshalMsg(buf) // Encoding to memory cannot fail.
	return buf
}
