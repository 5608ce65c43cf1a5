package watch_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const tick, blockTime, finalDepth = 10 * time.Millisecond, 250 * time.Millisecond, 12

// invented is the first ID that only a false log has.
const invented = 1 << 40

var (
	changed    = common.Hash{1}
	definition = &order.Watch{Name: "w", Contract: stops.Venue, Resolver: stops.Resolver, ResolverGas: 1, Round: 100 * time.Second, Events: []order.WatchedEvent{
		{Signature: "Changed(uint256)", Topic: changed, Subject: []order.LogWord{{Topic: 1}}},
	}}
	errDown = errors.New("down")
)

// block has the subjects that it changes. Each then has the terms that the block's hash stands for.
type block struct {
	chain.Head
	changes []uint64
}

// node is an endpoint, and what is wrong with it.
type node struct {
	endpoint.Endpoint
	lag                      uint64
	down, hangs, drops, lies bool
	invents                  int
	// span and reach, unless zero, bound a call's blocks and the subjects that its gas reaches.
	span, reach int
	// quirk, unless nil, has the last word on a search for logs.
	quirk func(*chain.LogFilter, watch.Result) watch.Result
	// pruned is the first block whose receipts it has.
	pruned uint64

	logCalls, refusals, resolved int
}

type call struct {
	*watch.Ask
	watch.Result
	due time.Duration
}

// rig is a watcher between a model chain and a leader that asks again only after a reorg. So it has no slow round to mend the watcher's faults.
type rig struct {
	*testing.T
	random *rand.Rand
	now    time.Duration
	blocks []*block
	final  uint64
	halted bool
	// misled means that a quorum leaves logs out, so that the cursor may pass them.
	misled bool
	nodes  []*node
	// moody subjects get another answer from each endpoint.
	moody map[uint64]bool

	watcher *watch.Watcher
	calls   []call
	// deaf means that the leader takes no report.
	deaf  bool
	taken uint64
	last  wire.Resolved
	next  uint64
	heard map[uint64]heard
	count int
}

type heard struct {
	terms string
	at    uint64
	// block is that of the last answer, and since that of the last one that differed.
	block, since order.BlockRef
}

func (r *rig) has(b order.BlockRef) bool {
	return b.Number <= r.head().Number && r.blocks[b.Number].BlockRef == b
}

// orphaned returns the subjects whose last change rests on a block that has been reorged.
func (r *rig) orphaned() (due []wire.Due) {
	for _, id := range slices.Sorted(maps.Keys(r.heard)) {
		if id < invented && !r.has(r.heard[id].since) {
			due = append(due, wire.Due{Subject: subject(id)})
		}
	}
	return due
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{T: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second, heard: map[uint64]heard{}, moody: map[uint64]bool{}}
	for place := range 3 {
		r.nodes = append(r.nodes, &node{Endpoint: endpoint.Endpoint{Place: place}})
	}
	for range 2 * finalDepth {
		r.mine()
	}
	r.restart()
	return r
}

// restart gives the lease to another follower. The disputes that the last had shown are asked about again.
func (r *rig) restart() {
	r.watcher, r.calls, r.taken = watch.New(0, 1), nil, 0
	for _, id := range slices.Sorted(maps.Keys(r.heard)) {
		if strings.Contains(r.heard[id].terms, "differ") {
			r.tell(wire.Due{Subject: subject(id)})
		}
	}
}

func (r *rig) head() *block { return r.blocks[len(r.blocks)-1] }

func (r *rig) mine(changes ...uint64) {
	b := &block{changes: changes}
	if b.BlockRef = (order.BlockRef{Number: uint64(len(r.blocks)), Hash: stops.Word(r.random.Uint64())}); b.Number > 0 {
		b.Parent = r.head().Hash
	}
	r.blocks, r.final = append(r.blocks, b), max(r.final, max(b.Number, finalDepth)-finalDepth)
}

func (r *rig) undo(depth int) { r.blocks = r.blocks[:max(len(r.blocks)-depth, int(r.final)+1)] }

func (r *rig) terms(id, at uint64) string {
	for _, b := range slices.Backward(r.blocks[:at+1]) {
		if slices.Contains(b.changes, id) {
			return b.Hash.Hex()[58:]
		}
	}
	return "00000000"
}

func subject(id uint64) order.Subject { return order.Subject(stops.Word(id).Bytes()) }

func idOf(s order.Subject) uint64 { return common.BytesToHash([]byte(s)).Big().Uint64() }

func (r *rig) top(n *node) *block { return r.blocks[r.head().Number-n.lag] }

func (r *rig) View() watch.View {
	view := watch.View{Head: r.head().Head, Final: r.final, Followed: true, Quorum: 2, Headers: func(uint64, order.BlockRef) []chain.Head { return nil }}
	for _, n := range r.nodes {
		view.Informants = append(view.Informants, endpoint.Informant{Endpoint: &n.Endpoint, Highest: r.top(n).BlockRef, Prompt: true})
	}
	return view
}

func (r *rig) Now() time.Duration { return r.now }

func (r *rig) LacksCode(order.BlockRef, common.Address) bool { return false }

func (r *rig) Serve(asks []*watch.Ask) (results []watch.Result, _ error) {
	r.now += watch.Poll
	for _, ask := range asks {
		results = append(results, r.serve(r.nodes[ask.Of.Place], ask))
	}
	return results, nil
}

