package dst

import (
	"bytes"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	reviewPeriod   = 500 * time.Millisecond
	requestTimeout = 15 * time.Second
)

// rpcClient carries the requests of package endpoint for one executor, as ethrpc.Client does. It decides nothing.
type rpcClient struct {
	lowCaps lowCaps
	*process
	chain   *modelChain
	changed func(flipped bool)
	// hidden is a node whose heads this client misses.
	hidden *node
	// lost is a node to which this client's link drops every packet.
	lost *node
	// skew is the error of the clock by which it dates blocks.
	skew time.Duration

	set    *endpoint.Set
	relays endpoint.Relays
	// links are in the order of the chain's nodes.
	links []*rpcLink
	// steps are those of the requests that are running.
	steps   []*func()
	head    chain.Head
	current bool
	// warnings are those of the last review.
	warnings []wire.Warning
	// kind is that of the request that is about to be made, and calls is how many its next try holds.
	kind  quota.Kind
	calls int
}

type rpcLink struct {
	*endpoint.Endpoint
	node      *node
	watch     alarm
	examining bool
}

func newRPCClient(p *process, c *modelChain, changed func(flipped bool)) *rpcClient {
	r := &rpcClient{process: p, chain: c, changed: changed}
	r.set = endpoint.NewSet(func(e *endpoint.Endpoint) { r.links[e.Place].watch.set(0) })
	c.clients = append(c.clients, r)
	r.configure()
	r.watchRelays()
	p.every(reviewPeriod, r.review)
	return r
}

func (r *rpcClient) clock() time.Time { return r.w.wall().Std() }

// configure gives the client the nodes that it lacks.
func (r *rpcClient) configure() {
	var endpoints []*endpoint.Endpoint
	for place, n := range r.chain.nodes {
		if place == len(r.links) {
			l := &rpcLink{Endpoint: &endpoint.Endpoint{Place: place}, node: n}
			l.watch = alarm{owner: r.process, ring: func() { r.watch(l) }}
			r.links = append(r.links, l)
			r.set.Subscribed(l.Endpoint, true)
		}
		endpoints = append(endpoints, r.links[place].Endpoint)
	}
	profile := r.chain.Profile
	profile.Idling, profile.SteadyFinality = chain.Idles, true
	r.set.Configure(profile, endpoints)
}

func (r *rpcClient) Head() (chain.Head, bool) {
	if head, expires := r.set.Newest(); r.clock().Before(expires) {
		return head, true
	}
	return chain.Head{}, false
}

func (r *rpcClient) review() {
	r.set.Review(r.clock())
	r.warnings = append(r.set.Warnings(r.clock()), r.relays.Review(r.clock())...)
	r.announce()
}

// announce follows a review.
func (r *rpcClient) announce() {
	for _, step := range slices.Clone(r.steps) {
		(*step)()
	}
	if head, current := r.Head(); head != r.head || current != r.current {
		flipped := current != r.current
		r.head, r.current = head, current
		r.changed(flipped)
	}
}

func (n *node) header() endpoint.Header {
	return endpoint.Header{Head: n.head.Head, Hashes: endpoint.Test{Passed: true}}
}

// push tells the client of a node's new head.
func (r *rpcClient) push(n *node, place int) {
	header := n.header()
	if n == r.hidden || n == r.lost || n.hangs || n.lie == silence || !r.reaches(r.chain.host) {
		return
	}
	// Pushes share a connection, so they keep their order.
	n.pushedAt = max(n.pushedAt, r.w.now+n.delay/2+r.w.latency())
	r.after(n.pushedAt-r.w.now, func() {
		r.set.Pushed(r.links[place].Endpoint, header, r.clock(), r.clock().Add(r.skew))
		r.announce()
	})
}

// watch starts the poll and the exam that are due.
func (r *rpcClient) watch(l *rpcLink) {
	now := r.clock()
	if !r.set.NextPoll(l.Endpoint).After(now) {
		r.poll(l)
	}
	wait := r.set.NextPoll(l.Endpoint).Sub(now)
	if next, wanted := r.set.NextExam(l.Endpoint); wanted && !l.examining && next.After(now) {
		wait = min(wait, next.Sub(now))
	} else if wanted && !l.examining {
		r.examine(l)
	}
	l.watch.set(wait)
}

func (r *rpcClient) poll(l *rpcLink) {
	poll, header, hangs := r.set.BeginPoll(l.Endpoint, r.clock()), endpoint.Header{}, 0.0
	if l.node == r.hidden {
		hangs = 1
	}
	polled := func(result endpoint.Result) {
		r.set.Polled(l.Endpoint, poll, header, result, r.clock(), r.clock().Add(r.skew))
		r.announce()
	}
	r.metered(l, quota.Heads, 1, nil, nil, func() { polled(endpoint.Limited) }, func() {
		r.call(l.node, chain.SilenceLimit, hangs, func() { header = l.node.header() }, func(answered bool) { polled(resultOf(answered)) })
	})
	r.announce()
}

