package chain

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
)

// ErrRefused means that an endpoint would not answer a question, or not in time. It may answer a smaller one.
var ErrRefused = errors.New("refused")

// LogFilter names one contract's logs that have any of some first topics, in the blocks From to To.
type LogFilter struct {
	Contract common.Address
	Topics   []common.Hash
	From, To uint64
	// ByReceipts has a single block's logs taken from its receipts, which no limit on a search's results bounds.
	ByReceipts bool
}

// BlockLog is a log with its block's number.
type BlockLog struct {
	Log
	Block uint64
}
