// Package signer is the process that holds the keys. It signs what policy permits, and hands the
// result to the journal and nowhere else: an executor is only ever told what was left out.
//
// It keeps nothing of lanes or orders, so any replica serves any lane, and a request may be repeated on another.
package signer

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/ops"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/node/tcp"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxPending bounds the transactions being signed. Past it a request is declined at once, since
// its check would be too old by its turn, and another signer may be idle.
const maxPending = 16_384

// workingAfter is when an executor is told that a KMS or an HSM is still signing, which is before it would ask another signer.
const workingAfter = 20 * time.Millisecond

type signer struct {
	log       *slog.Logger
	node      *config.Node
	keys      keyring
	payments  *payments
	stores    *storeclient.Client
	executors *executors
	pending   *semaphore.Weighted
	metrics   *metrics
	// unable spaces the log's lines about a key or a key store, which fails for every request alike.
	unable rate.Sometimes
}

// Run serves as the signer that node names, until ctx ends.
func Run(ctx context.Context, node *config.Node, backend Backend) error {
	s, err := newSigner(node, backend)
	if err != nil {
		return err
	}
	self := node.Cluster.Signer(node.Name)
	listener, err := tcp.Listen(ctx, self.Listen)
	if err != nil {
		return err
	}
	s.log.Info("signer serving", "listen", self.Listen, "keys", len(node.Cluster.Keys), "chains", len(node.Cluster.Chains))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return ops.Serve(ctx, self.Ops, s.metrics.registry, s.ready) })
	// Decrypting takes seconds for each new key and cannot be interrupted, so a stop does not wait for a reload.
	go node.KeepReloading(ctx, s.keys.load)
	group.Go(func() error { node.Watch(ctx, func(*config.Cluster) { s.tellFitness() }); return nil })
	group.Go(func() error { s.stores.Run(ctx); return nil })
	group.Go(func() error { s.beat(ctx); return nil })
	group.Go(func() error { s.keys.keepRereading(ctx); return nil })
	link.Serve(ctx, s.log, listener, node.TLS, func(conn *link.Conn) { s.serve(ctx, conn) })
	return group.Wait()
}

func newSigner(node *config.Node, backend Backend) (*signer, error) {
	s := &signer{log: node.Log, node: node, keys: keyring{node: node, backend: backend}, executors: newExecutors(), pending: semaphore.NewWeighted(maxPending)}
	s.unable.Interval = 5 * time.Second
	s.keys.stores.Paths, s.keys.stores.MaxCheckAge = node.Paths(), node.Cluster.Tuning.MaxCheckAge
	s.stores = storeclient.New(node, func(shard int, m *wire.Message) {
		switch {
		case m.Leader != nil:
			s.executors.setReach(shard, m.Leader.Term != 0)
		case m.Standing != nil:
			node.Heard(shard, m.Standing)
			s.tellFitness()
		case m.Payments != nil:
			go s.answerPayments(shard, m.Payments) // A slow disk must not hold up the leader's other messages.
		}
	})
	s.payments = newPayments(filepath.Join(node.DataDir, paymentsFile))
	if err := s.payments.load(); err != nil {
		s.log.Warn("cannot read the treasury's payments, so this signer takes them from the stores", "file", s.payments.path, "error", err)
	}
	s.metrics = newMetrics(s.executors)
	return s, s.keys.load(node.Cluster)
}

func (s *signer) beat(ctx context.Context) {
	for range threads.Ticks(ctx, s.node.Cluster.Tuning.Lease/wire.HeartbeatsPerLease) {
		s.tellFitness()
		for _, shard := range s.stores.Shards {
			shard.Beat(wire.Heartbeat{})
		}
	}
}

func (s *signer) ready() error { return cmp.Or(s.unfit(), s.stores.Ready()) }

// unfit returns why this signer must sign nothing, or nil.
func (s *signer) unfit() error { return cmp.Or(s.node.Misplaced(), s.stores.Forgetful()) }

func (s *signer) tellFitness() {
	s.executors.withdraw(func() bool { return s.unfit() != nil })
}

// rules returns nil for a chain that the configuration lacks.
func (s *signer) rules(chainID uint64) *policy.Rules {
	if chain := s.node.Current().Chain(chainID); chain != nil {
		return &chain.Policy
	}
	return nil
}

