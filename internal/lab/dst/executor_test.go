package dst

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/executor/lane"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	sendTimeout    = 3 * time.Second
	confirmTimeout = 15 * time.Second
	avoidSigner    = 10 * time.Second
)

type executorHost struct {
	*host
	running *executor
}

// executor stands in for package executor around the production lanes and followers.
type executor struct {
	*process
	store   *leaderLink
	signers []*signerLink
	chains  []*rpcClient
	leaving bool
	// news is the latest that its shard has for the others.
	news *wire.OutsideNews

	stamp            *wire.Stamp
	stampAt, heardAt time.Duration
	// lanes is indexed as world.lanes, and followers as world.chains.
	lanes     []*heldLane
	followers []*follower
	learnt    map[int]*lane.Learnt
}

type signerLink struct {
	name   string
	conn   *end
	usable bool
	slowAt time.Duration
}

func (h *executorHost) bootExecutor(p *process) {
	w := h.w
	e := &executor{process: p, lanes: make([]*heldLane, len(w.lanes)), followers: make([]*follower, len(w.chains)), learnt: map[int]*lane.Learnt{}}
	h.running, e.store = e, newLeaderLink(p, e.fromLeader)
	for _, i := range w.rand.Perm(len(w.signers)) {
		e.connectSigner(w.signers[i])
	}
	for _, c := range w.chains {
		e.chains = append(e.chains, newRPCClient(p, c, func(flipped bool) { e.headChanged(c, flipped) }))
	}
	p.watchConnections()
	p.every(w.tuning.Lease/4, e.beat)
}

func (e *executor) connectSigner(to *host) {
	link := &signerLink{name: to.Name, slowAt: -avoidSigner}
	e.signers = append(e.signers, link)
	e.maintain(to, func(conn *end) {
		link.conn = conn
		conn.lost = func() { link.usable = false; e.beat() }
		conn.receive = func(packet any) {
			if m := packet.(*frame).message(); m.Reach != nil {
				link.usable = len(m.Reach.Shards) > 0
				e.beat()
			} else if held := e.lane(m.Refusal.Lane, m.Refusal.Epoch); held != nil {
				if m.Refusal.Signer = link.name; m.Refusal.Order != 0 {
					link.slowAt = e.w.now
				}
				held.step(func(time.Duration) { held.core.Refused(m.Refusal) })
			}
		}
	})
}

func (e *executor) bestSigner(except ...string) (best *signerLink) {
	for _, link := range e.signers {
		switch {
		case !link.usable || slices.Contains(except, link.name):
		case e.w.now-link.slowAt >= avoidSigner:
			return link
		case best == nil || link.slowAt < best.slowAt:
			best = link
		}
	}
	return best
}

func (e *executor) beat() {
	beat := &wire.Heartbeat{CanSign: e.bestSigner() != nil, Leaving: e.leaving, Deaf: e.w.now-e.heardAt > e.w.tuning.Lease}
	for _, client := range e.chains {
		beat.Uses = append(beat.Uses, client.uses()...)
		if _, current := client.Head(); current {
			beat.Chains, beat.Heads = append(beat.Chains, client.chain.ID), append(beat.Heads, client.set.Attested())
			if !client.set.ReachesQuorum() {
				beat.Short = append(beat.Short, client.chain.ID)
			}
		}
	}
	e.store.send(&wire.Message{Heartbeat: beat})
}

func (e *executor) fromLeader(m *wire.Message) {
	e.carryNews(m)
	switch e.heardAt = e.w.now; {
	case m.Leader != nil:
		for index := range e.lanes {
			e.dropLane(index)
		}
		clear(e.followers)
		e.stamp = nil
		e.beat()
	case m.Ask:
		e.beat()
	case m.Stamp != nil:
		e.stamp, e.stampAt = m.Stamp, e.w.now
		for _, client := range e.chains {
			if m.Stamp.Wall != 0 && client.set.TimeIs(m.Stamp.Wall.Std(), client.clock()) {
				client.review()
			}
		}
	case m.Shares != nil:
		for _, client := range e.chains {
			client.set.Shared(m.Shares.Each, client.clock())
		}
	case m.LaneState != nil:
		e.laneState(m.LaneState)
	case m.Work != nil:
		if held := e.lane(m.Work.Lane, m.Work.Epoch); held != nil {
			for _, item := range m.Work.Items {
				held.given[item.Order] = item.Spec
				e.w.counts["orders handed out"]++
			}
			held.step(func(now time.Duration) { held.core.Work(m.Work, now) })
		}
	case m.ChainState != nil:
		e.chainState(m.ChainState)
	case m.NewTriggers != 0:
		if f := e.followers[e.w.chain(m.NewTriggers).index]; f != nil {
			f.announced = true
			f.nudge()
		}
	case m.Watching != nil:
		e.watching(m.Watching)
	case m.Look != nil:
		e.look(m.Look)
	case m.Sift != nil:
		e.sift(m.Sift)
	}
}

