package consensus

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

func TestOpenBug79OpeningBesideAnOldDiskLosesNoCommitThatNoWitnessKnows(t *testing.T) {
	knownbug.Expect(t, 79, `has another history at index`)
	defer func() {
		if failure := recover(); failure != nil {
			t.Error(failure)
		}
	}()
	w, waiting, _ := besideAnOldDisk(t)
	waiting.do(func(c *Core) { _, _ = c.OpenKeeping(Position{}) }) // A refusal would lose nothing.
	w.busy(testAbsence)
}
