package history

import (
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// Timestamp returns the time that contracts see in the block, in Unix seconds, or zero if the header lacks it.
func (h *Header) Timestamp() uint64 {
	var header types.Header
	if rlp.DecodeBytes(h.Ethereum, &header) != nil {
		return 0
	}
	return header.Time
}
