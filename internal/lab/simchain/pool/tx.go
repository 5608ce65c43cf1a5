package pool

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const (
	maxTxSize = 128 << 10
	// maxTxFee is the RPC fee cap of geth and most other clients.
	maxTxFee      = params.Ether
	acceptedTypes = 1<<types.LegacyTxType | 1<<types.AccessListTxType | 1<<types.DynamicFeeTxType | 1<<types.SetCodeTxType
)

// Tx is a decoded transaction.
type Tx struct {
	history.Tx
	// Outside marks a transaction that a control call made.
	Outside bool
	// Protected marks one that came by a relay and has been in no block. It is dropped if it would revert.
	Protected bool

	accessList types.AccessList
	auths      []types.SetCodeAuthorization
	cost       uint256.Int // gas limit × fee cap + value, and any L1 fee
	leastGas   uint64      // the lowest valid gas limit, before any extra gas

	// The pool owns these.
	arrival   uint64 // rank among all arrivals
	enteredAt int64  // when it last joined the pool
	notBefore uint64 // the first block that may include it
	seenBy    uint64 // one bit for each endpoint
	pooled    bool   // it is counted in the pool's size
	witnessed bool   // it has been reported includable
	abandoned bool   // it is to leave the pool
	waiters   []chan error
}

// EffectiveTip is what the block's maker gets for each gas. The fee cap must cover the base fee.
func (t *Tx) EffectiveTip(baseFee uint64) uint64 { return min(t.TipCap, t.FeeCap-baseFee) }

// IsEmptySelfSend reports whether it only uses up its nonce.
func (t *Tx) IsEmptySelfSend() bool {
	return t.To == t.From && t.DataLen == 0 && t.Value == common.Hash{}
}

// Pays reports whether the transaction's fees are enough for a block.
func (t *Tx) Pays(terms Terms) bool {
	return t.FeeCap >= terms.BaseFee && t.EffectiveTip(terms.BaseFee) >= terms.TipFloor
}

// Message is the transaction as the EVM takes it.
func (t *Tx) Message(terms Terms) *core.Message {
	amounts := &[...]uint256.Int{{terms.BaseFee + t.EffectiveTip(terms.BaseFee)}, {t.FeeCap}, {t.TipCap}, {}}
	return &core.Message{
		From: t.From, To: t.recipient(), Nonce: t.Nonce, GasLimit: t.Gas, Data: t.Data(), AccessList: t.accessList, SetCodeAuthorizations: t.auths,
		GasPrice: &amounts[0], GasFeeCap: &amounts[1], GasTipCap: &amounts[2], Value: amounts[3].SetBytes32(t.Value[:]),
	}
}

// recipient is nil for a transaction that deploys a contract.
func (t *Tx) recipient() *common.Address {
	if t.Creates {
		return nil
	}
	return &t.To
}

// fits reports whether the gas limit is neither too high nor too low for a block.
func (t *Tx) fits(terms Terms) bool {
	return t.Gas <= terms.GasLimit && (terms.ExtraGas == 0 || t.Gas >= t.leastGas+terms.ExtraGas)
}

// gasRules price intrinsic gas, which is the same on every simulated chain.
var gasRules = evm.ChainConfig(1).Rules(common.Big0, true, 0)

func (t *Tx) intrinsicGas() uint64 {
	to := t.recipient()
	// Both fail only on an overflow, which the limit on size rules out.
	intrinsic, _ := core.IntrinsicGas(t.Data(), t.accessList, t.auths, t.From, to, nil, gasRules)
	floor, _ := core.FloorDataGas(gasRules, t.From, to, nil, t.Data(), t.accessList)
	return max(intrinsic, floor)
}

// outbids reports whether t pays the given share more than old, in both tip and cap.
func (t *Tx) outbids(old *Tx, percent uint64) bool {
	raised := func(price, was uint64) bool {
		return price > was && price-was >= was/100*percent+was%100*percent/100
	}
	return raised(t.TipCap, old.TipCap) && raised(t.FeeCap, old.FeeCap)
}

