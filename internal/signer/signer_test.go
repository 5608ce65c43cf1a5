package signer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	self  = pki.Identity{Name: "signer-1", Role: pki.Signer}
)

// peer is the test's end of a connection to the signer.
type peer struct {
	t     *testing.T
	conn  *link.Conn
	heard chan *wire.Message
}

func newPeer(t *testing.T, conn *link.Conn) *peer {
	return &peer{t: t, conn: conn, heard: make(chan *wire.Message, 16)}
}

func (p *peer) listen() {
	defer close(p.heard)
	p.conn.ReceiveMessages(func(m *wire.Message) {
		if m.Report == nil && m.Commit == nil {
			p.heard <- m
		}
	})
}

func (p *peer) send(m *wire.Message) {
	if err := p.conn.SendMessage(m); err != nil {
		p.t.Fatal(err)
	}
}

// next returns nil once the connection has closed.
func (p *peer) next() *wire.Message {
	p.t.Helper()
	select {
	case m := <-p.heard:
		return m
	case <-time.After(time.Minute):
		p.t.Fatal("the signer said nothing")
		return nil
	}
}

func (p *peer) expectReach(shards ...int) {
	p.t.Helper()
	if m := p.next(); m.Reach == nil || !slices.Equal(m.Reach.Shards, shards) {
		p.t.Fatalf("got %+v, want to hear that it reaches %v", m, shards)
	}
}

func (p *peer) expectRefusal(write uint64, at uint64) {
	p.t.Helper()
	m := p.next()
	if !reflect.DeepEqual(m, &wire.Message{Refusal: m.Refusal}) || m.Refusal.Write != write || uint64(m.Refusal.Order) != at {
		p.t.Fatalf("got %+v with %+v, want a refusal of write %d at order %d", m, m.Refusal, write, at)
	}
}

func (p *peer) expectJournal(write uint64, count int) {
	p.t.Helper()
	if m := p.next(); m.Journal == nil || m.Journal.Write != write || len(m.Journal.Txs) != count {
		p.t.Fatalf("got %+v, want write %d with %d transactions", m, write, count)
	}
}

// rig is a signer between two shards, each of one store that the test plays. The key is shard 1's.
type rig struct {
	t         *testing.T
	authority pki.Pair
	running   sync.WaitGroup
	address   string
	stores    [2]*peer
	signer    *signer
}

func (r *rig) credentials(id pki.Identity) *tls.Config {
	return must.Get(pki.TLS(r.authority.Cert, must.Get(pki.Issue(r.authority, id))))
}

func (r *rig) serve(id pki.Identity, handle func(*link.Conn)) string {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	r.running.Go(func() { link.Serve(r.t.Context(), quiet, listener, r.credentials(id), handle) })
	return listener.Addr().String()
}

func newRig(t *testing.T, adjust func(*signer)) *rig {
	r := &rig{t: t, authority: must.Get(pki.NewAuthority("test"))}
	t.Cleanup(r.running.Wait)
	paths := config.Paths(t.TempDir())
	if err := textfile.Replace(paths.Passphrase(), []byte("words")); err != nil {
		t.Fatal(err)
	}
	must.Get(must.Get(keys.Open(paths.Keystore(), paths.Passphrase())).Save(private, keys.Light))
	cluster := &config.Cluster{
		Shards: len(r.stores), Keys: []config.Key{{Address: lane.Signer, Shard: 1}},
		Chains: []config.Chain{{Profile: chain.Profile{ID: lane.ChainID}, Policy: *rules}},
	}
	connected := [...]chan *peer{make(chan *peer, 1), make(chan *peer, 1)}
	for shard, name := range []string{"store-1", "store-2"} {
		address := r.serve(pki.Identity{Name: name, Role: pki.Store}, func(conn *link.Conn) {
			store := newPeer(t, conn)
			connected[shard] <- store
			store.listen()
		})
		cluster.Stores = append(cluster.Stores, config.Store{Endpoint: config.Endpoint{Name: name, Address: address}, Shard: shard})
	}
	s := must.Get(newSigner(&config.Node{
		Name: self.Name, Cluster: cluster, TLS: r.credentials(self), Log: quiet, DataDir: t.TempDir(), KeystoreDir: paths.Keystore(), PassphraseFile: paths.Passphrase(),
	}, InProcess))
	adjust(s)
	r.signer = s
	r.running.Go(func() { s.stores.Run(t.Context()) })
	r.address = r.serve(self, func(conn *link.Conn) { s.serve(t.Context(), conn) })
	r.stores = [...]*peer{<-connected[0], <-connected[1]}
	return r
}

