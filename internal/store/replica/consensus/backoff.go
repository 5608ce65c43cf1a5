package consensus

import "go.etcd.io/raft/v3"

// A node cannot tell a dead leader from a slow one until afterwards. When a leader that was given up on turns out to be
// alive, the election was needless, and the whole shard doubles its timeouts. A leader that was killed, or stays away
// for longer than any timeout, lengthens nothing. Only timing depends on this, never a vote or the gate.
const (
	maxDoublings = 3
	// calmTimeouts is how many plain election timeouts without strain end the back-off.
	calmTimeouts = 40
)

// Backoff tells the other members of a needless election.
type Backoff struct{ Doublings int }

type backoff struct {
	doublings  int
	strainedAt int // when the plain timeouts would last have run out, or without doublings when a leader was last late
	deposed    deposed
}

// deposed is a reign that this node gave up on, which may be its own.
type deposed struct {
	leader    ID
	term      uint64
	until     int // a leader that is heard after this was really gone
	doublings int // at the time, so that an election counts once however many nodes report it
}

// timeout is the election timeout in force.
func (c *Core) timeout() int { return c.cfg.ElectionTicks << c.backoff.doublings }

// patience is the silence after which a follower gives up on its leader. A starved machine makes heartbeats late long
// before it stops them for a whole timeout, so a leader that has been punctual is missed sooner.
func (c *Core) patience() int {
	if c.backoff.doublings == 0 && c.calm() {
		return c.cfg.ElectionTicks * 3 / 5
	}
	return c.timeout()
}

func (c *Core) calm() bool { return c.now-c.backoff.strainedAt >= calmTimeouts*c.cfg.ElectionTicks }

// noteSilence takes the time between two messages of one leader.
func (c *Core) noteSilence(ticks int) {
	if c.backoff.doublings == 0 && ticks >= 2*c.cfg.HeartbeatTicks {
		c.backoff.strainedAt = c.now
	}
}

func (c *Core) longestTimeout() int { return c.cfg.ElectionTicks << maxDoublings }

// stretch doubles a wait for each failed try, and is never shorter than the back-off makes it.
func (c *Core) stretch(ticks, tries int) int {
	return ticks << max(min(tries, maxRetryDoublings), c.backoff.doublings)
}

func (c *Core) noteDeposed() {
	c.backoff.deposed = deposed{leader: c.leader, term: c.log.State.Term, until: c.now + c.longestTimeout(), doublings: c.backoff.doublings}
	if c.role == raft.StateFollower && c.patience() < c.timeout() {
		c.backoff.deposed.doublings-- // The plain timeout is the next to try.
	}
}

// hearDeposed follows a message. A leader that gave up on itself is cleared by hearing anyone.
func (c *Core) hearDeposed(from ID) {
	d := c.backoff.deposed
	if c.now >= d.until || c.log.State.Term == d.term || d.leader != from && d.leader != c.id {
		return
	}
	c.backoff.deposed = deposed{}
	c.backOff(d.doublings + 1)
	for _, s := range c.log.Roster.Seats {
		if id := IDOf(s.Name); id != c.id {
			c.send(Message{To: id, Backoff: &Backoff{Doublings: c.backoff.doublings}})
		}
	}
}

func (c *Core) backOff(doublings int) {
	c.backoff.doublings, c.backoff.strainedAt = max(c.backoff.doublings, min(doublings, maxDoublings)), c.now
}

// tickBackoff keeps the longer timeouts for as long as the plain ones would still run out.
func (c *Core) tickBackoff() {
	b := &c.backoff
	if b.doublings == 0 {
		return
	}
	silent := c.now-c.election.heardAt >= c.cfg.ElectionTicks
	if c.reign.term != 0 {
		silent = !c.answeredWithin(c.cfg.ElectionTicks)
	}
	if silent || c.writeTook(c.cfg.StallTicks) || c.taskTook(c.cfg.StallTicks) {
		b.strainedAt = c.now
	} else if c.calm() {
		b.doublings, b.strainedAt = 0, c.now
	}
}
