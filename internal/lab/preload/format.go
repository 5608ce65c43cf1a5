package preload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// These follow store/ledger/schema.go, where a released layout never changes.

var metaKey = []byte{'m'}

func orderKey(id order.ID) []byte { return binary.BigEndian.AppendUint64([]byte{'o'}, uint64(id)) }

func indexKey(key string) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{'k'}, order.Bucket(key)), key...)
}

func slotKey(slot order.Slot) []byte {
	key := append(binary.BigEndian.AppendUint64([]byte{'s'}, slot.Lane.ChainID), slot.Lane.Signer[:]...)
	return binary.BigEndian.AppendUint64(key, uint64(slot.Nonce))
}

func encodeID(id order.ID) []byte { return binary.AppendUvarint(nil, uint64(id)) }

// withOrders returns a meta record, which is a version byte and an array, with another last order and other counts.
func withOrders(meta []byte, last order.ID, counts []uint64) ([]byte, error) {
	const lastOrderField, countsField = 1, 3
	if len(meta) == 0 {
		return nil, errors.New("the store has never saved its state")
	}
	size, rest, err := msgp.ReadArrayHeaderBytes(meta[1:])
	fields := make([]msgp.Raw, size)
	for i := 0; err == nil && i < len(fields); i++ {
		rest, err = fields[i].UnmarshalMsg(rest)
	}
	if err != nil {
		return nil, err
	}
	fields[lastOrderField] = msgp.AppendUint64(nil, uint64(last))
	fields[countsField] = msgp.AppendArrayHeader(nil, uint32(len(counts)))
	for _, count := range counts {
		fields[countsField] = msgp.AppendUint64(fields[countsField], count)
	}
	meta = msgp.AppendArrayHeader([]byte{meta[0]}, size)
	for _, field := range fields {
		meta, _ = field.MarshalMsg(meta) // Encoding to memory cannot fail.
	}
	return meta, nil
}

type write struct{ key, value []byte }

func writeSorted(to Writer, writes []write) {
	slices.SortFunc(writes, func(a, b write) int { return bytes.Compare(a.key, b.key) })
	for _, w := range writes {
		to.Set(w.key, w.value)
	}
}
