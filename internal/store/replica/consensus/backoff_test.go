package consensus

import (
	"slices"
	"testing"
)

// starvations slow every node alike, so that no leader would be better than the last. Each is called at every step.
var starvations = map[string]func(w *world){
	"CPUs": func(w *world) {
		for _, n := range w.nodes {
			if n.awake() && w.chance(1.0/(40*stepsPerTick)) {
				n.pausedUntil = w.now + w.rand.IntN(80*stepsPerTick)
			}
		}
	},
	"disks":    func(w *world) { w.diskDelay = 150 * stepsPerTick },
	"machines": func(w *world) { w.taskDelay = 150 * stepsPerTick },
	"network":  func(w *world) { w.netDelay = 150 * stepsPerTick },
}

// starve runs under load, and returns how many leaders were elected and how many ticks passed with none serving.
func (w *world) starve(ticks int, starvation func(*world)) (elected, leaderless int) {
	before := len(w.leaders)
	w.until(ticks, func() bool {
		starvation(w)
		if leader := w.leader(); leader != nil && w.now%(4*stepsPerTick) == 0 {
			leader.propose()
		}
		if !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.term != 0 && n.core.leads(n.term) && n.core.reign.resigning == "" }) {
			leaderless++
		}
		return false
	})
	return len(w.leaders) - before, leaderless / stepsPerTick
}

func TestAStarvedShardKeepsItsLeader(t *testing.T) {
	const settling, watched = 2500, 1500
	for name, starvation := range starvations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				w, _ := calm(t, seed)
				w.starve(settling, starvation)
				applied := len(w.history)
				if elected, leaderless := w.starve(watched, starvation); elected > 1 || leaderless > watched/4 || len(w.history) == applied {
					t.Errorf("seed %d: %d elections, %d ticks without a leader, %d entries", seed, elected, leaderless, len(w.history)-applied)
				}
			}
		})
	}
}

// pauseLeader returns how many ticks it takes to replace a leader that pauses for so many.
func (w *world) pauseLeader(ticks int) int {
	old := w.leader()
	term := old.term
	old.pausedUntil = w.now + ticks*stepsPerTick
	took := w.until(ticks, func() bool { return w.leader() != nil && w.leader().term > term })
	w.idle(ticks - max(took, 0) + 10)
	return took
}

func TestOnlyNeedlessElectionsSlowTheNextUntilACalm(t *testing.T) {
	const quick, gone = 33, 250 // ticks: a plain failover, and more than the longest timeout after it
	for seed := range uint64(5) {
		w, _ := calm(t, seed)
		for range 4 {
			w.leader().crash(true)
			w.busy(20)
			for _, n := range w.nodes {
				n.start()
			}
			w.busy(30)
			if took := w.pauseLeader(gone); took < 0 || took > quick {
				t.Fatalf("seed %d: after real failures, a failover took %d ticks", seed, took)
			}
		}
		for doublings := range maxDoublings + 2 {
			timeout := 25 << min(doublings, maxDoublings)
			if took := w.pauseLeader(timeout + 60); took < timeout-4 || took > timeout+quick-25 {
				t.Fatalf("seed %d: after %d needless elections, a failover took %d ticks", seed, doublings, took)
			}
		}
		w.idle(calmTimeouts * 25)
		if took := w.pauseLeader(gone); took < 0 || took > quick {
			t.Fatalf("seed %d: after a calm, a failover took %d ticks", seed, took)
		}
	}
}

// A voter that went back to its gate at once would wait there for the leader that has just gone.
func TestAVoterBelowItsFloorStillVotesAfterALongTimeout(t *testing.T) {
	w := newWorld(1, 3)
	for _, n := range w.nodes {
		n.start()
	}
	w.busy(30)
	for _, n := range w.nodes {
		n.core.backOff(maxDoublings)
	}
	old := w.leader()
	behind := w.otherThan(old)
	behind.side = 1
	w.busy(10)
	old.crash(false)
	behind.side, behind.core.log.Floor = 0, Position{old.term, old.now.index}
	if w.until(300, func() bool { return w.leader() != nil }) < 0 {
		t.Error("no leader")
	}
}

func TestALeaderIsMissedSoonerWhileItHasBeenPunctual(t *testing.T) {
	const sooner, plain, election, gone = 15, 25, 8, 250 // ticks
	for name, c := range map[string]struct {
		earlierPause, timeout int
	}{
		"it was never late":         {0, sooner},
		"it was late":               {10, plain},
		"one was replaced too soon": {sooner + election + 1, plain},
	} {
		for seed := range uint64(5) {
			w, _ := calm(t, seed)
			if w.idle(calmTimeouts * plain); c.earlierPause > 0 {
				if replaced := w.pauseLeader(c.earlierPause) >= 0; replaced != (c.earlierPause > sooner) {
					t.Fatalf("%s, seed %d: the leader was replaced: %t", name, seed, replaced)
				}
			}
			if took := w.pauseLeader(gone); took < c.timeout-4 || took > c.timeout+election {
				t.Errorf("%s, seed %d: a failover took %d ticks", name, seed, took)
			}
		}
	}
}
