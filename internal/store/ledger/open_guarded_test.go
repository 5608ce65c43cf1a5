package ledger_test

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// latestGuardRig has the secret of a lost history.
func latestGuardRig(t *testing.T) *guardRig {
	r := newGuardRig(newRig(t, ledger.Format, false))
	r.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
	return r
}

func TestOpenBug417ALostCarriersHashFindsAMember(t *testing.T) {
	knownbug.Expect(t, 417, `its own hash finds no order`)
	r, lost := latestGuardRig(t), latestGuardRig(t)
	lost.accept(spec("a"), spec("b"))
	slot := lost.carry(laneA, "a", "b")
	r.signed[slot] = lost.signed[slot]
	r.restore()
	r.include(laneA)
	r.fenceAndResume()
	r.submit(spec("a"), wire.AlreadySaved)
	hash := r.signed[slot][0].hash
	r.expectRan("a", 0, hash)
	if r.save(); len(ledger.Scan(r.disk, &wire.Request{Find: &hash}).Orders) == 0 {
		t.Error("its own hash finds no order")
	}
}
