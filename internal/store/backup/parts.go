package backup

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// From version 8 a base is the state's rows, in parts. A part is a run of one era's rows, and ends where their keys say.
// So every store cuts the same parts from the same rows, however its files lie, and a changed row changes about one part.

const (
	partsFrom = 8
	// A part ends about partSlack past minPartBytes, and with the row that takes it past maxPartBytes at the latest.
	minPartBytes, partSlack, maxPartBytes = 512 << 10, 1 << 20, 4 << 20
	// maxRowBytes is far above any row. It bounds what a reader allocates.
	maxRowBytes = 256 << 20
)

// partID is a digest of a part's content, under a salt. Without the salt, a name would confirm a guess of that content.
type partID [20]byte

func idOf(salt, content []byte) partID {
	mac := hmac.New(sha256.New, salt)
	mac.Write(content)
	return partID(mac.Sum(nil))
}

// partRef is what a base knows of a part.
type partRef struct {
	ID   partID
	Size uint32
}

// partHeader comes before a part in a store's answer. Place numbers the parts by their first keys.
type partHeader struct {
	Ref   partRef
	Place uint32
	// Held means that the backup has said that it has the content, so none follows.
	Held bool
}

type part struct {
	place   uint32
	content []byte
}

// cut gathers rows into parts.
func cut(rows iter.Seq[ledger.Row]) iter.Seq[*part] {
	return func(yield func(*part) bool) {
		open, begun, table := map[uint64]*part{}, uint32(0), byte(0)
		endEras := func(from uint64) bool {
			for _, era := range slices.Sorted(maps.Keys(open)) {
				if p := open[era]; era >= from {
					if delete(open, era); !yield(p) {
						return false
					}
				}
			}
			return true
		}
		for row := range rows {
			if row.Key[0] != table && !endEras(1) { // The first era goes on, so that a small state has few parts.
				return
			}
			p := open[row.Era]
			if table = row.Key[0]; p == nil {
				p = &part{place: begun}
				open[row.Era], begun = p, begun+1
			}
			p.content = appendField(appendField(p.content, row.Key), row.Value)
			if size := len(p.content); size >= maxPartBytes || size >= minPartBytes && xxhash.Sum64(row.Key)%partSlack < uint64(len(row.Key)+len(row.Value)) {
				if delete(open, row.Era); !yield(p) {
					return
				}
			}
		}
		endEras(0)
	}
}

func appendField(buf, field []byte) []byte {
	return append(binary.AppendUvarint(buf, uint64(len(field))), field...)
}

// cutField takes what appendField added, from a part whose digest is right.
func cutField(content []byte) (field, rest []byte) {
	size, n := binary.Uvarint(content)
	return content[n:][:size], content[n:][size:]
}

// sendParts is the store's side. held is IDs, one after another.
func sendParts(out *bufio.Writer, rows iter.Seq[ledger.Row], salt, held []byte, pace func(bytes int) error) error {
	has := map[partID]bool{}
	for ; len(held) >= len(partID{}); held = held[len(partID{}):] {
		has[partID(held)] = true
	}
	for p := range cut(rows) {
		header := partHeader{Ref: partRef{idOf(salt, p.content), uint32(len(p.content))}, Place: p.place}
		if header.Held = has[header.Ref.ID]; header.Held {
			p.content = nil
		}
		err := binary.Write(out, binary.BigEndian, header)
		_, _ = out.Write(p.content) // Flush repeats its error. Without that, the store would seem silent while nothing is new.
		if err := errors.Join(err, out.Flush(), pace(int(header.Ref.Size))); err != nil {
			return err
		}
	}
	return nil
}

// receiveParts gives take each part that is not held, and returns all of them in their places.
func receiveParts(from io.Reader, salt []byte, take func(partID, []byte) error) ([]partRef, error) {
	byPlace := map[uint32]partRef{}
	for {
		var header partHeader
		if err := binary.Read(from, binary.BigEndian, &header); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if byPlace[header.Place] = header.Ref; header.Held {
			continue
		}
		content := make([]byte, min(header.Ref.Size, maxPartBytes+maxRowBytes))
		if _, err := io.ReadFull(from, content); err != nil {
			return nil, err
		}
		if idOf(salt, content) != header.Ref.ID { // Every later base would name it too.
			return nil, fmt.Errorf("part %d does not match its digest", header.Place)
		}
		if err := take(header.Ref.ID, content); err != nil {
			return nil, err
		}
	}
	refs := make([]partRef, len(byPlace))
	for place := range refs {
		if refs[place] = byPlace[uint32(place)]; refs[place].Size == 0 {
			return nil, fmt.Errorf("part %d did not come", place)
		}
	}
	return refs, nil
}
