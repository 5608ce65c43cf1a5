package api

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Each of the decoder's methods here consumes one value, and notes a problem if it is not of the kind wanted.

func (d *decoder) text() []byte {
	text := unquote(d.value())
	if text == nil {
		d.invalid("must be a string")
	}
	return text
}

func (d *decoder) boolean() bool {
	kind := d.value().Kind()
	if kind != 't' && kind != 'f' {
		d.invalid("must be true or false, without quotes")
	}
	return kind == 't'
}

// name reads a string that fault finds nothing wrong with.
func (d *decoder) name(fault func(string) string) string {
	text := d.text()
	name := string(text[:min(len(text), maxKey+1)])
	if why := fault(name); why != "" {
		d.invalid("%s", why)
	}
	return name
}

// prefixFault says why no key could start with text, or returns "".
func prefixFault(text string) string {
	if len(text) > maxKey {
		return fmt.Sprintf("is longer than the limit of %d bytes", maxKey)
	}
	for _, c := range text {
		if c < ' ' || c > '~' || c == '/' {
			return fmt.Sprintf("holds %+q; only printable ASCII other than '/' is allowed", c)
		}
	}
	return ""
}

func nameFault(name string) string {
	if name == "" {
		return "must not be empty"
	}
	return prefixFault(name)
}

func keyFault(key string) string {
	if key == "." || key == ".." {
		return `must not be "." or ".."`
	}
	return nameFault(key)
}

func cutHexPrefix(text []byte) ([]byte, bool) {
	if len(text) >= 2 && text[0] == '0' && text[1]|0x20 == 'x' {
		return text[2:], true
	}
	return text, false
}

// parseFixed fills into from 0x and exactly enough hex digits.
func parseFixed(into, text []byte) bool {
	digits, prefixed := cutHexPrefix(text)
	if !prefixed || len(digits) != 2*len(into) {
		return false
	}
	_, err := hex.Decode(into, digits)
	return err == nil
}

func (d *decoder) data(limit int) []byte {
	digits, prefixed := cutHexPrefix(d.text())
	switch {
	case !prefixed:
		d.invalid("must be hex that starts with 0x")
	case len(digits) > 2*limit:
		d.fail(client.CodeTooLarge, "is over the limit of %d bytes", limit)
	case len(digits)%2 != 0:
		d.invalid("has an odd number of hex digits")
	case len(digits) > 0:
		data := make([]byte, len(digits)/2)
		if _, err := hex.Decode(data, digits); err != nil {
			d.invalid("holds a character that is not a hex digit")
		}
		return data
	}
	return nil
}

// checksummed caches spellings that passed EIP-55. Orders name the same few contracts again and
// again, and each check is a Keccak hash.
var checksummed [256]atomic.Pointer[string]

func parseAddress(text []byte) (address common.Address, fault string) {
	if !parseFixed(address[:], text) {
		return address, "must be an address: 0x and 40 hex digits"
	}
	digits, cached := text[2:], &checksummed[address[common.AddressLength-1]]
	if known := cached.Load(); known != nil && *known == string(digits) {
		return address, ""
	}
	var lower, upper bool
	for _, c := range digits {
		lower, upper = lower || c >= 'a', upper || (c >= 'A' && c <= 'F')
	}
	if lower && upper {
		correct := address.Hex()[2:]
		if correct != string(digits) {
			return address, "mixes upper and lower case but fails its EIP-55 checksum, so it may be mistyped"
		}
		cached.Store(&correct)
	}
	return address, ""
}

func (d *decoder) address() common.Address {
	address, fault := parseAddress(d.text())
	if fault != "" {
		d.invalid("%s", fault)
	}
	return address
}

// parseMagnitude reads decimal digits, or hex digits after 0x, up to 2^256-1.
func parseMagnitude(text []byte) (n uint256.Int, ok bool) {
	const mostDigits = 78
	digits, isHex := cutHexPrefix(text)
	if len(digits) == 0 || digits[0] == '+' {
		return n, false
	}
	if digits = bytes.TrimLeft(digits, "0"); len(digits) == 0 {
		return n, true
	}
	switch {
	case len(digits) > mostDigits || digits[0] == '+':
		return n, false
	case isHex:
		err := n.SetFromHex("0x" + string(digits))
		return n, err == nil
	}
	err := n.SetFromDecimal(string(digits))
	return n, err == nil
}

// exactBits is how many bits every JSON library keeps of a number.
const exactBits = 53

// integer reads a whole number, bare or in a string. An amount is refused wherever a float may
// have touched it, or its writer may have meant whole coins.
func (d *decoder) integer(isAmount bool) (magnitude uint256.Int, negative bool) {
	raw := d.value()
	text := unquote(raw)
	bare := text == nil
	if bare {
		if text = raw; !isAmount {
			text = bytes.TrimSuffix(text, []byte(".0"))
		}
	}
	text, negative = bytes.CutPrefix(text, []byte("-"))
	magnitude, ok := parseMagnitude(text)
	switch {
	case !ok:
		d.invalid("%s is not a whole number below 2^256 in decimal or 0x digits, with no point, exponent, space or separator", excerpt([]byte(raw)))
	case bare && isAmount && magnitude.BitLen() > exactBits:
		d.invalid("a JSON number of 2^%d or more may have been rounded on its way; write it as a string", exactBits)
	}
	return magnitude, negative && !magnitude.IsZero()
}

func (d *decoder) unsigned(isAmount bool) uint256.Int {
	n, negative := d.integer(isAmount)
	if negative {
		d.invalid("must not be negative")
	}
	return n
}

func (d *decoder) amount() uint256.Int { return d.unsigned(true) }

// count reads a number that is not an amount of money.
func (d *decoder) count(least, most uint64) uint64 {
	n := d.unsigned(false)
	if n.LtUint64(least) {
		d.invalid("must be at least %d", least)
	} else if n.GtUint64(most) {
		d.invalid("must be at most %d", most)
	}
	return n.Uint64()
}

func (d *decoder) time() order.Time {
	const lastYear = 9999
	// RFC 3339 allows lower case and a space for the T, and strftime writes a zone without its colon.
	text := strings.Replace(strings.ToUpper(excerpt(unquote(d.value()))), " ", "T", 1)
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		t, err = time.Parse("2006-01-02T15:04:05Z0700", text)
	}
	switch {
	case err != nil:
		d.invalid(`must be a string with an RFC 3339 time and its zone, such as "2027-01-05T10:05:00Z"`)
	case order.TimeOf(t) <= 0 || t.UTC().Year() > lastYear: // The store reads zero as "never".
		d.invalid("must be after the start of 1970 and before the year 10000")
	}
	return order.TimeOf(t)
}

// parseDuration reads a duration with a unit, or a number of seconds.
func parseDuration(text string) (time.Duration, bool) {
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	duration, err := time.ParseDuration(text)
	return duration, err == nil && duration >= 0
}
