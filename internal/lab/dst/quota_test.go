package dst

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A block's receipts weigh as much as receiptsCalls calls, and a send as sendCalls.
const receiptsCalls, sendCalls = 20, 2

// providerQuota takes so many calls a second, and saves up a second's worth.
type providerQuota struct {
	perSecond, credit float64
	at                time.Duration
	taken, refused    int
	// sendCalls, unless zero, takes the place of the usual weight, and the executors' files state the quota.
	sendCalls int
}

// take returns how many of some calls get through.
func (q *providerQuota) take(calls int, now time.Duration) int {
	q.credit, q.at = min(q.credit+q.perSecond*(now-q.at).Seconds(), q.perSecond), now
	through := min(calls, int(q.credit))
	q.credit, q.taken, q.refused = q.credit-float64(through), q.taken+through, q.refused+calls-through
	return through
}

// uses is empty where no node has a quota, which spares most runs the answers.
func (r *rpcClient) uses() []wire.Use {
	if !slices.ContainsFunc(r.chain.nodes, func(n *node) bool { return n.quota != nil }) {
		return nil
	}
	for _, l := range r.links {
		if q := l.node.quota; q != nil && q.sendCalls != 0 {
			l.Budget.Plan = quota.Plan{PerSecond: q.perSecond, Weights: map[string]float64{"eth_sendrawtransaction": float64(q.sendCalls), "eth_getblockreceipts": receiptsCalls}}
		}
	}
	return r.set.Uses(r.clock())
}

// metered charges some calls, and repeats those that the quota refuses, as ethrpc does. It ends in limited or in through. try may be nil.
func (r *rpcClient) metered(l *rpcLink, kind quota.Kind, calls int, try *endpoint.Try, unwanted *bool, limited, through func()) {
	const mostFruitless = 8
	if l.node.quota == nil {
		through()
		return
	}
	var fruitless int
	var repeat bool
	var next func()
	next = func() {
		weight, wait := l.Budget.Plan.Weight("eth_call"), l.Budget.Rest(r.clock())
		if fruitless == mostFruitless || unwanted != nil && *unwanted || wait > time.Second {
			r.after(0, limited)
			return
		}
		count := min(calls, max(l.Budget.MostCalls(kind), receiptsCalls))
		if wait == 0 && !repeat {
			if wait = l.Budget.Spend(kind, weight*float64(count), r.clock()); try != nil {
				try.Defer(kind, wait)
			}
		}
		if wait > 0 {
			r.after(wait, next)
			return
		}
		taken := l.node.quota.take(count, r.w.now)
		l.Budget.Took(endpoint.Reply{Kind: kind, Through: weight * float64(taken), Refused: weight * float64(count-taken), Repeat: repeat}, r.clock())
		calls, fruitless, repeat = calls-taken, fruitless+1, taken < count
		if taken > 0 {
			fruitless = 0
		}
		if calls == 0 {
			through()
		} else {
			r.after(l.node.delay+r.w.latency(), next)
		}
	}
	next()
}

// allowed returns how many of a send's transactions its endpoint's budget lets leave.
func (r *rpcClient) allowed(l *rpcLink, signer common.Address, count int) int {
	if l.node.quota == nil || count == 0 {
		return count
	}
	return r.set.Allow(signer, l.Endpoint, count, r.clock())
}

// maySend reports whether they get past its quota. They go whole or not at all.
func (r *rpcClient) maySend(l *rpcLink, count int) bool {
	if l.node.quota == nil || count == 0 {
		return true
	}
	weight, calls := l.Budget.Plan.Weight("eth_call"), cmp.Or(l.node.quota.sendCalls, sendCalls)*count
	l.Budget.Spend(quota.Send, weight*float64(calls), r.clock())
	taken := l.node.quota.take(calls, r.w.now)
	l.Budget.Took(endpoint.Reply{Kind: quota.Send, Through: weight * float64(taken), Refused: weight * float64(calls-taken), Sends: true}, r.clock())
	return taken == calls
}

