package store

import (
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The leader's load is 50,000 orders a second of simulated time. Each round trip takes one beat.
const (
	beat            = 2 * time.Millisecond
	requestsPerBeat = 4
	ordersPerBatch  = 25
	benchKeys       = 160
	finalAfter      = 4 * time.Second
	receiptsPerPart = 256
	// warmUpOrders bring the heap to its full size.
	warmUpOrders = 750_000
)

// BenchmarkLeader times what a leader does under its lock, which limits a shard's rate. An operation is an order's whole life, and
// locked-ns/op is the figure. The rest happens on other threads, so that the leader's cache holds only its own work. Run it
// over whole checkpoints: -benchtime 500000x.
func BenchmarkLeader(b *testing.B) {
	for name, guard := range routes {
		b.Run(name, func(b *testing.B) { timeLeader(b, guard) })
	}
}

var routes = map[string]common.Address{"plain": {}, "guarded": {0x9a}}

func timeLeader(b *testing.B, guard common.Address) {
	if b.N == 1 {
		return // The trial run would take as long as the real one.
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w := newWorld(b, guard)
	for w.orders < warmUpOrders {
		w.beat(requestsPerBeat)
	}
	clear(w.took)
	clear(w.tookBeside)
	b.ResetTimer()
	for int(w.orders) < warmUpOrders+b.N {
		w.beat(requestsPerBeat)
	}
	b.StopTimer()
	var locked time.Duration
	for part, took := range w.took {
		locked += took
		b.ReportMetric(float64(took)/float64(w.orders-warmUpOrders), part+"-ns/op")
	}
	for part, took := range w.tookBeside {
		b.ReportMetric(float64(took)/float64(w.orders-warmUpOrders), part+"-ns/op")
	}
	b.ReportMetric(float64(w.disk.db.Metrics().Total().TablesSize)/float64(w.orders), "disk-B/op")
	b.ReportMetric(float64(locked)/float64(w.orders-warmUpOrders), "locked-ns/op")
	w.finish()
}

// Its entries are large enough for the dispatcher to run beside the ledger, so the race detector shows if they share anything.
func TestABusyLeaderConfirmsEveryOrder(t *testing.T) {
	for _, guard := range routes {
		w := newWorld(t, guard)
		for range 50 {
			w.beat(5 * requestsPerBeat)
		}
		w.finish()
	}
}

// world plays a leader's host, one executor, one signer and the chains.
type world struct {
	*voter
	leader *dispatch.Leader
	now    dispatch.Clock
	guard  common.Address
	// took is under the lock, by part, and tookBeside is on other threads.
	took, tookBeside map[string]time.Duration

	executor, signer mailbox
	inbox            []*wire.Message
	proposed         []proposal
	chains           []*benchChain
	holders          map[order.LaneID]*holder
}

type mailbox struct{ messages []*wire.Message }

func (m *mailbox) Send(message *wire.Message) { m.messages = append(m.messages, message) }

type benchChain struct {
	chain.Profile
	epoch  order.Epoch
	blocks []order.BlockRef
	nextAt time.Duration
	pool   []wire.Receipt
}

type holder struct {
	next   order.Nonce
	ticket order.Ticket
	batch  uint64
}

func newWorld(tb testing.TB, guard common.Address) *world {
	w := &world{voter: blankVoter(tb), now: dispatch.Clock{Monotonic: time.Second, Wall: order.TimeOf(time.Now())}, took: map[string]time.Duration{}, holders: map[order.LaneID]*holder{}}
	w.guard, w.tookBeside = guard, map[string]time.Duration{}
	rules := &policy.Rules{Guard: guard, Allow: []policy.Allow{{To: benchContract, Guarded: guard != common.Address{}, Batched: true}}, MaxGas: 1e6, Ceilings: order.Ceilings{Call: 1e12, Noop: 1e12}}
	cfg := dispatch.Config{Shards: 1, Chains: map[uint64]chain.Profile{}, Tuning: config.DefaultTuning(), Policy: func(uint64) *policy.Rules { return rules }}
	cfg.Tuning.Lease, cfg.MarkSecret = time.Hour, &order.MarkSecret{1}
	cfg.Strained = func() bool { return w.timed() || w.now.Monotonic%(10*beat) < 5*beat } // A test has it both ways.
	hello := &wire.Heartbeat{CanSign: true}
	for _, id := range []uint64{9001, 9002, 9003} {
		profile, _, _ := chain.DefaultProfile(id)
		profile.MaxInFlight *= 40
		cfg.Chains[id], hello.Chains = profile, append(hello.Chains, id)
		w.chains = append(w.chains, &benchChain{Profile: profile})
		for key := range byte(benchKeys) {
			cfg.Lanes = append(cfg.Lanes, order.LaneID{ChainID: id, Signer: common.Address{key + 1}})
		}
	}
	w.leader = dispatch.New(cfg, w.ledger, w, 1, w.now)
	w.leader.Connect(&w.executor, pki.Identity{Name: "executor", Role: pki.Executor})
	w.leader.Connect(&w.signer, pki.Identity{Name: "signer", Role: pki.Signer})
	w.post(wire.Message{Heartbeat: hello})
	for range time.Second / beat {
		w.beat(0)
	}
	must.Do(w, w.fillFilter())
	return w
}

func (w *world) Propose(command *ledger.Command) {
	w.proposed = append(w.proposed, proposal{command, w.ledger.Prove(command)})
}
func (*world) Scan(dispatch.Peer, *wire.Request) {}
func (*world) Stores() []wire.StoreView          { return nil }
func (*world) DiskFull() bool                    { return false }
func (*world) Waited(time.Duration)              {}

func (w *world) timed() bool {
	_, timed := w.TB.(*testing.B)
	return timed
}

func (w *world) locked(part string, do func()) {
	began := time.Now()
	do()
	w.took[part] += time.Since(began)
}

func (w *world) beside(part string, do func()) {
	began := time.Now()
	do()
	w.tookBeside[part] += time.Since(began)
}

// post has a message arrive in the next beat, laid out in memory as a decoder leaves it.
func (w *world) post(m wire.Message) {
	decoded := new(wire.Message)
	must.Get(decoded.UnmarshalMsg(must.Get(m.MarshalMsg(nil))))
	w.inbox = append(w.inbox, decoded)
}

func (w *world) pass() { w.now.Monotonic, w.now.Wall = w.now.Monotonic+beat, w.now.Wall.Add(beat) }

func (w *world) beat(requests int) {
	w.pass()
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		w.others(requests)
	}()
	for !done.Load() { // A busy leader keeps its core.
		if !w.timed() {
			runtime.Gosched()
		}
	}
	w.lead()
}

// lead does a beat's work under the leader's lock.
func (w *world) lead() {
	for _, p := range w.proposed {
		var outcomes []ledger.Outcome
		var changes []ledger.Change
		w.locked("ledger", func() {
			outcomes, changes = applyBeside(w.ledger, w.leader, w.ledger.Applied()+1, p.command, func() dispatch.Clock { return w.now })
		})
		w.locked("applied", func() { w.leader.Applied(outcomes, changes, w.now) })
	}
	w.proposed = nil
	w.locked("receive", func() {
		for _, m := range w.inbox {
			if m.Journal != nil {
				w.leader.Receive(&w.signer, m, w.now)
			} else {
				w.leader.Receive(&w.executor, m, w.now)
			}
		}
	})
	w.inbox = nil
	w.locked("step", func() { w.leader.Step(w.now) })
}

// others does a beat's work for everything but the leader's lock.
func (w *world) others(requests int) {
	for _, p := range w.proposed {
		ledger.Encode(p.command)
		w.beside("prove", p.prove)
	}
	if w.now.Monotonic%savePeriod == 0 {
		w.beside("save", func() { must.Do(w, errors.Join(w.saveDurably(), w.fillFilter())) })
	}
	for _, m := range w.executor.messages {
		must.Get(m.MarshalMsg(nil))
		switch {
		case m.Work != nil:
			w.sign(m.Work)
		case m.LaneState != nil:
			w.hold(m.LaneState)
		case m.ChainState != nil:
			w.chain(m.ChainState.Chain.ID).epoch = m.ChainState.Chain.Epoch
		}
	}
	w.executor.messages = nil
	for _, c := range w.chains {
		if c.epoch != 0 && w.now.Monotonic >= c.nextAt {
			w.mine(c)
		}
	}
	for range requests {
		request := &wire.Request{By: "engine"}
		for range ordersPerBatch {
			w.orders++
			spec := w.spec()
			spec.ChainID = w.chains[w.random.Uint64()%uint64(len(w.chains))].ID
			request.Submit = append(request.Submit, wire.Submission{Spec: spec})
		}
		w.post(wire.Message{Request: request})
	}
}

func (w *world) chain(id uint64) *benchChain {
	return w.chains[slices.IndexFunc(w.chains, func(c *benchChain) bool { return c.ID == id })]
}

func (w *world) sign(work *wire.Work) {
	c, h := w.chain(work.Lane.ChainID), w.holders[work.Lane]
	h.batch = work.Batch
	write := &wire.Journal{Lane: work.Lane, Epoch: work.Epoch, Write: work.Batch, Stamp: work.Stamp, Checked: c.blocks[len(c.blocks)-1]}
	for items := work.Items; len(items) > 0; {
		slot := order.Slot{Lane: work.Lane, Nonce: h.next + order.Nonce(len(write.Txs))}
		if work.Carriers == nil {
			write.Txs, items = append(write.Txs, w.signed(slot, items[0].Order, items[0].Spec)), items[1:]
			continue
		}
		size := work.Carriers[len(write.Txs)]
		write.Txs, items = append(write.Txs, w.carry(slot, items[:size], h)), items[size:]
	}
	w.post(wire.Message{Journal: write})
}

func (w *world) carry(slot order.Slot, items []wire.Item, h *holder) wire.Signed {
	manifest := &order.Manifest{Guard: w.guard, Reserve: 70_000, Until: uint64(w.now.Wall.Std().Unix()) + 30, ViewGas: 1e6}
	var specs []*order.Spec
	for _, item := range items {
		manifest.Members, specs = append(manifest.Members, order.Member{Order: item.Order, Gas: item.Spec.GasLimit, Uses: benchGasUsed}), append(specs, item.Spec)
	}
	h.ticket = manifest.GiveTickets(specs, h.ticket)
	tx := wire.Unsigned{Manifest: manifest, Fees: order.Fees{Gas: uint64(len(items)+2) * benchGasUsed}}
	return w.seal(tx, slot, order.CarrierName, must.Get(manifest.Call(specs, w.ledger.MarkSecret(), slot)))
}

func (w *world) hold(state *wire.LaneState) {
	id := state.Lane.ID
	h, c := w.holders[id], w.chain(id.ChainID)
	for _, o := range state.Orders {
		receipt := benchReceipt(o.Signer, o.Newest().Hash)
		if o.IsCarrier() {
			member := wire.MemberReceipt{Record: order.Record{Outcome: contracts.Succeeded, Logs: 1}, GasUsed: benchGasUsed}
			receipt.Members = slices.Repeat([]wire.MemberReceipt{member}, len(o.Manifest.Members))
			receipt.GasUsed *= uint64(len(receipt.Members))
		}
		c.pool = append(c.pool, receipt)
	}
	if h == nil || state.Write != 0 {
		if h == nil {
			h = new(holder)
		}
		h.next, h.ticket, w.holders[id] = state.Lane.Next, state.Lane.NextTicket, h
		w.post(wire.Message{Ready: &wire.Ready{Lane: id, Epoch: state.Lane.Epoch, Batch: h.batch, Room: 256, Health: wire.Healthy, Guard: w.guard}})
	}
}

func (w *world) mine(c *benchChain) {
	mined := wire.Block{Ref: order.BlockRef{Number: uint64(len(c.blocks))}}
	w.noise(mined.Ref.Hash[:])
	seen := &wire.Observation{ChainID: c.ID, Epoch: c.epoch, At: mined.Ref, Compared: true}
	if len(c.blocks) > 0 {
		mined.Parent = c.blocks[len(c.blocks)-1].Hash
	}
	c.blocks, c.nextAt = append(c.blocks, mined.Ref), w.now.Monotonic+c.BlockTime
	seen.Final = &c.blocks[max(len(c.blocks)-1-int(finalAfter/c.BlockTime), 0)]
	var used uint64
	for i := range c.pool {
		used += c.pool[i].GasUsed
	}
	seen.Loads = []wire.Load{{Block: mined.Ref.Number, Time: uint64(w.now.Wall.Std().Unix()), BaseFee: 1e8, GasLimit: uint64(16e9 * c.BlockTime.Seconds()), GasUsed: used, OurGas: used}}
	for key := 0; len(c.blocks) == 1 && key < benchKeys; key++ {
		seen.Accounts = append(seen.Accounts, wire.Account{Signer: common.Address{byte(key + 1)}, Quiet: true, Balance: *uint256.NewInt(1e19)})
	}
	slices.SortStableFunc(c.pool, func(a, b wire.Receipt) int { return a.Signer.Cmp(b.Signer) })
	for more := true; more; mined.Part++ {
		end := 0
		for orders := 0; end < len(c.pool) && orders < receiptsPerPart; end++ {
			orders += max(len(c.pool[end].Members), 1)
		}
		for end < len(c.pool) && c.pool[end].Signer == c.pool[end-1].Signer {
			end++
		}
		mined.Receipts, c.pool = c.pool[:end], c.pool[end:]
		more = len(c.pool) > 0
		mined.More = more
		seen.Blocks = append(seen.Blocks, mined)
	}
	w.post(wire.Message{Observation: seen})
}

func (w *world) finish() {
	for end := w.now.Monotonic + finalAfter + 3*time.Second; w.now.Monotonic < end; {
		w.beat(0)
	}
	if counts, queued := w.ledger.Counts(), w.leader.Overview().Chains[0].Queued; counts[order.Confirmed] != uint64(w.orders) || queued != 0 {
		w.Fatalf("of %d orders, %d are in line, and these are in each state: %v", w.orders, queued, counts)
	}
}
