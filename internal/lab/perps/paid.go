package perps

import (
	"crypto/ecdsa"
	_ "embed" // for the bytecode
	"fmt"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

//go:generate node ../../contracts/compile.cjs PaidOracle.runtime=paid.hex

//go:embed paid.hex
var paidHex string

const (
	// UpdateFee is the wei that the paid oracle takes for an update. It is prime, so no carrier shares it evenly.
	UpdateFee = 1_000_003
	// UpdateFunction verifies and stores the report that follows its selector.
	UpdateFunction = "update()"

	quorum = 13
)

// PaidAddress is where the paid oracle lives on every simulated chain. It takes the calldata of Price and of Execute, which
// use its stored price. An Execute that pays UpdateFee, and ends with a report, stores that first.
var PaidAddress = common.HexToAddress("0x0000000000000000000000000000000000009913")

var guardians = sync.OnceValue(func() (keys []*ecdsa.PrivateKey) {
	for i := range quorum {
		keys = append(keys, crypto.ToECDSAUnsafe(crypto.Keccak256(fmt.Append(nil, "guardian ", i))))
	}
	return keys
})

// PaidCode returns the paid oracle's runtime bytecode.
func PaidCode() []byte { return common.FromHex(strings.TrimSpace(paidHex)) }

// PaidStorage returns its storage at genesis.
func PaidStorage() map[common.Hash]common.Hash {
	var all common.Hash
	for _, key := range guardians() {
		all = crypto.Keccak256Hash(all[:], common.LeftPadBytes(crypto.PubkeyToAddress(key.PublicKey).Bytes(), wordSize))
	}
	return map[common.Hash]common.Hash{{}: all}
}

// Report returns the bytes that the paid oracle wants at the end of a call.
func (u Update) Report() []byte {
	report := call(nil, unsigned(u.Market), unsigned(u.Price), unsigned(u.Time))
	digest := crypto.Keccak256(report)
	for _, key := range guardians() {
		signature, _ := crypto.Sign(digest, key) // The key and the digest are sound.
		signature[2*wordSize] += firstV
		report = append(report, signature...)
	}
	return report
}