// budgeting is what a lane has said of its reads.
type budgeting struct {
	check     uint64
	checkKind quota.Kind
	waits     bool
}

func (b *budgeting) kindOf(id uint64) quota.Kind {
	if id == b.check {
		return b.checkKind
	}
	return quota.Send
}

func (b *budgeting) sooner(next time.Duration) time.Duration {
	if b.waits {
		next = min(next, 50*time.Millisecond)
	}
	b.waits = false
	return next
}

func (h *heldLane) CheckRoom() int {
	room := h.set.CheckRoom(h.w.lanes[h.index].Signer, h.clock())
	h.waits = room == 0
	return room
}

func (h *heldLane) ReserveChecks(id uint64, count int, urgent bool) {
	h.check, h.checkKind = id, quota.Check
	if urgent {
		h.checkKind = quota.Urgent
	}
	h.set.Reserve(h.w.lanes[h.index].Signer, count, urgent, h.clock())
}

func (h *heldLane) RoundTrip() time.Duration { return h.set.RoundTrip() }

func (h *heldLane) Since(at time.Time) (uint64, bool) { return h.set.Since(at) }

func (h *heldLane) OrderTime() time.Duration { return h.set.OrderTime(h.clock()) }

func (h *heldLane) SendRoom() int { return h.set.RepairRoom(h.clock()) }

func (h *heldLane) AwaitQuota() { h.set.AwaitQuota(h.clock()) }

func (h *heldLane) IsQuotaAwaited() bool { return h.set.IsQuotaAwaited(h.clock()) }

// behindProviders has eight executors and four keys share three providers, each with a quota that nobody has configured.
func behindProviders(t *testing.T, perSecond float64, script func(w *world, c *modelChain), reshape ...func(*world)) {
	t.Helper()
	scenario(t, publicPool, func(w *world, c *modelChain) {
		for _, n := range c.nodes {
			n.delay, n.quota = 40*time.Millisecond, &providerQuota{perSecond: perSecond}
		}
		w.run(2 * time.Second)
		script(w, c)
		for _, n := range c.nodes {
			n.quota.perSecond = 1e6
		}
	}, append(reshape, func(w *world) {
		w.executorCount, w.keys = 8, maxKeys
		w.addChain(publicPool, blockTime, 3, true)
	})...)
}

// firesWithin has an urgent stop rest, crosses its price, and requires that the chain sees it in time.
func (w *world) firesWithin(c *modelChain, limit time.Duration) {
	stop := w.newOrder(c, 0)
	stop.Trigger, stop.Priority = priceIs(order.Gt, c.price), order.Urgent
	w.submit(stop)
	w.awaitState(order.Waiting, stop)
	w.run(time.Second)
	c.price++
	crossed := w.now
	w.awaitAttempts(stop, 1)
	require(w.now-crossed <= limit, "an urgent stop was sent after %s", w.now-crossed)
}

func (w *world) signed(specs []*order.Spec) (count int) {
	for _, spec := range specs {
		if w.order(spec).HasSlot() {
			count++
		}
	}
	return count
}

