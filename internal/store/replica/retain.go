package replica

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// Every store keeps the log that another lacks, so that any can supply it. Only the leader knows what that is, and tells the rest.

// advice goes from a leader to each follower, once in each chorePeriod.
type advice struct {
	Term uint64
	// Needed is the lowest index that another member is known to have reached.
	Needed uint64
	// Goal is zero, unless this follower is stranded. It must then fetch the log up to there.
	Goal uint64
}

// neededBy returns the lowest Match of a leader's members, but for one.
func neededBy(s Status, but string) uint64 {
	needed := uint64(math.MaxUint64)
	for _, m := range s.Members {
		if m.Name != but && m.Name != s.Name {
			needed = min(needed, m.Match)
		}
	}
	return needed
}

// advise does nothing on a follower. It needs Node.mu.
func (n *Node) advise() {
	status := n.core.Status()
	if status.Leader != status.Name {
		return
	}
	n.advice = advice{Term: status.Term, Needed: neededBy(status, "")}
	for _, m := range status.Members {
		id := consensus.IDOf(m.Name)
		a := advice{Term: status.Term, Needed: neededBy(status, m.Name)}
		if m.Stranded {
			a.Goal = status.First - 1
		}
		switch s := n.peer(id).pick(n.core.BootOf(id), true); {
		case s == nil:
		case s.Offer != nil && !n.cfg.pushesOnly:
			_ = s.Send(kindAdvice, jsonFrame{a}) // The connection's reader reports that it closed.
		case m.Stranded:
			n.startSnapshot(id, n.peer(id))
		}
	}
}

func (n *Node) receiveAdvice(s *session, a advice) {
	n.with(func(*consensus.Core) {
		if n.view.Leader != s.id || n.view.Term != a.Term {
			return
		}
		n.advice = a
		wake(n.wakeFetcher)
	})
}

// replayCost is about how many bytes of a copy take as long as one of the kept log, which must be applied.
const replayCost = 4

// keptBudget is how large the kept log may be: quicker to catch up from than a copy, and at most half of the room that the
// disk can spare. While a peer is being supplied, it may be as large as the state, since that peer would have to begin again.
func keptBudget(kept, state, free, reserve int64, supplying bool) int64 {
	if !supplying {
		state /= replayCost
	}
	return max(0, min(state, (kept+free-reserve)/2))
}

// retainLoop truncates the log, and keeps what a peer still needs of it.
func (n *Node) retainLoop() {
	chores := time.NewTicker(chorePeriod)
	defer chores.Stop()
	for warnedAt := (time.Time{}); sleep(n, chores.C); {
		if err := n.retain(); err != nil && time.Since(warnedAt) > 6*noticePeriod {
			warnedAt = time.Now()
			n.cfg.Logger.Warn("the log cannot be kept for a store that is away, which may then need a copy", "error", err)
		}
	}
}

func (n *Node) retain() error {
	var needed uint64 // With no word from this term's leader, all may be needed.
	pushes := false
	n.with(func(*consensus.Core) {
		if n.advice.Term == n.view.Term {
			needed = n.advice.Needed
		}
		for _, p := range n.peers {
			pushes = pushes || slices.ContainsFunc(p.sessions, func(s *session) bool { return s.Offer == nil })
		}
	})
	free, err := n.cfg.freeBytes()
	supplying, pinErr := n.dropIdlePins(needed, free < n.cfg.ReserveBytes)
	budget := keptBudget(n.kept.Bytes(), n.cfg.StateBytes(), free, n.cfg.ReserveBytes, supplying)
	durable := n.machine.Durable()
	keep := min(durable, n.log.Horizon(n.cfg.RetainBytes), n.log.State().Commit)
	if needed < keep && budget > 0 {
		if failed := n.kept.Extend(keep); failed != nil && !errors.Is(failed, consensus.ErrCompacted) {
			err, budget = errors.Join(err, failed), 0
		}
	}
	keepForPeers := keep
	if pushes {
		keepForPeers = n.log.Horizon(peerRetention * n.cfg.RetainBytes)
	}
	n.with(func(c *consensus.Core) { c.Compact(durable, keep, keepForPeers) })
	return errors.Join(err, pinErr, n.kept.Trim(max(needed, n.damagedThrough.Swap(0)), budget))
}

// dropIdlePins gives up the checkpoints that nobody will finish. Each holds on to files that the state has since replaced.
// It reports whether any peer is being supplied, or has a checkpoint to come back for.
func (n *Node) dropIdlePins(needed uint64, diskLow bool) (supplying bool, err error) {
	n.mu.Lock()
	pins, generation := slices.Collect(maps.Values(n.pins)), n.view.Generation
	n.mu.Unlock()
	for _, p := range pins {
		if !p.TryLock() {
			supplying = true
			continue
		}
		if p.label != nil && (diskLow || needed >= p.label.At.Index || !n.leadsOn(p.label, generation)) {
			err = errors.Join(err, p.drop())
		}
		supplying = supplying || p.label != nil
		p.Unlock()
	}
	return supplying, err
}
