// Package contracts holds Kestrel's contracts, encodes what they are sent and decodes what they answer.
//
// The lens reads many views in one eth_call. The guard runs many orders in one transaction, and Frames simulates
// several of those in one eth_call. The Solidity beside this file gives their formats, and `go generate` compiles it.
package contracts

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

//go:generate node compile.cjs Lens.runtime=lens.hex Frames.runtime=frames.hex Guard.runtime=guard.hex Guard.creation=guard.creation.hex Guard.abi=guard.abi.json
//go:generate node compile.cjs --in testdata Puppet.creation=puppet.hex Puppet.abi=puppet.abi.json

const (
	// MaxCopy is the most that either contract copies of what a call returns.
	MaxCopy = 256
	// MaxInput is the most data, with its tail, that one call may have. No pool takes a larger transaction.
	MaxInput = 128 << 10

	wordSize   = 32
	valueSize  = 16
	recordHead = 8
	// These two are those of Calls.sol.
	callMargin = 30_000
	gasPerByte = 8
)

// Call is one call that the lens or the guard makes.
type Call struct {
	To common.Address
	// Gas is what the call gets, in full, or it is not made.
	Gas  uint64
	Data []byte
	// Tail follows Data. Equal tails are sent once.
	Tail []byte
}

// Headroom is the gas that must be left for the call to be made, beside the contract's reserve.
func (c *Call) Headroom() uint64 {
	return c.Gas + c.Gas/63 + gasPerByte*uint64(len(c.Data)+len(c.Tail)) + callMargin
}

// MayHaveRunOut reports whether a call that failed after using so much gas may have lacked more. Each contract on the way
// to the one that ran out, such as a proxy, keeps a 64th and reverts with that.
func (c *Call) MayHaveRunOut(used uint64) bool { return used >= c.Gas-c.Gas/4 }

// Update is a call that verifies a source's bytes, and may store its price.
type Update struct {
	Call
	Value uint256.Int
}

// Equal reports whether two updates do the same.
func (u *Update) Equal(v Update) bool {
	return u.To == v.To && u.Gas == v.Gas && u.Value == v.Value && bytes.Equal(u.Data, v.Data) && bytes.Equal(u.Tail, v.Tail)
}

// Outcome is what became of a view, an update or a member.
type Outcome uint8

// The outcomes, as Calls.sol numbers them. A view has one of the first three, and an update one of the first five.
const (
	Succeeded Outcome = iota + 1
	Reverted
	// NotReached means that too little gas was left. It says nothing against the call.
	NotReached
	NoCode
	// Refused means that the call was addressed to the contract itself, or that a member had no ticket.
	Refused
	TicketUsed
	SetWon
	PrerequisiteUnmet
	TimePassed
	UpdateFailed
	ConditionFalse
	// ConditionUnread means that a condition's call reverted, or returned too little.
	ConditionUnread
	PostconditionFalse
	PostconditionUnread
)

// Result is the record of one view, update or member.
type Result struct {
	Outcome Outcome
	GasUsed uint64
	// Data is a view's words, the word of a false condition, or the start of a revert's data.
	Data []byte
}

// ErrMalformed means that an answer cannot have come from the contract.
var ErrMalformed = errors.New("the answer is not in the contract's format")

// cutRecord splits off the first record.
func cutRecord(records []byte) (result Result, index uint8, rest []byte, err error) {
	if len(records) < recordHead {
		return Result{}, 0, nil, ErrMalformed
	}
	outcome, end := Outcome(records[0]), recordHead+int(binary.BigEndian.Uint16(records[6:]))
	if outcome < Succeeded || outcome > PostconditionUnread || end > len(records) {
		return Result{}, 0, nil, ErrMalformed
	}
	result = Result{Outcome: outcome, GasUsed: uint64(binary.BigEndian.Uint32(records[2:])), Data: records[recordHead:end:end]}
	return result, records[1], records[end:], nil
}

// packer writes calldata, and remembers the first thing that did not fit its field.
type packer struct {
	data []byte
	// tails has the place of each tail in data, and views that of each condition's call.
	tails, views map[string]int
	err          error
}

func (p *packer) refuse(what string, value any) {
	if p.err == nil {
		p.err = fmt.Errorf("%s is %v, which the contract cannot take", what, value)
	}
}

func (p *packer) number(what string, value uint64, size int) {
	if value>>(8*size) != 0 {
		p.refuse(what, value)
	}
	var full [8]byte
	binary.BigEndian.PutUint64(full[:], value)
	p.data = append(p.data, full[len(full)-size:]...)
}

func (p *packer) wei(value *uint256.Int) [valueSize]byte {
	if value.ByteLen() > valueSize {
		p.refuse("a value", value)
	}
	full := value.Bytes32()
	return [valueSize]byte(full[len(full)-valueSize:])
}

func (p *packer) value(value *uint256.Int) {
	wei := p.wei(value)
	p.data = append(p.data, wei[:]...)
}

// section writes what fill writes, behind its size.
func (p *packer) section(fill func()) {
	const size = 3
	start := len(p.data)
	p.data = append(p.data, make([]byte, size)...)
	fill()
	whole := p.data
	p.data = whole[:start]
	p.number("the size of a part", uint64(len(whole)-start-size), size)
	p.data = whole
}

// share writes a call's tail, unless an equal one is there.
func (p *packer) share(c *Call) {
	if _, shared := p.tails[string(c.Tail)]; shared || len(c.Tail) == 0 {
		return
	}
	if p.tails == nil {
		p.tails = map[string]int{}
	}
	p.tails[string(c.Tail)] = len(p.data)
	p.data = append(p.data, c.Tail...)
}

func (p *packer) call(c *Call) {
	if size := len(c.Data) + len(c.Tail); size > MaxInput {
		p.refuse("the size of a call", size)
	}
	p.data = append(p.data, c.To[:]...)
	p.number("a call's gas", c.Gas, 4)
	p.number("the size of a call's data", uint64(len(c.Data)), 3)
	p.number("the place of a tail", uint64(p.tails[string(c.Tail)]), 3)
	p.number("the size of a tail", uint64(len(c.Tail)), 2)
	p.data = append(p.data, c.Data...)
}

func code(hex string) []byte { return common.FromHex(strings.TrimSpace(hex)) }
