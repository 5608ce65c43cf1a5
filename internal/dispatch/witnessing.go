package dispatch

import "github.com/kestrel-perps/kestrel/internal/wire"

// witnessing is a leader's dealings with the witnesses of its shard.
type witnessing struct {
	// judged is what the testimonies were last held against the ledger at.
	judged struct{ changes, generation uint64 }
	// accused means that a witness knows of a commit that the ledger lacks. Either the shard has gone
	// back in time, or this leader has been deposed.
	accused bool
	// shown is the commit that was last shown, and to whom.
	shown   *wire.Commit
	shownTo map[*session]struct{}
}