func (r *rpcClient) examine(l *rpcLink) {
	exam, n := r.set.BeginExam(l.Endpoint, r.clock()), l.node
	var found endpoint.Findings
	var lied bool
	l.examining = true
	r.call(n, chain.SilenceLimit/2, 0, func() {
		if lied = n.failsCanary(); lied || !n.has(exam.Head) {
			found.Canaries = endpoint.Lacks
		}
		for _, number := range exam.Numbers {
			if found.Blocks = append(found.Blocks, order.BlockRef{}); number <= n.head.Number {
				found.Blocks[len(found.Blocks)-1] = n.head.ancestor(number).BlockRef
			}
		}
	}, func(answered bool) {
		if l.examining = false; !answered {
			found = endpoint.Findings{Canaries: endpoint.Failed}
		} else if lied {
			l.Refute(failedCanary, r.clock())
		}
		r.set.Examined(l.Endpoint, exam, found, r.clock())
		l.watch.set(0)
		r.announce()
	})
}

func resultOf(answered bool) endpoint.Result {
	if answered {
		return endpoint.Answered
	}
	return endpoint.Failed
}

// attempt serves a try on the node's side. What it returns runs on the client's, if the reply arrives.
type attempt func(*node) (enter func() endpoint.Result)

// ask steps a request until it is done or its time is up, and then calls done.
func (r *rpcClient) ask(request *endpoint.Request, timeout time.Duration, patient bool, prepare func(*endpoint.Try) attempt, done func()) {
	deadline, ended, kind := r.w.now+timeout, false, r.kind
	var step func()
	timer := &alarm{owner: r.process, ring: func() { step() }}
	step = func() {
		if ended {
			return
		}
		if ended = r.w.now >= deadline && (!patient || !request.Seconding(r.clock())); !ended {
			tries, wake, over := request.Step(r.clock())
			for _, try := range tries {
				r.try(request, try, kind, prepare(try), &ended, step)
			}
			if wait := wake.Sub(r.clock()); r.w.now < deadline {
				timer.set(min(wait, deadline-r.w.now))
			} else {
				timer.set(wait)
			}
			ended = over
		}
		if ended {
			r.steps = slices.DeleteFunc(r.steps, func(other *func()) bool { return other == &step })
			r.after(0, done)
		}
	}
	r.steps = append(r.steps, &step)
	step()
}

func (r *rpcClient) try(request *endpoint.Request, try *endpoint.Try, kind quota.Kind, serve attempt, over *bool, step func()) {
	l := r.links[try.Place]
	end := func(result func() endpoint.Result) {
		if *over && !request.Answered() {
			result = func() endpoint.Result { return endpoint.Abandoned }
		}
		if request.End(try, result(), r.clock()); r.set.Unsettled(r.clock()) {
			r.review()
		}
		step()
	}
	slow := l.node.receiptsTake != 0 && kind == quota.Follow && r.calls >= receiptsCalls
	r.metered(l, kind, r.calls, try, over, func() { end(func() endpoint.Result { return endpoint.Limited }) }, func() {
		var enter func() endpoint.Result
		r.call(l.node, requestTimeout, r.w.rates.hungRead, func() { enter = serve(l.node) }, func(answered bool) {
			if !answered {
				enter = func() endpoint.Result { return endpoint.Failed }
			}
			if slow {
				r.after(l.node.receiptsTake, func() { end(enter) })
			} else {
				end(enter)
			}
		})
	})
}

// hold holds a ballot. A node that has nothing to give declines.
func hold[T, R any](r *rpcClient, ballot *endpoint.Ballot[T, R], calls int, timeout time.Duration, serve func(*node, *endpoint.Try) func() (T, bool), done func(R, bool)) {
	r.ask(&ballot.Request, timeout, false, func(try *endpoint.Try) attempt {
		r.calls = calls
		return func(n *node) func() endpoint.Result {
			reply := serve(n, try)
			return func() endpoint.Result {
				value, ok := reply()
				if !ok {
					return endpoint.Declined
				}
				ballot.Enter(try, value)
				return endpoint.Answered
			}
		}
	}, func() { done(ballot.Result(r.clock())) })
}

// read answers queries about one block.
func (r *rpcClient) read(purpose endpoint.Purpose, at order.BlockRef, queries []chain.Query, timeout time.Duration, done func([]chain.Answer)) {
	maxAge, began, kind := time.Duration(0), r.w.now, r.kind
	if purpose == endpoint.Check {
		maxAge = timeout
	}
	answers := make([]chain.Answer, len(queries))
	var run func(*endpoint.Reading)
	run = func(reading *endpoint.Reading) {
		running := len(reading.Parts)
		for _, part := range reading.Parts {
			prepare := func(try *endpoint.Try) attempt { return r.tryPart(purpose, part, try) }
			r.kind = kind
			r.ask(&part.Request, began+timeout-r.w.now, purpose == endpoint.Watch, prepare, func() {
				if running--; running > 0 {
					return
				}
				reading.Answers(answers, r.clock())
				if sequel := reading.Sequel(r.clock()); sequel != nil {
					run(sequel)
				} else {
					done(answers)
				}
			})
		}
	}
	run(r.set.Read(purpose, at, queries, maxAge, r.clock()))
}

