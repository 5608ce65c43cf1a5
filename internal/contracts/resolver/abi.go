package resolver

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

const wordSize = 32

// decoder reads only the encoding that compilers write, in which each dynamic part follows the last. A general one lets parts
// overlap, so a short answer could stand for a vast order, and it takes numbers that do not fit their fields.
// After the first flaw everything reads as zero.
type decoder struct {
	data string
	// end is where the next dynamic part must begin.
	end int
	err error
}

// tuple is the fields of a struct or the items of a list, which are read in order.
type tuple struct {
	*decoder
	start, next, stop int
}

func (d *decoder) refuse(name, flaw string) {
	if d.err == nil {
		d.err = fmt.Errorf("%s %s", name, flaw)
	}
}

// tuple takes the next words as a tuple's head.
func (d *decoder) tuple(words int) *tuple {
	t := &tuple{decoder: d, start: d.end, next: d.end, stop: d.end + words*wordSize}
	if d.end = t.stop; d.end > len(d.data) {
		d.refuse("the answer", "is too short")
	}
	return t
}

func (t *tuple) more() bool { return t.err == nil && t.next < t.stop }

func (t *tuple) word(name string) (word uint256.Int) {
	if !t.more() {
		t.refuse(name, "is missing")
		return word
	}
	t.next += wordSize
	return *word.SetBytes32([]byte(t.data[t.next-wordSize : t.next]))
}

func (t *tuple) number(name string, most uint64) uint64 {
	word := t.word(name)
	if word.GtUint64(most) {
		t.refuse(name, fmt.Sprintf("has the number %s, where %d is the most", word.Dec(), most))
		return 0
	}
	return word.Uint64()
}

func (t *tuple) flag(name string) bool { return t.number(name, 1) == 1 }

func (t *tuple) address(name string) common.Address {
	word := t.word(name)
	if word.ByteLen() > common.AddressLength {
		t.refuse(name, "has an address of more than 20 bytes")
	}
	return word.Bytes20()
}

// tuple reads a field that is a dynamic struct of so many fields.
func (t *tuple) tuple(name string, fields int) *tuple {
	if offset := t.word(name); !offset.IsUint64() || offset.Uint64() != uint64(t.end-t.start) {
		t.refuse(name, "is not in its place")
	}
	return t.decoder.tuple(fields)
}

// length begins a field that is a list or bytes.
func (t *tuple) length(name string) int { return int(t.tuple(name, 1).number(name, MaxAnswer)) }

func (t *tuple) list(name string) *tuple { return t.decoder.tuple(t.length(name)) }

// bytes returns nil for none.
func (t *tuple) bytes(name string) []byte {
	size := t.length(name)
	body := t.decoder.tuple((size + wordSize - 1) / wordSize)
	if t.err != nil || size == 0 {
		return nil
	}
	if strings.Trim(t.data[body.start+size:body.stop], "\x00") != "" {
		t.refuse(name, "is not padded with zeros")
	}
	return []byte(t.data[body.start : body.start+size])
}