// serve gives each of an executor's requests a goroutine, so that a slow one holds up no other.
func (s *signer) serve(ctx context.Context, conn *link.Conn) {
	if conn.Peer.Role != pki.Executor {
		s.log.Warn("refused a peer that is not an executor", "peer", conn.Peer.Name, "role", conn.Peer.Role)
		return
	}
	s.executors.add(conn)
	defer s.executors.remove(conn)
	var requests sync.WaitGroup
	defer requests.Wait()
	conn.ReceiveMessages(func(m *wire.Message) {
		if m.Ask {
			s.executors.add(conn)
		}
		request := m.Sign
		if request == nil || len(request.Txs) == 0 {
			return
		}
		weight := int64(min(len(request.Txs), maxPending))
		if !s.pending.TryAcquire(weight) {
			s.refuse(conn, causeOverload, decline(request, "this signer is overloaded"))
			return
		}
		threads.Expect(len(request.Txs))
		requests.Go(func() {
			defer s.pending.Release(weight)
			s.sign(ctx, conn, request)
		})
	})
}

func (s *signer) sign(ctx context.Context, conn *link.Conn, request *wire.Sign) {
	failpoint.Reach(failpoint.BeforeSign)
	began := time.Now()
	if err := s.unfit(); err != nil {
		s.refuse(conn, causeUnable, decline(request, err.Error()))
		return
	}
	held := s.keys.find(request.Lane.Signer)
	if held.key != nil && movesMoney(request) && !s.awaitRemembered(held.shard, request.Lane) {
		s.refuse(conn, causeUnable, decline(request, "this signer's witness file does not name the lane yet"))
		return
	}
	if held.uri != "" {
		working := decline(request, "")
		working.Working = true
		defer time.AfterFunc(workingAfter, func() { _ = conn.SendMessage(&wire.Message{Refusal: working}) }).Stop() // Like a refusal.
	}
	rules := s.rules(request.Lane.ChainID)
	if Pays(request, rules) {
		prefix, refusal := s.payments.charge(request, rules)
		if refusal != nil {
			s.unable.Do(func() { s.log.Warn("refused a top-up", "lane", request.Lane, "cause", refusal.Detail) })
			s.refuse(conn, causePolicy, refusal)
			return
		}
		request = prefix
	}
	journal, refusal := Decide(ctx, request, held.key, rules)
	if journal != nil {
		s.metrics.signed(len(journal.Txs), time.Since(began))
		if refusal == nil && len(journal.Txs) < len(request.Txs) {
			s.metrics.refusals.WithLabelValues(causeKeyStoreBusy).Inc()
		}
		failpoint.Reach(failpoint.AfterSign)
		if !s.stores.Shards[held.shard].Send(&wire.Message{Journal: journal}) {
			// A policy refusal would claim that the transactions before it were handed over.
			s.refuse(conn, causeNoLeader, decline(request, "this signer does not reach the store's leader"))
			return
		}
	}
	switch {
	case refusal == nil:
	case refusal.Kind() != wire.PolicyForbids:
		s.unable.Do(func() { s.log.Warn("cannot sign", "lane", request.Lane, "cause", refusal.Detail) })
		s.refuse(conn, causeUnable, refusal)
	default:
		s.log.Warn("policy forbids a transaction", "executor", conn.Peer.Name, "lane", request.Lane, "rule", refusal.Detail)
		s.refuse(conn, causePolicy, refusal)
	}
}

// awaitRemembered reports whether this signer's disk knows of a lane while a check is still fresh. A new lane's first request may outrun the disk.
func (s *signer) awaitRemembered(shard int, lane order.LaneID) bool {
	const period = 2 * time.Millisecond
	for waited := time.Duration(0); !s.stores.Shards[shard].Remembers(lane); waited += period {
		if waited >= s.node.Cluster.Tuning.MaxCheckAge/2 {
			return false
		}
		time.Sleep(period)
	}
	return true
}

func movesMoney(request *wire.Sign) bool {
	return slices.ContainsFunc(request.Txs, func(tx wire.Unsigned) bool { return tx.Kind != order.Noop })
}

func (s *signer) refuse(conn *link.Conn, cause string, refusal *wire.Refusal) {
	s.metrics.refusals.WithLabelValues(cause).Inc()
	_ = conn.SendMessage(&wire.Message{Refusal: refusal}) // An executor that has gone needs no answer.
}
