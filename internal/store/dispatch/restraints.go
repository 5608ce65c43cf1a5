package dispatch

import (
	"slices"
	"strings"

	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// No client can replay a pause, a draining mode or a ceiling that an operator set in a history that is lost, nor a halt.
// So the witnesses are shown them with each commit, and a recovery puts them back. It lifts only what it has itself put back, on a newer commit's word.

// eachSetting visits every chain and lane of the ledger, since witnesses are heard before the leader has its own list.
func (l *Leader) eachSetting(visit func(order.LaneID, order.Settings)) {
	lanes := l.ledger.Lanes()
	for i, ln := range lanes {
		if id := ln.ID.ChainID; i == 0 || id != lanes[i-1].ID.ChainID {
			visit(order.WholeChain(id), l.ledger.Chain(id).Settings())
		}
		visit(ln.ID, ln.Settings())
	}
}

// restraints is what witnesses are shown. A store of an older version could not check a commit that has any.
func (l *Leader) restraints() (restraints []wire.Restraint) {
	l.eachSetting(func(id order.LaneID, s order.Settings) {
		if halt := l.ledger.LastingHalt(id); l.ledger.Version() >= 5 && (halt != "" || s.Mode != order.Active || s.Ceilings != order.Ceilings{}) {
			restraints = append(restraints, wire.Restraint{Lane: id, Mode: s.Mode, Ceilings: s.Ceilings, Halt: halt})
		}
	})
	return restraints
}

// addedBy stands for the token where the recovery has tightened what the kept state or an operator had restrained. No witness may lift that.
const addedBy = ledger.RestraintsBy + ", over an earlier setting"

// lostRestraints returns the changes that bring back those of the newest lost commit. Only once they are in force is that commit noted,
// and from then on it yields to what an operator sets.
func (l *Leader) lostRestraints(attestations []witness.Attestation) (changes []ledger.Op) {
	if !l.ledger.Recovering() {
		return nil
	}
	noted := l.ledger.NewestLost()
	newest := noted
	for i := range attestations {
		if c := &attestations[i].Commit; l.ledger.Lost(c) && witness.Precedes(newest, c) {
			newest = c
		}
	}
	news := newest != noted && l.ledger.Version() >= 5
	// A commit that has restraints is of version 5, so a later one of its generation tells of every restraint too.
	corrects := news && newest.Generation == noted.Generation && len(noted.Restraints) > 0
	l.eachSetting(func(id order.LaneID, s order.Settings) {
		fresh := l.ledger.SinceRecoveryBegan(s.Changed.At)
		own := fresh && s.Changed.By == ledger.RestraintsBy
		if fresh && !own && s.Changed.By != addedBy && !news {
			return
		}
		want := wire.Restraint{Mode: order.Active}
		if i := slices.IndexFunc(newest.Restraints, func(r wire.Restraint) bool { return r.Lane == id }); i >= 0 {
			want = newest.Restraints[i]
		}
		if !corrects || !own {
			want.Mode, want.Ceilings = max(want.Mode, s.Mode), s.Ceilings.Lower(want.Ceilings)
		}
		change := &wire.Configure{Lane: id, CallCeiling: &want.Ceilings.Call, NoopCeiling: &want.Ceilings.Noop, By: ledger.RestraintsBy, Version: &s.Version}
		if !own && (s.Mode != order.Active || s.Ceilings != order.Ceilings{}) {
			change.By = addedBy
		}
		if want.Mode != s.Mode {
			change.Mode = want.Mode
		}
		if change.Resumes() && s.Halt != "" && !strings.HasSuffix(s.Halt, wire.RecoveryHint) { // Only an operator may clear that halt.
			change.Mode = order.Paused
		}
		if !change.InForce(s) {
			changes = append(changes, ledger.Op{Configure: change})
		}
	})
	if news && changes == nil {
		return []ledger.Op{{Recover: &wire.Recover{Lost: new(*newest)}}}
	}
	return changes
}
