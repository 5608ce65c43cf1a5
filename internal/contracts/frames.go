package contracts

import (
	_ "embed" // for the bytecode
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
}

// Framed is what became of a Frame. Records is empty if the guard reverted.
type Framed struct {
	Records   []byte
	HadItsGas bool
}

// EncodeFrames returns the calldata that runs some frames in their order.
func EncodeFrames(guard common.Address, frames []Frame) ([]byte, error) {
	p := packer{data: guard.Bytes()}
	for _, frame := range frames {
		p.number("a frame's gas", frame.Gas, 4)
		p.value(&frame.Value)
		if p.data = append(p.data, 0); frame.Stays {
			p.data[len(p.data)-1] = 1
		}
		p.section(func() { p.data = append(p.data, frame.Carrier...) })
	}
	return p.data, p.err
}

// DecodeFrames reads a reply. It has the gas that the node gave the call, and the ends of as many frames as that sufficed to begin.
func DecodeFrames(reply []byte) (gas uint64, ends []Framed, _ error) {
	u := unpacker{rest: reply, short: new(bool)}
	for gas = u.number(4); u.more(); {
		ends = append(ends, Framed{HadItsGas: u.number(1) == 1, Records: u.section().rest})
	}
	if *u.short {
		return 0, nil, ErrMalformed
	}
	return gas, ends, nil
}
