package consensus

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// supply is a run or a copy on its way from a source.
type supply struct {
	Voucher
	run  Run
	copy *Restore
}

// runs returns the committed entries on the disk, one to a run.
func (d *MemDisk) runs() (runs []Run) {
	after := d.state.Base
	for _, e := range d.entries[:d.state.Commit-after.Index] {
		runs = append(runs, Run{after, []*pb.Entry{e}})
		after = runs[len(runs)-1].End()
	}
	return runs
}

// reach returns the kept log and then the disk's, without a gap.
func (n *node) reach() []Run {
	base := n.disk.state.Base
	i := slices.IndexFunc(n.kept, func(r Run) bool { return r.End() == base })
	return slices.Concat(n.kept[:i+1], n.disk.runs())
}

func (n *node) keepLog() {
	all := n.reach()
	n.kept = all[max(0, len(all)-n.w.rand.IntN(300)):]
}

// fetch has any peer send a run or a copy, if a leader of any term takes n for stranded. Now and then one sends unasked,
// since a fetch goes on after the term that began it.
func (n *node) fetch() {
	w := n.w
	stranded := slices.ContainsFunc(w.nodes, func(l *node) bool {
		return l.awake() && l.term != 0 && slices.ContainsFunc(l.core.Status().Members, func(m MemberStatus) bool { return m.Name == n.name && m.Stranded })
	})
	if !stranded && !w.chance(0.05) {
		return
	}
	if w.chance(0.2) {
		n.do((*Core).Rejoin)
		return
	}
	source := w.nodes[w.rand.IntN(len(w.nodes))]
	if !source.awake() || source.id == n.id {
		return
	}
	voucher, open := source.core.Vouch()
	if !open {
		return
	}
	s := supply{Voucher: voucher}
	runs, have := source.reach(), n.core.log.Commit
	if i := slices.IndexFunc(runs, func(r Run) bool { return r.After.Index == have }); i >= 0 {
		i = max(0, i-w.rand.IntN(3))
		s.run.After = runs[i].After
		for _, r := range runs[i:min(len(runs), i+1+w.rand.IntN(60))] {
			s.run.Entries = append(s.run.Entries, r.Entries...)
		}
	} else if s.copy = source.pin(n.id); s.copy == nil {
		return
	}
	source.post(packet{Message: Message{From: source.id, To: n.id, Boot: n.core.Boot()}, supply: &s})
}

// pin returns the copy that n holds for a peer, which may be from long ago. A new one is not ready at once.
func (n *node) pin(to ID) *Restore {
	if r := n.pinned[to]; r != nil && n.w.chance(0.9) {
		return r
	}
	if s, err := n.core.DescribeCopy(n.now.index); err == nil {
		pinned := map[ID]*Restore{}
		maps.Copy(pinned, n.pinned)
		pinned[to], n.pinned = &Restore{Snapshot: s, Dir: strconv.FormatUint(n.now.hash, 10)}, pinned
	}
	return nil
}

func (n *node) take(s supply) {
	c, before := n.core, n.core.log.Commit
	if n.gullible {
		s.Term = 0
	}
	if s.copy != nil {
		if c.TakeCopy(s.Voucher, *s.copy) == nil && c.log.Commit > before {
			if n.w.counts["copies taken"]++; s.copy.Term < c.log.State.Term {
				n.w.counts["copies taken in a later term"]++
			}
		}
		return
	}
	believed, err := c.believe(s.Voucher) == nil, c.TakeRun(s.Voucher, s.run)
	if believed && err != nil && !errors.Is(err, ErrNotYet) && s.run.After.Index <= before {
		violate("%s refuses a sound run: %v", n.name, err)
	} else if c.log.Commit > before {
		n.w.counts["runs taken"]++
	}
}

// checkAcknowledgement requires that a follower's log is its leader's as far as it says. The leader counts it towards commits.
func (n *node) checkAcknowledgement(m Message) {
	ack := m.Raft
	if ack.GetType() != pb.MsgAppResp || ack.GetReject() || n.w.beyondModel {
		return
	}
	for _, l := range n.w.nodes {
		if l.id != m.To || l.core == nil || !l.core.leads(ack.GetTerm()) || ack.GetIndex() > n.core.log.Commit {
			continue
		}
		ours, theirs := n.core.log.at(ack.GetIndex()), l.core.log.at(ack.GetIndex())
		if ack.GetIndex() > l.core.log.last || n.core.log.State.Term == ack.GetTerm() && ours.Term != 0 && theirs.Term != 0 && ours != theirs {
			violate("%s acknowledges %+v to %s, whose log has %+v", n.name, ours, l.name, theirs)
		}
	}
}

// A follower and its leader sleep through an election. Were it to take what was committed since, it would tell that leader
// that it has entries of the leader's which it has not.
func TestAFollowerOfAnOldLeaderTakesNothingOfALaterTerm(t *testing.T) {
	for _, gullible := range []bool{false, true} {
		w, old := calm(t, 1)
		follower := w.otherThan(old)
		old.pausedUntil, follower.pausedUntil, follower.gullible = math.MaxInt, math.MaxInt, gullible
		w.busy(100)
		source := w.leader()
		voucher, _ := source.core.Vouch()
		failure := func() (failure any) {
			defer func() { failure = recover() }()
			follower.do(func(c *Core) {
				for _, run := range source.reach() {
					follower.take(supply{Voucher: voucher, run: run})
				}
				c.Rejoin()
			})
			for follower.write != nil {
				follower.disk.Write(*follower.write)
				follower.write = nil
				follower.do((*Core).Wrote)
			}
			return nil
		}()
		if _, caught := failure.(violation); caught != gullible || !caught && failure != nil {
			t.Errorf("without the safeguard: %t; got %v", gullible, failure)
		}
	}
}