func (e *executor) headChanged(c *modelChain, flipped bool) {
	if flipped {
		e.beat()
	}
	if f := e.followers[c.index]; f != nil {
		f.nudge()
	}
	for _, held := range e.lanes {
		if held != nil && held.chain == c {
			held.alarm.ring()
		}
	}
}

func (e *executor) lane(id order.LaneID, epoch order.Epoch) *heldLane {
	if held := e.lanes[slices.Index(e.w.lanes, id)]; held != nil && held.epoch == epoch {
		return held
	}
	return nil
}

func (e *executor) dropLane(index int) {
	if held := e.lanes[index]; held != nil {
		e.lanes[index], e.learnt[index] = nil, held.core.Learnt()
	}
}

func (e *executor) laneState(m *wire.LaneState) {
	w, id := e.w, m.Lane.ID
	held := e.lane(id, m.Lane.Epoch)
	if held == nil {
		index := slices.Index(w.lanes, id)
		if e.dropLane(index); m.Lane.Holder != e.Name {
			return
		}
		held = &heldLane{rpcClient: e.chains[w.chain(id.ChainID).index], executor: e, index: index, epoch: m.Lane.Epoch, reads: map[read]time.Duration{}, given: map[order.ID]*order.Spec{}}
		held.core = lane.New(lane.Config{Profile: held.chain.Profile, Policy: e.rules(id.ChainID, &w.policy), MaxCheckAge: w.tuning.MaxCheckAge}, held)
		held.core.Recall(e.learnt[index], e.monotonic())
		held.alarm = alarm{owner: e.process, ring: func() { held.step(func(time.Duration) {}) }}
		e.lanes[index] = held
	}
	held.set.Mined(id.Signer, m.Lane.Mined, held.clock())
	held.relays.Set.Mined(id.Signer, m.Lane.Mined, held.clock())
	tell := func() { held.step(func(now time.Duration) { held.core.State(m, now) }) }
	if m.Write != 0 && len(m.Orders) > 0 {
		e.reach(afterCommit, tell)
	} else {
		tell()
	}
}

// heldLane is a lane's world.
type heldLane struct {
	*rpcClient
	executor *executor
	index    int
	epoch    order.Epoch
	core     *lane.Lane
	alarm    alarm
	asked    *signerLink
	budgeting
	// reads holds, for the checker, when each call that has been answered was last sent.
	reads map[read]time.Duration
	// given holds, for the checker too, every order that the lane has been given.
	given map[order.ID]*order.Spec
}

type read struct {
	block common.Hash
	data  string
}

func (h *heldLane) step(event func(now time.Duration)) {
	if h.executor.lanes[h.index] == h {
		now := h.monotonic()
		event(now)
		h.alarm.set(h.sooner(h.core.Step(now)))
	}
}

func (h *heldLane) Stamp() (wire.Stamp, bool) {
	e := h.executor
	if e.stamp == nil {
		return wire.Stamp{}, false
	}
	return *e.stamp, e.w.now-e.stampAt < e.w.tuning.Lease/2
}

func (h *heldLane) Ready(ready *wire.Ready) {
	h.w.logf("lane %d/%x is %s, with room for %d; %s %v", ready.Lane.ChainID, ready.Lane.Signer[0], ready.Health, ready.Room, ready.Detail, ready.Verdicts)
	h.executor.store.send(&wire.Message{Ready: ready})
}

