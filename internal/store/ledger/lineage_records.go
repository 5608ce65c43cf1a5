package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported -o lineage_records.gen.go
//msgp:vartuple lineage term
//msgp:ignore sums

// lineage says which history a state has come from. It is stored on disk, so a field is only ever
// added at its end.
type lineage struct {
	// Raised is the version to which an operator last raised the shard, or zero.
	Raised   uint8
	Checksum uint64
	// Terms are the newest in which a leader committed commands, oldest first.
	Terms []term
}

type term struct {
	ID uint64
	// Last is the index of the term's last command.
	Last uint64
	// At is no later than that command. It counts from version 7.
	At order.Time
}

// sums holds the latest checksums, each at its index modulo sumsKept.
type sums struct {
	recent map[uint64]wire.Checksum
	newest wire.Checksum
	// These two are only buffers.
	buf, lanes summand
}
