package api

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// readValue reads anything but an object or an array of a body into target. It takes the forms that
// people really write, which the JSON library does not.
func readValue(raw jsontext.Value, target any, r *rule) (err error) {
	switch target := target.(type) {
	case *bool:
		if *target = raw.Kind() == 't'; !*target && raw.Kind() != 'f' {
			return invalid("must be true or false, without quotes")
		}
		return nil
	case *client.Amount:
		*target, err = readAmount(raw, r)
		return err
	case *client.Retries:
		n, err := readCount(raw, r.Minimum, r.Maximum)
		*target = cmp.Or(client.Retries(n), client.NoRetries)
		return err
	case *time.Time:
		*target, err = readTime(raw)
		return err
	}
	value := reflect.ValueOf(target).Elem()
	if value.CanUint() {
		n, err := readCount(raw, r.Minimum, min(r.Maximum, math.MaxUint64>>(64-value.Type().Bits())))
		value.SetUint(n)
		return err
	}
	text := unquote(raw)
	if text == nil {
		return invalid("must be a string")
	}
	var why string
	switch target := target.(type) {
	case *hexutil.Bytes:
		*target, err = readData(text, (r.MaxLength-len("0x"))/2)
	case *common.Address:
		*target, why = parseAddress(text)
	case *common.Hash:
		if !parseFixed(target[:], text) {
			why = "must be 0x and 64 hex digits"
		}
	default:
		value.SetString(string(text))
		why = stringFault(value.String(), r)
	}
	if why != "" {
		return invalid("%s", why)
	}
	return err
}

// unquote returns the text of a JSON string, or nil for any other value.
func unquote(raw jsontext.Value) []byte {
	if len(raw) == 0 || raw[0] != '"' {
		return nil
	}
	if bytes.IndexByte(raw, '\\') < 0 {
		return raw[1 : len(raw)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, raw) // Bad text is replaced, and no field accepts the replacement.
	return text
}

// stringFault says why text breaks its rule, or returns "".
func stringFault(text string, r *rule) string {
	switch {
	case r.kind == "Key":
		return keyFault(text)
	case r.kind == "Name":
		return nameFault(text)
	case r.Enum != nil && !slices.Contains(r.Enum, text):
		return "must be one of " + strings.Join(r.Enum, ", ")
	case r.Format == "ascii":
		if text == "" || len(text) > r.MaxLength || strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' }) {
			return fmt.Sprintf("must be from 1 to %d characters of printable ASCII", r.MaxLength)
		}
	case r.Format == "settings-version":
		if _, ok := parseVersion(text); !ok {
			return "must be the text that the lane or chain shows"
		}
	}
	return ""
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

// keyFault allows the key of a successor too.
func keyFault(key string) string {
	if key == "." || key == ".." {
		return `must not be "." or ".."`
	}
	first, number, derived := strings.Cut(key, "/")
	if n, err := strconv.ParseUint(number, 10, 8); derived && err == nil && n > 0 && number[0] != '0' {
		key = first
	}
	return nameFault(key)
}

// positionFault is for the key after which a listing goes on.
func positionFault(after string) string {
	if order.IsSuccessor(after) {
		return keyFault(after)
	}
	return prefixFault(after)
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

func readData(text []byte, limit int) ([]byte, error) {
	digits, prefixed := cutHexPrefix(text)
	switch {
	case !prefixed:
		return nil, invalid("must be hex that starts with 0x")
	case len(digits) > 2*limit:
		return nil, blame("", client.CodeTooLarge, "is over the limit of %d bytes", limit)
	case len(digits)%2 != 0:
		return nil, invalid("has an odd number of hex digits")
	}
	data, err := hex.AppendDecode(nil, digits)
	if err != nil {
		return nil, invalid("holds a character that is not a hex digit")
	}
	return data, nil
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

// integer is a whole number from a body.
type integer struct {
	// text has no quotes.
	text           []byte
	magnitude      uint256.Int
	negative, bare bool
}

// readInteger reads a whole number, bare or in a string. A bare one may end in suffix.
func readInteger(raw jsontext.Value, suffix string) (n integer, err error) {
	if n.text = unquote(raw); n.text == nil {
		n.text, n.bare = bytes.TrimSuffix(raw, []byte(suffix)), true
	}
	digits, minus := bytes.CutPrefix(n.text, []byte("-"))
	magnitude, ok := parseMagnitude(digits)
	if !ok {
		return n, invalid("%s is not a whole number below 2^256 in decimal or 0x digits, with no point, exponent, space or separator", excerpt([]byte(raw)))
	}
	n.magnitude, n.negative = magnitude, minus && !magnitude.IsZero()
	return n, nil
}

// readCount reads a number that is not an amount of money.
func readCount(raw jsontext.Value, least, most uint64) (uint64, error) {
	n, err := readInteger(raw, ".0")
	switch {
	case err != nil:
	case n.negative:
		err = invalid("must not be negative")
	case n.magnitude.LtUint64(least):
		err = invalid("must be at least %d", least)
	case n.magnitude.GtUint64(most):
		err = invalid("must be at most %d", most)
	}
	return n.magnitude.Uint64(), err
}

// readAmount refuses an amount wherever a float may have touched it, or its writer may have meant whole coins.
func readAmount(raw jsontext.Value, r *rule) (client.Amount, error) {
	if r.Format == "uint64" {
		n, err := readCount(raw, 0, math.MaxUint64)
		return amountOf(n), err
	}
	n, err := readInteger(raw, "")
	switch {
	case err != nil:
	case n.bare && n.magnitude.BitLen() > exactBits:
		err = invalid("a JSON number of 2^%d or more may have been rounded on its way; write it as a string", exactBits)
	case n.negative && r.Format != "signed":
		err = invalid("must not be negative")
	case n.magnitude.IsZero() && r.Format == "fee-limit":
		err = invalid("0 would pay for nothing; leave it out to apply only the chain's ceiling")
	}
	return client.Amount(n.text), err
}

func amountOf(wei uint64) client.Amount { return client.Amount(strconv.FormatUint(wei, 10)) }

func readTime(raw jsontext.Value) (time.Time, error) {
	const lastYear = 9999
	// RFC 3339 allows lower case and a space for the T, and strftime writes a zone without its colon.
	text := strings.Replace(strings.ToUpper(excerpt(unquote(raw))), " ", "T", 1)
	t, err := time.Parse(time.RFC3339, text)
	if err != nil {
		t, err = time.Parse("2006-01-02T15:04:05Z0700", text)
	}
	switch {
	case err != nil:
		return t, invalid(`must be a string with an RFC 3339 time and its zone, such as "2027-01-05T10:05:00Z"`)
	case order.TimeOf(t) <= 0 || t.UTC().Year() > lastYear: // The store reads zero as "never".
		return t, invalid("must be after the start of 1970 and before the year 10000")
	}
	return t, nil
}

// parseDuration reads a duration with a unit, or a number of seconds.
func parseDuration(text string) (time.Duration, bool) {
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	duration, err := time.ParseDuration(text)
	return duration, err == nil && duration >= 0
}
