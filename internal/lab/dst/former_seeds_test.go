package dst

import (
	"fmt"
	"testing"
)

// Bug 87. These failed in version 5. They may draw other runs now, so they show only what any seed does.
func TestSeedsThatFailedInVersion5Pass(t *testing.T) {
	playSeed(t, 33606)
	for _, seed := range []uint64{8636, 9230, 40000429, 40002211, 50003778, 50003908} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playFullSeed(t, seed) })
	}
}
