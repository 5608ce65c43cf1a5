package chain

import (
	"bytes"
	"strings"
	"unicode"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// MaxDetail bounds the bytes of text that are passed on from an endpoint or a contract.
const MaxDetail = 256

// RevertReason decodes why a call reverted: Error(string), Panic(uint256), or else the error's selector. It is empty if the data has none.
func RevertReason(data []byte) string {
	const selector = 4
	if len(data) < selector {
		return ""
	}
	reason, err := contracts.RevertText(data)
	switch {
	case err != nil:
		return hexutil.Encode(data[:selector])
	case bytes.HasPrefix(data, []byte("\x4e\x48\x7b\x71")):
		return "panic: " + Printable(reason)
	}
	return Printable(reason)
}

// Printable makes untrusted text safe for logs and replies.
func Printable(s string) string {
	s = strings.Map(func(r rune) rune {
		if r == unicode.ReplacementChar || !unicode.IsPrint(r) {
			return '?'
		}
		return r
	}, s)
	if len(s) > MaxDetail {
		return strings.ToValidUTF8(s[:MaxDetail], "") + "..."
	}
	return s
}
