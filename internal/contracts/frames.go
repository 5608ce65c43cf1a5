package contracts

import (
	_ "embed" // for the bytecode
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

//go:embed frames.hex
var framesHex string

// FramesCode returns the runtime bytecode of Frames.sol. It is installed where the lens is, so a provider must allow only one address.
var FramesCode = sync.OnceValue(func() []byte { return code(framesHex) })

// KeeperSlot returns where either guard stores whether an address is a keeper.
func KeeperSlot(keeper common.Address) common.Hash {
	const keepers = 2
	return crypto.Keccak256Hash(common.LeftPadBytes(keeper[:], wordSize), common.LeftPadBytes([]byte{keepers}, wordSize))
}

// Frame is one simulation of a carrier without value. Gas is what the guard gets.
type Frame struct {
	Gas     uint64
	Carrier []byte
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
		p.section(func() { p.data = append(p.data, frame.Carrier...) })
	}
	return p.data, p.err
}

// DecodeFrames reads the reply for so many frames.
func DecodeFrames(reply []byte, count int) ([]Framed, error) {
	u, ends := unpacker{rest: reply, short: new(bool)}, make([]Framed, count)
	for i := range ends {
		ends[i].HadItsGas = u.number(1) == 1
		ends[i].Records = u.section().rest
	}
	if *u.short || len(u.rest) > 0 {
		return nil, ErrMalformed
	}
	return ends, nil
}
