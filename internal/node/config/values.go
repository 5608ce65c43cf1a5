package config

import (
	"math/big"
	"regexp"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"github.com/pelletier/go-toml/v2/unstable"
)

// mistake points into the file, which gives even a bare number's error its line. It does not repeat
// the text, in case a secret was pasted in the wrong place.
func mistake(text []byte, problem string) error { return unstable.NewParserError(text, "%s", problem) }

// Duration is a length of time, written like "500ms" or "7d". Like the other quantities it is a
// struct, so that a bare TOML number cannot bypass its parser.
type Duration struct{ Value time.Duration }

var timeUnits = []unit{{"d", 24 * 3600e9}, {"h", 3600e9}, {"m", 60e9}, {"s", 1e9}, {"ms", 1e6}, {"us", 1e3}, {"ns", 1}}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if strings.HasSuffix(strings.TrimSpace(string(text)), "M") {
		return mistake(text, `"M" could be minutes or months: write "m" for minutes, or a number of days such as "30d"`)
	}
	if n, ok := parseQuantity(text, timeUnits); ok && n.IsInt64() {
		d.Value = time.Duration(n.Int64())
	} else if d.Value, err = time.ParseDuration(string(text)); err != nil || d.Value < 0 {
		return mistake(text, `expected a duration with its unit, such as "500ms", "2s" or "7d"`)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.Value.String()), nil }

// Amount is a sum of the chain's coin, written like "200 gwei", or "unlimited".
type Amount struct{ Wei uint256.Int }

const unlimited = "unlimited"

var coinUnits = []unit{{"ether", 1e18}, {"eth", 1e18}, {"gwei", 1e9}, {"wei", 1}}

// Wei returns an amount for a File.
func Wei(wei uint64) *Amount { return &Amount{*uint256.NewInt(wei)} }

// Unlimited returns the amount that none exceeds.
func Unlimited() *Amount { return &Amount{*new(uint256.Int).SetAllOne()} }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) error {
	if strings.EqualFold(strings.TrimSpace(string(text)), unlimited) {
		*a = *Unlimited()
	} else if n, ok := parseQuantity(text, coinUnits); !ok || a.Wei.SetFromBig(n) {
		return mistake(text, `expected a whole number of wei with its unit, such as "200 gwei", "0.5 ether" or "1000 wei"`)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) {
	if a == *Unlimited() {
		return []byte(unlimited), nil
	}
	return formatQuantity(a.Wei.ToBig(), coinUnits), nil
}

// Size is a number of bytes, written like "1 GiB".
type Size struct{ Bytes uint64 }

var byteUnits = []unit{
	{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10},
	{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"kB", 1e3}, {"B", 1},
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	n, ok := parseQuantity(text, byteUnits)
	if !ok || !n.IsUint64() {
		return mistake(text, `expected a whole number of bytes with its unit, such as "500 MB" or "2 GiB"`)
	}
	s.Bytes = n.Uint64()
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) {
	return formatQuantity(new(big.Int).SetUint64(s.Bytes), byteUnits), nil
}

type unit struct {
	name string
	size int64
}

var quantity = regexp.MustCompile(`^\s*((?:\d[\d_]{0,99})?\.?\d{1,99})[\s\p{Zs}]*([A-Za-z]*)\s*$`)

// parseQuantity reads a decimal number and its unit exactly. Only zero needs no unit: a fee
// ceiling of 200 could mean wei or gwei.
func parseQuantity(text []byte, units []unit) (*big.Int, bool) {
	parts := quantity.FindStringSubmatch(string(text))
	if parts == nil {
		return nil, false
	}
	number, _ := new(big.Rat).SetString(strings.ReplaceAll(parts[1], "_", "")) // The pattern admits only decimals.
	for _, u := range units {
		if strings.EqualFold(parts[2], u.name) {
			number.Mul(number, big.NewRat(u.size, 1))
			return number.Num(), number.IsInt()
		}
	}
	return number.Num(), parts[2] == "" && number.Sign() == 0
}

// formatQuantity uses the first unit that divides n. The last unit has size 1.
func formatQuantity(n *big.Int, units []unit) []byte {
	count, rest := new(big.Int), new(big.Int)
	for {
		count.QuoRem(n, big.NewInt(units[0].size), rest)
		if rest.Sign() == 0 {
			return []byte(count.String() + " " + units[0].name)
		}
		units = units[1:]
	}
}

// Address is an account, written in one case or with a valid checksum.
type Address common.Address

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) error {
	written := strings.TrimSpace(string(text))
	if !common.IsHexAddress(written) {
		return mistake(text, "expected an address: 0x and 40 hex digits")
	}
	address := common.HexToAddress(written)
	digits := written[len(written)-2*common.AddressLength:]
	if digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && digits != address.Hex()[2:] {
		return mistake(text, "the address fails its checksum, so it may be mistyped")
	}
	*a = Address(address)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(common.Address(a).Hex()), nil }

// Selector names a function, written like "0xa9059cbb" or "transfer(address,uint256)". "*" stands for any data.
type Selector struct {
	Bytes [4]byte
	Any   bool
}

const anyData = "*"

var (
	hexSelector = regexp.MustCompile(`^(?:0[xX])?([0-9a-fA-F]{8})$`)
	punctuation = regexp.MustCompile(`\s*([(),])\s*`)
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Selector) UnmarshalText(text []byte) error {
	written := punctuation.ReplaceAllString(strings.TrimSpace(string(text)), "$1")
	switch digits := hexSelector.FindStringSubmatch(written); {
	case digits != nil:
		*s = Selector{Bytes: [4]byte(common.Hex2Bytes(digits[1]))}
	case written == anyData:
		*s = Selector{Any: true}
	case isSignature(written):
		*s = Selector{Bytes: [4]byte(crypto.Keccak256([]byte(written)))}
	default:
		return mistake(text, `expected a selector such as "0xa9059cbb", or a signature with full types, matching brackets and no parameter names, such as "transfer(address,uint256)"`)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (s Selector) MarshalText() ([]byte, error) {
	if s.Any {
		return []byte(anyData), nil
	}
	return []byte("0x" + common.Bytes2Hex(s.Bytes[:])), nil
}
