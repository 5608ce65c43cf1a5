package dispatch

import "github.com/kestrel-perps/kestrel/internal/wire"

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
		l.beginRecovery(0, cause, func() {})
	}
}
