package dst

import (
	"fmt"
	"testing"
)

// These two are of bug 167.

func TestTheFirstTimeToDrainIsWithinAHalf(t *testing.T) {
	onFirstSeeds(t, TestTheTimeToDrainCountsAQuotaAndAWarningNamesIt)
}

func TestNoCascadeHasAThirdOfItsCallsRefused(t *testing.T) {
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
