package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A store answers heartbeats without its disk, so only its log shows that it works.
const (
	storesPeriod = 100 * time.Millisecond
	// A store that lacks an entry for heirLag would not take the lead in time. One that lacks it for healthyLag counts as down.
	heirLag, healthyLag = 500 * time.Millisecond, 5 * time.Second
)

// copies is how the shard's stores keep up with the log.
type copies struct {
	owed     map[string]owedEntry
	reviewAt time.Duration
}

// owedEntry is the entry that was the newest when a store last had all that it owed.
type owedEntry struct {
	index uint64
	since time.Duration
}

// lag returns how long a store has lacked an entry.
func (l *Leader) lag(store *wire.StoreView) time.Duration {
	if owed := l.copies.owed[store.Member.Name]; store.Match < owed.index {
		return l.now.Monotonic - owed.since
	}
	return 0
}

// stores is the host's view of them, in which one that lags or is stuck is not healthy.
func (l *Leader) stores(most time.Duration) (views []wire.StoreView) {
	for _, view := range l.host.Stores() {
		stuck := slices.ContainsFunc(l.reports, func(r *report) bool { return r.Name == view.Member.Name && r.Stuck })
		view.Healthy = view.Healthy && l.lag(&view) < most && !stuck
		views = append(views, view)
	}
	return views
}

func (l *Leader) reviewStores() {
	c, now := &l.copies, l.now.Monotonic
	if now < c.reviewAt {
		return
	}
	owed := map[string]owedEntry{}
	for _, view := range l.host.Stores() {
		name := view.Member.Name
		if owed[name] = c.owed[name]; view.Match >= owed[name].index {
			owed[name] = owedEntry{l.ledger.Applied(), now}
		}
	}
	c.owed, c.reviewAt = owed, now+storesPeriod

	var warnings []wire.Warning
	if l.host.DiskFull() {
		warnings = append(warnings, wire.Warning{Kind: wire.RefusingForDisk, Node: l.cfg.Name, Detail: fmt.Sprintf("the leader of shard %d has less than min_free_disk", l.cfg.Shard)})
	}
	for _, r := range l.reports {
		if r.Role == pki.Store && r.Name != l.cfg.Name && r.Handicap == wire.LowDisk {
			warnings = append(warnings, wire.Warning{Kind: wire.DiskLow, Node: r.Name, Detail: "it has less than min_free_disk"})
		}
	}
	l.warnings.Set("disks", warnings...)
}
