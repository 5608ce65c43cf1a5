package storeclient

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// leaderPatience is how long after losing its leader a shard holds requests for the next one.
// An election takes less; in a longer outage requests are refused at once.
const leaderPatience = time.Second

// busyFor is how long a leader's refusal of new orders is repeated for it, which spares it reading
// them. Its line lasts longer than that.
const busyFor = 30 * time.Millisecond

// Shard is the connection to one shard's leader.
type Shard struct {
	Number int

	node    *config.Node
	listen  Listener
	role    pki.Role
	witness *witness.Memory
	tasks   sync.WaitGroup
	// delivering keeps the listener's messages in order across a change of leader.
	delivering sync.Mutex
	// heardAt is when the leader last sent anything unasked. delivering guards it.
	heardAt time.Time

	mu      sync.Mutex
	members map[string]context.CancelFunc
	// configured holds the addresses in the file that are being dialled.
	configured map[string]string
	conns      map[*link.Conn]struct{}
	leader     *link.Conn
	term       uint64
	// changed is closed when leader changes, and since is when it last did.
	changed chan struct{}
	since   time.Time
	lastID  uint64
	waiting map[uint64]chan *wire.Reply
	// busyAt is when the leader last had no time for new orders.
	busyAt time.Time
}

func newShard(node *config.Node, number int, listen Listener) *Shard {
	return &Shard{
		Number: number, node: node, listen: listen, since: time.Now(), changed: make(chan struct{}),
		role: pki.IdentityOf(node.TLS.Certificates[0].Leaf).Role, witness: witness.NewMemory(),
		members: map[string]context.CancelFunc{}, configured: map[string]string{}, conns: map[*link.Conn]struct{}{}, waiting: map[uint64]chan *wire.Reply{},
	}
}

// HasLeader reports whether a leader is connected.
func (s *Shard) HasLeader() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.leader != nil
}

// LeaderSince returns when the leader last changed.
func (s *Shard) LeaderSince() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.since
}

// Beat sends the leader a heartbeat, and fills in its Deaf. The other stores get a pulse, by which they know whether they would be better leaders.
func (s *Shard) Beat(beat wire.Heartbeat) {
	s.delivering.Lock()
	beat.Deaf = time.Since(s.heardAt) > s.node.Cluster.Tuning.Lease
	s.delivering.Unlock()
	s.Send(&wire.Message{Heartbeat: &beat})
	s.mu.Lock()
	defer s.mu.Unlock()
	for conn := range s.conns {
		if conn != s.leader {
			_ = conn.SendMessage(&wire.Message{Ask: true}) // A lost one is the news.
		}
	}
}

// track adds a connection to those that get pulses, until the returned function is called.
func (s *Shard) track(conn *link.Conn) (forget func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns[conn] = struct{}{}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.conns, conn)
	}
}

// Send queues a message for the leader, and reports whether there is one.
func (s *Shard) Send(m *wire.Message) bool {
	s.mu.Lock()
	leader := s.leader
	s.mu.Unlock()
	return leader != nil && leader.SendMessage(m) == nil
}

// Do sends a request and waits for its reply, until ctx ends. Requests are idempotent, so one that
// is cut off by a failover is sent again to the next leader. The error is ErrUnavailable or ErrUnknown.
//
// unsure means that an earlier try may have been applied. A reply that says "nothing was saved,
// try later" must then be reported as unknown.
func (s *Shard) Do(ctx context.Context, request wire.Request) (reply *wire.Reply, unsure bool, err error) {
	for ctx.Err() == nil {
		s.mu.Lock()
		leader, changed, since := s.leader, s.changed, s.since
		s.mu.Unlock()
		if leader != nil {
			reply = s.ask(ctx, leader, changed, &request)
			if reply.Problem != wire.NotLeader && reply.Problem != wire.Indeterminate {
				return reply, unsure, nil
			}
			unsure = unsure || reply.Problem == wire.Indeterminate
			since = time.Now()
		}
		if !await(ctx, changed, leaderPatience-time.Since(since)) {
			break
		}
	}
	if unsure {
		return nil, true, ErrUnknown
	}
	return nil, false, ErrUnavailable
}

func await(ctx context.Context, changed <-chan struct{}, limit time.Duration) bool {
	select {
	case <-changed:
		return true
	case <-time.After(limit):
	case <-ctx.Done():
	}
	return false
}

func (s *Shard) ask(ctx context.Context, leader *link.Conn, changed <-chan struct{}, request *wire.Request) *wire.Reply {
	threads.Expect(len(request.Submit))
	if deadline, limited := ctx.Deadline(); limited {
		request.Patience = max(time.Until(deadline), 1)
	}
	submits := len(request.Submit) > 0
	s.mu.Lock()
	if submits && time.Since(s.busyAt) < busyFor {
		s.mu.Unlock()
		return &wire.Reply{Problem: wire.Busy}
	}
	answer := make(chan *wire.Reply, 1)
	s.lastID++
	request.ID = s.lastID
	s.waiting[request.ID] = answer
	s.mu.Unlock()
	problem := wire.NotLeader
	if leader.SendMessage(&wire.Message{Request: request}) == nil {
		problem = wire.Indeterminate
		select {
		case reply := <-answer:
			if submits && reply.Problem == wire.Busy {
				s.mu.Lock()
				s.busyAt = time.Now()
				s.mu.Unlock()
			}
			return reply
		case <-changed:
		case <-ctx.Done():
		}
	}
	s.take(request.ID)
	return &wire.Reply{Problem: problem}
}

