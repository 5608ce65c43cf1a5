package dispatch_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var lane = order.LaneID{ChainID: 1, Signer: common.Address{1}}

// shard is a leader whose proposals commit at once.
type shard struct {
	*dispatch.Leader
	ledger             *ledger.Ledger
	disk               memdisk.Disk
	now                dispatch.Clock
	proposed           [][]byte
	executor, signer   *peer
	lease, maxCheckAge time.Duration
	witnesses          *witness.Panel
	stores             []wire.StoreView
	diskFull           bool
	strained           bool
	backup             func() (uint64, bool)
	// window, unless zero, is the configured one.
	window int
	rules  *policy.Rules
	// otherLanes are configured too.
	otherLanes []order.LaneID
	// These bounds, unless zero, replace the usual ones.
	maxQueued, maxWaiting, maxBytes int
	// shards, unless zero, is how many there are.
	shards int
	// cold means that every store has restarted.
	cold bool
	// The executor answers each look, unless it is blind. The head is so many blocks ahead of the cursor, and has those nonces, or zero.
	blind  bool
	ahead  uint64
	nonces map[common.Address]order.Nonce
}

type peer struct {
	heard []*wire.Message
	// look is the last that has not been answered.
	look *wire.Look
}

func (p *peer) Send(m *wire.Message) {
	_, _ = m.MarshalMsg(nil) // Only a panic matters.
	p.heard, p.look = append(p.heard, m), cmp.Or(m.Look, p.look)
}

func (s *shard) Propose(c *ledger.Command) { s.proposed = append(s.proposed, ledger.Encode(c)) }
func (s *shard) Stores() []wire.StoreView  { return s.stores }
func (s *shard) DiskFull() bool            { return s.diskFull }
func (*shard) Waited(time.Duration)        {}

func (s *shard) Scan(p dispatch.Peer, r *wire.Request) {
	s.save()
	p.Send(&wire.Message{Reply: ledger.Scan(&s.disk, r)})
}

func (s *shard) save() {
	checkpoint := s.ledger.Checkpoint()
	checkpoint.Write(&s.disk)
	s.ledger.Saved(checkpoint)
}

var secret = &order.MarkSecret{1}

// restart begins a term from what is on disk.
func (s *shard) restart(t testing.TB) {
	var err error
	if s.ledger, err = ledger.Open(&s.disk, 0, max(s.shards, 1)); err != nil {
		t.Fatal(err)
	}
	profile, _, _ := chain.DefaultProfile(lane.ChainID)
	profile.Window = cmp.Or(s.window, profile.Window)
	cfg := dispatch.Config{Shards: max(s.shards, 1), Lanes: append([]order.LaneID{lane}, s.otherLanes...), Chains: map[uint64]chain.Profile{lane.ChainID: profile}, Tuning: config.DefaultTuning()}
	cfg.Witnesses, cfg.Policy = s.witnesses, func(uint64) *policy.Rules { return s.rules }
	cfg.Tuning.Lease, cfg.Tuning.MaxCheckAge = cmp.Or(s.lease, time.Hour), cmp.Or(s.maxCheckAge, time.Hour)
	cfg.Tuning.MaxQueued, cfg.Tuning.MaxWaiting = cmp.Or(s.maxQueued, cfg.Tuning.MaxQueued), cmp.Or(s.maxWaiting, cfg.Tuning.MaxWaiting)
	cfg.Cold, cfg.Strained = s.cold, func() bool { return s.strained }
	cfg.MaxBytes, cfg.MarkSecret, cfg.Backup = s.maxBytes, secret, s.backup
	s.Leader, s.proposed, s.executor, s.signer = dispatch.New(cfg, s.ledger, s, 1, s.now), nil, &peer{}, &peer{}
	s.Connect(s.executor, pki.Identity{Name: "executor", Role: pki.Executor})
	s.Connect(s.signer, pki.Identity{Name: "signer", Role: pki.Signer})
	s.receive(t, &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}})
}

func (s *shard) receive(t testing.TB, m *wire.Message) {
	const steps, step = 6, 100 * time.Millisecond
	from := s.executor
	if m.Journal != nil {
		from = s.signer
	}
	s.Receive(from, m, s.now)
	for range steps {
		s.pass(t, step)
	}
}

func (s *shard) pass(t testing.TB, d time.Duration) {
	s.now = dispatch.Clock{Monotonic: s.now.Monotonic + d, Wall: s.now.Wall.Add(d)}
	for s.Step(s.now); len(s.proposed) > 0; s.proposed = s.proposed[1:] {
		command, err := ledger.Decode(s.proposed[0])
		if err != nil {
			t.Fatal(err)
		}
		outcomes, changes := s.ledger.Apply(s.ledger.Applied()+1, command)
		s.Applied(outcomes, changes, s.now)
	}
	if ask := s.executor.look; ask != nil && !s.blind {
		s.executor.look = nil
		answer := &wire.Look{ChainID: ask.ChainID, Asked: ask.Asked, Block: s.ledger.Chain(ask.ChainID).Cursor.Number + s.ahead}
		for _, signer := range ask.Signers {
			answer.Nonces = append(answer.Nonces, order.Slot{Lane: order.LaneID{ChainID: ask.ChainID, Signer: signer}, Nonce: s.nonces[signer]})
		}
		s.Receive(s.executor, &wire.Message{Look: answer}, s.now)
		s.pass(t, 0)
	}
}

func block(number uint64, receipts ...wire.Receipt) wire.Block {
	return wire.Block{Ref: order.BlockRef{Number: number, Hash: common.Hash{byte(number)}}, Parent: common.Hash{byte(number - 1)}, Receipts: receipts}
}

