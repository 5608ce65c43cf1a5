package storeclient_test

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const patience = time.Minute

var quiet = slog.New(slog.DiscardHandler)

func next[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(patience):
		t.Fatalf("no %T came", value)
	}
	return value
}

// voter is a store that says only what the test makes it say.
type voter struct {
	wire.Member
	conn     *link.Conn
	conns    chan *link.Conn
	requests chan *wire.Request
}

func (v *voter) send(m *wire.Message) { _ = v.conn.SendMessage(m) } // A lost message shows as a missing effect.

type rig struct {
	*testing.T
	*storeclient.Shard
	client    *storeclient.Client
	node      *config.Node
	authority pki.Pair
	running   sync.WaitGroup
	a, b      *voter
	members   []wire.Member
	heard     chan *wire.Message
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t, authority: must.Get(pki.NewAuthority("test")), heard: make(chan *wire.Message, 100)}
	t.Cleanup(r.running.Wait)
	r.a, r.b = r.addVoter("a"), r.addVoter("b")
	cluster := &config.Cluster{Shards: 1}
	for _, m := range r.members {
		cluster.Stores = append(cluster.Stores, config.Store{Endpoint: config.Endpoint{Name: m.Name, Address: m.Address}})
	}
	node := &config.Node{Cluster: cluster, Log: quiet, TLS: r.credentials(pki.Identity{Name: "executor", Role: pki.Executor})}
	r.node = node
	r.client = storeclient.New(node, func(_ int, m *wire.Message) { r.heard <- m })
	r.Shard = r.client.Shards[0]
	r.running.Go(func() { r.client.Run(t.Context()) })
	r.a.conn, r.b.conn = next(t, r.a.conns), next(t, r.b.conns)
	return r
}

func (r *rig) credentials(id pki.Identity) *tls.Config {
	return must.Get(pki.TLS(r.authority.Cert, must.Get(pki.Issue(r.authority, id))))
}

func (r *rig) addVoter(name string) *voter {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	v := &voter{
		Member: wire.Member{Name: name, Address: listener.Addr().String()},
		conns:  make(chan *link.Conn, 100), requests: make(chan *wire.Request, 100),
	}
	r.members = append(r.members, v.Member)
	r.running.Go(func() {
		link.Serve(r.Context(), quiet, listener, r.credentials(pki.Identity{Name: name, Role: pki.Store}), func(conn *link.Conn) {
			v.conns <- conn
			conn.ReceiveMessages(func(m *wire.Message) {
				if m.Request != nil {
					v.requests <- m.Request
				}
			})
		})
	})
	return v
}

func (r *rig) claim(v *voter, term uint64) {
	v.send(&wire.Message{Leader: &wire.Leader{Term: term, Members: r.members}})
}

// lead has a voter claim a term, or resign with zero, and waits until the client has taken that in.
func (r *rig) lead(v *voter, term uint64) {
	r.Helper()
	r.claim(v, term)
	r.expectTerm(term)
}

func (r *rig) expectTerm(term uint64) {
	r.Helper()
	if m := next(r.T, r.heard); m.Leader == nil || m.Leader.Term != term {
		r.Fatalf("heard %+v, want term %d", m, term)
	}
}

type result struct {
	reply  *wire.Reply
	unsure bool
	err    error
}

func (r *rig) start(ctx context.Context) <-chan result {
	done := make(chan result, 1)
	r.running.Go(func() {
		reply, unsure, err := r.Do(ctx, wire.Request{Cancel: []string{"key"}})
		done <- result{reply, unsure, err}
	})
	return done
}

func (r *rig) answer(v *voter, problem wire.Problem) {
	r.Helper()
	v.send(&wire.Message{Reply: &wire.Reply{ID: next(r.T, v.requests).ID, Problem: problem, Detail: v.Name}})
}

func (r *rig) expectAnswer(done <-chan result, from *voter, unsure bool) {
	r.Helper()
	r.answer(from, 0)
	if got := next(r.T, done); got.err != nil || got.reply.Detail != from.Name || got.unsure != unsure {
		r.Fatalf("got %+v, want %s's answer with unsure %t", got, from.Name, unsure)
	}
}

func (r *rig) expectError(done <-chan result, want error) {
	r.Helper()
	if got := next(r.T, done); !errors.Is(got.err, want) {
		r.Fatalf("got %+v, want %v", got, want)
	}
}

func TestWithoutALeaderNothingIsSent(t *testing.T) {
	r := newRig(t)
	r.expectError(r.start(t.Context()), storeclient.ErrUnavailable)
	if r.Send(&wire.Message{}) || !errors.Is(r.client.Ready(), storeclient.ErrUnavailable) || len(r.a.requests)+len(r.b.requests) > 0 {
		t.Fatal("the client acted as if it had a leader")
	}
	r.lead(r.b, 1)
	r.expectAnswer(r.start(t.Context()), r.b, false)
}

