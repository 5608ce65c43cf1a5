package consensus

import (
	"errors"
	"slices"
	"testing"
)

// besideAnOldDisk returns a waiting voter and the last commit. Three of five had the newest commits. Two of those stay away, and the third has an old disk.
func besideAnOldDisk(t *testing.T) (w *world, waiting *node, commit Position) {
	w, leader := calm(t, 1)
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	others[0].side, others[1].side = 1, 1
	old := others[2].storage
	w.busy(20)
	leader.do(func(c *Core) { commit = c.log.committed() })
	for _, n := range w.nodes {
		n.crash(false)
		n.side = 0
	}
	others[2].storage = old
	start(others[:3]...)
	w.idle(10)
	return w, others[0], commit
}

func TestOpeningBesideAnOldDiskIsRefusedIfAWitnessKnowsMore(t *testing.T) {
	w, waiting, commit := besideAnOldDisk(t)
	waiting.do(func(c *Core) {
		if _, err := c.OpenKeeping(commit); !errors.Is(err, ErrWouldLose) {
			t.Errorf("got %v", err)
		}
	})
	w.busy(testAbsence) // The world fails the test if another entry takes a committed one's place.
}

// The limit of bug 79. Nothing that runs knows of the commit, so it is lost, but only until a store that has it returns.
func TestACommitThatOpeningLosesUnnoticedIsReportedByAVoterThatReturns(t *testing.T) {
	w, waiting, commit := besideAnOldDisk(t)
	kept := uint64(0)
	for _, n := range w.nodes {
		if n.core != nil {
			kept = max(kept, n.core.log.last)
		}
	}
	w.beyondModel, w.history = true, w.history[:kept+1]
	waiting.do(func(c *Core) { _, _ = c.OpenKeeping(Position{}) })
	w.leadsAfter()
	w.busy(50)
	holder := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.core == nil && n.disk.State().Commit > kept })]
	holder.state.index = holder.disk.State().Commit
	holder.start()
	if w.idle(50); commit.Index <= kept || w.leader().core.Status().Conflict != holder.name {
		t.Errorf("entry %d was committed and %d kept, and the leader is at %+v", commit.Index, kept, w.leader().core.Status())
	}
}
