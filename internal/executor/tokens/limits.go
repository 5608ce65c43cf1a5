package tokens

import (
	"errors"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// Shared stands, among a token's signers, for every key that is not named_only.
const Shared = "shared"

// Limits narrow the orders that a submit token may place. Each is a list with commas, so that tokens can be compared.
// An empty one allows every contract, every function, and the shared keys.
type Limits struct{ contracts, functions, signers string }

// limit is one of those lists, and how it is written.
type limit struct {
	name string
	list *string
	// read returns an item in the form in which it is kept, or "".
	read    func(item string) string
	mistake error
}

var (
	errContracts = errors.New("a contract is an address of 40 hex digits, in one case or with a correct checksum")
	errFunctions = errors.New("a function is a selector such as 0xa9059cbb or, on the command line, a signature with full types and no parameter names")
	errSigners   = errors.New("a signer is an address of 40 hex digits, in one case or with a correct checksum, or the word " + Shared)
	errLimits    = errors.New("only a submit token can name contracts, functions and signers")
)

func (l *Limits) all() []limit {
	return []limit{
		{"contracts=", &l.contracts, readAddress, errContracts},
		{"functions=", &l.functions, readFunction, errFunctions},
		{"signers=", &l.signers, readSigner, errSigners},
	}
}

func readAddress(item string) string {
	var address config.Address
	if address.UnmarshalText([]byte(item)) != nil {
		return ""
	}
	return hexutil.Encode(address[:])
}

func readFunction(item string) string {
	var selector config.Selector
	if selector.UnmarshalText([]byte(item)) != nil || selector.Any {
		return ""
	}
	return hexutil.Encode(selector.Bytes[:])
}

func readSigner(item string) string {
	if strings.EqualFold(strings.TrimSpace(item), Shared) {
		return Shared
	}
	return readAddress(item)
}

func (l limit) set(items []string) error {
	kept := make([]string, len(items))
	for i, item := range items {
		if kept[i] = l.read(item); kept[i] == "" {
			return l.mistake
		}
	}
	*l.list = strings.Join(kept, ",")
	return nil
}

// NewLimits reads lists as a person types them.
func NewLimits(contracts, functions, signers []string) (l Limits, err error) {
	all := l.all()
	err = errors.Join(all[0].set(contracts), all[1].set(functions), all[2].set(signers))
	return l, err
}

// parseField takes a field of a line, unless it is none of the limits or one that it has already.
func (l *Limits) parseField(field string) error {
	for _, limit := range l.all() {
		if items, found := strings.CutPrefix(field, limit.name); found && *limit.list == "" {
			return limit.set(strings.Split(items, ","))
		}
	}
	return errFields
}

// String returns the limits as they end a token's line, each after a space.
func (l *Limits) String() (text string) {
	for _, limit := range l.all() {
		if *limit.list != "" {
			text += " " + limit.name + *limit.list
		}
	}
	return text
}

func listed(list, item string) bool { return slices.Contains(strings.Split(list, ","), item) }

// MayCall reports whether the token's orders may be addressed to a contract.
func (t *Token) MayCall(to common.Address) bool {
	return t.Limits.contracts == "" || listed(t.Limits.contracts, hexutil.Encode(to[:]))
}

// MaySelect reports whether they may call the function that data begins with.
func (t *Token) MaySelect(data []byte) bool {
	const selectorSize = 4
	return t.Limits.functions == "" || listed(t.Limits.functions, hexutil.Encode(data[:min(len(data), selectorSize)]))
}

// MayShare reports whether any of the shared keys may send them.
func (t *Token) MayShare() bool { return t.Limits.signers == "" || listed(t.Limits.signers, Shared) }

// MayName reports whether they may name a key as their signer. One that is named_only is closed to all but admins and the tokens that list it.
func (t *Token) MayName(signer common.Address, namedOnly bool) bool {
	return t.Scope == Admin || !namedOnly && t.MayShare() || listed(t.Limits.signers, hexutil.Encode(signer[:]))
}
