package dst

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestNoCascadeHasAThirdOfItsCallsRefused(t *testing.T) {
	onFirstSeeds(t, 8, TestACascadeBehindQuotasStarvesNoKindOfWork)
}

// Bug 438.
func TestSigningGoesOnBehindALearntQuota(t *testing.T) {
	defer func(was uint64) { *firstSeed = was }(*firstSeed)
	for _, *firstSeed = range []uint64{32, 57, 79, 91, 126} {
		if !t.Run(fmt.Sprint("seed ", *firstSeed), func(t *testing.T) { t.Run("scenario", keepsSigning) }) {
			return
		}
	}
}

func keepsSigning(t *testing.T) {
	behindProviders(t, 300, func(w *world, c *modelChain) {
		specs, began := slices.Concat(w.submitPlain(c, 1000), w.submitPlain(c, 1000), w.submitPlain(c, 1000)), w.now
		w.run(8 * time.Second) // The limits are found.
		for signed, at := 0, w.now; w.now-began < 24*time.Second; w.run(100 * time.Millisecond) {
			if count := w.signed(specs); count > signed {
				signed, at = count, w.now
			}
			require(w.now-at < 2500*time.Millisecond, "signing has stopped after %s, at %d of %d orders", at-began, signed, len(specs))
		}
	})
}

// onFirstSeeds plays a scenario on one seed after another, until it fails.
func onFirstSeeds(t *testing.T, count uint64, play func(*testing.T)) {
	t.Helper()
	defer func(was uint64) { *firstSeed = was }(*firstSeed)
	for *firstSeed = 1; *firstSeed <= count && !t.Failed(); *firstSeed++ {
		t.Run(fmt.Sprint("seed ", *firstSeed), func(t *testing.T) { t.Run("scenario", play) }) // The outer run waits for the parallel one.
	}
}
