package endpoint

import "testing"

func TestASlowAnswerToACheckIsAskedForAgain(t *testing.T) {
	for _, stalls := range [][]int{{1, 0}, {0, 1}, {1, 1}, {1}} {
		var nodes []*node
		for range stalls {
			nodes = append(nodes, &node{trip: 50 * ms})
		}
		r := newRig(t, nodes...)
		r.nextBlock()
		for i, n := range nodes {
			n.stalls = stalls[i]
		}
		if a, took := r.read(Check, probe); !a.Agreed || took > 250*ms {
			t.Errorf("with the stalls %v, %+v took %s", stalls, a, took)
		}
	}
}
