package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/kestrel-perps/kestrel/internal/link"
	"github.com/kestrel-perps/kestrel/internal/replica/consensus"
)

const (
	// protocol is the version of the frames between store nodes.
	protocol = 1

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
	Snapshot   bool // the dialler will send one snapshot, and nothing else
}

// session is a connection that has been greeted.
type session struct {
	*link.Conn
	hello
	id consensus.ID
	// order ranks sessions by when they began. The peer answered after that, so a session with an earlier process of
	// the peer always ranks below one with a later process.
	order uint64
}

// peer is guarded by Node.mu. Each node dials every other. Requests go out on the connection that the sender dialled and
// replies on the other, so a leader and a follower use one, and either alone is enough.
type peer struct {
	dialled, accepted *session
	boot, order       uint64 // of the newest session

	member     Member
	stopDialer context.CancelFunc
	redial     chan struct{}
	sending    bool // a snapshot
	warnedAt   time.Time
}

func (n *Node) peer(id consensus.ID) *peer {
	if n.peers[id] == nil {
		n.peers[id] = &peer{redial: make(chan struct{}, 1)}
	}
	return n.peers[id]
}

func (n *Node) send(m consensus.Message) {
	p := n.peer(m.To)
	if m.NeedsSnapshot {
		n.startSnapshot(m.To, p)
		return
	}
	s := cmp.Or(p.dialled, p.accepted)
	if m.Report != nil || m.Raft != nil && raft.IsResponseMsg(m.Raft.GetType()) {
		s = cmp.Or(p.accepted, p.dialled)
	}
	if s != nil {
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
		err := n.dial(ctx, m, false, func(s *session) error { return n.serve(s, true) })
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
func (n *Node) dial(ctx context.Context, m Member, snapshot bool, use func(*session) error) error {
	c, err := n.cfg.Dial(ctx, m)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	s, err := n.greet(c, snapshot)
	if err != nil {
		return err
	}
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
	s, err := n.greet(c, false)
	switch {
	case err != nil:
		n.warn(c.Peer.Name, err)
	case s.Snapshot:
		n.noteSnapshot("received", c.Peer.Name, n.receiveSnapshot(s))
	default:
		_ = n.serve(s, false) // This node's own dialer reports a peer that is gone.
	}
}

// greet exchanges hellos, and then a second frame, which proves that the peer was alive after this call began.
func (n *Node) greet(c *link.Conn, snapshot bool) (*session, error) {
	s := &session{Conn: c, id: consensus.IDOf(c.Peer.Name)}
	ours := hello{Protocol: protocol, Cluster: n.cfg.Cluster, Shard: n.cfg.Shard, Shards: n.cfg.Shards, Boot: n.boot, Snapshot: snapshot}
	n.mu.Lock()
	n.connections++
	s.order, ours.Generation = n.connections, n.view.Generation
	n.mu.Unlock()
	if err := errors.Join(c.Send(kindHello, jsonFrame{ours}), expect(c, kindHello, &s.hello)); err != nil {
		return nil, err
	}
	var err error
	switch {
	case c.Peer.Name == n.cfg.Name:
		err = errors.New("the peer has this node's own name")
	case s.Protocol != protocol:
		err = fmt.Errorf("the peer speaks replication protocol %d, and this node %d", s.Protocol, protocol)
	case s.Cluster != ours.Cluster || s.Shard != ours.Shard:
		err = fmt.Errorf("the peer belongs to shard %d of cluster %q", s.Shard, s.Cluster)
	case s.Shards != ours.Shards:
		err = fmt.Errorf("the peer's configuration has shards = %d, and this node's has %d", s.Shards, ours.Shards)
	default:
		err = checkGeneration(ours.Generation, s.Generation)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(n.ctx, farewell)
		defer cancel()
		_ = c.Drain(ctx) // With this node's hello, the peer can name the cause too.
		return nil, err
	}
	return s, errors.Join(sendReady(c), expectReady(c))
}

func checkGeneration(ours, theirs uint64) error {
	switch {
	case ours == 0 || theirs == 0 || ours == theirs:
		return nil
	case ours < theirs:
		return errors.New("the shard was force-recovered without this node: empty its data directory and add it again")
	}
	return errors.New("the peer holds data from before the forced recovery: empty its data directory and add it again")
}

// serve feeds a session's messages to the core.
func (n *Node) serve(s *session, dialled bool) error {
	err := errStopped
	n.with(func(*consensus.Core) { err = n.attach(s, dialled) })
	defer n.with(func(*consensus.Core) { n.detach(s) })
	for err == nil {
		err = n.receive(s)
	}
	return err
}

// receive handles a session's next frame.
func (n *Node) receive(s *session) error {
	kind, payload, err := s.Receive()
	if err != nil {
		return err
	}
	if kind == kindNote {
		if n.with(func(*consensus.Core) { err = n.admit(s) }) && err == nil && n.cfg.OnNote != nil {
			n.cfg.OnNote(s.Peer.Name, slices.Clone(payload))
		}
		return err
	}
	m, err := decodeMessage(kind, payload)
	if err != nil {
		return err
	}
	m.From = s.id
	n.with(func(c *consensus.Core) {
		// A peer that said hello with an empty disk shows its generation in its reports.
		if m.Report != nil {
			s.Generation = cmp.Or(s.Generation, m.Report.Roster.Generation)
		}
		if err = n.admit(s); err == nil {
			c.Receive(m)
		}
	})
	return err
}

// admit keeps out what a peer's earlier process sent, which may promise what its present one has forgotten.
func (n *Node) admit(s *session) error {
	if n.peer(s.id).boot != s.Boot {
		return errSuperseded
	}
	return checkGeneration(n.view.Generation, s.Generation)
}

func (n *Node) attach(s *session, dialled bool) error {
	p := n.peer(s.id)
	if s.Boot != p.boot {
		if s.order < p.order {
			return errSuperseded
		}
		n.detach(p.dialled)
		n.detach(p.accepted)
		p.boot, p.warnedAt = s.Boot, time.Time{}
	}
	p.order = max(p.order, s.order)
	slot := &p.accepted
	if dialled {
		slot = &p.dialled
	} else if p.dialled == nil {
		wake(p.redial)
	}
	if *slot != nil {
		(*slot).Close()
	}
	*slot = s
	n.core.Connected(s.id)
	return nil
}

func (n *Node) detach(s *session) {
	if s == nil {
		return
	}
	s.Close()
	switch p := n.peer(s.id); s {
	case p.accepted:
		p.accepted = nil
		n.core.Disconnected(s.id)
	case p.dialled:
		if p.dialled = nil; p.accepted == nil {
			n.core.Disconnected(s.id)
		}
	}
}
