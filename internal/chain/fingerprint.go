package chain

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// AddAccount counts an account in a fingerprint. No opcode reads a nonce, but the address of the next contract
// that an account would create is a hash of it.
func AddAccount(f *wire.Fingerprint, account common.Address, nonce order.Nonce, balance *uint256.Int) {
	f.Balances.Add(&f.Balances, balance)
	f.Nonces.Add(&f.Nonces, new(uint256.Int).SetBytes20(crypto.CreateAddress(account, uint64(nonce)).Bytes()))
}

// Fingerprint returns the answer to a query of that kind, which is zero if there is none.
func (a *Answer) Fingerprint() (f wire.Fingerprint) {
	if a.Status == Answered && len(a.Data) == 2*common.HashLength {
		f.Balances.SetBytes32(a.Data)
		f.Nonces.SetBytes32(a.Data[common.HashLength:])
	}
	return f
}