func (h *heldLane) Sign(request *wire.Sign, again bool, except []string) bool {
	f := newFrame(&wire.Message{Sign: request})
	for i := range request.Txs {
		f.checks = append(f.checks, h.w.checker.checkOf(&request.Txs[i], request.Checked, h))
	}
	h.reach(afterCheck, func() {
		if again && h.asked != nil {
			h.asked.slowAt = h.w.now
		}
		if h.asked = h.executor.bestSigner(except...); h.asked != nil {
			h.asked.conn.post(f)
		}
	})
	return h.executor.bestSigner(except...) != nil
}

func (h *heldLane) PassOver(signer string) {
	for _, link := range h.executor.signers {
		if link.name == signer {
			link.slowAt = h.w.now
		}
	}
}

func (h *heldLane) Signers() int { return len(h.w.signers) }

func (h *heldLane) Addresses() (addresses []common.Address) {
	for key := range h.w.keys {
		addresses = append(addresses, keyAddress(key))
	}
	return addresses
}

func (h *heldLane) Confirm(id uint64, kind quota.Kind, at order.BlockRef, queries []chain.Query) {
	h.afterFetch(id, queries, func(queries []chain.Query, answer func([]chain.Answer)) {
		h.kind = kind
		h.read(endpoint.Confirm, at, queries, confirmTimeout, func(answers []chain.Answer) { answer(h.completeCalls(answers, at, queries)) })
	})
}

func (h *heldLane) Read(id uint64, at order.BlockRef, queries []chain.Query) {
	began := h.w.now
	h.afterFetch(id, queries, func(queries []chain.Query, answer func([]chain.Answer)) {
		h.kind = h.kindOf(id)
		h.read(endpoint.Check, at, queries, h.w.tuning.MaxCheckAge, func(answers []chain.Answer) {
			answers = h.completeCalls(answers, at, queries)
			for i := range answers {
				if answers[i].Status != chain.Answered {
					continue
				}
				h.noteRead(at, queries[i].Call, began)
				if earlier := answers[i].Earlier; earlier != nil && earlier.Status == chain.Answered {
					h.noteRead(earlier.Block, queries[i].Call, began)
				}
			}
			answer(answers)
		})
	})
}

// noteRead takes a call that was sent at a time, and answered for a block.
func (h *heldLane) noteRead(at order.BlockRef, call order.Call, sent time.Duration) {
	note := func(data string) { h.reads[read{at.Hash, data}] = max(h.reads[read{at.Hash, data}], sent) }
	if isTransfer(call) {
		note(string(transferName(call)))
	}
	if len(call.Data) == 0 {
		return
	}
	for _, data := range readsIn(call) { // A condition is known by its stem, and a call by all that is signed.
		note(string(data))
		note(stem(data))
	}
}

func (h *heldLane) AskServed(id uint64) {
	r, maxAge := h.rpcClient, h.w.tuning.MaxCheckAge
	r.kind = h.kindOf(id)
	hold(r, r.set.Served(maxAge, r.clock()), 1, maxAge, func(n *node, try *endpoint.Try) func() (uint64, bool) {
		header := n.header()
		return func() (uint64, bool) {
			if n != r.hidden && r.set.Showed(try.Endpoint, header, r.clock(), r.clock().Add(r.skew)) {
				r.after(0, r.announce)
			}
			return header.Number, n != r.hidden
		}
	}, func(served chain.Served, known bool) {
		h.step(func(now time.Duration) { h.core.Served(id, served, known, now) })
	})
}

func (h *heldLane) Missed() {
	h.set.Missed(h.w.lanes[h.index].Signer)
	h.relays.Set.Missed(h.w.lanes[h.index].Signer)
}

func (h *heldLane) Send(id uint64, raws [][]byte, again bool) {
	answered := func(sent chain.Sent) {
		if slices.Contains(sent.Classes, chain.NonceLow) {
			h.w.counts["replies of nonce too low"]++
		}
		h.step(func(now time.Duration) { h.core.Sent(id, sent, now) })
	}
	send := func() {
		if h.losesSends && len(raws) > 0 {
			h.after(sendTimeout, func() { answered(chain.Sent{Classes: make([]chain.Class, len(raws))}) })
		} else {
			h.send(h.w.lanes[h.index], raws, again, answered)
		}
	}
	if len(raws) > 0 {
		h.reach(inBroadcast, send)
	} else {
		send()
	}
}
