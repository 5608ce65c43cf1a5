package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

const (
	// protocol is the version of the frames between store nodes.
	protocol = 2

	minRedial = 10 * time.Millisecond
	maxRedial = 250 * time.Millisecond
	// farewell is how long a refusal may take to leave before its connection closes.
	farewell = time.Second
)

// hello opens a connection, from both ends.
type hello struct {
	Protocol   int
	Cluster    string
	Shard      int
	Shards     int
	Generation uint64
	Boot       uint64
	Errand     errand
	// Untried means that no gate is known to have opened in this generation. A restore that was a drill may never get further.
	Untried bool
	// AcceptLoss goes with errandOpen, and means that no witness is to be asked.
	AcceptLoss bool
	// Offer is nil from a build of version 7, which neither fetches nor supplies.
	Offer *offer `json:",omitempty"`
}

// errand is the one thing that a connection was dialled for, if it is not for messages.
type errand string

const (
	errandSnapshot errand = "snapshot"
	errandFetch    errand = "fetch"
	errandLook     errand = "look" // at the hello, and no more
	errandOpen     errand = "open" // the gate, with a majority
)

// session is a connection that has been greeted.
type session struct {
	*link.Conn
	hello
	id      consensus.ID
	dialled bool
}

// peer is guarded by Node.mu. Each node dials every other. Requests go out on the connection that the sender dialled and
// replies on the other, so a leader and a follower use one, and either alone is enough.
type peer struct {
	// sessions has at most one each way with each process, oldest first. The core decides which process counts.
	sessions []*session

	member     Member
	stopDialer context.CancelFunc
	redial     chan struct{}
	sending    bool // a snapshot
	warnedAt   time.Time
}

// find returns the session with a process in one direction, or nil.
func (p *peer) find(boot uint64, dialled bool) *session {
	for _, s := range p.sessions {
		if s.Boot == boot && s.dialled == dialled {
			return s
		}
	}
	return nil
}

// pick prefers a process and a direction. With no session to that process, it takes the newest.
func (p *peer) pick(boot uint64, dialled bool) *session {
	if s := cmp.Or(p.find(boot, dialled), p.find(boot, !dialled)); s != nil || len(p.sessions) == 0 {
		return s
	}
	return p.sessions[len(p.sessions)-1]
}

func (n *Node) peer(id consensus.ID) *peer {
	if n.peers[id] == nil {
		n.peers[id] = &peer{redial: make(chan struct{}, 1)}
	}
	return n.peers[id]
}

func (n *Node) send(m consensus.Message) {
	if m.NeedsSnapshot {
		n.advise()
		return
	}
	p := n.peer(m.To)
	reply := m.Report != nil || m.Raft != nil && raft.IsResponseMsg(m.Raft.GetType())
	if s := p.pick(m.Boot, !reply); s != nil {
		_ = s.Send(encodeMessage(m)) // The connection's reader reports that it closed.
	}
}

// updateDialers keeps one dialer for each member. It needs Node.mu.
func (n *Node) updateDialers() {
	roster := n.core.Roster()
	want := map[consensus.ID]Member{}
	for _, s := range roster.Seats {
		want[consensus.IDOf(s.Name)] = s.Member
	}
	for _, m := range n.cfg.Members {
		if !slices.Contains(roster.Removed, m.Name) {
			want[consensus.IDOf(m.Name)] = m
		}
	}
	delete(want, consensus.IDOf(n.cfg.Name))
	for id, p := range n.peers {
		if p.stopDialer != nil && p.member != want[id] {
			p.stopDialer()
			p.stopDialer = nil
		}
	}
	for id, m := range want {
		if p := n.peer(id); p.stopDialer == nil {
			ctx, cancel := context.WithCancel(n.ctx)
			p.member, p.stopDialer = m, cancel
			n.workers.Go(func() { n.dialLoop(ctx, m, p.redial) })
		}
	}
}

func (n *Node) dialLoop(ctx context.Context, m Member, redial <-chan struct{}) {
	for pause := minRedial; ctx.Err() == nil; pause = min(2*pause, maxRedial) {
		began := time.Now()
		err := n.dial(ctx, m, "", n.serve)
		if ctx.Err() == nil {
			n.warn(m.Name, err)
		}
		if time.Since(began) > maxRedial {
			pause = minRedial
		}
		select {
		case <-time.After(pause):
		case <-redial:
		case <-ctx.Done():
		}
	}
}

func (n *Node) warn(name string, err error) {
	n.with(func(*consensus.Core) {
		if p := n.peer(consensus.IDOf(name)); time.Since(p.warnedAt) > 6*noticePeriod {
			p.warnedAt = time.Now()
			n.cfg.Logger.Warn("no connection to a store peer", "peer", name, "error", err)
		}
	})
}

// dial runs use on a new session with m.
func (n *Node) dial(ctx context.Context, m Member, errand errand, use func(*session) error) error {
	c, err := n.cfg.Dial(ctx, m)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	s, err := n.greet(c, errand)
	if err != nil {
		return err
	}
	s.dialled = true
	return use(s)
}

