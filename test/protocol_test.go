package test_test

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// peer is a connection on which the test speaks the wire protocol. It keeps all that it hears.
type peer struct {
	t    *testing.T
	conn *link.Conn

	mu     sync.Mutex
	heard  []*wire.Message
	lastID uint64
}

func (c *cluster) dial(as, to pki.Identity) *peer {
	node := loadNode(c.Paths(), as)
	var address string
	if to.Role == pki.Signer {
		address = node.Cluster.Signer(to.Name).Address
	} else {
		address = node.Cluster.Store(to.Name).Address
	}
	p := &peer{t: c.t, conn: must.Get(link.Dial(c.ctx(), node.TLS, address, to))}
	var listening sync.WaitGroup
	listening.Go(func() {
		p.conn.ReceiveMessages(func(m *wire.Message) {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.heard = append(p.heard, m)
		})
	})
	c.t.Cleanup(func() { p.conn.Close(); listening.Wait() })
	return p
}

// send may find that the peer has hung up, which is one way to refuse.
func (p *peer) send(m *wire.Message) { _ = p.conn.SendMessage(m) }

func (p *peer) history() []*wire.Message {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.heard)
}

// await returns the newest message that matches.
func (p *peer) await(what string, matches func(*wire.Message) bool) (found *wire.Message) {
	p.t.Helper()
	eventually(p.t, what, func() bool {
		for _, m := range p.history() {
			if matches(m) {
				found = m
			}
		}
		return found != nil
	})
	return found
}

// ask also shows that everything sent before it has been dealt with.
func (p *peer) ask(request wire.Request) *wire.Reply {
	p.t.Helper()
	p.lastID++
	request.ID = p.lastID
	p.send(&wire.Message{Request: &request})
	return p.await("the reply", func(m *wire.Message) bool { return m.Reply != nil && m.Reply.ID == request.ID }).Reply
}

func (p *peer) saw(signature [65]byte) bool {
	return slices.ContainsFunc(p.history(), func(m *wire.Message) bool { return bytes.Contains(must.Get(m.MarshalMsg(nil)), signature[:32]) })
}

// impostor holds a cluster's one lane with an executor's certificate, and obeys no rule.
type impostor struct {
	*cluster
	leader        pki.Identity
	store, signer *peer
	lane          order.Lane
	writes        uint64
	secret        *order.MarkSecret
	specs         map[order.ID]*order.Spec
}

var (
	holderID    = pki.Identity{Name: "executor-1", Role: pki.Executor}
	bystanderID = pki.Identity{Name: "executor-2", Role: pki.Executor}
	signerID    = pki.Identity{Name: "signer-1", Role: pki.Signer}
	fees        = order.Fees{Gas: 200_000, MarkGas: 4300, Tip: params.GWei, Cap: 2 * params.GWei}
)

const maxCheckAge = 10 * time.Second

// startImpostor stretches the timings, so that a refusal is never owed to a slow machine.
func startImpostor(t *testing.T, stores int) *impostor {
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Stores: stores, Executors: 2}, Configure: func(f *config.File) {
		f.Tuning.Lease, f.Tuning.MaxCheckAge = &config.Duration{Value: patience}, &config.Duration{Value: maxCheckAge}
		f.Tuning.ElectionTimeout = &config.Duration{Value: 5 * time.Second}
	}})
	// A clean stop would wait as long as an election for someone to hand over to.
	t.Cleanup(func() { must.Do(t, c.Kill(c.Names(devnet.RoleStore)...)) })
	x := &impostor{cluster: c, specs: map[order.ID]*order.Spec{}, leader: pki.Identity{Name: devnettest.FullStatus(c.ctx(), t, c.api).Shards[0].Leader, Role: pki.Store}}
	must.Do(t, c.Kill(c.Names(devnet.RoleExecutor)...))
	x.signer = c.dial(holderID, signerID)
	x.takeLane()
	return x
}

func (x *impostor) takeLane() {
	x.store = x.dial(holderID, x.leader)
	x.stamp()
	state := x.store.await("the lease", func(m *wire.Message) bool { return m.LaneState != nil && m.LaneState.Lane.Holder == holderID.Name }).LaneState
	x.lane, x.secret = state.Lane, state.MarkSecret
}

