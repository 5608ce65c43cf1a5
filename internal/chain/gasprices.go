package chain

import (
	"bytes"

	"github.com/ethereum/go-ethereum/params"
)

// GasPrices are what a chain charges for the parts of a transaction that do not depend on a contract's code. Each is in gas.
type GasPrices struct {
	// Call is the least that a transaction to another account costs, and SelfSend one to its own sender. Neither carries value.
	Call, SelfSend uint64
	// ListedAddress and ListedKey are for one entry of an access list.
	ListedAddress, ListedKey uint64
	// ZeroByteFloor and ByteFloor are the least that a byte of data costs, however little the call does.
	ZeroByteFloor, ByteFloor uint64
	// NewSlot fills a storage slot that was empty and cold.
	NewSlot uint64
}

var (
	osakaGas       = GasPrices{Call: 21_000, SelfSend: 21_000, ListedAddress: 2400, ListedKey: 1900, ZeroByteFloor: 10, ByteFloor: 40, NewSlot: 22_100}
	glamsterdamGas = GasPrices{Call: 15_000, SelfSend: 12_000, ListedAddress: 4180, ListedKey: 4048, ZeroByteFloor: 64, ByteFloor: 64, NewSlot: 110_020}
)

// GasPrices returns the chain's prices. A chain that is not known to have had the Glamsterdam fork is taken to have Osaka's.
func (p *Profile) GasPrices() GasPrices {
	const sepolia, hoodi = 11155111, 560048
	if p.ID == sepolia || p.ID == hoodi {
		return glamsterdamGas
	}
	return osakaGas
}

// TxGasCap returns the most gas that the chain is known to let a transaction have. That is EIP-7825's cap, unless its preset has another.
func (p *Profile) TxGasCap() uint64 {
	switch p.ID {
	case 42161, 421614: // Arbitrum
		return 32_000_000
	case 137, 80002: // Polygon
		return 1 << 25
	}
	return params.MaxTxGas
}

// AccessList returns the gas of an access list.
func (g GasPrices) AccessList(addresses, keys uint64) uint64 {
	return addresses*g.ListedAddress + keys*g.ListedKey
}

// Mark returns the gas of a transaction's mark.
func (g GasPrices) Mark() uint64 { return g.AccessList(1, 1) }

// Floor returns the least gas limit that nodes take for a call with this data.
func (g GasPrices) Floor(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	return g.Call + zeros*g.ZeroByteFloor + (uint64(len(data))-zeros)*g.ByteFloor
}

// IntrinsicGas is the least that every chain charges a transaction with this data, besides its call. Some charge more, which only a node can tell.
func IntrinsicGas(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	return params.TxGas + zeros*params.TxDataZeroGas + (uint64(len(data))-zeros)*params.TxDataNonZeroGasEIP2028
}

// MarkGas returns what a mark adds to a transaction's limit, given what a node asks of a bare transfer to oneself, or zero if that is unknown.
// Less than the chain is known to charge shows the Glamsterdam fork. More is a rollup's charge for the transfer's bytes, which are twice a mark's.
func (p *Profile) MarkGas(selfSend uint64) uint64 {
	prices := p.GasPrices()
	switch {
	case selfSend == 0:
		return prices.Mark()
	case selfSend < prices.SelfSend:
		return glamsterdamGas.Mark()
	}
	return prices.Mark() + selfSend - prices.SelfSend
}
