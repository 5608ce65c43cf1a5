package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// A change to the code may make these seeds draw other runs. The journal names the commit at which each failed.
func TestOpenBug563ShardedStormsEndInTimeAndTryNoTipWithoutCause(t *testing.T) {
	knownbug.Rare(t, 563)
	defer func(seed, count uint64) { *firstSeed, *seedCount = seed, count }(*firstSeed, *seedCount)
	*firstSeed, *seedCount = 900000, 400
	t.Run("plain", TestShardedSeeds)
	t.Run("guarded", TestGuardedShardedSeeds)
}