func (x *impostor) stamp() wire.Stamp {
	x.store.send(&wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{simulatedID}, CanSign: true}})
	x.store.ask(wire.Request{Overview: true})
	return *x.store.await("a stamp", func(m *wire.Message) bool { return m.Stamp != nil }).Stamp
}

// save passes by the API, and so by its check of the policy.
func (x *impostor) save(key string, call order.Call) *order.Order {
	o := x.store.ask(wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: key, ChainID: simulatedID, Call: call}}}}).Results[0].Order.Order()
	x.specs[o.ID] = o.Spec
	return o
}

// marked gives a request the marks that it should have, so that no refusal is owed to them.
func (x *impostor) marked(request *wire.Sign) *wire.Sign {
	tx := &request.Txs[0]
	if spec := x.specs[tx.Order]; spec != nil {
		tx.Mark = x.secret.Mark(x.secret.Name(spec), order.NewTx(order.Slot{Lane: request.Lane, Nonce: tx.Nonce}, tx.Kind, tx.Call, tx.Fees))
	}
	return request
}

func tradeCall(key string) order.Call {
	return order.Call{To: perps.Address, Data: perps.Execute(perps.KeyHash(key), trader, 0, 1, 0)}
}

// request asks, rightly, for an order's first attempt.
func (x *impostor) request(o *order.Order) *wire.Sign {
	x.writes++
	return x.marked(&wire.Sign{
		Lane: x.lane.ID, Epoch: x.lane.Epoch, Write: x.writes, Stamp: x.stamp(),
		Txs: []wire.Unsigned{{Order: o.ID, Nonce: x.lane.Next, Kind: order.Original, Fees: fees, Call: o.Spec.Call}},
	})
}

// sign returns once the signer or the store has dealt with a request, with the signer's refusal.
func (x *impostor) sign(request *wire.Sign) (refusal *wire.Refusal) {
	x.t.Helper()
	x.signer.send(&wire.Message{Sign: request})
	eventually(x.t, "the write is dealt with", func() bool {
		for _, m := range append(x.signer.history(), x.store.history()...) {
			if m.Refusal != nil && m.Refusal.Write == request.Write {
				refusal = m.Refusal
			}
			if refusal != nil || m.LaneState != nil && m.LaneState.Write == request.Write {
				return true
			}
		}
		return false
	})
	return refusal
}

// obtained returns every signed transaction that the impostor could build from what it has heard.
func (x *impostor) obtained() (txs []*types.Transaction, signatures [][65]byte) {
	for _, m := range append(x.signer.history(), x.store.history()...) {
		if m.Journal != nil {
			x.t.Fatal("an executor was sent a journal write")
		}
		for _, o := range ordersIn(m) {
			for i := range o.Attempts {
				if a := &o.Attempts[i]; a.Signature != [65]byte{} && !slices.Contains(signatures, a.Signature) {
					tx := new(types.Transaction)
					must.Do(x.t, tx.UnmarshalBinary(o.Raw(a)))
					txs, signatures = append(txs, tx), append(signatures, a.Signature)
				}
			}
		}
	}
	return txs, signatures
}

func ordersIn(m *wire.Message) (orders []*order.Order) {
	if m.LaneState != nil {
		return m.LaneState.Orders
	}
	if m.Reply != nil {
		for _, result := range m.Reply.Results {
			orders = append(orders, result.Order.Order())
		}
		orders = append(orders, m.Reply.Page()...)
	}
	return slices.DeleteFunc(orders, func(o *order.Order) bool { return o == nil })
}

func (x *impostor) expectObtained(after string, want int) {
	x.t.Helper()
	x.store.ask(wire.Request{Overview: true})
	if txs, _ := x.obtained(); len(txs) != want {
		x.t.Fatalf("after %s, the executor has %d signatures, want %d", after, len(txs), want)
	}
}

