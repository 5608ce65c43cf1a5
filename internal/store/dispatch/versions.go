package dispatch

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (l *Leader) versions() wire.Versions {
	versions := wire.Versions{Cluster: l.ledger.Version()}
	for _, r := range l.reports {
		versions.Nodes = append(versions.Nodes, wire.NodeVersion{Name: r.Name, Role: string(r.Role), Newest: r.Version})
	}
	return versions
}

// upgrade answers an operator. Like a read, even a refusal takes a place in the log, so that a
// deposed leader gives none.
func (l *Leader) upgrade(s *session, r *wire.Request) {
	var op ledger.Op
	obstacles := l.cannotFollow(r.Upgrade.To)
	if len(obstacles) == 0 && !r.Upgrade.DryRun && r.Upgrade.To > l.ledger.Version() {
		op.Raise = r.Upgrade.To
	}
	l.propose(op, func(ledger.Outcome) {
		if len(obstacles) > 0 && r.Upgrade.To > l.ledger.Version() {
			s.reply(r, &wire.Reply{Problem: wire.Denied, Detail: strings.Join(obstacles, "; ")})
		} else {
			s.reply(r, &wire.Reply{Overview: l.Overview()})
		}
	})
}

// cannotFollow names every store, and every connected executor or signer, that is not known to have a version.
func (l *Leader) cannotFollow(version uint8) (obstacles []string) {
	names := []string{l.cfg.Name}
	for _, view := range l.host.Stores() {
		names = append(names, view.Member.Name)
	}
	for _, s := range l.sessions {
		if s.Role == pki.Executor || s.Role == pki.Signer {
			names = append(names, s.Name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if i := slices.IndexFunc(l.reports, func(r *report) bool { return r.Name == name }); i < 0 {
			obstacles = append(obstacles, name+" has not been heard from")
		} else if newest := l.reports[i].Version; newest < version {
			obstacles = append(obstacles, fmt.Sprintf("%s runs a build of version %d", name, newest))
		}
	}
	return obstacles
}
