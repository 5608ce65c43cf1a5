package dst

import (
	"fmt"
	"testing"
)

func TestNoCascadeHasAThirdOfItsCallsRefused(t *testing.T) {
	onFirstSeeds(t, 8, TestACascadeBehindQuotasStarvesNoKindOfWork)
}

// onFirstSeeds plays a scenario on one seed after another, until it fails.
func onFirstSeeds(t *testing.T, count uint64, play func(*testing.T)) {
	t.Helper()
	defer func(was uint64) { *firstSeed = was }(*firstSeed)
	for *firstSeed = 1; *firstSeed <= count && !t.Failed(); *firstSeed++ {
		t.Run(fmt.Sprint("seed ", *firstSeed), func(t *testing.T) { t.Run("scenario", play) }) // The outer run waits for the parallel one.
	}
}
