package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Conflict names the store that holds commits which this shard has lost, or none. While there is one, the shard recovers
// as from any other rollback.
func (l *Leader) Conflict(store string, now Clock) {
	if store == "" {
		l.warnings.Set("conflict")
		return
	}
	l.now = now
	cause := store + " came back with commits that the other stores have lost"
	l.warnings.Set("conflict", wire.Warning{Kind: wire.LostCommits, Node: store, Detail: cause})
	if !l.ledger.Recovering() {
		l.beginRecovery(new(wire.Commit), cause, func() {})
	}
}

// Dispute says whether another store's state differs from this one's, with no majority known for this one. While it does, each call
// adds an entry, since the stores can compare only new ones.
func (l *Leader) Dispute(disputed bool) {
	l.disputed = disputed
	if disputed {
		l.propose(ledger.Op{}, func(ledger.Outcome) {})
	}
}

// trusted reports whether the ledger is known to be the shard's true state. Until then no order is answered for,
// checked, signed or ended, since it may have run in a history that this ledger lacks.
func (l *Leader) trusted() bool { return !l.disputed && l.witnessesAgree() }