// original signs an order whose call is empty.
func original(secret *order.MarkSecret, id order.ID, spec *order.Spec, nonce order.Nonce) wire.Signed {
	tx := order.Tx{Slot: order.Slot{Lane: lane, Nonce: nonce}}
	tx.Mark = secret.Mark(secret.Name(spec), tx)
	return wire.Signed{Tx: wire.Unsigned{Order: id, Nonce: nonce, Kind: order.Original, Mark: tx.Mark}, Hash: tx.Hash(&[65]byte{})}
}

// story takes orders from submit to a final block, with one message of nearly every kind.
func story() []*wire.Message {
	probe := order.Probe{To: common.Address{2}}
	observe := func(b wire.Block, nonce order.Nonce) *wire.Message {
		return &wire.Message{Observation: &wire.Observation{
			ChainID: 1, Epoch: 1, Blocks: []wire.Block{b}, At: b.Ref, Final: &order.BlockRef{Number: b.Ref.Number - 1, Hash: b.Parent}, Compared: true,
			Accounts: []wire.Account{{Signer: lane.Signer, Nonce: nonce, Quiet: true}}, Readings: []wire.Reading{{Probe: probe.Digest()}},
			Agreed: []wire.AgreedBlock{{Ref: b.Ref}}, Nonces: &wire.Nonces{At: b.Ref, Slots: []order.Slot{{Lane: lane, Nonce: nonce}}}, Base: &wire.Nonces{},
		}}
	}
	signed := original(secret, 1, &order.Spec{Key: "{t}a", OCO: "o"}, 0)
	ask := func(r wire.Request) *wire.Message { return &wire.Message{Request: &r} }
	return []*wire.Message{
		observe(block(2), 0),
		ask(wire.Request{Submit: []wire.Submission{
			{Spec: &order.Spec{Key: "{t}a", ChainID: 1, Exclusive: true, OCO: "o"}},
			{Spec: &order.Spec{Key: "{t}b", ChainID: 1, Exclusive: true, OCO: "o", NotBefore: 2e6, ExpiresAt: 9e9}},
			{Spec: &order.Spec{Key: "c", ChainID: 1, Trigger: &order.Condition{Probe: probe, Op: order.Lte}}},
			{Spec: &order.Spec{Key: "d", ChainID: 1}},
		}}),
		{Ready: &wire.Ready{Lane: lane, Epoch: 1, Room: 10, Health: wire.Healthy}},
		{Journal: &wire.Journal{Lane: lane, Epoch: 1, Write: 1, Stamp: wire.Stamp{Term: 1}, Txs: []wire.Signed{signed}}},
		{Ready: &wire.Ready{Lane: lane, Epoch: 1, Batch: 1, Room: 10, Verdicts: []wire.Verdict{{Order: 4, Failure: refused}}}},
		ask(wire.Request{Attempts: []order.Slot{{Lane: lane, Nonce: 1}}}),
		ask(wire.Request{Get: &wire.Get{Key: "{t}a", Wait: order.Confirmed, Timeout: time.Second}}),
		observe(block(3, wire.Receipt{Signer: lane.Signer, Hash: signed.Hash}), 1),
		observe(block(4, wire.Receipt{Signer: lane.Signer, Hash: common.Hash{9}, Tx: &wire.Transaction{Nonce: 1}}), 2),
		ask(wire.Request{Configure: &wire.Configure{Lane: lane, Mode: order.Active}}),
		observe(block(5), 2),
		ask(wire.Request{Cancel: []string{"c"}}),
		ask(wire.Request{List: &wire.List{Prefix: "{", Limit: 1}}),
		ask(wire.Request{Slots: &wire.Slots{From: order.Slot{Lane: lane}, Limit: 1}}),
		ask(wire.Request{Events: &wire.Events{After: 1, Limit: 2, Timeout: time.Second}}),
		ask(wire.Request{Overview: true}),
	}
}

// play tells the story with one message replaced, and then starts again from disk.
func play(t testing.TB, at int, other *wire.Message, stores ...wire.StoreView) *shard {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, stores: stores}
	s.restart(t)
	for i, m := range story() {
		if i == at {
			m = other
		}
		s.receive(t, m)
	}
	s.save()
	s.restart(t)
	return s
}

func TestTheStoryEndsItsOrders(t *testing.T) {
	s := play(t, -1, nil)
	for key, want := range map[string]order.State{"{t}a": order.Confirmed, "{t}b": order.Failed, "c": order.Failed, "d": order.Failed} {
		if o := s.ledger.Order(key); o.State != want {
			t.Errorf("%s is %s, want %s", key, o.State, want)
		}
	}
}

// Nothing is final until most voters have reported their files. A store that was named and never started is no voter.
func TestASilentLearnerHoldsUpNoOrder(t *testing.T) {
	s := play(t, -1, nil, wire.StoreView{}, wire.StoreView{Member: wire.Member{Name: "fresh"}, Learner: true})
	if o := s.ledger.Order("{t}a"); o.State != order.Confirmed {
		t.Errorf("the order is %s", o.State)
	}
}

// A message that made the ledger panic would be in the log, and stop every store at every start.
func FuzzNoMessageStopsAStore(f *testing.F) {
	for i, m := range story() {
		frame, _ := m.MarshalMsg(nil) // Encoding to memory cannot fail.
		f.Add(i, frame)
	}
	f.Fuzz(func(t *testing.T, at int, frame []byte) {
		if _, err := msgp.Skip(frame); err != nil {
			return // The decoder would allocate whatever length a cut-off list claims.
		}
		var m wire.Message
		if _, err := m.UnmarshalMsg(frame); err == nil {
			play(t, at, &m)
		}
	})
}
