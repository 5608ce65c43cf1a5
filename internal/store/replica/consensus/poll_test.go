package consensus

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

const testAbsence = 200

// outage cuts the power to five busy voters. The first of them led, and none is started again.
func outage(t *testing.T, seed uint64) (*world, []*node) {
	t.Helper()
	w, leader := calm(t, seed)
	w.absence = testAbsence
	w.idle(5)
	for _, n := range w.nodes {
		n.crash(false)
	}
	return w, append([]*node{leader}, slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })...)
}

func start(nodes ...*node) {
	for _, n := range nodes {
		n.start()
	}
}

// leadsAfter returns how many ticks pass until there is a leader, or -1.
func (w *world) leadsAfter() int {
	return w.until(5*testAbsence, func() bool { return w.leader() != nil })
}

func TestFourOfFiveOpenAfterAWait(t *testing.T) {
	for seed := range uint64(20) {
		w, nodes := outage(t, seed)
		start(nodes[1:]...)
		if took := w.leadsAfter(); took < testAbsence-1 || took > testAbsence+25 {
			t.Fatalf("seed %d: a leader after %d ticks", seed, took)
		}
		w.busy(20)
		index := uint64(len(w.history))
		nodes[0].start()
		if w.busy(100); nodes[0].now.index <= index || w.leader().core.Status().Conflict != "" {
			t.Fatalf("seed %d: the fifth is at %+v", seed, nodes[0].core.Status())
		}
	}
}

func TestADiskKnownToBeBehindIsNoneOfTheFour(t *testing.T) {
	for name, damage := range map[string]func(*node){
		"empty": func(n *node) { n.storage = storage{} },
		"founded again": func(n *node) {
			roster := n.disk.State().Roster
			n.storage = storage{}
			n.disk.Write(Write{State: State{Roster: roster}})
		},
		"below its floor": func(n *node) { n.disk.state.Floor = Position{n.disk.state.Term, 1 << 20} },
	} {
		w, nodes := outage(t, 1)
		damage(nodes[1])
		if start(nodes[1:]...); w.leadsAfter() >= 0 {
			t.Errorf("%s: it counted", name)
		}
		if nodes[0].start(); w.until(25, func() bool { return w.leader() != nil }) < 0 {
			t.Errorf("%s: no prompt leader with all five", name)
		}
	}
}

func TestThreeOfFiveNeedAnOperator(t *testing.T) {
	w, nodes := outage(t, 1)
	open := func() (absent []string, err error) {
		nodes[4].do(func(c *Core) { absent, err = c.OpenWithMajority() })
		return absent, err
	}
	start(nodes[3:]...)
	w.idle(10)
	if _, err := open(); err == nil || !strings.Contains(err.Error(), nodes[2].name) {
		t.Fatalf("with two: %v", err)
	}
	if nodes[2].start(); w.leadsAfter() >= 0 {
		t.Fatal("three opened by themselves")
	}
	if absent, err := open(); err != nil || len(absent) != 2 || w.leadsAfter() < 0 {
		t.Fatalf("with three: without %v, %v", absent, err)
	}
	if _, err := open(); err == nil {
		t.Error("an open gate was opened")
	}
}

func TestThreeVotersWaitForAll(t *testing.T) {
	w := newWorld(1, 3)
	w.absence = testAbsence
	start(w.nodes...)
	w.busy(30)
	for _, n := range w.nodes {
		n.crash(false)
	}
	if start(w.nodes[1:]...); w.leadsAfter() >= 0 {
		t.Error("two opened by themselves")
	}
}

// Two old disks and an absent voter are one fault more than five voters survive.
func TestAVoterThatReturnsWithLostCommitsIsReported(t *testing.T) {
	for _, compact := range []bool{false, true} {
		w, holder := calm(t, 1)
		w.absence, w.beyondModel = testAbsence, true
		others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == holder })
		others[0].side, others[1].side = 1, 1
		old, kept := []storage{others[2].storage, others[3].storage}, len(w.history)
		w.busy(20)
		for _, n := range w.nodes {
			n.crash(false)
			n.side = 0
		}
		others[2].storage, others[3].storage, w.history = old[0], old[1], w.history[:kept]
		start(others...)
		w.leadsAfter()
		w.busy(50)
		if compact {
			for _, n := range others {
				n.state = n.now
				n.do(func(c *Core) { c.Compact(n.now.index, n.now.index, n.now.index) })
			}
			w.idle(5)
			for _, n := range others {
				n.crash(true)
				n.start()
			}
			w.leadsAfter()
		}
		holder.state.index = holder.disk.State().Commit
		holder.start()
		w.idle(50)
		if s := holder.core.Status(); !errors.Is(s.Obstacle, ErrConflict) || s.Gate != GateWaiting || w.leader().core.Status().Conflict != holder.name {
			t.Errorf("compacted %t: it is at %+v, and the leader at %+v", compact, s, w.leader().core.Status())
		}
		holder.crash(true)
		if w.idle(50); w.leader().core.Status().Conflict != "" {
			t.Error("the conflict outlives the process")
		}
	}
}

// The leader commits with an acknowledgement that the asker has forgotten, after the others have reported. Then it forgets too.
func TestReportsFromBeforeALeadersRestartDoNotCount(t *testing.T) {
	w, leader := calm(t, 1)
	w.idle(5)
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	asker, holder, disks := others[0], others[1], []storage{leader.storage, others[0].storage}
	for _, n := range others[1:] {
		n.side = 1
	}
	leader.propose()
	index := leader.core.log.last
	w.idle(3)
	asker.crash(false)
	asker.storage, asker.side = disks[1], 1
	asker.start()
	w.idle(3)
	holder.side = 0
	if w.until(15, func() bool { return leader.now.index >= index }) < 0 {
		t.Fatal("the entry did not commit")
	}
	leader.crash(false)
	leader.storage, leader.side = disks[0], 1
	if leader.start(); w.leadsAfter() >= 0 {
		t.Fatal("a leader was elected without the entry")
	}
	holder.side = 1
	if w.leadsAfter() < 0 {
		t.Fatal("no leader with all five")
	}
}

func TestAPausedVoterThatWasLeftOutPassesTheGateAgain(t *testing.T) {
	w, leader := calm(t, 1)
	w.absence, leader.side = testAbsence, 1
	leader.pausedUntil = w.now + 1000*testAbsence
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == leader })
	for range 2 { // The second outage shows that the fence is durable.
		for _, n := range others {
			n.crash(false)
		}
		start(others...)
		w.leadsAfter()
		w.busy(10)
	}
	before := leader.core.identity.self
	for _, n := range others {
		if n.core.current(before) {
			t.Fatalf("%s would still hear it", n.name)
		}
	}
	leader.side, leader.pausedUntil = 0, 0
	index := uint64(len(w.history))
	if w.busy(100); leader.now.index <= index || leader.core.identity.self.is(before) {
		t.Errorf("it is at %+v, as %+v", leader.core.Status(), leader.core.identity.self)
	}
}

// It would count majorities among other voters than the rest do.
func TestANewcomerThatWasFoundedByMistakeStaysOut(t *testing.T) {
	w, nodes := outage(t, 1)
	stranger := w.addNode()
	members := []Member{stranger.member()}
	for _, n := range nodes[1:] {
		members = append(members, n.member())
	}
	stranger.disk.Write(Found(members))
	start(w.nodes...)
	if w.leadsAfter() < 0 || stranger.core.View().Gate != GateWaiting {
		t.Errorf("it is at %+v", stranger.core.Status())
	}
}
