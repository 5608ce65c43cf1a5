package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// A change to the code may make this seed draw another run. The journal names the commit at which it failed.
func TestOpenBug1102AReorgStopsNoCarrierThatItsMembersCanAfford(t *testing.T) {
	knownbug.Rare(t, 1102)
	defer func(seed, count uint64) { *firstSeed, *seedCount = seed, count }(*firstSeed, *seedCount)
	*firstSeed, *seedCount = 771026, 1
	TestGuardedWatchedSeeds(t)
}
