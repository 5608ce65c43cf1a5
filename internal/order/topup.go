package order

import (
	"fmt"
	"strings"
)

// TopUpPrefix begins the key of each top-up, and of no order that a client submits from version 6.
const TopUpPrefix = "kestrel-top-up-"

// TopUpKey returns the key of a chain's top-up with a number.
func TopUpKey(chainID uint64, number int) string {
	return fmt.Sprint(TopUpPrefix, chainID, "-", number)
}

// IsTopUpKey reports whether a key is kept for top-ups.
func IsTopUpKey(key string) bool { return strings.HasPrefix(key, TopUpPrefix) }
