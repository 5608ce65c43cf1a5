package consensus

import (
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Task is one step of work for the machine: answers to read barriers, then at most one of its calls.
type Task struct {
	Follow  bool
	Restore *Restore
	Entries []Entry
	Lead    uint64

	Confirmed, Refused []func(ok bool)
}

// Run carries the task out.
func (t Task) Run(m Machine) error {
	for _, done := range t.Refused {
		done(false)
	}
	for _, done := range t.Confirmed {
		done(true)
	}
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

	// A read barrier waits for a round of heartbeats to start, for that to end, and for its index to be applied.
	waiting, polling []func(bool)
	confirmed        []read
	refused          []func(bool)
}

type read struct {
	index uint64
	done  func(bool)
}

// Read queues a linearizable barrier. Unless it fails, a later Task calls done.
func (c *Core) Read(term uint64, done func(ok bool)) error {
	m := &c.machine
	if !c.leads(term) {
		return ErrNotLeader
	}
	if len(m.waiting)+len(m.polling)+len(m.confirmed)+len(m.refused) >= maxReads {
		return fmt.Errorf("more than %d reads are waiting", maxReads)
	}
	m.waiting = append(m.waiting, done)
	c.startReads()
	c.advance()
	return nil
}

func (c *Core) startReads() {
	if m := &c.machine; len(m.polling) == 0 && len(m.waiting) > 0 {
		m.polling, m.waiting = m.waiting, nil
		c.raft.ReadIndex(nil)
	}
}

func (c *Core) readConfirmed(index uint64) {
	m := &c.machine
	for _, done := range m.polling {
		m.confirmed = append(m.confirmed, read{index, done})
	}
	m.polling = nil
	c.startReads()
}

func (c *Core) failReads() {
	m := &c.machine
	for _, r := range m.confirmed {
		m.refused = append(m.refused, r.done)
	}
	m.refused = slices.Concat(m.refused, m.polling, m.waiting)
	m.confirmed, m.polling, m.waiting = nil, nil, nil
}

// Abandon takes the read barriers that a stopping node will never answer.
func (c *Core) Abandon() Task {
	c.failReads()
	t := Task{Refused: c.machine.refused}
	c.machine.refused = nil
	return t
}

func (c *Core) deposed() bool { return c.machine.term != 0 && !c.leads(c.machine.term) }

func (c *Core) mustLead() bool {
	m := &c.machine
	return m.term == 0 && c.reign.resigning == "" && c.leads(c.log.at(m.applied).Term)
}

// HasTask reports whether NextTask would return one.
func (c *Core) HasTask() bool {
	m := &c.machine
	return !m.busy && (m.applied < m.limit || m.restore != nil || c.deposed() || c.mustLead() ||
		len(m.refused) > 0 || len(m.confirmed) > 0 && m.confirmed[0].index <= m.applied)
}

// NextTask returns work for the machine. There is no more until TaskDone.
func (c *Core) NextTask() (Task, bool) {
	if !c.HasTask() {
		return Task{}, false
	}
	m := &c.machine
	t := Task{Refused: m.refused}
	m.refused = nil
	for len(m.confirmed) > 0 && m.confirmed[0].index <= m.applied {
		t.Confirmed = append(t.Confirmed, m.confirmed[0].done)
		m.confirmed = m.confirmed[1:]
	}
	// A deposed leader first applies what it committed itself, so that those callers get answers.
	ownNext := m.restore == nil && m.applied < c.log.Commit && c.log.at(m.applied+1).Term == m.term
	switch {
	case c.deposed() && !ownNext:
		t.Follow, m.term = true, 0
	case m.restore != nil:
		t.Restore = m.restore
	case c.mustLead():
		t.Lead, m.term = c.reign.term, c.reign.term
	case m.applied < c.log.Commit:
		t.Entries = c.committed()
	}
	m.busy, m.startedAt, m.task = true, c.now, t
	return t, true
}

func (c *Core) committed() []Entry {
	m := &c.machine
	entries, _ := c.log.Entries(m.applied+1, c.log.Commit+1, maxTaskBytes) // Err reports a failure.
	out := make([]Entry, 0, len(entries))
	for _, e := range entries {
		if m.term != 0 && e.GetTerm() != m.term {
			break
		}
		entry := Entry{Index: e.GetIndex(), Term: e.GetTerm()}
		if e.GetType() == pb.EntryNormal {
			entry.Data = e.GetData()
		}
		out = append(out, entry)
	}
	return out
}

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
