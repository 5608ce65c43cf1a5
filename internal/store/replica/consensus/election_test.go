package consensus

import (
	"slices"
	"strings"
	"testing"
)

// calm returns a faultless world of five with a leader that has been busy for a while.
func calm(t *testing.T, seed uint64) (*world, *node) {
	t.Helper()
	w := newWorld(seed, 5)
	for _, n := range w.nodes {
		n.start()
	}
	if took := w.until(10, func() bool { return w.leader() != nil }); took < 0 {
		t.Fatalf("seed %d: the founders elected nobody in 10 ticks", seed)
	}
	w.busy(10 + w.rand.IntN(8))
	return w, w.leader()
}

func (w *world) idle(ticks int) { w.until(ticks, func() bool { return false }) }

// busy proposes an entry at every step.
func (w *world) busy(ticks int) {
	w.until(ticks, func() bool {
		if leader := w.leader(); leader != nil {
			leader.propose()
		}
		return false
	})
}

func (w *world) otherThan(n *node) *node {
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(o *node) bool { return o == n })
	return others[w.rand.IntN(len(others))]
}

func TestFailoverTime(t *testing.T) {
	for _, c := range []struct {
		name  string
		ticks int
		fault func(w *world, leader *node)
	}{
		{"killed", 8, func(_ *world, n *node) { n.crash(true) }},
		{"power failed", 33, func(_ *world, n *node) { n.crash(false) }},
		{"cut off", 33, func(_ *world, n *node) { n.side = 1 }},
		{"killed with a follower", 10, func(w *world, n *node) { n.crash(true); w.otherThan(n).crash(true) }},
		{"deaf", 48, func(w *world, n *node) { n.side, w.oneWay = 1, true }},
		{"retired", 4, func(_ *world, n *node) { n.do((*Core).Retire) }},
	} {
		for seed := range uint64(50) {
			w, old := calm(t, seed)
			term := old.term
			c.fault(w, old)
			if w.until(c.ticks, func() bool { return w.leader() != nil && w.leader().term > term }) < 0 {
				t.Fatalf("%s, seed %d: no new leader in %d ticks", c.name, seed, c.ticks)
			}
			if got := w.leader().term; got != term+1 {
				t.Errorf("%s, seed %d: term %d followed %d", c.name, seed, got, term)
			}
		}
	}
}

func TestNoNeedlessElection(t *testing.T) {
	for name, fault := range map[string]func(w *world, follower *node){
		"a follower pauses":   func(w *world, n *node) { n.pausedUntil = w.now + 200*stepsPerTick },
		"a follower restarts": func(_ *world, n *node) { n.crash(true); n.start() },
		"a follower is cut off": func(w *world, n *node) {
			n.side = 1
			w.busy(200)
			n.side = 0
		},
		"one connection closes": func(w *world, n *node) { n.do(func(c *Core) { c.Disconnected(w.leader().id) }) },
		"the whole machine pauses": func(w *world, _ *node) {
			for _, n := range w.nodes {
				n.pausedUntil = w.now + 200*stepsPerTick + w.rand.IntN(10*stepsPerTick)
			}
		},
		"every disk stalls": func(w *world, _ *node) { w.disksStalledUntil = w.now + 200*stepsPerTick },
	} {
		for seed := range uint64(10) {
			w, leader := calm(t, seed)
			term := leader.term
			fault(w, w.otherThan(leader))
			if w.busy(300); leader.term != term {
				t.Errorf("%s, seed %d: the leader lost term %d", name, seed, term)
			}
		}
	}
}

func TestLostDiskCostsOneQuickElection(t *testing.T) {
	for seed := range uint64(20) {
		w, leader := calm(t, seed)
		n, term, leaderless := w.otherThan(leader), leader.term, 0
		n.crash(true)
		n.storage = storage{}
		n.start()
		w.until(100, func() bool {
			if w.leader() == nil {
				leaderless++
			}
			return false
		})
		if leaderless > 4*stepsPerTick || len(w.leaders) != 2 || n.core.View().Gate != GateOpen {
			t.Errorf("seed %d: %d steps without a leader after term %d, leaders %v", seed, leaderless, term, w.leaders)
		}
	}
}

func TestCommitsAreNotAnnounced(t *testing.T) {
	w, leader := calm(t, 1)
	w.idle(10)
	clear(w.counts)
	const entries = 100
	for range entries {
		index := leader.now.index
		leader.propose()
		w.until(5, func() bool { return leader.now.index > index })
	}
	// Heartbeats add a probe now and then. With Raft's commit notices there would be eight.
	if sent := w.counts["MsgApp"]; sent > 5*entries {
		t.Errorf("%d appends for %d entries", sent, entries)
	}
	if writes := w.counts["writes"]; writes > 5*entries {
		t.Errorf("%d writes for %d entries", writes, entries)
	}
}

func TestLeaderCommitsAheadOfItsOwnDisk(t *testing.T) {
	w, leader := calm(t, 1)
	leader.propose()
	leader.writeDue = w.now + 1000
	index := leader.core.log.last
	if w.until(3, func() bool { return leader.now.index >= index }) < 0 {
		t.Error("the commit waited for the leader's disk")
	}
}

func TestRefusedProposalEndsTheTerm(t *testing.T) {
	w, leader := calm(t, 1)
	term := leader.term
	leader.do(func(c *Core) {
		if c.Propose(term, make([]byte, MaxEntryBytes+1)) == nil || c.Propose(term, []byte("x")) == nil {
			t.Error("a proposal was accepted")
		}
	})
	if w.until(30, func() bool { return leader.term != term }) < 0 {
		t.Error("the machine was not told to follow")
	}
}

// The other voters raise the term each time that they ask for a new floor. A holder of the floor that
// had backed off used to find its term out of date at every try, for ever.
func TestOnlyHolderOfTheFloorIsElectedDespiteBackoff(t *testing.T) {
	for seed := range uint64(50) {
		w, holder := calm(t, seed)
		holder.side = 1
		w.busy(3)
		for _, n := range w.nodes {
			n.crash(false)
		}
		holder.side = 0
		for _, n := range w.nodes {
			n.start()
		}
		w.until(100, func() bool { return holder.core.raft != nil })
		holder.core.election.failures = maxRetryDoublings + 1
		holder.core.waitForElection()
		if w.until(1000, func() bool { return w.leader() != nil }) < 0 {
			t.Fatalf("seed %d: no leader, at term %d", seed, holder.core.log.State.Term)
		}
	}
}

func TestYieldingBehindTheGateDoesNothing(t *testing.T) {
	_, n := calm(t, 1)
	n.crash(true)
	n.start()
	if n.core.Yield("", "its disk is nearly full") {
		t.Fatal("a node that has not passed the gate handed over")
	}
}

func TestALeaderWhoseStateIsAheadOfEveryLogStops(t *testing.T) {
	w, _ := calm(t, 1)
	for _, n := range w.nodes {
		n.crash(true)
		n.state.index += 1000
		n.start()
	}
	defer func() {
		if got, _ := recover().(violation); !strings.Contains(string(got), ErrLostCommits.Error()) {
			t.Fatalf("ended with %q", got)
		}
	}()
	w.idle(100)
}
