package ethrpc

import (
	_ "embed" // For the word list.
	"regexp"
	"slices"
	"strings"
)

// A provider may repeat its key in any encoding, and no search finds them all. So if an endpoint's URL can hold a key, its errors
// are passed on only in words that are known to be harmless.

const (
	redacted = "[redacted]"
	// A text keeps its first maxNumbers numbers, which are too few to spell a key.
	maxNumbers = 3
)

var (
	//go:embed words.txt
	wordList string
	// harmless is sorted.
	harmless = slices.Sorted(slices.Values(append(strings.Fields(wordList),
		"eth_blocknumber", "eth_call", "eth_chainid", "eth_estimategas", "eth_getbalance", "eth_getblockbyhash", "eth_getblockbynumber",
		"eth_getblockreceipts", "eth_getlogs", "eth_gettransactionbyhash", "eth_gettransactioncount", "eth_gettransactionreceipt",
		"eth_maxpriorityfeepergas", "eth_sendrawtransaction", "eth_simulatev1", "eth_subscribe", "x509",
	)))

	token  = regexp.MustCompile(`\[redacted\]|[^\s.,:;()'"/=-]+`)
	number = regexp.MustCompile(`^\d{1,9}(s|ms)?$`)
	// separators in a row could be Morse code.
	separators = regexp.MustCompile(`[\s.,:;()'"/=-]{5,}`)
	blanks     = regexp.MustCompile(`\[redacted\]([\s.,:;()'"/=-]*\[redacted\])+`)
)

// inHarmlessWords blanks all of a text but listed words, a few short numbers and the punctuation between them.
func inHarmlessWords(text string) string {
	numbers := 0
	text = token.ReplaceAllStringFunc(separators.ReplaceAllString(text, " "), func(word string) string {
		if _, listed := slices.BinarySearch(harmless, lowerASCII(word)); listed {
			return word
		}
		if number.MatchString(word) && numbers < maxNumbers {
			numbers++
			return word
		}
		return redacted
	})
	return blanks.ReplaceAllString(text, redacted)
}