func TestAnExecutorObtainsOnlyAcceptedCallsAndNoops(t *testing.T) {
	t.Parallel()
	x := startImpostor(t, 1)
	a, b := x.save("a", tradeCall("a")), x.save("b", tradeCall("b"))
	cancelled := x.save("cancelled", tradeCall("cancelled"))
	x.store.ask(wire.Request{Cancel: []string{"cancelled"}})
	paying := tradeCall("paying")
	paying.Value = *uint256.NewInt(1)
	theft := order.Call{To: common.Address{0xba, 0xd}, Value: *uint256.NewInt(params.Ether)}

	for name, c := range map[string]struct {
		order *order.Order
		edit  func(*wire.Sign, *wire.Unsigned)
		// policy means that the signer refuses; otherwise the store does.
		policy bool
	}{
		"a saved order to a forbidden address": {order: x.save("theft", theft), policy: true},
		"a saved order with a forbidden value": {order: x.save("paying", paying), policy: true},
		"a cancelled order":                    {order: cancelled},
		"a forbidden call in an order's name":  {a, func(_ *wire.Sign, tx *wire.Unsigned) { tx.Call = theft }, true},
		"fees above the ceiling":               {a, func(_ *wire.Sign, tx *wire.Unsigned) { tx.Fees.Cap = 1e15 }, true},
		"another call in an order's name":      {a, func(_ *wire.Sign, tx *wire.Unsigned) { tx.Call = b.Spec.Call }, false},
		"an order that nobody submitted":       {a, func(_ *wire.Sign, tx *wire.Unsigned) { tx.Order = 1000 }, false},
		"another revision":                     {a, func(_ *wire.Sign, tx *wire.Unsigned) { tx.Revision++ }, false},
		"a nonce beyond the next":              {a, func(_ *wire.Sign, tx *wire.Unsigned) { tx.Nonce++ }, false},
		"a bump without a slot":                {a, func(_ *wire.Sign, tx *wire.Unsigned) { tx.Kind = order.FeeBump }, false},
		"a stamp that is too old":              {a, func(s *wire.Sign, _ *wire.Unsigned) { s.Stamp.Monotonic -= maxCheckAge }, false},
		"a stamp of another term":              {a, func(s *wire.Sign, _ *wire.Unsigned) { s.Stamp.Term-- }, false},
	} {
		request := x.request(c.order)
		if c.edit != nil {
			c.edit(request, &request.Txs[0])
		}
		if refusal := x.sign(x.marked(request)); (refusal != nil) != c.policy {
			t.Errorf("%s: the signer said %+v", name, refusal)
		}
		x.expectObtained(name, 0)
	}

	for _, mark := range []order.Mark{{}, x.request(b).Txs[0].Mark} {
		request := x.request(a)
		request.Txs[0].Mark = mark
		x.sign(request)
	}
	x.expectObtained("no mark, and another order's", 0)

	x.sign(x.request(a))
	x.expectObtained("a right request", 1)
	slotOfA := func(o *order.Order, kind order.Kind, position int, call order.Call) *wire.Sign {
		request := x.request(o)
		request.Txs[0].Kind, request.Txs[0].Position, request.Txs[0].Call = kind, position, call
		request.Txs[0].Fees.Cap += x.writes
		return x.marked(request)
	}
	x.sign(slotOfA(b, order.Original, 0, b.Spec.Call))
	x.sign(slotOfA(b, order.FeeBump, 0, b.Spec.Call))
	x.sign(slotOfA(a, order.FeeBump, 1, b.Spec.Call))
	second := x.request(a)
	second.Txs[0].Nonce++
	x.sign(x.marked(second))
	x.expectObtained("a second call for a slot, and a second slot for a call", 1)
	x.sign(slotOfA(a, order.Noop, 1, theft))
	x.sign(slotOfA(a, order.FeeBump, 2, b.Spec.Call))
	x.expectObtained("a no-op that names a call, and another call after it", 2)
	x.store.ask(wire.Request{Cancel: []string{"a"}})
	x.sign(slotOfA(a, order.FeeBump, 2, a.Spec.Call))
	x.expectObtained("its own call after a no-op and a cancellation", 2)

	txs, _ := x.obtained()
	for i, want := range []order.Call{a.Spec.Call, {To: x.lane.ID.Signer}} {
		tx := txs[i]
		from := must.Get(types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx))
		if from != x.lane.ID.Signer || tx.Nonce() != uint64(x.lane.Next) || *tx.To() != want.To || tx.Value().Sign() != 0 || !bytes.Equal(tx.Data(), want.Data) {
			t.Errorf("signature %d is for %s", i, must.Get(tx.MarshalJSON()))
		}
	}
}

