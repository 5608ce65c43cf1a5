package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// latestGuardRig has the secret of a lost history.
func latestGuardRig(t *testing.T) *guardRig {
	r := newGuardRig(newRig(t, ledger.Format, false))
	r.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
	return r
}

// Bug 417.
func TestALostCarriersHashFindsEachMemberThatIsKnown(t *testing.T) {
	r, lost := latestGuardRig(t), latestGuardRig(t)
	lost.accept(spec("a"), spec("b"))
	slot := lost.carry(laneA, "a", "b")
	r.signed[slot] = lost.signed[slot]
	r.restore()
	r.include(laneA)
	r.fenceAndResume()
	hash := r.signed[slot][0].hash
	var known []string
	for _, key := range []string{"b", "a"} {
		r.submit(spec(key), wire.AlreadySaved)
		r.expectRan(key, 0, hash)
		r.save()
		var found []string
		for _, o := range ledger.Scan(r.disk, &wire.Request{Find: &hash}).Page() {
			found = append(found, o.Spec.Key)
		}
		if known = append(known, key); !slices.Equal(found, known) {
			t.Errorf("its hash finds %v, not %v", found, known)
		}
	}
}
