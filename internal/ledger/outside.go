package ledger

import "github.com/ethereum/go-ethereum/common"

// following is what the ledger knows of a chain besides its blocks and lanes.
type following struct {
	chainRecord
	outside map[common.Hash]*Outside
	// unsavedOutside are the hashes that have entered or left outside since the last checkpoint.
	unsavedOutside map[common.Hash]struct{}
}
