package evm

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/stateless"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// These methods make an overlay a vm.StateDB, with the meanings that the interface gives them.

func (o *overlay) CreateAccount(address common.Address)  { o.edit(address).created = true }
func (o *overlay) CreateContract(address common.Address) { o.edit(address).newContract = true }
func (o *overlay) SelfDestruct(address common.Address)   { o.edit(address).destructed = true }

func (o *overlay) HasSelfDestructed(address common.Address) bool {
	return o.account(address).destructed
}
func (o *overlay) IsNewContract(address common.Address) bool { return o.account(address).newContract }

func (o *overlay) Exist(address common.Address) bool {
	return o.account(address).created || !o.Empty(address)
}

func (o *overlay) Empty(address common.Address) bool {
	a := o.account(address)
	return a.nonce == 0 && a.balance.IsZero() && len(a.code) == 0
}

func (o *overlay) GetBalance(address common.Address) *uint256.Int {
	return o.account(address).balance.Clone()
}

func (o *overlay) AddBalance(address common.Address, amount *uint256.Int, _ tracing.BalanceChangeReason) uint256.Int {
	before := o.account(address).balance
	if !amount.IsZero() {
		o.edit(address).balance.Add(&before, amount)
	}
	return before
}

func (o *overlay) SubBalance(address common.Address, amount *uint256.Int, _ tracing.BalanceChangeReason) uint256.Int {
	before := o.account(address).balance
	if !amount.IsZero() {
		o.edit(address).balance.Sub(&before, amount)
	}
	return before
}

func (o *overlay) GetNonce(address common.Address) uint64 { return o.account(address).nonce }

func (o *overlay) SetNonce(address common.Address, nonce uint64, _ tracing.NonceChangeReason) {
	o.edit(address).nonce = nonce
}

func (o *overlay) GetCode(address common.Address) []byte  { return o.account(address).code }
func (o *overlay) GetCodeSize(address common.Address) int { return len(o.account(address).code) }

func (o *overlay) GetCodeHash(address common.Address) common.Hash {
	a := o.account(address)
	if len(a.code) == 0 && o.Exist(address) {
		return types.EmptyCodeHash
	}
	return a.codeHash
}

func (o *overlay) SetCode(address common.Address, code []byte, _ tracing.CodeChangeReason) []byte {
	a := o.edit(address)
	before := a.code
	a.code, a.codeHash = slices.Clone(code), common.Hash{}
	if len(code) > 0 {
		a.codeHash = crypto.Keccak256Hash(code)
	}
	return before
}

func (o *overlay) GetState(address common.Address, slot common.Hash) common.Hash {
	return o.word(key{address, history.Storage, slot}).value
}

func (o *overlay) GetStateAndCommittedState(address common.Address, slot common.Hash) (common.Hash, common.Hash) {
	w := o.word(key{address, history.Storage, slot})
	return w.value, w.original
}

func (o *overlay) SetState(address common.Address, slot, value common.Hash) (before common.Hash) {
	w := o.editWord(key{address, history.Storage, slot})
	before, w.value = w.value, value
	return before
}

func (o *overlay) GetTransientState(address common.Address, slot common.Hash) common.Hash {
	return o.word(key{address, transient, slot}).value
}

func (o *overlay) SetTransientState(address common.Address, slot, value common.Hash) {
	o.editWord(key{address, transient, slot}).value = value
}

func (o *overlay) AddRefund(gas uint64) { o.refund += gas }
func (o *overlay) SubRefund(gas uint64) { o.refund -= gas }
func (o *overlay) GetRefund() uint64    { return o.refund }

func (o *overlay) Prepare(_ params.Rules, sender, coinbase common.Address, to *common.Address, precompiles []common.Address, list types.AccessList) {
	o.precompiles = precompiles
	o.AddAddressToAccessList(sender)
	o.AddAddressToAccessList(coinbase)
	if to != nil {
		o.AddAddressToAccessList(*to)
	}
	for _, entry := range list {
		o.AddAddressToAccessList(entry.Address)
		for _, slot := range entry.StorageKeys {
			o.AddSlotToAccessList(entry.Address, slot)
		}
	}
}

func (o *overlay) AddressInAccessList(address common.Address) bool {
	return o.account(address).warm || slices.Contains(o.precompiles, address)
}

func (o *overlay) SlotInAccessList(address common.Address, slot common.Hash) (bool, bool) {
	return o.AddressInAccessList(address), o.word(key{address, history.Storage, slot}).warm
}

func (o *overlay) AddAddressToAccessList(address common.Address) {
	if !o.account(address).warm {
		o.edit(address).warm = true
	}
}

func (o *overlay) AddSlotToAccessList(address common.Address, slot common.Hash) {
	o.AddAddressToAccessList(address)
	o.editWord(key{address, history.Storage, slot}).warm = true
}

func (o *overlay) AddLog(log *types.Log) {
	o.logs = append(o.logs, history.Log{Address: log.Address, Topics: log.Topics, Data: log.Data})
}

func (o *overlay) Snapshot() int {
	o.marks = append(o.marks, mark{len(o.accountUndo), len(o.wordUndo), len(o.logs), o.refund})
	return len(o.marks) - 1
}

func (o *overlay) RevertToSnapshot(id int) { o.revert(o.marks[id]) }

// The rest serve tries, witnesses and block access lists, which this chain does not have.

func (*overlay) Touch(common.Address)                                   {}
func (*overlay) AddPreimage(common.Hash, []byte)                        {}
func (*overlay) SetTxContext(common.Hash, int, uint32)                  {}
func (*overlay) Witness() *stateless.Witness                            { return nil }
func (*overlay) AccessEvents() *state.AccessEvents                      { return nil }
func (*overlay) Finalise(params.Rules) *bal.ConstructionBlockAccessList { return nil }
