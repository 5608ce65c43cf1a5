package dispatch

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// ReportLifetime is how long a silent node's last report stands.
const ReportLifetime = 5 * wire.ReportPeriod

// report is the latest that one node has said of itself.
type report struct {
	pki.Identity
	*wire.Report
	// at is when it came, on the monotonic clock.
	at   time.Duration
	skew skew
}

// Reported takes a node's report. The host gives it those of the shard's stores, its own included.
func (l *Leader) Reported(who pki.Identity, said *wire.Report, now Clock) {
	l.now = now
	i, known := slices.BinarySearchFunc(l.reports, who.Name, func(r *report, name string) int { return strings.Compare(r.Name, name) })
	if !known {
		l.reports = slices.Insert(l.reports, i, &report{Identity: who})
	}
	r := l.reports[i]
	r.Report, r.at = said, now.Monotonic
	r.skew.measure(said.Wall, now)
}

func (l *Leader) forgetSilentNodes() {
	l.reports = slices.DeleteFunc(l.reports, func(r *report) bool { return l.now.Monotonic-r.at > ReportLifetime })
}

// Warnings returns the leader's own warnings and those that nodes report. One of a node's that names
// no node is about itself.
func (l *Leader) Warnings() []wire.Warning {
	all := l.warnings.List()
	for _, w := range l.inheritedBeside(all) {
		w.Detail = inheritedNote + w.Detail
		all = append(all, w)
	}
	for _, r := range l.reports {
		for _, w := range r.Warnings {
			w.Node = cmp.Or(w.Node, r.Name)
			all = append(all, w)
		}
	}
	return warning.Sorted(all)
}
