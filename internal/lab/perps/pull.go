package perps

import (
	_ "embed" // for the bytecode
	"encoding/binary"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

//go:embed pull.hex
var pullHex string

// MaxPriceAge is the oldest price that the pull-oracle contract takes.
const MaxPriceAge = 5 * time.Second

const (
	updateSize, signedSize = 6 * wordSize, 3 * wordSize
	// firstV is what the EVM adds to a signature's recovery bit.
	firstV = 27
)

var (
	// PullAddress is where the pull-oracle contract lives on every simulated chain. It takes the calldata of
	// Price and of Execute, followed by an Update's bytes, and trades on the contract at Address.
	PullAddress = common.HexToAddress("0x0000000000000000000000000000000000009900")

	publisher = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("price publisher")))
)

// PullCode returns the pull-oracle contract's runtime bytecode.
func PullCode() []byte { return common.FromHex(strings.TrimSpace(pullHex)) }

// Update is a market's price at a time in Unix seconds.
type Update struct{ Market, Price, Time uint64 }

// Signed returns the bytes that the pull-oracle contract wants at the end of a call. They are the same each time.
func (u Update) Signed() []byte {
	data := call(nil, unsigned(u.Market), unsigned(u.Price), unsigned(u.Time))
	signature, _ := crypto.Sign(crypto.Keccak256(data), publisher) // The key and the digest are sound.
	return call(data, unsigned(firstV+uint64(signature[2*wordSize])), common.Hash(signature), common.Hash(signature[wordSize:]))
}

// DecodeUpdate reverses Signed.
func DecodeUpdate(data []byte) (u Update, ok bool) {
	if len(data) != updateSize {
		return u, false
	}
	word := func(i int) uint64 { return binary.BigEndian.Uint64(data[(i+1)*wordSize-8:]) }
	signature := append(append([]byte{}, data[signedSize+wordSize:]...), byte(word(3)-firstV))
	key, err := crypto.SigToPub(crypto.Keccak256(data[:signedSize]), signature)
	return Update{word(0), word(1), word(2)}, err == nil && crypto.PubkeyToAddress(*key) == crypto.PubkeyToAddress(publisher.PublicKey)
}
