package consensus

import (
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Task is one step of work for the machine: one of its calls.
type Task struct {
	Follow  bool
	Restore *Restore
	Entries []Entry
	Lead    uint64
}

// Run carries the task out.
func (t Task) Run(m Machine) error {
	switch {
	case t.Follow:
		m.Follow()
	case t.Restore != nil:
		if err := m.Restore(t.Restore.Dir, t.Restore.At.Index); err != nil {
			return fmt.Errorf("restore the snapshot at index %d: %w", t.Restore.At.Index, err)
		}
	case len(t.Entries) > 0:
		if err := m.Apply(t.Entries); err != nil {
			return fmt.Errorf("apply entries from index %d: %w", t.Entries[0].Index, err)
		}
	case t.Lead != 0:
		m.Lead(t.Lead)
	}
	return nil
}

// machine tracks what the state machine has been told.
type machine struct {
	applied uint64
	// limit is how far to apply. On a follower it moves once a tick, which saves a wake-up for each entry.
	limit   uint64
	term    uint64   // given to Lead, and not yet ended by Follow
	restore *Restore // accepted, and not yet finished

	busy      bool
	startedAt int
	task      Task
}

func (c *Core) deposed() bool { return c.machine.term != 0 && !c.leads(c.machine.term) }

// Serving reports whether the machine leads.
func (c *Core) Serving() bool { return c.machine.term != 0 }

func (c *Core) mustLead() bool {
	m := &c.machine
	return m.term == 0 && c.reign.resigning == "" && c.leads(c.log.at(m.applied).Term)
}

// HasTask reports whether NextTask would return one.
func (c *Core) HasTask() bool {
	m := &c.machine
	return !m.busy && (m.applied < m.limit || m.restore != nil || c.deposed() || c.mustLead())
}

// NextTask returns work for the machine. There is no more until TaskDone.
func (c *Core) NextTask() (Task, bool) {
	if !c.HasTask() {
		return Task{}, false
	}
	m := &c.machine
	var t Task
	// A deposed leader first applies what it committed itself, so that those callers get answers.
	ownNext := m.restore == nil && m.applied < c.log.Commit && c.log.at(m.applied+1).Term == m.term
	switch {
	case c.deposed() && !ownNext:
		t.Follow, m.term = true, 0
	case m.restore != nil:
		t.Restore = m.restore
	case c.mustLead():
		t.Lead, m.term = c.reign.term, c.reign.term
	default:
		t.Entries = c.applicable()
	}
	m.busy, m.startedAt, m.task = true, c.now, t
	return t, true
}

// applicable returns the next entries for the machine. While it leads, they are of its own term.
func (c *Core) applicable() []Entry {
	m := &c.machine
	entries, _ := c.Committed(m.applied+1, maxTaskBytes) // Err reports a failure.
	if i := slices.IndexFunc(entries, func(e Entry) bool { return e.Term != m.term }); m.term != 0 && i >= 0 {
		return entries[:i]
	}
	return entries
}

// Committed returns the committed entries from an index on: at least one if there is any, and no more once their data
// exceeds maxBytes.
func (c *Core) Committed(from, maxBytes uint64) ([]Entry, error) {
	if from > c.log.Commit {
		return nil, nil
	}
	entries, err := c.log.Entries(from, c.log.Commit+1, maxBytes)
	if err != nil {
		return nil, cmp.Or(c.log.err, ErrCompacted)
	}
	out := make([]Entry, len(entries))
	for i, e := range entries {
		out[i] = Entry{Index: e.GetIndex(), Term: e.GetTerm()}
		if e.GetType() == pb.EntryNormal {
			out[i].Data = e.GetData()
		}
	}
	return out, nil
}

// EntryDone says that the machine has applied one of its task's entries, and so has not stalled.
func (c *Core) EntryDone() { c.machine.startedAt = c.now }

// TaskDone says that the last task has run without error.
func (c *Core) TaskDone() {
	m := &c.machine
	switch t := m.task; {
	case t.Restore != nil:
		m.applied, m.restore = t.Restore.At.Index, nil
	case len(t.Entries) > 0:
		m.applied = t.Entries[len(t.Entries)-1].Index
	}
	m.busy, m.task = false, Task{}
}
