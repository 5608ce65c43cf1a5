package order

import (
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"
)

// Digest names the call: two are equal if their digests are.
func (c Call) Digest() (digest common.Hash) {
	value, h := c.Value.Bytes32(), sha256.New()
	h.Write(c.To[:])
	h.Write(value[:])
	h.Write(c.Data)
	h.Sum(digest[:0])
	return digest
}
