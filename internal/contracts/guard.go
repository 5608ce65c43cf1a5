package contracts

import (
	_ "embed" // for the bytecode
	"math/big"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
)

var (
	//go:embed guard.hex
	guardHex string
	//go:embed guard.creation.hex
	guardCreationHex string
	//go:embed guard.abi.json
	guardJSON string
)

var guardABI = sync.OnceValue(func() abi.ABI {
	parsed, err := abi.JSON(strings.NewReader(guardJSON))
	if err != nil {
		panic(err) // The compiler wrote it.
	}
	return parsed
})

// GuardCode returns the code that every guard has, whoever owns it.
func GuardCode() []byte { return code(guardHex) }

// DeployGuard is the data of a transaction that creates a guard.
func DeployGuard(owner common.Address, keepers []common.Address) []byte {
	return append(code(guardCreationHex), guardCall("", owner, keepers)...)
}

// SetKeeper is the owner's call that lists a keeper, or takes one off the list.
func SetKeeper(keeper common.Address, listed bool) []byte {
	return guardCall("setKeeper", keeper, listed)
}

// CallAsGuard is the owner's call that has the guard make another.
func CallAsGuard(to common.Address, value *big.Int, data []byte) []byte {
	return guardCall("callAsGuard", to, value, data)
}

// OfferOwnership is the owner's call that names the next owner.
func OfferOwnership(to common.Address) []byte { return guardCall("offerOwnership", to) }

// AcceptOwnership is the next owner's answer.
func AcceptOwnership() []byte { return guardCall("acceptOwnership") }

// Owner is the view that tells who owns the guard.
func Owner() []byte { return guardCall("owner") }

// IsKeeper is the view that tells whether an address may send carriers.
func IsKeeper(address common.Address) []byte { return guardCall("isKeeper", address) }

// Used is the view that tells whether a ticket is used.
func Used(ticket Ticket) []byte {
	return guardCall("used", new(big.Int).SetBytes(ticket.appendTo(nil)))
}

// RefundFailed reports whether a carrier's revert data says that its keeper did not take back the value that was left.
func RefundFailed(revertData string) bool {
	id := guardABI().Errors["RefundFailed"].ID
	return revertData == string(id[:4])
}

func guardCall(method string, arguments ...any) []byte {
	data, err := guardABI().Pack(method, arguments...)
	if err != nil {
		panic(err) // The callers above fix the types.
	}
	return data
}

// RevertText decodes the data of an Error(string) or a Panic(uint256). Of a string that a contract has cut at MaxCopy, it returns the start.
func RevertText(data []byte) (string, error) {
	const errorSelector, textAt = "\x08\xc3\x79\xa0", 4 + 2*32
	text, err := abi.UnpackRevert(data)
	if err != nil && len(data) == MaxCopy && string(data[:4]) == errorSelector {
		return string(data[textAt:]) + "...", nil
	}
	return text, err
}
