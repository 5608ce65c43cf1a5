package dispatch

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// handOverAfter is the least time for which a leader leads, and for which it must have been unreached, before it
// hands over. When executors or signers stop, each store notices at a time of its own, and tells the others later still.
const handOverAfter = 2 * time.Second

var handicapCauses = map[wire.Handicap]string{
	wire.LowDisk:   "its disk is nearly full",
	wire.Unreached: "no executor or no signer reaches it",
}

// HandicapOf returns what would keep a store from serving if it led, given the nodes that are connected to it.
func HandicapOf(peers iter.Seq[pki.Identity], diskFull bool) wire.Handicap {
	var executor, signer bool
	for peer := range peers {
		executor, signer = executor || peer.Role == pki.Executor, signer || peer.Role == pki.Signer
	}
	switch {
	case !executor || !signer:
		return wire.Unreached
	case diskFull:
		return wire.LowDisk
	}
	return wire.NoHandicap
}

// Reached names the nodes of a role among those that are connected to a store.
func Reached(peers iter.Seq[pki.Identity], role pki.Role) (names []string) {
	for peer := range peers {
		if peer.Role == role {
			names = append(names, peer.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *report) reaches() int { return len(r.Executors) + len(r.Signers) }

// cutFrom counts the connected nodes of a role, if each has been silent for a lease or cannot hear this leader. Their connections
// would take seconds more to close. If they have failed themselves, the other voters have said that they do not hear them either.
func (l *Leader) cutFrom(role pki.Role) (lost int) {
	lease := l.cfg.Tuning.Lease
	for _, s := range l.sessions {
		if s.Role != role || s.pulse == nil {
			continue
		}
		// A leader that has stood still said nothing, so nobody could hear it.
		if deaf := s.pulse.Deaf && l.lastTick-l.wokeAt > lease; !deaf && l.lastTick-s.heard <= lease {
			return 0
		}
		lost++
	}
	return lost
}

// lacksHolders reports whether no executor that reaches this leader could work some chain's lanes.
func (l *Leader) lacksHolders() bool {
	return slices.ContainsFunc(l.chains, func(c *chainState) bool {
		i := slices.IndexFunc(c.lanes, func(ln *laneState) bool { return ln.configured })
		return i >= 0 && !slices.ContainsFunc(l.sessions, func(s *session) bool { return l.fit(s, &c.lanes[i].lease) })
	})
}

// heirs returns the fresh reports of the other voters that could lead at once.
func (l *Leader) heirs(now Clock) []*report {
	stores := l.stores(heirLag)
	return slices.DeleteFunc(slices.Clone(l.reports), func(r *report) bool {
		votes := slices.ContainsFunc(stores, func(s wire.StoreView) bool { return s.Member.Name == r.Name && s.Healthy && !s.Learner })
		return !votes || r.Name == l.cfg.Name || now.Monotonic-r.at > wire.ReportPeriod
	})
}

// turnAfter is how long a leader lacks holders before a voter that only reaches other nodes, and no more, gets its turn.
const turnAfter = 10 * time.Second

// betterConnected names a voter that reaches more nodes, once this leader has lacked holders for a while beside one, or returns "".
// In an outage that all share, the lead so comes to rest with one that reaches them all. If none does, those that may do better take turns.
func (l *Leader) betterConnected(own wire.Handicap, now Clock) string {
	self := slices.IndexFunc(l.reports, func(r *report) bool { return r.Name == l.cfg.Name })
	better := func(r *report) bool { return r.reaches() > l.reports[self].reaches() }
	hopeful := func(r *report) bool {
		return r.Handicap <= own && (better(r) || l.reachesWhatLacks(r, l.reports[self]))
	}
	if self < 0 || !slices.ContainsFunc(l.reports, hopeful) || !l.lacksHolders() {
		l.outreachedAt = 0
		return ""
	}
	if l.outreachedAt = cmp.Or(l.outreachedAt, now.Monotonic); now.Monotonic-l.outreachedAt < handOverAfter {
		return ""
	}
	heirs := slices.DeleteFunc(l.heirs(now), func(r *report) bool { return !hopeful(r) })
	if slices.ContainsFunc(heirs, better) {
		return slices.MaxFunc(heirs, func(a, b *report) int { return cmp.Compare(a.reaches(), b.reaches()) }).Name
	}
	if len(heirs) == 0 || now.Monotonic-l.outreachedAt < turnAfter {
		return ""
	}
	slices.SortFunc(heirs, func(a, b *report) int { return cmp.Compare(a.Name, b.Name) })
	return heirs[max(slices.IndexFunc(heirs, func(r *report) bool { return r.Name > l.cfg.Name }), 0)].Name
}

// reachesWhatLacks reports whether a store reaches an executor that this one does not, or a signer while an executor here has none.
func (l *Leader) reachesWhatLacks(other, self *report) bool {
	beyond := func(theirs, ours []string) bool {
		return slices.ContainsFunc(theirs, func(name string) bool { return !slices.Contains(ours, name) })
	}
	cannotSign := func(s *session) bool { return s.Role == pki.Executor && l.alive(s) && !s.beat.CanSign }
	return beyond(other.Executors, self.Executors) || beyond(other.Signers, self.Signers) && slices.ContainsFunc(l.sessions, cannotSign)
}

// outvotedPatience lets an edit that is on its way to every host arrive without an election.
const outvotedPatience = 20 * time.Second

// betterConfigured names a voter with the prevailing file, once this leader's has for a while been outvoted in a treasury, or returns "".
// Top-ups are planned from the leader's own file.
func (l *Leader) betterConfigured(own wire.Handicap, now Clock) string {
	f := &l.files
	self, mine := slices.IndexFunc(l.reports, func(r *report) bool { return r.Name == l.cfg.Name }), f.byName[l.cfg.Name]
	if self < 0 || mine == nil || !slices.ContainsFunc(mine.odd, func(p wire.Part) bool { return p.Name == wire.PartTreasury }) {
		f.outvotedAt = 0
		return ""
	}
	if f.outvotedAt = cmp.Or(f.outvotedAt, now.Monotonic); now.Monotonic-f.outvotedAt < outvotedPatience {
		return ""
	}
	for _, r := range l.heirs(now) {
		theirs := f.byName[r.Name]
		if theirs != nil && theirs.misplaced == nil && len(theirs.odd) == 0 && r.Handicap <= own && r.reaches() >= l.reports[self].reaches() {
			return r.Name
		}
	}
	return ""
}

// Heir names the voter that should lead instead, and says why, or returns "". The host asks many times a
// second. Leadership only ever moves to a lesser handicap, or else to more nodes, or else to the prevailing file, so voters
// that are as badly off do not pass it around. Only those that each reach other nodes may take turns.
func (l *Leader) Heir(own wire.Handicap, now Clock) (heir, why string) {
	lost := max(l.cutFrom(pki.Executor), l.cutFrom(pki.Signer))
	if own != wire.Unreached && lost == 0 {
		l.reachedAt = now.Monotonic
	}
	unreachedFor := now.Monotonic - l.reachedAt
	sure := own == wire.LowDisk || unreachedFor >= handOverAfter
	if lost > 1 || lost == 1 && unreachedFor >= l.cfg.Tuning.Lease { // One that wakes from a pause says at first that it hears nothing.
		own, sure = wire.Unreached, true
	}
	if now.Monotonic-l.began.Monotonic < handOverAfter {
		return "", ""
	}
	if !sure {
		if heir := l.betterConfigured(own, now); heir != "" {
			return heir, "its configuration differs from most nodes' in a treasury"
		}
		return l.betterConnected(own, now), "none of the executors that reach it can work one of its chains"
	}
	fitter := slices.DeleteFunc(l.heirs(now), func(r *report) bool { return r.Handicap >= own })
	if len(fitter) == 0 {
		return "", ""
	}
	return slices.MinFunc(fitter, func(a, b *report) int { return cmp.Compare(a.Handicap, b.Handicap) }).Name, handicapCauses[own]
}
