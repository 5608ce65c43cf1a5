package wire

import "github.com/kestrel-perps/kestrel/internal/order"

//msgp:vartuple Upgrade Versions NodeVersion Checksum Commit ChainWindow Restraint LogPlace

// Upgrade raises a shard's version, for good. Only an operator's certificate may ask. It is answered
// with Overview, or is Denied with the nodes that cannot follow.
type Upgrade struct {
	To uint8
	// DryRun only asks whether it could be raised.
	DryRun bool
	// MarkSecret is for a shard that has none.
	MarkSecret *order.MarkSecret
}

// Versions says what a shard runs at, and how far each of its nodes could follow.
type Versions struct {
	Cluster uint8
	Nodes   []NodeVersion
	// MarkSecret is the fingerprint of the shard's, or zero.
	MarkSecret uint64
	// WitnessedSecret is that of the one which witnesses remember, or zero. A shard that has gone back to version 5 has lost it.
	WitnessedSecret uint64
}

// NodeVersion is the newest version of a node's build.
type NodeVersion struct {
	Name   string
	Role   string
	Newest uint8
}

// Checksum sums up what the log has done to a replica's state, up to an index.
type Checksum struct {
	Index, Sum uint64
}

// Commit names a committed log entry. A leader shows its newest to executors and signers, and
// they begin each connection to a store with the last that they were shown, or with an empty one.
type Commit struct {
	Generation uint64
	// TermID tells the term from another of the same number, after a rollback.
	Term, TermID uint64
	Index        uint64
	// Signature is by the store whose certificate this is, so that no witness can make a commit up.
	Certificate, Signature []byte
	// Widest has the widest window that each chain is known to have had, in this history or a lost one. It is empty before version 4.
	Widest []ChainWindow
	// Restraints has each lane and chain that is not active, or has a ceiling. It is empty before version 5.
	Restraints []Restraint
	// Starts has every lane, with its first nonce. It is empty before version 5.
	Starts []order.Slot
	// BackedUp is how far the backup had said that it reached. Builds of version 4 drop it, so it is not signed: a false one only makes a restore ask.
	BackedUp LogPlace
	// Reached has the highest next nonce that each lane is known to have had, in this history or a lost one. It is empty before version 5.
	Reached []order.Slot
	// MarkSecret is the fingerprint of the shard's, in this history or a lost one. Builds of version 5 drop it, so it is not signed: a false one only makes an upgrade ask.
	MarkSecret uint64
	// At is no later than the commit, and zero before version 7. Builds of version 6 drop it, so it is not signed.
	At order.Time
}

// LogPlace is an index in the log of one generation of a shard's stores.
type LogPlace struct{ Generation, Index uint64 }

// Before reports whether another place is further on.
func (p LogPlace) Before(other LogPlace) bool {
	return p.Generation < other.Generation || p.Generation == other.Generation && p.Index < other.Index
}

// Restraint is what operators have set for a lane or a whole chain.
type Restraint struct {
	Lane     order.LaneID
	Mode     order.Mode
	Ceilings order.Ceilings
	// Halt is why a lane is halted until an operator resumes it, if it is.
	Halt string
}

// ChainWindow is the most unmined slots that each lane of a chain may have.
type ChainWindow struct {
	ChainID, Window uint64
}

// The warnings about replicas and witnesses.
const (
	// StateDiffers means that the same log has given a store another state than the others.
	StateDiffers WarningKind = "state_differs"
	// UpgradeNeeded means that a shard's data is too old to trade, and that only an operator can raise it.
	UpgradeNeeded WarningKind = "upgrade_needed"
	// DiskLow names a store under min_free_disk, and RefusingForDisk a leader that is.
	DiskLow         WarningKind = "disk_low"
	RefusingForDisk WarningKind = "disk_full"
	// NoBackup means that the configuration names no target.
	NoBackup WarningKind = "no_backup"
	// CatchingUp names a store that is fetching what it has missed.
	CatchingUp WarningKind = "catching_up"
	// NotAVoter names a configured store that has no vote.
	NotAVoter WarningKind = "not_a_voter"
	// WitnessUnsaved means that a signer cannot keep its file, so after a restart it would notice no rollback.
	WitnessUnsaved WarningKind = "witness_unsaved"
	// KeyUnread means that a signer has not been able to read a key.
	KeyUnread WarningKind = "key_unread"
)
