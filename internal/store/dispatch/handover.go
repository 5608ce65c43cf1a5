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

// Heir names the voter that should lead instead, and says why, or returns "". The host asks many times a
// second. Leadership only ever moves to a lesser handicap, so voters that are as badly off do not pass it around.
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
	if !sure || now.Monotonic-l.began.Monotonic < handOverAfter {
		return "", ""
	}
	stores := l.stores(heirLag)
	fitter := slices.DeleteFunc(slices.Clone(l.reports), func(r *report) bool {
		votes := slices.ContainsFunc(stores, func(s wire.StoreView) bool { return s.Member.Name == r.Name && s.Healthy && !s.Learner })
		return !votes || r.Name == l.cfg.Name || r.Handicap >= own || now.Monotonic-r.at > wire.ReportPeriod
	})
	if len(fitter) == 0 {
		return "", ""
	}
	return slices.MinFunc(fitter, func(a, b *report) int { return cmp.Compare(a.Handicap, b.Handicap) }).Name, handicapCauses[own]
}
