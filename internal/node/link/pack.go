package link

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

// An order passes through the leader's sockets eight times, and is mostly zeros and addresses that its neighbours have too. So a
// write of several packets is compressed into one frame. See journal/leader-traffic.md.

const (
	kindPacked = 254
	// A write is compressed if it has from minPacked to maxPacked bytes.
	minPacked, maxPacked = 1400, maxSpare
)

// packing is a connection's buffers. packed belongs to its writer, and the rest to its reader.
type packing struct {
	packed, plain []byte
	// unpacked is what is left of plain.
	unpacked bytes.Reader
}

// pack returns what to write for some whole frames. That is valid until the next call.
func (c *Conn) pack(frames []byte) []byte {
	if len(frames) < minPacked || len(frames) > maxPacked {
		return frames
	}
	most := headerSize + s2.MaxEncodedLen(len(frames))
	c.packed = slices.Grow(c.packed[:0], most)[:most]
	size := len(s2.Encode(c.packed[headerSize:], frames))
	binary.BigEndian.PutUint32(c.packed, uint32(size))
	c.packed[headerSize-1] = kindPacked
	return c.packed[:headerSize+size]
}

// unpack makes a packed frame's frames the next to be read.
func (c *Conn) unpack(payload []byte) error {
	if size, err := s2.DecodedLen(payload); err == nil && size > maxPacked {
		return fmt.Errorf("%w to unpack: %d bytes", errTooLarge, size)
	}
	frames, err := s2.Decode(c.plain[:cap(c.plain)], payload)
	c.plain = frames
	c.unpacked.Reset(frames)
	return err
}
