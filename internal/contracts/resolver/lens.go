// Package resolver asks a watch's resolver about subjects in bulk, and decodes its answers.
//
// A resolver is a user's contract, so nothing that it returns is trusted: each answer has its own gas, a bounded size and one
// valid encoding. examples/resolvers/Watch.sol is the interface.
package resolver

import (
	_ "embed" // for the bytecode
	"encoding/binary"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

//go:generate node ../compile.cjs ResolverLens.runtime=lens.hex
//go:generate node ../compile.cjs --in testdata Parrot.runtime=parrot.hex

//go:embed lens.hex
var lensHex string

const (
	// MaxAnswer is the most bytes that a resolver may return, as in ResolverLens.sol.
	MaxAnswer = 16 << 10

	replyMark  = 1
	recordHead = 3
)

// LensCode returns the runtime bytecode that a state override must put at contracts.LensAddress.
func LensCode() []byte { return common.FromHex(strings.TrimSpace(lensHex)) }

// Question is one call of the lens.
type Question struct {
	Resolver common.Address
	// Gas is what each subject gets.
	Gas uint32
	// Subjects are each of one to seven whole words.
	Subjects []string
}

// Encode returns the question's calldata.
func (q *Question) Encode() []byte {
	data := binary.BigEndian.AppendUint32(q.Resolver.Bytes(), q.Gas)
	for _, subject := range q.Subjects {
		data = append(append(data, byte(len(subject))), subject...)
	}
	return data
}

// Outcome is how the resolver's call for one subject ended.
type Outcome uint8

// The outcomes, as ResolverLens.sol numbers them.
const (
	Returned Outcome = iota + 1
	Reverted
	OutOfGas
	TooLong
)

// Reply is one endpoint's word on one subject. Those of honest endpoints are equal.
type Reply struct {
	Outcome Outcome
	// Data is what was returned, or the start of a revert's data.
	Data string
}

// Decode reads the lens's result. It has a reply for each of the first subjects, as far as the endpoint's gas reached.
func (q *Question) Decode(result []byte) (replies []Reply, err error) {
	if len(result) == 0 {
		return nil, contracts.ErrNoLens
	}
	if result[0] != replyMark {
		return nil, contracts.ErrMalformed
	}
	for rest := result[1:]; len(rest) > 0; {
		if len(rest) < recordHead || len(replies) == len(q.Subjects) {
			return nil, contracts.ErrMalformed
		}
		outcome, size := Outcome(rest[0]), int(binary.BigEndian.Uint16(rest[1:]))
		if outcome < Returned || outcome > TooLong || size > min(MaxAnswer, len(rest)-recordHead) {
			return nil, contracts.ErrMalformed
		}
		replies, rest = append(replies, Reply{outcome, string(rest[recordHead : recordHead+size])}), rest[recordHead+size:]
	}
	return replies, nil
}
