package dst

import (
	"fmt"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug167TheFirstTimeToDrainIsWithinAHalf(t *testing.T) {
	knownbug.Expect(t, 167)
	onFirstSeeds(t, func(t *testing.T) { drainBehindQuotas(t, 1.5) })
}

func TestOpenBug167NoCascadeHasAThirdOfItsCallsRefused(t *testing.T) {
	knownbug.Expect(t, 167)
	onFirstSeeds(t, TestACascadeBehindQuotasStarvesNoKindOfWork)
}

// onFirstSeeds plays a scenario on one seed after another, until it fails.
func onFirstSeeds(t *testing.T, play func(*testing.T)) {
	t.Helper()
	defer func(was uint64) { *firstSeed = was }(*firstSeed)
	for *firstSeed = 1; *firstSeed <= 8 && !t.Failed(); *firstSeed++ {
		t.Run(fmt.Sprint("seed ", *firstSeed), func(t *testing.T) { t.Run("scenario", play) }) // The outer run waits for the parallel one.
	}
}