func alike(a, b *chain.Answer) bool {
	return a.Status == b.Status && a.Number == b.Number && bytes.Equal(a.Data, b.Data)
}

func (r *rpcClient) tryPart(purpose endpoint.Purpose, part *endpoint.Part, try *endpoint.Try) attempt {
	queries, indexes := part.Asks(try)
	r.calls = len(queries) + 1 // One is a canary.
	accounts := slices.ContainsFunc(queries, func(q *chain.Query) bool { return q.Kind == chain.Balance || q.Kind == chain.Fingerprint })
	return func(n *node) func() endpoint.Result {
		c, b := r.chain, r.chain.blocks[part.Block().Hash]
		switch {
		case !n.has(part.Block()):
			return func() endpoint.Result { return endpoint.Lacks }
		case try.Leads && n.failsCanary():
			return func() endpoint.Result {
				try.Refute(failedCanary, r.clock())
				return endpoint.Failed
			}
		case purpose != endpoint.Check && len(queries) > 0 && (queries[0].Kind == chain.Nonce || queries[0].Kind == chain.Fingerprint) && r.w.chance(r.w.rates.earlyNonce) && n.head.descendsFrom(b):
			b = n.head // As anvil does.
		}
		answers, result := make([]chain.Answer, len(queries)), endpoint.Declined
		for k, q := range queries {
			if r.w.chance(r.w.rates.failedRead) {
				continue
			}
			truth := c.answer(b, q)
			if q.Carrier {
				r.w.counts["carriers simulated"]++
			}
			switch {
			case q.Kind == chain.Fingerprint:
				truth = n.fingerprint(b, q)
			case q.Carrier && slices.Contains(r.lowCaps.nodes, n):
				truth = r.cutShort(b, q)
			case q.Kind == chain.Simulate && !q.Carrier:
				truth.Runs = c.simulate(b, q.Series)
			}
			if answers[k], result = n.falsify(b, q, truth), endpoint.Answered; !accounts && !alike(&answers[k], &truth) {
				c.liedAt = r.w.now
			}
		}
		return func() endpoint.Result {
			part.Enter(try, indexes, answers, r.clock())
			return result
		}
	}
}

// call runs serve on a node's side, and then reply on this one, within timeout. A call that
// hangs may never be served, or be served at any time, even after its timeout.
func (r *rpcClient) call(n *node, timeout time.Duration, hangs float64, serve func(), reply func(answered bool)) {
	w := r.w
	there, back := w.latency()+n.delay/2, w.latency()+n.delay/2
	switch {
	case !r.reaches(r.chain.host) || n.lie == silence:
		r.after(pick(w, there, timeout), func() { reply(false) })
		return
	case n.hangs || n == r.lost:
		there, back = time.Hour, timeout
	case w.chance(hangs):
		w.counts["calls hung"]++
		there, back = pick(w, there, w.upTo(2*timeout), time.Hour), timeout
	}
	w.after(there, serve)
	r.after(min(there+back, timeout), func() { reply(there+back < timeout) })
}

// send sends as ethrpc.Client.Send does. A send that is never answered has taken all its time.
func (r *rpcClient) send(id order.LaneID, raws [][]byte, retry bool, done func(chain.Sent)) {
	nonces, deadline, withheld := endpoint.SpanOf(raws), r.w.now+sendTimeout, 0
	var next func(tried []*endpoint.Endpoint)
	next = func(tried []*endpoint.Endpoint) {
		e := r.set.Route(id.Signer, nonces, retry, tried, r.clock())
		if e == nil || r.w.now >= deadline {
			r.after(0, func() { done(chain.Sent{Classes: make([]chain.Class, len(raws)), Withheld: withheld}) })
			return
		}
		count := r.allowed(r.links[e.Place], id.Signer, len(raws))
		if len(tried) == 0 {
			withheld = len(raws)
		}
		limited := count == 0 && len(raws) > 0 || !r.maySend(r.links[e.Place], count)
		if !limited || !r.set.OnlyRations(r.clock()) {
			withheld = min(withheld, len(raws)-count)
		}
		if limited {
			next(append(tried, e))
			return
		}
		// A load balancer may pass it to another node.
		n, sent := r.links[e.Place].node, chain.Sent{}
		if r.w.chance(r.w.rates.rerouting) {
			n = r.chain.anyNode()
		}
		r.call(r.links[e.Place].node, deadline-r.w.now, r.w.rates.hungSend, func() {
			if sent = r.chain.sendTo(n, id, raws[:count]); len(raws) > 0 && !r.chain.PendingNonce {
				sent.Pending, sent.HasPending = 0, false
			}
		}, func(answered bool) {
			if r.set.Sent(id.Signer, e, endpoint.SpanOf(raws[:count]), resultOf(answered), r.clock()); answered {
				sent.Withheld = len(raws) - count
				sent.Classes = append(sent.Classes, make([]chain.Class, sent.Withheld)...)
				sent.By = slices.Repeat([]chain.Witness{r.set.Witness(e)}, len(raws))
				done(sent)
			} else {
				next(append(tried, e))
			}
		})
	}
	next(nil)
}
