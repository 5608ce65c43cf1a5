package consensus

import "go.etcd.io/raft/v3"

// With one voter of five dead, each end of a dead link hears only three, which is too few to open its gate. So while the shard
// has no leader, Asks and Reports also travel through a third node. They arrive unchanged, like any message that was slow.

// askAround asks each voter that has been silent for a while through each that has not.
func (c *Core) askAround() {
	if c.now-c.gate.since < c.timeout() {
		return
	}
	voters := c.electorate()
	for _, silent := range voters {
		for _, heard := range voters {
			if to, via := IDOf(silent), IDOf(heard); to != c.id && via != c.id && !c.live(to) && c.live(via) {
				c.send(Message{To: to, via: via, Ask: c.question()})
			}
		}
	}
}

// onRelayed takes a message that a neighbour has passed on, or passes one on for it. With a leader there is a
// majority, and only a node that the leader reaches can join it.
func (c *Core) onRelayed(neighbour ID, m Message) {
	switch {
	case c.leader != raft.None || m.Relayed != nil || m.Ask == nil && m.Report == nil:
	case m.To == c.id && m.From != c.id:
		m.via = neighbour
		c.Receive(m)
	case m.From == neighbour:
		c.send(Message{To: m.To, Relayed: &m})
	}
}

func (c *Core) heardAround(id ID) bool { return c.now-c.peer(id).relayedAt < c.timeout() }