func TestOnlyTheHolderSeesASignatureAndOnlyAfterTheCommit(t *testing.T) {
	t.Parallel()
	x := startImpostor(t, 3)
	bystander, bystandersSigner := x.dial(bystanderID, x.leader), x.dial(bystanderID, signerID)
	bystander.send(&wire.Message{Heartbeat: &wire.Heartbeat{}})
	request := x.request(x.save("a", tradeCall("a")))

	followers := slices.DeleteFunc(x.Names(devnet.RoleStore), func(name string) bool { return name == x.leader.Name })
	must.Do(t, x.Pause(followers...))
	// The epoch is no secret, so any executor can ask. The answer still goes to the holder.
	bystandersSigner.send(&wire.Message{Sign: request})
	eventually(t, "the signer has signed", func() bool {
		return strings.Contains(x.get(signerID.Name, "/metrics"), "kestrel_signer_signatures_total 1\n")
	})
	time.Sleep(300 * time.Millisecond) // A leader that did not wait would have sent it by now.
	if txs, _ := x.obtained(); len(txs) > 0 {
		t.Fatal("the holder has a signature that only one store holds")
	}
	must.Do(t, x.Resume(followers...))
	x.store.await("the commit", func(m *wire.Message) bool { return m.LaneState != nil && m.LaneState.Write == request.Write })
	x.expectObtained("the commit", 1)

	spec := &order.Spec{Key: "a", ChainID: simulatedID, Call: tradeCall("a")}
	for _, read := range []wire.Request{
		{Get: &wire.Get{Key: "a"}}, {List: &wire.List{Limit: 10}}, {Slots: &wire.Slots{From: order.Slot{Lane: x.lane.ID}, Limit: 10}},
		{Submit: []wire.Submission{{Spec: spec}}}, {Cancel: []string{"a"}},
	} {
		if orders := ordersIn(&wire.Message{Reply: bystander.ask(read)}); len(orders) != 1 || len(orders[0].Attempts) != 1 {
			t.Fatalf("%+v was answered with %+v", read, orders)
		}
	}
	bystander.ask(wire.Request{Events: &wire.Events{After: wire.Oldest, Limit: 10}})
	bystander.ask(wire.Request{Overview: true})
	_, signatures := x.obtained()
	if !x.store.saw(signatures[0]) || bystander.saw(signatures[0]) || bystandersSigner.saw(signatures[0]) {
		t.Fatal("the signature did not go to the holder alone")
	}
}

func TestOnlyASignerWritesToTheJournalAndOnlyInTheCurrentEpoch(t *testing.T) {
	t.Parallel()
	x := startImpostor(t, 1)
	a, former := x.save("a", tradeCall("a")), x.lane.Epoch
	// The store checks that the hash is of the order's call. Only the chain checks the signature.
	write := func(p *peer, epoch order.Epoch) {
		r := x.request(a)
		signed := wire.Signed{Tx: r.Txs[0], Signature: [65]byte{1}}
		signed.Hash = order.NewTx(order.Slot{Lane: r.Lane, Nonce: x.lane.Next}, order.Original, a.Spec.Call, fees).With(signed.Tx.Mark).Hash(&signed.Signature)
		p.send(&wire.Message{Journal: &wire.Journal{Lane: r.Lane, Epoch: epoch, Write: r.Write, Stamp: r.Stamp, Txs: []wire.Signed{signed}}})
	}
	expect := func(p *peer, who string, want int) {
		t.Helper()
		p.ask(wire.Request{Overview: true})
		if got := len(x.store.ask(wire.Request{Get: &wire.Get{Key: "a"}}).Orders[0].Order().Attempts); got != want {
			t.Fatalf("after the write of %s, the order has %d attempts", who, got)
		}
	}
	operator, signer, store := x.dial(config.Operator, x.leader), x.dial(signerID, x.leader), x.dial(x.leader, x.leader)
	write(x.store, former)
	expect(x.store, "the holder", 0)
	write(operator, former)
	expect(operator, "an operator", 0)
	write(store, former)
	<-store.conn.Closed()
	expect(x.store, "a store", 0)

	x.store.conn.Close()
	if x.takeLane(); x.lane.Epoch <= former {
		t.Fatalf("a new lease has epoch %d, after %d", x.lane.Epoch, former)
	}
	write(signer, former)
	expect(signer, "a signer, in the last epoch", 0)
	write(signer, x.lane.Epoch+1)
	expect(signer, "a signer, in an epoch to come", 0)
	write(signer, x.lane.Epoch)
	expect(signer, "a signer", 1)
	if reply := signer.ask(wire.Request{Cancel: []string{"a"}}); reply.Problem != wire.Denied {
		t.Fatalf("a signer's request was answered %+v", reply)
	}
}
