package dst

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// The journal traces each of these. A change to the code may make a seed draw another run.
func TestOpenBug87TheSeedsThatHaveFailedPass(t *testing.T) {
	knownbug.Expect(t, 87)
	defer func(full, slow float64, endpoints bool) { *fullShare, *slowShare, *ofEndpoints = full, slow, endpoints }(*fullShare, *slowShare, *ofEndpoints)
	play := func(seeds ...uint64) {
		for _, seed := range seeds {
			w := tracedWorld(seed)
			if failure := w.play(w.storm); failure != "" {
				t.Errorf("seed %d fails %.200s", seed, failure)
			}
		}
	}
	play(33606)
	*ofEndpoints = true
	play(22000281)
	*fullShare, *slowShare, *ofEndpoints = 1, 0.4, false
	play(9230, 40000429, 40002211)
}
