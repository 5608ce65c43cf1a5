package evm

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const (
	// transient marks EIP-1153 storage, which starts at zero and is never kept.
	transient history.Field = 255
	// cachedAccounts is how many accounts stay loaded between transactions. They are searched in turn.
	cachedAccounts = 24
)

// overlay is one transaction's changes, over those of the block so far, over a State.
type overlay struct {
	base    *State
	written map[key]common.Hash
	codes   map[common.Hash][]byte

	accounts    []account
	words       []word
	wordIndex   map[key]int
	accountUndo []undo[account]
	wordUndo    []undo[word]
	marks       []mark
	logs        []history.Log
	refund      uint64
	precompiles []common.Address
}

type account struct {
	address  common.Address
	nonce    uint64
	balance  uint256.Int
	codeHash common.Hash // zero without code
	code     []byte

	warm, created, newContract, destructed bool
}

type word struct {
	key             key
	original, value common.Hash
	warm            bool
}

type undo[T any] struct {
	index  int
	before T
}

// mark is a point that a transaction can revert to.
type mark struct {
	accountUndo, wordUndo, logs int
	refund                      uint64
}

func newOverlay() *overlay {
	return &overlay{written: map[key]common.Hash{}, codes: map[common.Hash][]byte{}, wordIndex: map[key]int{}}
}

// rebase forgets all changes and reads from base.
func (o *overlay) rebase(base *State) {
	if o.base != base || len(o.written) > 0 {
		o.base, o.accounts = base, o.accounts[:0]
		clear(o.written)
		clear(o.codes)
	}
}

func (o *overlay) read(k key) common.Hash {
	if value, ok := o.written[k]; ok {
		return value
	}
	return o.base.get(k)
}

func (o *overlay) accountIndex(address common.Address) int {
	for i := range o.accounts {
		if o.accounts[i].address == address {
			return i
		}
	}
	a := account{
		address:  address,
		nonce:    wordToNonce(o.read(key{address: address, field: history.Nonce})),
		balance:  wordToBalance(o.read(key{address: address, field: history.Balance})),
		codeHash: o.read(key{address: address, field: history.CodeHash}),
	}
	if a.code = o.codes[a.codeHash]; a.code == nil {
		a.code = o.base.codeByHash(a.codeHash)
	}
	o.accounts = append(o.accounts, a)
	return len(o.accounts) - 1
}

// account returns an account to read. Like edit's, the pointer is good until another account is loaded.
func (o *overlay) account(address common.Address) *account {
	i := o.accountIndex(address)
	return &o.accounts[i]
}

func (o *overlay) edit(address common.Address) *account {
	i := o.accountIndex(address)
	o.accountUndo = append(o.accountUndo, undo[account]{i, o.accounts[i]})
	return &o.accounts[i]
}

func (o *overlay) loadWord(k key) int {
	i, loaded := o.wordIndex[k]
	if !loaded {
		i = len(o.words)
		value := o.read(k)
		o.words, o.wordIndex[k] = append(o.words, word{key: k, original: value, value: value}), i
	}
	return i
}

func (o *overlay) word(k key) *word {
	i := o.loadWord(k)
	return &o.words[i]
}

func (o *overlay) editWord(k key) *word {
	i := o.loadWord(k)
	o.wordUndo = append(o.wordUndo, undo[word]{i, o.words[i]})
	return &o.words[i]
}

func (o *overlay) revert(to mark) {
	o.accountUndo = rewind(o.accounts, o.accountUndo, to.accountUndo)
	o.wordUndo = rewind(o.words, o.wordUndo, to.wordUndo)
	o.logs, o.refund = o.logs[:to.logs], to.refund
}

func rewind[T any](items []T, journal []undo[T], keep int) []undo[T] {
	for i := len(journal) - 1; i >= keep; i-- {
		items[journal[i].index] = journal[i].before
	}
	return journal[:keep]
}

// discard ends a transaction and forgets its changes.
func (o *overlay) discard() {
	o.revert(mark{})
	o.endTransaction()
}

// keep ends a transaction, adds its changes to the block's, and returns its logs.
func (o *overlay) keep() []history.Log {
	for i := range o.words {
		if w := &o.words[i]; w.value != w.original && w.key.field != transient && !o.account(w.key.address).destructed {
			o.written[w.key] = w.value
		}
	}
	for i := range o.accountUndo {
		o.keepAccount(&o.accounts[o.accountUndo[i].index], &o.accountUndo[i].before)
	}
	logs := slices.Clone(o.logs)
	o.endTransaction()
	return logs
}

func (o *overlay) keepAccount(a, before *account) {
	if a.destructed {
		*a = account{address: a.address}
	}
	a.warm, a.created, a.newContract = false, false, false
	if a.nonce != before.nonce {
		o.written[key{address: a.address, field: history.Nonce}] = uint256.NewInt(a.nonce).Bytes32()
	}
	if a.balance != before.balance {
		o.written[key{address: a.address, field: history.Balance}] = a.balance.Bytes32()
	}
	if a.codeHash != before.codeHash {
		o.written[key{address: a.address, field: history.CodeHash}] = a.codeHash
		if len(a.code) > 0 {
			o.codes[a.codeHash] = a.code
		}
	}
}

func (o *overlay) endTransaction() {
	o.words, o.accountUndo, o.wordUndo, o.marks, o.logs = o.words[:0], o.accountUndo[:0], o.wordUndo[:0], o.marks[:0], o.logs[:0]
	o.refund = 0
	clear(o.wordIndex)
	if len(o.accounts) > cachedAccounts {
		o.accounts = o.accounts[:0]
	}
}