func (s *Shard) take(id uint64) chan *wire.Reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := s.waiting[id]
	delete(s.waiting, id)
	return answer
}

func (s *Shard) run(ctx context.Context) {
	if s.role == pki.Signer && s.node.DataDir != "" {
		s.keepWitness(ctx)
	}
	s.followFile(ctx)
	if s.serves() {
		s.keepReporting(ctx)
	}
	s.tasks.Wait()
}

// serves is false for an operator's command, which neither reports nor testifies.
func (s *Shard) serves() bool { return s.role == pki.Executor || s.role == pki.Signer }

// testify tells a store of the last commit that this node was shown.
func (s *Shard) testify(conn *link.Conn) {
	if s.serves() {
		_ = conn.SendMessage(&wire.Message{Commit: s.witness.Last()}) // Nothing follows one that is lost.
	}
}

func (s *Shard) report() *wire.Message { return &wire.Message{Report: s.node.Report(s.Number)} }

func (s *Shard) keepReporting(ctx context.Context) {
	for range threads.Ticks(ctx, wire.ReportPeriod) {
		if !s.Send(s.report()) {
			s.followFile(ctx)
		}
	}
}

// followFile dials the stores that the configuration has gained or moved since the last call. Without a leader, nothing else would name them.
func (s *Shard) followFile(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, store := range s.node.Current().Stores {
		if store.Shard != s.Number || s.configured[store.Name] == store.Address {
			continue
		}
		if stop := s.members[store.Name]; stop != nil {
			stop()
		}
		s.configured[store.Name] = store.Address
		s.dial(ctx, wire.Member{Name: store.Name, Address: store.Address})
	}
}

// dial needs the lock.
func (s *Shard) dial(ctx context.Context, member wire.Member) {
	dialing, stop := context.WithCancel(ctx)
	s.members[member.Name] = stop
	s.tasks.Go(func() {
		peer := pki.Identity{Name: member.Name, Role: pki.Store}
		link.Maintain(dialing, s.node.Log, s.node.TLS, member.Address, peer, func(conn *link.Conn) {
			s.testify(conn)
			defer s.track(conn)()
			conn.ReceiveMessages(func(m *wire.Message) { s.receive(ctx, conn, m) })
			s.announce(ctx, conn, &wire.Leader{})
		})
	})
}

// connect keeps a connection to each of members and to no other voter. A name keeps the address
// under which it was first known, so the configuration's wins over the leader's.
func (s *Shard) connect(ctx context.Context, members []wire.Member) {
	s.mu.Lock()
	defer s.mu.Unlock()
	former := s.members
	s.members = map[string]context.CancelFunc{}
	for _, member := range members {
		if stop, ok := former[member.Name]; ok {
			s.members[member.Name] = stop
			delete(former, member.Name)
			continue
		}
		s.dial(ctx, member)
	}
	for name, stop := range former {
		stop()
		delete(s.configured, name)
	}
}

func (s *Shard) receive(ctx context.Context, conn *link.Conn, m *wire.Message) {
	switch {
	case m.Reply != nil:
		if answer := s.take(m.Reply.ID); answer != nil {
			answer <- m.Reply
		}
	case m.Leader != nil:
		s.announce(ctx, conn, m.Leader)
	default:
		s.delivering.Lock()
		defer s.delivering.Unlock()
		switch {
		case conn != s.leader: // Only announce changes it, and it holds delivering too.
		case m.Commit != nil:
			s.witness.Remember(m.Commit)
		default:
			s.heardAt = time.Now()
			s.listen(s.Number, m)
		}
	}
}

// announce follows the connected store that announces the highest term.
func (s *Shard) announce(ctx context.Context, conn *link.Conn, news *wire.Leader) {
	s.delivering.Lock()
	defer s.delivering.Unlock()
	leader := conn
	switch {
	case news.Term == 0 && conn == s.leader:
		leader = nil
	case news.Term == 0:
		return
	case news.Term < s.term:
		// Dialing again hears it anew, in case the present leader goes away.
		conn.Close()
		return
	default:
		s.connect(ctx, news.Members)
	}
	if leader == s.leader && news.Term == s.term {
		return // Only the members changed.
	}
	if leader != nil && s.serves() {
		s.testify(leader)                  // It may have been cut off from the other stores since this connection began.
		_ = leader.SendMessage(s.report()) // No request may pass it, and none follows one that is lost.
	}
	s.mu.Lock()
	close(s.changed)
	s.leader, s.term, s.changed, s.since = leader, news.Term, make(chan struct{}), time.Now()
	s.mu.Unlock()
	s.heardAt = time.Now()
	s.listen(s.Number, &wire.Message{Leader: news})
}