func (r *rig) serve(n *node, ask *watch.Ask) (result watch.Result) {
	switch {
	case n.hangs:
		return watch.Result{Err: chain.ErrRefused}
	case n.down, ask.At.Number > r.top(n).Number, ask.Question != nil && r.blocks[ask.At.Number].BlockRef != ask.At:
		return watch.Result{Err: errDown}
	case ask.Filter != nil && ask.Filter.ByReceipts && ask.Filter.To < n.pruned:
		n.logCalls++
		return watch.Result{Err: chain.ErrRefused}
	case ask.Filter != nil && !ask.Filter.ByReceipts && n.quirk != nil:
		return n.quirk(ask.Filter, r.logs(n, ask.Filter))
	case ask.Filter != nil:
		return r.logs(n, ask.Filter)
	case ask.Question == nil:
		return watch.Result{Block: r.blocks[ask.At.Number].BlockRef}
	}
	for i, s := range ask.Question.Subjects {
		id := idOf(order.Subject(s))
		terms := r.terms(id, ask.At.Number)
		if n.lies || r.moody[id] {
			terms = fmt.Sprintf("%08d", n.Place+1)
		}
		// The terms come back as a revert's selector.
		if n.reach == 0 || i < n.reach {
			result.Replies, n.resolved = append(result.Replies, resolver.Reply{Outcome: resolver.Reverted, Data: string(common.FromHex(terms))}), n.resolved+1
		}
	}
	return result
}

func (r *rig) logs(n *node, filter *chain.LogFilter) (result watch.Result) {
	if n.logCalls++; n.span != 0 && filter.To-filter.From >= uint64(n.span) {
		n.refusals++
		return watch.Result{Err: fmt.Errorf("%w: too many blocks", chain.ErrRefused)}
	}
	add := func(id, number uint64) {
		result.Logs = append(result.Logs, chain.BlockLog{Block: number, Log: chain.Log{Address: stops.Venue, Topics: []common.Hash{changed, stops.Word(id)}}})
	}
	for number := filter.From; number <= min(filter.To, r.top(n).Number) && !n.drops; number++ {
		for _, id := range r.blocks[number].changes {
			add(id, number)
		}
	}
	for range n.invents {
		add(invented+r.random.Uint64N(1<<20), filter.From+r.random.Uint64N(filter.To-filter.From+3))
	}
	return result
}

func (r *rig) tell(due ...wire.Due) {
	r.watcher.Tell(&wire.Watching{Stamp: r.now, Taken: r.taken, Watches: []wire.Watched{{Watch: definition, Next: r.next, Due: due}}})
}

func (r *rig) run(span time.Duration) {
	r.Helper()
	for end := r.now + span; r.now < end; r.now += tick {
		if r.now%blockTime == 0 && !r.halted {
			r.mine()
		}
		if r.tell(); r.now%(4*blockTime) == 0 {
			r.tell(r.orphaned()...)
		}
		r.calls = slices.DeleteFunc(r.calls, func(c call) bool {
			if c.due <= r.now {
				r.watcher.Take(c.Ask, c.Result, r.now)
			}
			return c.due <= r.now
		})
		asks, reports := r.watcher.Step(r.View(), r.now)
		for _, ask := range asks {
			n, delay := r.nodes[ask.Of.Place], tick*time.Duration(1+r.random.IntN(5))
			if n.hangs {
				delay = ask.Timeout
			}
			r.calls = append(r.calls, call{ask, r.serve(n, ask), r.now + delay})
		}
		for _, report := range reports {
			r.take(report)
		}
	}
}

const revertedWith = "the resolver reverted: 0x"

// take judges a report by what wire.Resolved promises.
func (r *rig) take(report *wire.Resolved) {
	r.Helper()
	if r.last, r.count = *report, r.count+1; r.deaf {
		return
	}
	if r.taken++; report.Number != r.taken {
		r.Fatalf("report %d came in place of %d", report.Number, r.taken)
	}
	for _, a := range report.Answers {
		id, terms := idOf(a.Subject), a.Detail
		if len(terms) == len(revertedWith)+8 {
			if terms = terms[len(revertedWith):]; r.has(report.At) && terms != r.terms(id, report.At.Number) {
				r.Fatalf("subject %d was reported as %s, which it was not at block %d", id, terms, report.At.Number)
			}
		}
		last, now := r.heard[id], heard{terms, report.At.Number, report.At, report.At}
		if last.terms == terms && r.has(last.since) {
			now.since = last.since
		}
		if now.at >= last.at || !r.has(last.block) {
			r.heard[id] = now
		}
	}
	if report.Next > r.final+1 {
		r.Fatalf("the cursor went to %d, and the final block is %d", report.Next, r.final)
	}
	for ; r.next < report.Next; r.next++ {
		for _, id := range r.blocks[r.next].changes {
			if _, known := r.heard[id]; !known && !r.misled {
				r.Fatalf("the cursor passed block %d before its subject %d had an answer", r.next, id)
			}
		}
	}
}

// expectPresent requires the present terms of each subject that a log on the chain names.
func (r *rig) expectPresent() {
	r.Helper()
	present := map[uint64]string{}
	for _, b := range r.blocks {
		for _, id := range b.changes {
			present[id] = b.Hash.Hex()[58:]
		}
	}
	for _, id := range slices.Sorted(maps.Keys(present)) {
		if got := r.heard[id]; got.terms != present[id] && !r.moody[id] {
			r.Fatalf("subject %d was last heard of as %q at block %d, and is %s", id, got.terms, got.at, present[id])
		}
	}
}

func ids(first, count uint64) (all []uint64) {
	for i := range count {
		all = append(all, first+i)
	}
	return all
}
