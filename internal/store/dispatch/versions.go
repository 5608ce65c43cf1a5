package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (l *Leader) versions() wire.Versions {
	versions := wire.Versions{Cluster: l.ledger.Version(), MarkSecret: l.ledger.MarkSecret().Fingerprint(), WitnessedSecret: l.witnessedSecret()}
	for _, r := range l.reports {
		versions.Nodes = append(versions.Nodes, wire.NodeVersion{Name: r.Name, Role: string(r.Role), Newest: r.Version})
	}
	return versions
}

// witnessedSecret is what witnesses are shown. It takes the place of what they remembered, and so includes that.
func (l *Leader) witnessedSecret() uint64 {
	fingerprint := l.ledger.MarkSecret().Fingerprint()
	if l.cfg.Witnesses != nil {
		attestations, _ := l.cfg.Witnesses.Attestations()
		for i := range attestations {
			fingerprint = cmp.Or(fingerprint, attestations[i].Commit.MarkSecret)
		}
	}
	return fingerprint
}

// witnessedBackup is how far witnesses are shown that the backup reaches.
func (l *Leader) witnessedBackup() wire.LogPlace {
	shown := wire.Commit{Index: l.ledger.Applied()}
	if panel := l.cfg.Witnesses; panel != nil && panel.Finish != nil {
		panel.Finish(&shown)
	}
	return shown.BackedUp
}

// lastUnmarked is the last version that needs no secret of the marks.
const lastUnmarked = 5

// raiseByItself comes before all else that a leader proposes, and every answer takes a place in the log. A blank shard starts
// at the newest version, and older data goes as far towards the oldest as it can without being given the secret of the marks.
func (l *Leader) raiseByItself() {
	switch now := l.ledger.Version(); {
	case l.ledger.Blank() && l.cfg.MarkSecret != nil:
		l.propose(ledger.Op{Raise: ledger.Format, MarkSecret: l.cfg.MarkSecret}, func(ledger.Outcome) {})
	case now < lastUnmarked:
		l.propose(ledger.Op{Raise: lastUnmarked}, func(ledger.Outcome) {})
	case now > lastUnmarked && now < version.Oldest:
		l.propose(ledger.Op{Raise: version.Oldest}, func(ledger.Outcome) {})
	}
}

// isOutdated reports whether the shard is below the oldest version that trades. It keeps and answers for its orders, but gives
// out no lease, so no block is read and nothing is signed or sent.
func (l *Leader) isOutdated() bool { return l.ledger.Version() < version.Oldest }

func (l *Leader) reviewVersion() {
	var warnings []wire.Warning
	if l.ledger.Version() == lastUnmarked {
		warnings = []wire.Warning{{Kind: wire.UpgradeNeeded, Detail: fmt.Sprintf("shard %d is at version %d: run `kestrel upgrade`", l.cfg.Shard, lastUnmarked)}}
	}
	l.warnings.Set("version", warnings...)
}

// freshReportWait is how long an upgrade waits to hear from a node.
const freshReportWait = 3 * wire.ReportPeriod

// askedUpgrade waits for every node's next report. An earlier one may be of a build that has since been put back.
type askedUpgrade struct {
	session *session
	request *wire.Request
	at      time.Duration
}

func (l *Leader) upgrade(s *session, r *wire.Request) {
	l.upgrades = append(l.upgrades, askedUpgrade{s, r, l.now.Monotonic})
	l.reviewUpgrades()
}

// reviewUpgrades answers operators. Like a read, even a refusal takes a place in the log, so that a
// deposed leader gives none.
func (l *Leader) reviewUpgrades() {
	l.upgrades = slices.DeleteFunc(l.upgrades, func(u askedUpgrade) bool {
		var op ledger.Op
		to := u.request.Upgrade.To
		obstacles := l.cannotFollow(to, u.at)
		if asked := u.request.Upgrade; !asked.DryRun && (asked.MarkSecret == nil || asked.MarkSecret.IsZero()) {
			obstacles = append(obstacles, "the request lacks the secret of the marks")
		}
		switch {
		case to <= l.ledger.Version():
			obstacles = nil
		case len(obstacles) > 0 && l.now.Monotonic-u.at < freshReportWait:
			return false
		case len(obstacles) == 0 && !u.request.Upgrade.DryRun:
			op.Raise, op.MarkSecret = to, u.request.Upgrade.MarkSecret
		}
		l.propose(op, func(ledger.Outcome) {
			l.tellOfSecret()
			if len(obstacles) > 0 && to > l.ledger.Version() {
				u.session.reply(u.request, &wire.Reply{Problem: wire.Denied, Detail: strings.Join(obstacles, "; ")})
			} else {
				u.session.reply(u.request, &wire.Reply{Overview: l.Overview()})
			}
		})
		return true
	})
}

// cannotFollow names every store, and every connected executor or signer, that has not said since a time that it has a version.
func (l *Leader) cannotFollow(version uint8, since time.Duration) (obstacles []string) {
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
		if i := slices.IndexFunc(l.reports, func(r *report) bool { return r.Name == name }); i < 0 || l.reports[i].at <= since {
			obstacles = append(obstacles, name+" has not been heard from")
		} else if newest := l.reports[i].Version; newest < version {
			obstacles = append(obstacles, fmt.Sprintf("%s runs a build of version %d", name, newest))
		}
	}
	return obstacles
}

// tellOfSecret has every holder hear of the secret, without which it can sign nothing more.
func (l *Leader) tellOfSecret() {
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			l.touch(ln)
		}
	}
}
