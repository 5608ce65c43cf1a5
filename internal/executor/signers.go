package executor

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// avoidFor is how long a signer that was slow or throttled, or refused a transaction, is used only if the others have done so since.
const avoidFor = 10 * time.Second

// When a signature is slow, every signer is asked to speak.
// One that does not within answerPatience counts as
// cut off, since its connection would take seconds more to close.
const answerPatience = 150 * time.Millisecond

// signers keeps a connection to every signer, and chooses among them.
type signers struct {
	node    *config.Node
	refused func(*wire.Refusal)
	changed func()
	hedges  prometheus.Counter

	mu sync.Mutex
	// all is in this executor's order of preference, which differs from its neighbours'.
	all []*signer
	// asked is whom each lane asked last.
	asked map[order.LaneID]*signer
}

type signer struct {
	config.Endpoint
	conn   *link.Conn
	shards []int
	slowAt time.Time
	// askedAt is when it was asked to speak, or zero once it has.
	askedAt time.Time
}

func newSigners(node *config.Node, registry prometheus.Registerer, refused func(*wire.Refusal), changed func()) *signers {
	s := &signers{node: node, refused: refused, changed: changed, asked: map[order.LaneID]*signer{}}
	s.hedges = promauto.With(registry).NewCounter(prometheus.CounterOpts{
		Name: "kestrel_executor_sign_hedges_total", Help: "Requests for signatures that were repeated to another signer.",
	})
	cluster := node.Cluster
	first := slices.IndexFunc(cluster.Executors, func(e config.Executor) bool { return e.Name == node.Name })
	if first < 0 { // A pool's member
		first = rand.IntN(len(cluster.Signers))
	}
	for i := range cluster.Signers {
		s.all = append(s.all, &signer{Endpoint: cluster.Signers[(first+i)%len(cluster.Signers)].Endpoint})
	}
	return s
}

func (s *signers) run(ctx context.Context) {
	var dials sync.WaitGroup
	defer dials.Wait()
	for _, peer := range s.all {
		dials.Go(func() {
			link.Maintain(ctx, s.node.Log, s.node.TLS, peer.Address, pki.Identity{Name: peer.Name, Role: pki.Signer}, func(conn *link.Conn) {
				conn.ReceiveMessages(func(m *wire.Message) {
					if m.Reach != nil {
						s.set(peer, conn, m.Reach.Shards)
					} else if m.Refusal != nil {
						s.refusedBy(peer, m.Refusal)
					}
				})
				s.set(peer, nil, nil)
			})
		})
	}
}

func (s *signers) refusedBy(peer *signer, refusal *wire.Refusal) {
	refusal.Signer = peer.Name
	if refusal.Kind() != wire.SignerUnavailable || refusal.Throttled { // Its quota may be its own.
		s.mu.Lock()
		peer.slowAt = time.Now()
		s.mu.Unlock()
	}
	s.refused(refusal)
}

func (s *signers) passOver(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, peer := range s.all {
		if peer.Name == name {
			peer.slowAt = time.Now()
		}
	}
}

func (s *signers) set(peer *signer, conn *link.Conn, shards []int) {
	s.mu.Lock()
	changed := !slices.Equal(peer.shards, shards) || peer.cutOff()
	peer.conn, peer.shards, peer.askedAt = conn, shards, time.Time{}
	s.mu.Unlock()
	if changed {
		s.changed()
	}
}

func (p *signer) cutOff() bool { return !p.askedAt.IsZero() && time.Since(p.askedAt) > answerPatience }

func (p *signer) ask() {
	if p.conn != nil && p.askedAt.IsZero() {
		p.askedAt = time.Now()
		_ = p.conn.SendMessage(&wire.Message{Ask: true}) // Its reader reports a connection that has closed.
	}
}

// reach reports whether some signer can write to a shard.
func (s *signers) reach(shard int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.all, func(p *signer) bool { return slices.Contains(p.shards, shard) && !p.cutOff() })
}

func (s *signers) best(shard int, except []string) (best *signer) {
	for _, peer := range s.all {
		switch {
		case !slices.Contains(peer.shards, shard) || slices.Contains(except, peer.Name):
		case time.Since(peer.slowAt) > avoidFor:
			return peer
		case best == nil || peer.slowAt.Before(best.slowAt):
			best = peer
		}
	}
	return best
}

// sign sends a request, and reports whether it had a signer to send it to.
func (s *signers) sign(shard int, request *wire.Sign, again bool, except []string) bool {
	s.mu.Lock()
	if slow := s.asked[request.Lane]; again && slow != nil {
		slow.slowAt = time.Now()
		s.hedges.Inc()
		for _, peer := range s.all {
			peer.ask()
		}
	}
	peer := s.best(shard, except)
	s.asked[request.Lane] = peer
	if peer == nil {
		s.mu.Unlock()
		return false
	}
	conn := peer.conn
	s.mu.Unlock()
	if conn.SendMessage(&wire.Message{Sign: request}) == nil && failpoint.Armed(failpoint.AtSigner) {
		_ = conn.Drain(context.Background()) // The step is reached once the request has left.
		failpoint.Reach(failpoint.AtSigner)
	}
	return true
}
