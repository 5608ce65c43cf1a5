package contracts

import (
	"bytes"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// ErrNoCarrier means that Encode gives these bytes for no carrier.
var ErrNoCarrier = errors.New("it is no carrier")

// DecodeCarrier is the inverse of Encode. It takes only the bytes that Encode would write, so the guard cannot read
// anything else in them. The result shares its calls' data with calldata.
func DecodeCarrier(calldata []byte) (*Carrier, error) {
	u := unpacker{whole: calldata, rest: calldata, short: new(bool)}
	u.take(selectorSize)
	c := &Carrier{Reserve: u.number(3)}
	u.section() // Each call names its part of the shared bytes.
	for updates := u.section(); updates.more(); {
		c.Updates = append(c.Updates, Update{Value: updates.word(16), Call: updates.call()})
	}
	u.rest, c.Opened = bytes.CutPrefix(u.rest, opener[:])
	for u.more() {
		c.Members = append(c.Members, u.section().member())
	}
	if again, err := c.Encode(); err != nil || !bytes.Equal(again, calldata) {
		return nil, ErrNoCarrier
	}
	return c, nil
}

// unpacker reads a part of some calldata. What lies past the end reads as nothing, and sets short for all parts.
type unpacker struct {
	whole, rest []byte
	short       *bool
}

func (u *unpacker) more() bool { return len(u.rest) > 0 && !*u.short }

func (u *unpacker) take(size uint64) (part []byte) {
	if size > uint64(len(u.rest)) {
		*u.short = true
	} else if size > 0 {
		part, u.rest = u.rest[:size:size], u.rest[size:]
	}
	return part
}

func (u *unpacker) word(size uint64) (word uint256.Int) { return *word.SetBytes(u.take(size)) }

func (u *unpacker) number(size uint64) uint64 { return u.word(size)[0] }

func (u *unpacker) section() *unpacker {
	return &unpacker{whole: u.whole, rest: u.take(u.number(3)), short: u.short}
}

// from reads the whole calldata from a place on.
func (u *unpacker) from(place uint64) *unpacker {
	return &unpacker{whole: u.whole, rest: u.whole[min(place, uint64(len(u.whole))):], short: u.short}
}

func (u *unpacker) shortNumber() uint256.Int { return u.word(u.number(1)) }

func (u *unpacker) call() Call {
	c := Call{To: common.BytesToAddress(u.take(common.AddressLength)), Gas: u.number(4)}
	size, tailAt, tailSize := u.number(3), u.number(3), u.number(2)
	c.Data, c.Tail = u.take(size), u.from(tailAt).take(tailSize)
	return c
}

func (u *unpacker) ticket() Ticket { return Ticket{Series: u.number(8), Number: uint32(u.number(4))} }

func (u *unpacker) condition() Condition {
	return Condition{Call: u.from(u.number(3)).call(), Word: uint32(u.number(2)), Accepts: Accepts(u.number(1)), Bound: u.shortNumber()}
}

func (u *unpacker) member() (m Member) {
	copy(m.Mark[:], u.take(uint64(len(m.Mark))))
	m.Ticket, m.Until = u.ticket(), u.number(5)
	count := u.number(1)
	word := new(u.shortNumber()).Bytes32()
	const tiesSize = 28
	ties := unpacker{rest: word[wordSize-tiesSize:], short: u.short}
	m.Prerequisite, m.Set, m.Needs = ties.ticket(), ties.ticket(), uint32(ties.number(4))
	for range count {
		m.Conditions = append(m.Conditions, u.condition())
	}
	m.Value, m.Call = u.shortNumber(), u.call()
	for u.more() {
		m.Postconditions = append(m.Postconditions, u.condition())
	}
	return m
}