// The invariant of the budget: however many orders are due, the chain is followed, urgent stops fire, the rest go on,
// and few calls are wasted on refusals.
func TestACascadeBehindQuotasStarvesNoKindOfWork(t *testing.T) {
	behindProviders(t, 300, func(w *world, c *modelChain) {
		var specs []*order.Spec
		for range 5 {
			specs = append(specs, w.submitPlain(c, 1000)...)
		}
		w.run(5 * time.Second)
		before, began := w.signed(specs), w.now
		for _, n := range c.nodes {
			n.quota.taken, n.quota.refused = 0, 0
		}
		for range 12 {
			w.firesWithin(c, 2*time.Second)
			behind := c.head.Number - w.leader().running.leader.Overview().Chains[0].Chain.Cursor.Number
			require(behind <= 6, "the follower is %d blocks behind", behind)
		}
		seconds := (w.now - began).Seconds()
		rate := float64(w.signed(specs)-before) / seconds
		t.Logf("%.0f orders a second", rate)
		for place, n := range c.nodes {
			t.Logf("node %d took %.0f calls a second, and refused %.0f", place, float64(n.quota.taken)/seconds, float64(n.quota.refused)/seconds)
			require(float64(n.quota.taken) > 0.7*n.quota.perSecond*seconds && n.quota.refused < n.quota.taken/2, "node %d refused %d calls, and took %d", place, n.quota.refused, n.quota.taken)
		}
		require(w.signed(specs) < len(specs) && rate >= 40, "%.0f orders were signed in a second", rate)
	})
}

func TestTheTimeToDrainCountsAQuotaAndAWarningNamesIt(t *testing.T) {
	behindProviders(t, 300, func(w *world, c *modelChain) {
		specs := slices.Concat(w.submitPlain(c, 1000), w.submitPlain(c, 1000), w.submitPlain(c, 1000))
		w.run(8 * time.Second)
		drain := func() time.Duration { return w.leader().running.leader.Overview().Chains[0].Queue.Drain }
		early := drain() // The limits have only just been found.
		require(slices.ContainsFunc(w.leader().running.leader.Warnings(), func(warning wire.Warning) bool {
			return warning.Kind == wire.OrdersBackedUp && strings.Contains(warning.Detail, "RPC endpoint")
		}), "the warnings are %v", w.leader().running.leader.Warnings())
		w.run(12 * time.Second)
		promised, at := drain(), w.now
		// Bug 519.
		queue, signed := w.leader().running.leader.Overview().Chains[0].Queue, 0
		for _, count := range queue.Signed {
			signed += count
		}
		byPace := time.Duration(queue.Orders[order.Normal]*len(queue.Signed)/signed) * time.Second
		require(byPace > promised*3/4 && byPace < promised*4/3, "it promises %s, and has lately signed %v", promised, queue.Signed)
		var last *wire.Place
		w.ask(wire.Request{Get: &wire.Get{Key: specs[len(specs)-1].Key}}, func(reply *wire.Reply) bool { last = reply.Place; return true })
		w.await("its place", func() bool { return last != nil })
		require(last.WaitingFor == wire.ForCheck, "behind a quota, an order waits for %s", last.WaitingFor)
		for w.signed(specs) < len(specs) && w.now-at < 3*time.Minute {
			w.run(time.Second)
		}
		took := w.now - at
		t.Logf("promised %.2f and %.2f times the time taken", early.Seconds()/(took.Seconds()+12), promised.Seconds()/took.Seconds())
		require(promised > took*2/3 && promised < took*3/2, "the queue was to drain in %s, and took %s", promised, took)
		took += 12 * time.Second
		require(early > took*2/3 && early < took*3/2, "at first it was to drain in %s, and took %s", early, took)
		w.run(2 * time.Second)
		require(!w.warns(wire.OrdersBackedUp), "the warning has not ended")
	})
}

func TestNoTimeToDrainIsPromisedWhileNothingCanBeSigned(t *testing.T) {
	behindProviders(t, 300, func(w *world, c *modelChain) {
		w.submitPlain(c, 1000)
		w.run(4 * time.Second)
		c.nodes[1].hangs, c.nodes[2].hangs = true, true
		w.run(5 * time.Second)
		for range 40 {
			queue := w.leader().running.leader.Overview().Chains[0].Queue
			require(queue.Orders[order.Normal] > 0 && queue.Drain == 0, "%d orders are to drain in %s", queue.Orders[order.Normal], queue.Drain)
			w.run(250 * time.Millisecond)
		}
		c.nodes[1].hangs, c.nodes[2].hangs = false, false
	})
}