func TestARequestThatALeaderMayHaveAppliedIsUnsureWithTheNext(t *testing.T) {
	r := newRig(t)
	r.lead(r.a, 1)
	done := r.start(t.Context())
	next(t, r.a.requests)
	r.lead(r.b, 2)
	r.expectAnswer(done, r.b, true)
}

func TestARequestThatWasTurnedAwayChangedNothing(t *testing.T) {
	r := newRig(t)
	r.lead(r.a, 1)
	done := r.start(t.Context())
	r.answer(r.a, wire.NotLeader)
	r.expectError(done, storeclient.ErrUnavailable)
}

func TestARequestThatIsCutOffIsUnknown(t *testing.T) {
	for name, cutOff := range map[string]func(*rig, context.CancelFunc){
		"the leader resigns":    func(r *rig, _ context.CancelFunc) { r.lead(r.a, 0) },
		"the connection closes": func(r *rig, _ context.CancelFunc) { r.a.conn.Close() },
		"the caller gives up":   func(_ *rig, cancel context.CancelFunc) { cancel() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.lead(r.a, 1)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			done := r.start(ctx)
			next(t, r.a.requests)
			cutOff(r, cancel)
			r.expectError(done, storeclient.ErrUnknown)
		})
	}
}

func TestADeposedLeaderIsNotListenedTo(t *testing.T) {
	r := newRig(t)
	r.lead(r.a, 1)
	r.lead(r.b, 2)
	r.a.send(&wire.Message{Stamp: &wire.Stamp{Term: 1}})
	r.claim(r.a, 0)
	r.claim(r.a, 1)
	// The client hangs up on an old claim, so it has read all three.
	r.a.conn = next(t, r.a.conns)
	r.b.send(&wire.Message{Stamp: &wire.Stamp{Term: 2}})
	if m := next(t, r.heard); m.Stamp == nil || m.Stamp.Term != 2 {
		t.Fatalf("heard %+v", m)
	}
	r.expectAnswer(r.start(t.Context()), r.b, false)

	// After a forced recovery, the only leader may have a lower term.
	r.b.conn.Close()
	r.expectTerm(0)
	r.lead(r.a, 1)
	r.expectAnswer(r.start(t.Context()), r.a, false)
}

func TestTheLeadersListOfVotersIsFollowed(t *testing.T) {
	r := newRig(t)
	r.lead(r.a, 1)
	done := r.start(t.Context())
	r.members = r.members[:1]
	fresh := r.addVoter("c")
	r.claim(r.a, 1)
	fresh.conn = next(t, fresh.conns)
	next(t, r.b.conn.Closed())
	r.expectAnswer(done, r.a, false)
	r.lead(fresh, 2)
	r.expectAnswer(r.start(t.Context()), fresh, false)
}

func TestStoresThatTheFileGainsAreDialledWhileThereIsNoLeader(t *testing.T) {
	r := newRig(t)
	r.members = nil
	renamed, moved := r.addVoter("c"), r.addVoter("a")
	cluster := &config.Cluster{Shards: 1}
	for _, m := range r.members {
		cluster.Stores = append(cluster.Stores, config.Store{Endpoint: config.Endpoint{Name: m.Name, Address: m.Address}})
	}
	r.node.Adopt(cluster)
	renamed.conn, moved.conn = next(t, renamed.conns), next(t, moved.conns)
	r.lead(renamed, 1)
	r.expectAnswer(r.start(t.Context()), renamed, false)
}

func TestALeadersRefusalOfOrdersIsRepeatedBrieflyAndOnlyForOrders(t *testing.T) {
	r := newRig(t)
	r.lead(r.a, 1)
	var asked atomic.Int64
	r.running.Go(func() {
		for {
			select {
			case request := <-r.a.requests:
				asked.Add(1)
				r.a.send(&wire.Message{Reply: &wire.Reply{ID: request.ID, Problem: wire.Busy}})
			case <-t.Context().Done():
				return
			}
		}
	})
	reaches := func(request wire.Request) bool {
		before := asked.Load()
		if reply, unsure, err := r.Do(t.Context(), request); err != nil || unsure || reply.Problem != wire.Busy {
			t.Fatalf("got %+v, unsure %t, %v", reply, unsure, err)
		}
		return asked.Load() > before
	}
	submit, deadline := wire.Request{Submit: []wire.Submission{{}}}, time.Now().Add(patience)
	for _, want := range []bool{true, false, true, false} {
		for reaches(submit) != want {
			if time.Now().After(deadline) {
				t.Fatalf("whether a submit reaches the leader never became %t", want)
			}
		}
		if !reaches(wire.Request{Cancel: []string{"key"}}) {
			t.Fatal("a cancellation was refused without asking")
		}
	}
}
