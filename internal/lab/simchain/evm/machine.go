package evm

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// Coinbase receives the tips.
var Coinbase = common.HexToAddress("0x0000000000000000000000000000000000c0ffee")

// ChainConfig returns the rules of a chain that has been on Osaka since genesis.
func ChainConfig(chainID uint64) *params.ChainConfig {
	config := *params.MergedTestChainConfig
	config.ChainID = new(big.Int).SetUint64(chainID)
	return &config
}

// Env is the block in which messages run.
type Env struct {
	Number   uint64
	Seconds  uint64
	GasLimit uint64
	BaseFee  uint64
	ExtraGas uint64      // charged to each message before it runs
	Random   common.Hash // PREVRANDAO
	// ShowsBaseFee lets a call that names no fees see the base fee.
	ShowsBaseFee bool
	// HashOf returns the hash of an earlier block.
	HashOf func(number uint64) common.Hash
}

// Machine runs messages one at a time. Making one is dear, so reuse it.
type Machine struct {
	env Env
	db  *overlay
	evm *vm.EVM
	// Spent is the gas of all messages since Begin.
	Spent uint64
}

// NewMachine returns a machine, ready for Begin.
func NewMachine(config *params.ChainConfig) *Machine {
	m := &Machine{db: newOverlay()}
	m.evm = vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, Coinbase: Coinbase, Random: &m.env.Random,
		BlockNumber: new(big.Int), Difficulty: new(big.Int), BaseFee: new(big.Int), BlobBaseFee: big.NewInt(1),
	}, m.db, config, vm.Config{NoBaseFee: true})
	return m
}

// Begin forgets all changes and points the machine at a state.
func (m *Machine) Begin(state *State, env Env) {
	m.env, m.Spent = env, 0
	m.db.rebase(state)
	block := &m.evm.Context
	block.BlockNumber.SetUint64(env.Number)
	block.Time, block.GasLimit, block.GetHash = env.Seconds, env.GasLimit, env.HashOf
}

func (m *Machine) run(msg *core.Message) (*core.ExecutionResult, error) {
	// As in geth, a call that names no fees sees a base fee of zero.
	m.evm.Context.BaseFee.SetUint64(m.env.BaseFee)
	if msg.GasPrice.IsZero() && !m.env.ShowsBaseFee {
		m.evm.Context.BaseFee.SetUint64(0)
	}
	extra := m.env.ExtraGas
	if extra > 0 {
		if msg.GasLimit < extra {
			return nil, fmt.Errorf("%w: have %d, want %d", core.ErrIntrinsicGas, msg.GasLimit, params.TxGas+extra)
		}
		fee, overflow := new(uint256.Int).MulOverflow(uint256.NewInt(extra), msg.GasPrice)
		if before := m.db.SubBalance(msg.From, fee, tracing.BalanceDecreaseGasBuy); overflow || before.Lt(fee) {
			return nil, fmt.Errorf("%w: address %v have %v want %v", core.ErrInsufficientFunds, msg.From, before.Dec(), fee)
		}
	}
	msg.GasLimit -= extra
	result, err := core.ApplyMessage(m.evm, msg, nil)
	msg.GasLimit += extra
	if err != nil {
		return nil, err
	}
	result.UsedGas += extra
	result.MaxUsedGas += extra
	m.Spent += result.MaxUsedGas
	return result, nil
}

// Call runs a message and forgets its effects. An error means that it could not start.
func (m *Machine) Call(msg *core.Message) (*core.ExecutionResult, error) {
	defer m.db.discard()
	return m.run(msg)
}

// Override gives an account other code or another balance for the next Call. Either may be nil.
func (m *Machine) Override(address common.Address, code *[]byte, balance *uint256.Int) {
	if code != nil {
		m.db.SetCode(address, *code, tracing.CodeChangeUnspecified)
	}
	if balance != nil {
		m.db.edit(address).balance = *balance
	}
}

// OverrideSlot gives a storage slot another value for the next Call, as if the block had left that there.
func (m *Machine) OverrideSlot(address common.Address, slot, value common.Hash) {
	w := m.db.editWord(key{address, history.Storage, slot})
	w.value, w.original = value, value
}

// Apply runs a transaction and keeps its effects. An error means that it is not valid here, and it has none.
func (m *Machine) Apply(msg *core.Message) (*core.ExecutionResult, []history.Log, error) {
	result, err := m.run(msg)
	if err != nil {
		m.db.discard()
		return nil, nil, err
	}
	return result, m.db.keep(), nil
}

// Nonce returns an account's nonce, after the changes so far.
func (m *Machine) Nonce(address common.Address) uint64 { return m.db.GetNonce(address) }

// SetBalance sets a balance with no transaction.
func (m *Machine) SetBalance(address common.Address, balance *uint256.Int) {
	m.db.edit(address).balance = *balance
	m.db.keep()
}

// Charge takes wei from a balance with no transaction, or all that it has if that is less.
func (m *Machine) Charge(address common.Address, wei uint64) {
	var left uint256.Int
	if balance := m.db.GetBalance(address); balance.GtUint64(wei) {
		left.SubUint64(balance, wei)
	}
	m.SetBalance(address, &left)
}

// Install puts a contract at an address with no transaction.
func (m *Machine) Install(address common.Address, code []byte, storage map[common.Hash]common.Hash) {
	m.db.SetNonce(address, 1, tracing.NonceChangeGenesis)
	m.db.SetCode(address, code, tracing.CodeChangeGenesis)
	for slot, value := range storage {
		m.db.SetState(address, slot, value)
	}
	m.db.keep()
}

// Delegate has the effect of an EIP-7702 authorization: none, unless nonce is the account's next.
func (m *Machine) Delegate(address, target common.Address, nonce uint64) {
	if m.Nonce(address) != nonce {
		return
	}
	var code []byte
	if target != (common.Address{}) {
		code = types.AddressToDelegation(target)
	}
	m.db.SetNonce(address, nonce+1, tracing.NonceChangeAuthorization)
	m.db.SetCode(address, code, tracing.CodeChangeAuthorization)
	m.db.keep()
}

// Changes returns what has been kept since Begin, for State.Commit.
func (m *Machine) Changes() (writes []history.Write, codes [][]byte) {
	writes = make([]history.Write, 0, len(m.db.written))
	for k, value := range m.db.written {
		writes = append(writes, history.Write{Address: k.address, Field: k.field, Slot: k.slot, Value: value})
	}
	return writes, slices.Collect(maps.Values(m.db.codes))
}