// Decoder makes the checks that need no state. It is safe for concurrent use.
type Decoder struct {
	signer       types.Signer
	options      txpool.ValidationOptions
	l1FeePerByte uint64
}

// NewDecoder returns a decoder that refuses tips under minTip, and adds the L1 fee to what a transaction may cost.
func NewDecoder(config *params.ChainConfig, minTip, l1FeePerByte uint64) *Decoder {
	return &Decoder{
		l1FeePerByte: l1FeePerByte,
		signer:       types.LatestSigner(config),
		options:      txpool.ValidationOptions{Config: config, Accept: acceptedTypes, MaxSize: maxTxSize, MinTip: new(big.Int).SetUint64(minTip)},
	}
}

// Decode decodes raw, which it keeps, and recovers its sender. It returns a transaction even with an error, for the
// witness; the sender is zero if raw is malformed.
func (d *Decoder) Decode(raw []byte, terms Terms) (*Tx, error) {
	signed := new(types.Transaction)
	if err := signed.UnmarshalBinary(raw); err != nil {
		return &Tx{Tx: history.Tx{Hash: crypto.Keccak256Hash(raw), Raw: raw}}, err
	}
	from, _ := types.Sender(d.signer, signed) // validate meets the same error, at the point where geth does
	tx := newTx(signed, raw, from)
	if _, overflow := tx.cost.AddOverflow(&tx.cost, uint256.NewInt(d.l1FeePerByte*uint64(len(raw)))); overflow {
		tx.cost.SetAllOne()
	}
	return tx, d.validate(signed, tx, terms)
}

func (d *Decoder) validate(signed *types.Transaction, tx *Tx, terms Terms) error {
	if tx.Gas > 0 && tx.FeeCap > maxTxFee/tx.Gas {
		feeCap, _ := signed.GasFeeCap().Float64()
		return fmt.Errorf("tx fee (%.2f ether) exceeds the configured cap (1.00 ether)", feeCap*float64(tx.Gas)/params.Ether)
	}
	if !signed.Protected() {
		return errors.New("only replay-protected (EIP-155) transactions allowed over RPC")
	}
	head := types.Header{Number: common.Big0, Difficulty: common.Big0, GasLimit: terms.GasLimit}
	if err := txpool.ValidateTransaction(signed, &head, d.signer, &d.options); err != nil || terms.ExtraGas == 0 {
		return err
	}
	if needed := tx.leastGas + terms.ExtraGas; tx.Gas < needed {
		return fmt.Errorf("%w: gas %d, minimum needed %d", core.ErrIntrinsicGas, tx.Gas, needed)
	}
	return nil
}

// Restore decodes a transaction whose sender is already known.
func Restore(raw []byte, from common.Address) (*Tx, error) {
	signed := new(types.Transaction)
	if err := signed.UnmarshalBinary(raw); err != nil {
		return nil, err
	}
	return newTx(signed, raw, from), nil
}

func newTx(signed *types.Transaction, raw []byte, from common.Address) *Tx {
	data := signed.Data()
	tx := &Tx{
		Tx: history.Tx{
			Hash: crypto.Keccak256Hash(raw), From: from, Nonce: signed.Nonce(), Value: common.BigToHash(signed.Value()),
			Gas: signed.Gas(), TipCap: saturate(signed.GasTipCap()), FeeCap: saturate(signed.GasFeeCap()),
			Raw: raw, DataAt: bytes.Index(raw, data), DataLen: len(data),
		},
		accessList: signed.AccessList(), auths: signed.SetCodeAuthorizations(),
	}
	if to := signed.To(); to != nil {
		tx.To = *to
	} else {
		tx.Creates = true
	}
	tx.leastGas = tx.intrinsicGas()
	tx.cost.Mul(uint256.NewInt(tx.Gas), uint256.NewInt(tx.FeeCap))
	if _, overflow := tx.cost.AddOverflow(&tx.cost, new(uint256.Int).SetBytes32(tx.Value[:])); overflow {
		tx.cost.SetAllOne()
	}
	return tx
}

func saturate(n *big.Int) uint64 {
	if !n.IsUint64() {
		return math.MaxUint64
	}
	return n.Uint64()
}
