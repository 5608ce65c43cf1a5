package store

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAStoreThatHasNotHeardTheBackupLetsNoWitnessForgetItsReach(t *testing.T) {
	reached, later := wire.LogPlace{Generation: 1, Index: 70}, wire.LogPlace{Generation: 2, Index: 5}
	heard := []witness.Attestation{{Commit: wire.Commit{BackedUp: reached}}, {}}
	if restarted, told := backedUp(wire.LogPlace{}, heard, 80), backedUp(later, heard, 80); restarted != reached || told != later {
		t.Errorf("a restarted store shows %v, and one that the backup has told of more shows %v", restarted, told)
	}
}

func TestWitnessesForgetHowFarALostHistoryWasBackedUp(t *testing.T) {
	old, fresh := wire.LogPlace{Generation: 1, Index: 70}, wire.LogPlace{Generation: 1, Index: 20}
	heard := []witness.Attestation{{Commit: wire.Commit{BackedUp: old}}}
	if rolledBack, unheard, cut := backedUp(fresh, heard, 25), backedUp(wire.LogPlace{}, heard, 25), backedUp(fresh, heard, 80); rolledBack != fresh || unheard != old || cut != old {
		t.Errorf("after a rollback a store shows %v, before the backup reports %v, and beside a target that was cut %v", rolledBack, unheard, cut)
	}
}
