// Package history is what a simulated chain writes to its data directory, and how to read it back: the witness log
// of every raw transaction received, and the log of every block ever served, orphans included.
//
// Both files only grow. A record reaches the operating system before any client hears of it, so killing the chain
// loses nothing that was served. Both may be read while the chain runs. Times are Unix nanoseconds, prices are wei.
package history

import "github.com/ethereum/go-ethereum/common"

//go:generate go tool msgp -file records.go -o records.gen.go -io=false -tests=false -unexported

//msgp:tuple Tx Arrival Includable Stay Header Block Receipt Log Write
//msgp:vartuple witnessRecord
//msgp:replace common.Hash with:hashBytes
//msgp:replace common.Address with:addressBytes

type (
	hashBytes    [32]byte
	addressBytes [20]byte
)

// Tx is a signed transaction with its fields decoded and its sender recovered.
type Tx struct {
	Hash    common.Hash
	From    common.Address
	Nonce   uint64
	To      common.Address
	Creates bool        // it deploys a contract, and To is zero
	Value   common.Hash // a big-endian number
	Gas     uint64
	TipCap  uint64 // like FeeCap, it saturates at 2^64-1
	FeeCap  uint64
	Raw     []byte `msg:",zerocopy"`
	DataAt  int    // where in Raw the calldata starts
	DataLen int
}

// Data returns the calldata.
func (t *Tx) Data() []byte { return t.Raw[t.DataAt : t.DataAt+t.DataLen] }

// Verdict is what the chain did with a transaction when it arrived, whatever it told the sender.
type Verdict uint8

// The verdicts.
const (
	Pooled    Verdict = iota // kept, perhaps behind a gap, and perhaps evicted later
	Known                    // these bytes were already in the pool
	Refused                  // answered with an error
	Malformed                // not a signed transaction for this chain; only Hash and Raw are set
	Dropped                  // not kept, though the answer did not say so
	Lost                     // a fault made the send hang or fail before it reached the pool
	Outside                  // mined by a control call
)

func (v Verdict) String() string {
	return [...]string{"pooled", "known", "refused", "malformed", "dropped", "lost", "outside"}[v]
}

// Arrival is one receipt of one raw transaction. Bytes that were sent three times have three arrivals.
type Arrival struct {
	Tx
	At       int64
	Endpoint int // -1 for a control call
	Verdict  Verdict
	Error    string // why it was refused
	// IncludableAt is when these bytes, by any arrival, first became includable, or 0 if they never did.
	// Includable means in the pool with a cap at or above the base fee and an effective tip at or above the floor,
	// not held, and behind nothing but includable transactions. Being mined implies it.
	IncludableAt int64 `msg:"-"`
}

// Includable says that a transaction became includable.
type Includable struct {
	Hash common.Hash
	At   int64
}

// Stay is a time for which the pool held a transaction, before it dropped or replaced it.
type Stay struct {
	Sender      common.Address
	Nonce       uint64
	Hash        common.Hash
	From, Until int64
}

// witnessRecord is one frame of the witness log.
type witnessRecord struct {
	Includables []Includable
	Arrivals    []Arrival
	Stays       []Stay
}

// Header describes a block.
type Header struct {
	Number   uint64
	Hash     common.Hash
	Parent   common.Hash
	Time     int64 // when the block was sealed, just before it was served
	BaseFee  uint64
	TipFloor uint64
	GasLimit uint64
	GasUsed  uint64
	TxCount  int
	// Ethereum is the RLP of the header that clients see, whose hash is Hash.
	Ethereum []byte `msg:",zerocopy"`
}

// Block is a header with its transactions and its changes to the state.
type Block struct {
	Header
	Txs    []Receipt
	Writes []Write
	Codes  [][]byte // the contracts that it deployed
}

// Tally sets the receipts' running totals, so that any one can be served without a walk through the block.
func (b *Block) Tally() {
	var gas, logs uint64
	for i := range b.Txs {
		tx := &b.Txs[i]
		tx.GasBefore, tx.LogsBefore = gas, logs
		gas, logs = gas+tx.GasUsed, logs+uint64(len(tx.Logs))
	}
}

// Receipt is a mined transaction and its result.
type Receipt struct {
	Tx
	Succeeded bool
	Outside   bool // a control call put it in the block
	GasUsed   uint64
	Price     uint64 // paid for each gas: the base fee plus the effective tip
	Logs      []Log
	// These total the transactions ahead of it in the block. They are not stored: Block.Tally sets them.
	GasBefore, LogsBefore uint64 `msg:"-"`
}

// Log is an event.
type Log struct {
	Address common.Address
	Topics  []common.Hash
	Data    []byte `msg:",zerocopy"`
}

// Field says which part of an account a Write changes.
type Field uint8

// The fields of an account.
const (
	Storage Field = iota
	Balance
	Nonce
	CodeHash
)

// Write is the value that a block left in one word of the state.
type Write struct {
	Address common.Address
	Field   Field
	Slot    common.Hash // zero unless Field is Storage
	Value   common.Hash
}