func (r *rig) connect(role pki.Role) *peer {
	p := newPeer(r.t, must.Get(link.Dial(r.t.Context(), r.credentials(pki.Identity{Name: "peer", Role: role}), r.address, self)))
	r.running.Go(p.listen)
	return p
}

func (r *rig) lead(shard int, term uint64) {
	name := []string{"store-1", "store-2"}[shard]
	r.stores[shard].send(&wire.Message{Leader: &wire.Leader{Term: term, Members: []wire.Member{{Name: name}}}})
}

// serving returns an executor of a signer that reaches the key's leader.
func (r *rig) serving() *peer {
	executor := r.connect(pki.Executor)
	executor.expectReach()
	r.lead(1, 1)
	executor.expectReach(1)
	r.show(&wire.Commit{Index: 1, Starts: []order.Slot{{Lane: lane}}})
	return executor
}

// show returns once the signer's disk agrees with a commit on whether there is such a lane.
func (r *rig) show(commit *wire.Commit) {
	r.stores[1].send(&wire.Message{Commit: commit})
	for r.signer.stores.Shards[1].Remembers(lane) != (len(commit.Starts) > 0) {
		time.Sleep(time.Millisecond)
	}
}

func TestNoCallIsSignedForALaneThatTheSignersDiskLacks(t *testing.T) {
	r := newRig(t, func(*signer) {})
	executor := r.serving()
	r.show(&wire.Commit{Index: 2})
	executor.send(&wire.Message{Sign: request(1, 1)})
	executor.expectRefusal(1, 0)
	fence := request(2, 1)
	fence.Txs[0].Kind = order.Noop
	executor.send(&wire.Message{Sign: fence})
	r.stores[1].expectJournal(2, 1)
}

func TestSignaturesGoOnlyToTheLeaderOfTheKeysShard(t *testing.T) {
	r := newRig(t, func(*signer) {})
	executor := r.serving()
	r.lead(0, 1)
	executor.expectReach(0, 1)
	r.connect(pki.Executor).expectReach(0, 1)

	executor.send(&wire.Message{Sign: request(1, 3)})
	r.stores[1].expectJournal(1, 3)
	partial := request(2, 3)
	partial.Txs[2].Call.To = common.Address{}
	executor.send(&wire.Message{Sign: partial})
	r.stores[1].expectJournal(2, 2)
	executor.expectRefusal(2, 3) // The first that it hears: nothing answered write 1.

	r.lead(1, 0)
	executor.expectReach(0)
	executor.send(&wire.Message{Sign: partial})
	executor.expectRefusal(2, 0)
	for shard, store := range r.stores {
		if len(store.heard) > 0 {
			t.Errorf("shard %d was sent %+v", shard, store.next())
		}
	}
}

func TestOnlyExecutorsAreServed(t *testing.T) {
	r := newRig(t, func(*signer) {})
	executor := r.serving()
	for _, role := range []pki.Role{pki.Store, pki.Signer, pki.Operator} {
		other := r.connect(role)
		_ = other.conn.SendMessage(&wire.Message{Sign: request(1, 1)}) // It may be closed already.
		if m := other.next(); m != nil {
			t.Errorf("a %s heard %+v", role, m)
		}
	}
	executor.send(&wire.Message{Sign: request(2, 1)})
	r.stores[1].expectJournal(2, 1)
}

// gatedKey holds every batch of more than one until it is let through.
type gatedKey struct{ open chan struct{} }

func (k gatedKey) Sign(ctx context.Context, digests []common.Hash) ([]keys.Signature, error) {
	if len(digests) > 1 {
		select {
		case <-k.open:
		case <-ctx.Done():
		}
	}
	return make([]keys.Signature, len(digests)), ctx.Err()
}

func TestASlowRequestHoldsUpNoOtherUntilTheSignerIsFull(t *testing.T) {
	const room = 10
	key := gatedKey{make(chan struct{})}
	r := newRig(t, func(s *signer) {
		s.keys.held.Store(&map[common.Address]heldKey{lane.Signer: {key: key, shard: 1}})
		s.pending.TryAcquire(maxPending - room)
	})
	executor := r.serving()
	executor.send(&wire.Message{Sign: request(1, room-1)})
	executor.send(&wire.Message{Sign: request(2, 1)})
	r.stores[1].expectJournal(2, 1)
	executor.send(&wire.Message{Sign: request(3, 2)})
	executor.expectRefusal(3, 0)
	close(key.open)
	r.stores[1].expectJournal(1, room-1)
}
