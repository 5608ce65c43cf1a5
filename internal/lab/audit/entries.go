package audit

import "github.com/ethereum/go-ethereum/common"

//go:generate go tool msgp -file entries.go -o entries.gen.go -io=false -tests=false -unexported

//msgp:tuple entry spec feed condition view attempt seat told
//msgp:replace common.Hash with:hashBytes
//msgp:replace common.Address with:addressBytes

type (
	hashBytes    [32]byte
	addressBytes [20]byte
)

// entryKind says where an entry's knowledge came from.
type entryKind uint8

const (
	intended  entryKind = iota + 1 // the load meant to submit the key at Start
	submitted                      // one try at submitting Spec
	cancelled                      // one try at cancelling
	fetched                        // one read
	streamed                       // one event
	journaled                      // one slot of a lane's journal
)

// entry is one thing that a client did or learnt about one key. Times are Unix nanoseconds.
type entry struct {
	Kind entryKind
	Key  string
	// Start and End enclose the request, on the client's clock.
	Start, End int64
	// Status is the reply's HTTP status, or 0 without one. Code is its problem's code.
	Status int
	Code   string
	Spec   *spec
	View   *view
}

// spec is an order as its client sent it.
type spec struct {
	ChainID        uint64
	To             common.Address
	Value          common.Hash
	Data           []byte `msg:",zerocopy"`
	GasLimit       uint64
	MaxFee         common.Hash
	Preconditions  []condition
	Trigger        []condition // one or none
	MinBlock       uint64
	Simulate       bool
	Exclusive      bool
	OCO            string
	Revision       uint64
	NotBefore      int64
	ExpiresAt      int64
	Priority       string
	Rearm          uint8
	Signer         common.Address
	After          string
	Append         feed
	Once           bool
	RetryReverts   uint8
	Postconditions []condition
}

type condition struct {
	To      common.Address
	Data    []byte `msg:",zerocopy"`
	Word    uint32
	Op      string
	Signed  bool
	Value   common.Hash
	Append  feed
	ViewGas uint32
	// Enforced is the client's word that its call reverts whenever this is false.
	Enforced bool
}

// feed is zero if nothing is appended.
type feed struct{ Source, ID string }

// state is an order's state.
type state uint8

const (
	absent state = iota
	waiting
	queued
	sent
	included
	confirmed
	failed
)

// view is an order as Kestrel showed it. An event fills in only the first group of fields.
type view struct {
	State    state
	Revision uint64
	Reason   string
	// ChangedAt is an event's time, or when the order ended, on the store's clock.
	ChangedAt int64

	// Content is the fingerprint of the order shown, or 0 for a key that was cancelled in advance.
	Content  uint64
	Deadline int64
	ChainID  uint64
	Signer   common.Address
	Nonce    uint64
	TxHash   common.Hash
	Block    uint64
	Attempts []attempt
	Appended []byte
	// Tries are the earlier ones, each as if it had failed, or were sent if it can still run. Void marks a row of a journal that holds such a try.
	Tries []view
	Void  bool
	// Seat is set if the try is in a carrier. Members are the keys of those in a carrier's own row.
	Seat    *seat
	Members []string
	// UpdateFee is the part of what a carrier paid to update calls that is in no share.
	UpdateFee uint64
	// Unshared is the part of a carrier's fee that is in no share. Cancelling means that an open order shows that it was cancelled.
	Unshared   uint64
	Cancelling bool
	// TopUp is the order shown, if it has the key of one. No client sends those.
	TopUp *spec
	// Logs is a digest of those shown, or 0 if the read did not ask for them.
	Logs uint64
	// NoRetries means that it shows a retry_reverts of 0.
	NoRetries bool
	// FeeIncomplete is as shown.
	FeeIncomplete bool
	// Told is nil unless it shows a story.
	Told *told
}

// told is what an order's story says. Its times are on the store's clock.
type told struct {
	DueAt, IncludedAt, Waited int64
	// Revised means that the firing was an earlier revision's.
	Fired, Revised bool
	FiredBlock     uint64
	FiredValue     common.Hash
}

// seat is what a try shows of its part in a carrier.
type seat struct {
	Guard               common.Address
	Place, Size         uint64
	Outcome, SkipReason string
	RevertData          []byte
	// Share is the wei that it paid.
	GasUsed, Share uint64
	// UpdateFee is its part of what update calls were paid.
	UpdateFee uint64
}

type attempt struct {
	Kind          string
	Hash          common.Hash
	Epoch         uint64
	GasLimit      uint64
	CheckedNumber uint64
	CheckedHash   common.Hash
	// SignedAt is on the store's clock.
	SignedAt int64
}
