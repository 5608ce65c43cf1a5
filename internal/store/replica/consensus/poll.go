package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// With no leader, a node takes its floor from the other voters' reports. The one intact copy of a commit may be on any
// voter, so an absent voter costs what an old disk does. Five voters can spare one, and still survive an old disk.

// absenceLead puts an absent voter's stand-in above any Number that it may have reached in a history which the others have
// lost. It then meets the stand-in's Floor when it returns, and finds the loss.
const absenceLead = 1 << 20

// census sorts the voters by what a waiting gate has heard from them. It includes this node.
type census struct {
	missing []string // with no report that counts
	// behind have reported, but are known to lack what they may have helped to commit.
	behind []string
	term   uint64   // the highest reported
	floor  Position // the longest log
	// awaitsEntries says that one of those behind has a floor.
	awaitsEntries bool
}

// bereft reports whether the shard is known to have had entries, and no log has one. That is so when all that is left is a
// voter which had yet to copy the others. To open would begin the shard's history again, beside a backup that may have all of it.
func (s census) bereft() bool { return s.awaitsEntries && s.floor.Index == 0 }

// electorate names the voters of every roster that may be in force.
func (c *Core) electorate() []string {
	names := append(c.gate.roster.voters(), c.joining()...)
	for _, r := range c.gate.reports {
		names = append(names, r.Joining...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return c.gate.roster.removed(IDOf(name)) })
}

// reportOf returns a voter's report if it counts: the voter has not restarted since, and had shut out every process that
// this node knows to be over. Such a process may have led, and gone on to commit with the voter after the report.
func (c *Core) reportOf(name string) *Report {
	if name == c.cfg.Name {
		return c.report(0)
	}
	r, ok := c.gate.reports[IDOf(name)]
	stillHeard := func(i Incarnation) bool { return i.ID != c.id && i.ID != r.from.ID && !r.Incarnations.of(i.ID).is(i) }
	if !ok || r.Leading || !c.current(r.from) || slices.ContainsFunc(c.log.Incarnations, stillHeard) {
		return nil
	}
	return r.Report
}

func (c *Core) census() (s census) {
	s.term, s.floor = c.log.State.Term, c.log.end()
	for _, r := range c.gate.reports {
		s.term, s.floor = max(s.term, r.Term), later(s.floor, r.Last)
	}
	for _, name := range c.electorate() {
		switch r := c.reportOf(name); {
		case r == nil:
			s.missing = append(s.missing, name)
		case r.Term == 0, s.floor.Less(r.Floor): // Every gate that opens raises the term.
			s.behind, s.awaitsEntries = append(s.behind, name), s.awaitsEntries || r.Floor.Index > 0
		}
	}
	return s
}

// spares reports whether the gate can do without the missing voters. An operator may go down to a bare majority.
func (c *Core) spares(s census, standing Standing) bool {
	most := (len(c.gate.roster.voters()) - 1) / 2
	if standing != Waived {
		most--
	}
	return len(s.missing)+len(s.behind) <= most
}

// poll opens the gate without a leader, if enough voters have reported.
func (c *Core) poll() {
	s := c.census()
	if !c.mayOpen() || s.bereft() || len(s.missing) > 0 && !c.excused(s) {
		return
	}
	for _, name := range s.missing {
		absent := c.log.Incarnations.of(IDOf(name))
		absent.Floor = s.floor
		c.store(absent)
	}
	c.openGate(s.term+1, s.floor)
	c.election.standAt = c.now + 1 + c.turn()
}

// excused reports whether the missing voters are few enough, and shut out. One that is only paused could otherwise win a vote
// or a commit that the reports do not show.
func (c *Core) excused(s census) bool {
	standing := Waived
	for _, name := range s.missing {
		absent := c.log.Incarnations.of(IDOf(name))
		if !absent.absent() {
			return false
		}
		standing = min(standing, absent.Standing)
	}
	return c.spares(s, standing)
}

// leaveOutMissing declares the missing voters absent, if the gate could then open and keep a commit. The next Asks tell the others.
func (c *Core) leaveOutMissing(standing Standing, keep Position) (absent []string, err error) {
	for _, name := range c.electorate() {
		id := IDOf(name)
		switch r, reported := c.gate.reports[id]; {
		case id == c.id:
		case c.live(id) && reported && r.Leading:
			return nil, fmt.Errorf("%s leads the shard", name)
		case !c.live(id) && !c.heardAround(id):
			delete(c.gate.reports, id) // It could not report again.
		}
	}
	s := c.census()
	if !c.mayOpen() || !c.spares(s, standing) {
		return nil, fmt.Errorf("less than a majority of the voters is running on its own data (no answer from: %s; empty or behind: %s)",
			list(s.missing), list(s.behind))
	}
	if len(s.missing) > 0 && s.floor.Less(keep) {
		return nil, fmt.Errorf("%w: entry %d of term %d was committed, and can only be on %s", ErrWouldLose, keep.Index, keep.Term, strings.Join(s.missing, " or "))
	}
	for _, name := range s.missing {
		i := c.log.Incarnations.of(IDOf(name))
		if !i.absent() {
			i = Incarnation{ID: i.ID, Number: i.Number + absenceLead, Boot: noProcess}
		}
		i.Standing = standing
		c.store(i)
	}
	// A voter that comes back, but cannot reach this node, gets as long again.
	c.gate.since = c.now
	return s.missing, nil
}

func list(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, ", ")
}

// OpenWithMajority is an operator's command to do without the voters that have not reported, whom it names. Commits are
// lost if a disk that did report is an old one. A voter that returns with such commits halts the shard.
func (c *Core) OpenWithMajority() (absent []string, err error) { return c.OpenKeeping(Position{}) }

// Waiting reports whether the node is behind its gate, with nothing but missing voters in its way.
func (c *Core) Waiting() bool { return c.raft == nil && c.obstacle == nil }

// ErrWouldLose refuses to open without the only voters that can have a commit.
var ErrWouldLose = errors.New("a running voter's disk is an old copy")

// OpenKeeping is OpenWithMajority, unless the voters that have reported lack a commit that is known from elsewhere.
func (c *Core) OpenKeeping(commit Position) (absent []string, err error) {
	switch {
	case c.obstacle != nil:
		return nil, c.obstacle
	case c.raft != nil:
		return nil, errors.New("this store is not waiting at its restart gate")
	}
	return c.leaveOutMissing(Waived, commit)
}
