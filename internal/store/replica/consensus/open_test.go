package consensus

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// Three of five have the newest commits. Two of those stay away, and the third comes back with an old disk.
func TestOpenBug79OpeningBesideAnOldDiskLosesNoCommit(t *testing.T) {
	knownbug.Expect(t, 79)
	w, leader := calm(t, 1)
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	others[0].side, others[1].side = 1, 1
	old := others[2].storage
	w.busy(20)
	for _, n := range w.nodes {
		n.crash(false)
		n.side = 0
	}
	others[2].storage = old
	start(others[:3]...)
	w.idle(10)
	others[0].do(func(c *Core) { _, _ = c.OpenWithMajority() }) // A refusal would lose nothing.
	w.busy(testAbsence)                                         // The world fails the test if another entry takes a committed one's place.
}
