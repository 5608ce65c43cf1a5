package wal

import (
	"encoding/binary"
	"encoding/json"
	"hash/crc32"

	jsonv2 "github.com/go-json-experiment/json"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// A record is a header, a summary in JSON, and its entries, padded to whole blocks. Numbers are little-endian.
//
//	header  salt:8 sequence:8 summary length:4 entries length:4 checksum of all that follows:4
//	entry   term:8 type:1 length:4 data
//
// The salt is the segment's, and random. It tells a header from user data, and from what a recycled file held before.
const (
	blockSize       = 4096 // a torn write never shares a block with an earlier record
	headerSize      = 28
	entryHeaderSize = 13
	maxBuffer       = 4 << 20 // the largest write buffer kept for reuse
	maxRead         = 512     // entries in one read
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian
)

type summary struct {
	State consensus.State
	Reset bool   `json:",omitempty"`
	First uint64 `json:",omitempty"` // the index of the first entry
}

// change is a record as the index needs it. Its places are relative to the record's start.
type change struct {
	summary
	places []place
}

func padded(n int) int { return (n + blockSize - 1) / blockSize * blockSize }

func recordSum(record []byte) uint32 {
	return crc32.Update(crc32.Checksum(record[:headerSize-4], castagnoli), castagnoli, record[headerSize:])
}

func encodeRecord(buf []byte, salt, sequence uint64, w consensus.Write) ([]byte, change, error) {
	c := change{summary: summary{State: w.State, Reset: w.Reset}}
	if len(w.Entries) > 0 {
		c.First = w.Entries[0].GetIndex()
	}
	text, err := json.Marshal(c.summary)
	if err != nil {
		return nil, c, err
	}
	buf = append(append(buf, make([]byte, headerSize)...), text...)
	for _, e := range w.Entries {
		buf = append(order.AppendUint64(buf, e.GetTerm()), byte(e.GetType()))
		buf = append(order.AppendUint32(buf, uint32(len(e.GetData()))), e.GetData()...)
	}
	order.PutUint64(buf, salt)
	order.PutUint64(buf[8:], sequence)
	order.PutUint32(buf[16:], uint32(len(text)))
	order.PutUint32(buf[20:], uint32(len(buf)-headerSize-len(text)))
	order.PutUint32(buf[24:], recordSum(buf))
	c.places = findEntries(buf, headerSize+len(text))
	return append(buf, make([]byte, padded(len(buf))-len(buf))...), c, nil
}

func findEntries(record []byte, at int) (places []place) {
	for at < len(record) {
		start, size := at+entryHeaderSize, order.Uint32(record[at+9:])
		places = append(places, place{
			offset: int64(start), size: size, sum: crc32.Checksum(record[start:start+int(size)], castagnoli),
			term: order.Uint64(record[at:]), kind: pb.EntryType(record[at+8]),
		})
		at = start + int(size)
	}
	return places
}

// intactRecord returns the record at the start of data, without its padding, or nil.
func intactRecord(data []byte, salt uint64) []byte {
	if len(data) < headerSize || order.Uint64(data) != salt {
		return nil
	}
	size := headerSize + int(order.Uint32(data[16:])) + int(order.Uint32(data[20:]))
	if size > len(data) || recordSum(data[:size]) != order.Uint32(data[24:]) {
		return nil
	}
	return data[:size]
}

func decodeRecord(record []byte) (sequence uint64, c change, err error) {
	end := headerSize + int(order.Uint32(record[16:]))
	c.places = findEntries(record, end)
	// A start may read 65,000 summaries, and spent four fifths of its replay in the standard decoder.
	err = jsonv2.Unmarshal(record[headerSize:end], &c.summary)
	return order.Uint64(record[8:]), c, err
}
