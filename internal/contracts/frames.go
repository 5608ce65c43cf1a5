package contracts

import (
	_ "embed" // for the bytecode
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

//go:embed frames.hex
var framesHex string

// FramesCode returns the runtime bytecode of Frames.sol. It is installed where the lens is, so a provider must allow only one address.
var FramesCode = sync.OnceValue(func() []byte { return code(framesHex) })

// KeeperSlot returns where the guard stores whether an address is a keeper.
func KeeperSlot(keeper common.Address) common.Hash {
	const keepers = 2
	return crypto.Keccak256Hash(common.LeftPadBytes(keeper[:], wordSize), common.LeftPadBytes([]byte{keepers}, wordSize))
}

// Frame is one simulation of a carrier. Gas is what the guard gets.
type Frame struct {
	Gas     uint64
	Value   uint256.Int
	Carrier []byte
	// Stays means that it is not reverted.
	Stays bool
	// Inside follow it before it is reverted, if its first member is Refused.
	Inside []Frame
}

// Framed is what became of a Frame. Records is empty if the guard reverted.
type Framed struct {
	Records   []byte
	HadItsGas bool
	Inside    []Framed
}

// EncodeFrames returns the calldata that runs some frames in their order.
func EncodeFrames(guard common.Address, frames []Frame) ([]byte, error) {
	p := packer{data: guard.Bytes()}
	p.frames(frames)
	return p.data, p.err
}

func (p *packer) frames(frames []Frame) {
	for _, frame := range frames {
		p.number("a frame's gas", frame.Gas, 4)
		p.value(&frame.Value)
		if p.data = append(p.data, 0); frame.Stays {
			p.data[len(p.data)-1] = 1
		}
		p.section(func() { p.data = append(p.data, frame.Carrier...) })
		p.section(func() { p.frames(frame.Inside) })
	}
}

// DecodeFrames reads a reply. It has the gas that the node gave the call, and the ends of as many frames as that sufficed to begin.
func DecodeFrames(reply []byte) (gas uint64, ends []Framed, _ error) {
	u := unpacker{rest: reply, short: new(bool)}
	gas = u.number(4)
	if ends = u.ends(true); *u.short {
		return 0, nil, ErrMalformed
	}
	return gas, ends, nil
}

// ends reads only one level of those inside, so that no reply decides how deep it goes.
func (u *unpacker) ends(outer bool) (ends []Framed) {
	for u.more() {
		end := Framed{HadItsGas: u.number(1) == 1, Records: u.section().rest}
		if inside := u.section(); outer {
			end.Inside = inside.ends(false)
		}
		ends = append(ends, end)
	}
	return ends
}

// Parted returns a carrier of one member as two. The first reads its conditions and is Refused if they hold, and the second does the rest.
// Conditions change nothing but what is warm, so in a frame inside the first, the second's call meets just what it would in the whole.
// Both are nil if there is nothing to part, or the member has updates.
func (c *Carrier) Parted(guard common.Address) (conditions, call []byte) {
	if len(c.Members) != 1 || len(c.Members[0].Conditions) == 0 || len(c.Updates) > 0 {
		return nil, nil
	}
	first, second := c.Members[0], c.Members[0]
	first.Call, first.Value, first.Postconditions = Call{To: guard}, uint256.Int{}, nil
	second.Conditions = nil
	conditions, _ = (&Carrier{Reserve: c.Reserve, Members: []Member{first}}).Encode() // Each is whole if c is.
	call, _ = (&Carrier{Reserve: c.Reserve, Members: []Member{second}}).Encode()
	return conditions, call
}

// Whole takes the end of a parted member's conditions, and returns the end of the nth call inside as if they had not been parted.
// That has the gas of both, which is a little more. It has no records if that call did not run though the conditions hold.
func (f Framed) Whole(nth int) Framed {
	const gasAt = 2
	conditions, _, _, err := cutRecord(f.Records)
	if err != nil || conditions.Outcome != Refused {
		return f
	}
	if nth >= len(f.Inside) {
		return Framed{}
	}
	whole := f.Inside[nth]
	if call, _, _, err := cutRecord(whole.Records); err == nil {
		whole.Records = slices.Clone(whole.Records)
		binary.BigEndian.PutUint32(whole.Records[gasAt:], uint32(min(conditions.GasUsed+call.GasUsed, math.MaxUint32)))
	}
	return whole
}
