package store

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestAStoreThatHasNotHeardTheBackupLetsNoWitnessForgetItsReach(t *testing.T) {
	reached, later := wire.LogPlace{Generation: 1, Index: 70}, wire.LogPlace{Generation: 2, Index: 5}
	heard := []witness.Attestation{{Commit: wire.Commit{BackedUp: reached}}, {}}
	if restarted, told := backedUp(wire.LogPlace{}, heard), backedUp(later, heard); restarted != reached || told != later {
		t.Errorf("a restarted store shows %v, and one that the backup has told of more shows %v", restarted, told)
	}
}
