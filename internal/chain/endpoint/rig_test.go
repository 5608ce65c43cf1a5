package endpoint

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	ms     = time.Millisecond
	maxAge = 500 * ms
)

var (
	start = time.Unix(1_800_000_000, 0)
	probe = chain.Query{Kind: chain.Call}
)

// newSet returns endpoints that have answered a poll.
func newSet(size int) *Set {
	s := NewSet(func(*Endpoint) {})
	for place := range size {
		s.all = append(s.all, &Endpoint{Place: place, watch: watch{reachable: true, polled: true}})
	}
	return s
}

// node is how an endpoint behaves.
type node struct {
	// trip is its round trip, and lag how late it gets each block.
	trip, lag time.Duration
	// lead is how many blocks it invents. A frozen one gets no block after frozenAt.
	lead, frozenAt uint64
	// fails is the result of every request, unless it is Answered.
	fails Result
	hangs bool
	// stalls is how many of its next reads take 650 ms.
	stalls int
	// sweepsWait is how long each read waits for the budget of sweeps.
	sweepsWait time.Duration
	// mispushes means that the heads that it pushes have wrong hashes.
	mispushes bool
	// declines means that it refuses every read, though it passes its exams.
	declines bool
	// noReceipts means that it fails exams of those.
	noReceipts bool
	// price answers every call. It is 1 if nil.
	price func(block uint64) byte
	// reads counts the tries of queries, and canaries those that came with them.
	reads, canaries int
}

// rig runs a set against nodes, a millisecond at a time. The chain has a block every 250 ms.
type rig struct {
	*testing.T
	*Set
	nodes []*node
	now   time.Time
	// pending are replies on their way, and pushedUpTo the last head of each node.
	pending    []reply
	pushedUpTo []uint64
}

type reply struct {
	at  time.Time
	run func()
}

// newRig has run for long enough that each endpoint's pace is known.
func newRig(t *testing.T, nodes ...*node) *rig {
	r := &rig{T: t, Set: NewSet(func(*Endpoint) {}), nodes: nodes, now: start.Add(time.Minute), pushedUpTo: make([]uint64, len(nodes))}
	var endpoints []*Endpoint
	for place := range nodes {
		endpoints = append(endpoints, &Endpoint{Place: place})
		r.Subscribed(endpoints[place], true)
	}
	profile, _, _ := chain.DefaultProfile(9001)
	r.Configure(profile, endpoints)
	r.pass(5 * time.Second)
	return r
}

// trusting sets min_endpoints to 1.
func (r *rig) trusting() *rig {
	r.profile.MinEndpoints = 1
	return r
}

func block(number uint64) (h chain.Head) {
	hash := func(number uint64) common.Hash { return common.Hash{1, byte(number), byte(number >> 8)} }
	h.BlockRef, h.Parent, h.GasUsed = order.BlockRef{Number: number, Hash: hash(number)}, hash(number-1), 1
	h.Time = uint64(start.Unix()) + number/4
	return h
}

func (n *node) head(at time.Time) uint64 {
	return cmp.Or(n.frozenAt, uint64(at.Add(-n.lag).Sub(start)/(250*ms))+n.lead)
}

// call gives done the result of a request, and the node's head when it arrived.
func (r *rig) call(e *Endpoint, done func(result Result, head uint64)) {
	n := r.nodes[e.Place]
	result, head, back := n.fails, n.head(r.now.Add(n.trip/2)), n.trip
	if n.hangs {
		result, back = Failed, chain.SilenceLimit/2
	}
	r.pending = append(r.pending, reply{r.now.Add(back), func() {
		if result == Limited {
			e.Budget.Took(Reply{Refused: 1}, r.now)
		} else {
			e.Budget.Took(Reply{}, r.now)
		}
		e.Budget.refusing = result == Limited
		done(result, head)
	}})
}