// Accept serves a connection from a peer with the store role, until it closes or the node stops.
func (n *Node) Accept(c *link.Conn) {
	defer c.Close()
	if !n.with(func(*consensus.Core) { n.workers.Add(1) }) {
		return
	}
	defer n.workers.Done()
	defer context.AfterFunc(n.ctx, c.Close)()
	s, err := n.greet(c, "")
	switch {
	case s.Errand == errandLook:
	case err != nil:
		n.warn(c.Peer.Name, err)
	case s.Errand == errandSnapshot:
		n.noteSnapshot("received", c.Peer.Name, n.receiveSnapshot(s))
	case s.Errand == errandFetch:
		if err := n.supply(s); err != nil && n.ctx.Err() == nil {
			n.cfg.Logger.Warn("a peer's catching up was interrupted", "peer", c.Peer.Name, "error", err)
		}
	case s.Errand == errandOpen:
		n.serveOpen(s)
	default:
		_ = n.serve(s) // This node's own dialer reports a peer that is gone.
	}
}

func (cfg Config) hello(errand errand) hello {
	return hello{Protocol: protocol, Cluster: cfg.Cluster, Shard: cfg.Shard, Shards: cfg.Shards, Errand: errand}
}

// exchange sends this hello, and returns the peer's if it is of the same shard.
func (ours hello) exchange(c *link.Conn) (theirs hello, err error) {
	switch err = errors.Join(c.Send(kindHello, jsonFrame{ours}), expect(c, kindHello, &theirs)); {
	case err != nil:
	case theirs.Protocol != protocol:
		err = fmt.Errorf("the peer speaks replication protocol %d, and this node %d", theirs.Protocol, protocol)
	case theirs.Cluster != ours.Cluster || theirs.Shard != ours.Shard:
		err = fmt.Errorf("the peer belongs to shard %d of cluster %q", theirs.Shard, theirs.Cluster)
	case theirs.Shards != ours.Shards:
		err = fmt.Errorf("the peer's configuration has shards = %d, and this node's has %d", theirs.Shards, ours.Shards)
	}
	return theirs, err
}

// greet makes a session of a connection, unless the peer does not belong here.
func (n *Node) greet(c *link.Conn, errand errand) (s *session, err error) {
	ours := n.cfg.hello(errand)
	n.mu.Lock()
	ours.Boot, ours.Generation, ours.Untried = n.core.Boot(), n.view.Generation, n.core.Untried()
	if !n.cfg.pushesOnly {
		ours.Offer = n.offer()
	}
	n.mu.Unlock()
	s = &session{Conn: c, id: consensus.IDOf(c.Peer.Name)}
	switch s.hello, err = ours.exchange(c); {
	case err != nil:
	case (c.Peer.Name == n.cfg.Name) != (s.Errand == errandOpen):
		err = errors.New("the peer has this node's own name, or gave a command in another's")
	default:
		if err = checkGeneration(ours.Generation, s.Generation, s.Untried); errors.Is(err, consensus.ErrOutdated) {
			n.with((*consensus.Core).Outdate)
		}
	}
	if err != nil || s.Errand == errandLook {
		n.sayFarewell(c) // With this node's hello, the peer can name the cause too.
	}
	return s, err
}

// sayFarewell lets what was sent leave before the connection closes.
func (n *Node) sayFarewell(c *link.Conn) {
	ctx, cancel := context.WithTimeout(n.ctx, farewell)
	defer cancel()
	_ = c.Drain(ctx) // The peer may be gone.
}

func checkGeneration(ours, theirs uint64, untried bool) error {
	switch {
	case ours == 0 || theirs == 0 || ours == theirs:
		return nil
	case ours < theirs && untried:
		return errors.New("the peer was restored from a backup and has never served, so it is ignored; if it is to replace this shard, stop this store and empty its data directory")
	case ours < theirs:
		return consensus.ErrOutdated
	}
	return errors.New("the peer holds data from before a restore or a forced recovery: empty its data directory and add it again")
}

// serve feeds a session's messages to the core.
func (n *Node) serve(s *session) error {
	if !n.with(func(*consensus.Core) { n.attach(s) }) {
		return errStopped
	}
	defer n.with(func(*consensus.Core) { n.detach(s) })
	for {
		if err := n.receive(s); err != nil {
			return err
		}
	}
}

// receive handles a session's next frame.
func (n *Node) receive(s *session) error {
	kind, payload, err := s.Borrow() // Each decoder copies what it keeps.
	if err != nil {
		return err
	}
	switch kind {
	case kindNote:
		n.receiveNote(s, payload)
		return nil
	case kindAdvice:
		var a advice
		if err = json.Unmarshal(payload, &a); err == nil {
			n.receiveAdvice(s, a)
		}
		return err
	}
	m, err := decodeMessage(kind, payload)
	if err != nil {
		return err
	}
	m.From, m.Sender.ID = s.id, s.id
	n.with(func(c *consensus.Core) { c.Receive(m) })
	return nil
}

func (n *Node) attach(s *session) {
	p := n.peer(s.id)
	former := p.find(s.Boot, s.dialled)
	if p.find(s.Boot, true) == nil && !s.dialled {
		wake(p.redial)
	}
	if former != nil {
		former.Close()
	} else if p.find(s.Boot, !s.dialled) == nil {
		p.warnedAt = time.Time{}
	}
	p.sessions = append(slices.DeleteFunc(p.sessions, func(o *session) bool { return o == former }), s)
	n.core.Connected(s.id)
}

func (n *Node) detach(s *session) {
	s.Close()
	p := n.peer(s.id)
	i := slices.Index(p.sessions, s)
	if i < 0 {
		return
	}
	p.sessions = slices.Delete(p.sessions, i, i+1)
	if s.Boot == n.core.BootOf(s.id) && p.find(s.Boot, false) == nil {
		n.core.Disconnected(s.id)
	}
}
