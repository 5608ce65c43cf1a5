package contracts

import (
	"bytes"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Layout is a form of a carrier's calldata. Each guard refuses the other's. See journal/second-guard.md.
type Layout uint8

const (
	// First is what the first guard is sent before version 8, and in simulations.
	First Layout = iota
	// FirstOpened is that with the opener ahead of its members.
	FirstOpened
	// Second is the second guard's.
	Second
)

// LayoutsFrom is the version of a cluster from which its carriers may have another layout than First.
const LayoutsFrom = 8

const selectorSize = 4

var (
	firstSelector  = crypto.Keccak256([]byte("carry()"))[:selectorSize]
	secondSelector = crypto.Keccak256([]byte("carry2()"))[:selectorSize]
)

func (l Layout) selector() []byte {
	if l == Second {
		return secondSelector
	}
	return firstSelector
}

// GuardsLayout returns Second if a carrier's calldata is for the second guard, and otherwise First.
func GuardsLayout(calldata []byte) Layout {
	if bytes.HasPrefix(calldata, secondSelector) {
		return Second
	}
	return First
}

var codeHashes = sync.OnceValue(func() map[common.Hash]Layout {
	return map[common.Hash]Layout{First.CodeHash(): First, Second.CodeHash(): Second}
})

// CodeHash is that of GuardCode.
func (l Layout) CodeHash() common.Hash { return crypto.Keccak256Hash(l.GuardCode()) }

// LayoutOfCode returns First or Second for the hash of a guard's code, and reports whether it is one.
func LayoutOfCode(hash common.Hash) (Layout, bool) {
	layout, isGuard := codeHashes()[hash]
	return layout, isGuard
}

// opener is the shortest member that the first guard reads: its size, and then zeros. It has no ticket, so the guard refuses it.
// Its record then shows where the logs of the next one begin.
var opener = [74]byte{2: 71}

// openingSize returns how many bytes of some records are the opener's. The second guard's opening record is empty.
func openingSize(records []byte) int {
	report, rest, err := cutReport(records)
	if err != nil || report.Outcome != Refused || report.Mark == nil || *report.Mark != (Mark{}) {
		return 0
	}
	return len(records) - len(rest)
}