func (r *rig) tick() {
	r.now = r.now.Add(ms)
	for _, due := range slices.Clone(r.pending) {
		if !due.at.After(r.now) {
			due.run()
		}
	}
	r.pending = slices.DeleteFunc(r.pending, func(p reply) bool { return !p.at.After(r.now) })
	for i, e := range r.all {
		n := r.nodes[i]
		if head := n.head(r.now.Add(-n.trip / 2)); head > r.pushedUpTo[i] && !n.hangs {
			r.pushedUpTo[i] = head
			header := Header{Head: block(head)}
			if n.mispushes {
				header.Hash[9]++
			}
			r.Pushed(e, header, r.now, r.now)
		}
		if !r.NextPoll(e).After(r.now) {
			poll := r.BeginPoll(e, r.now)
			r.call(e, func(result Result, head uint64) { r.Polled(e, poll, Header{Head: block(head)}, result, r.now, r.now) })
		}
		if at, wanted := r.NextExam(e); wanted && !at.After(r.now) {
			x := r.BeginExam(e, r.now)
			r.call(e, func(result Result, _ uint64) {
				found := Findings{Canaries: result, NoReceipts: n.noReceipts}
				for _, number := range x.Numbers {
					found.Blocks = append(found.Blocks, block(number).BlockRef)
				}
				r.Examined(e, x, found, r.now)
			})
		}
	}
	if r.now.UnixMilli()%500 == 0 {
		r.Review(r.now)
	}
}

func (r *rig) pass(d time.Duration) {
	for range d / ms {
		r.tick()
	}
}

// nextBlock returns once a new head has been seen.
func (r *rig) nextBlock() {
	for head := r.head; r.head == head; {
		r.tick()
	}
}

// read reads at the newest block, and returns the first answer and how long it took.
func (r *rig) read(purpose Purpose, queries ...chain.Query) (chain.Answer, time.Duration) {
	began, age, limit := r.now, time.Duration(0), 2*chain.SilenceLimit
	if purpose == Check {
		age, limit = maxAge, maxAge
	}
	answers := make([]chain.Answer, len(queries))
	for reading := r.Read(purpose, r.head.BlockRef, queries, age, r.now); reading != nil; reading = reading.Sequel(r.now) {
		for parts := slices.Clone(reading.Parts); r.now.Sub(began) < limit; r.tick() {
			if parts = slices.DeleteFunc(parts, r.step); len(parts) == 0 {
				break
			}
		}
		reading.Answers(answers, r.now)
	}
	return answers[0], r.now.Sub(began)
}

func (r *rig) step(p *Part) (done bool) {
	tries, _, done := p.Step(r.now)
	for _, try := range tries {
		n := r.nodes[try.Place]
		_, indexes := p.Asks(try)
		if n.reads++; try.Leads {
			n.canaries++
		}
		trip := n.trip
		if n.stalls > 0 {
			n.stalls, n.trip = n.stalls-1, 650*ms
		}
		try.Defer(quota.Sweep, n.sweepsWait)
		n.trip += n.sweepsWait
		r.call(try.Endpoint, func(result Result, head uint64) {
			if result == Answered && (head < p.block.Number || p.block.Hash[9] != 0) {
				result = Lacks
			}
			if n.declines {
				result = Declined
			}
			if a := (chain.Answer{Status: chain.Answered, Data: []byte{1}}); result == Answered {
				if n.price != nil {
					a.Data[0] = n.price(p.block.Number)
				}
				a.Number.SetBytes(a.Data)
				p.Enter(try, indexes, slices.Repeat([]chain.Answer{a}, len(indexes)), r.now)
			}
			p.End(try, result, r.now)
		})
		n.trip = trip
	}
	return done
}

func always(price byte) func(uint64) byte { return func(uint64) byte { return price } }

// believes reports whether a check could pass on a price.
func believes(a chain.Answer, price byte) bool {
	return a.Status == chain.Answered && a.Data[0] == price && (a.Earlier == nil || believes(a.Earlier.Answer, price))
}

func (r *rig) warns(words string) bool {
	return slices.ContainsFunc(r.Warnings(r.now), func(w wire.Warning) bool { return strings.Contains(w.Detail, words) })
}
