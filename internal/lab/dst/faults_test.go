package dst

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

type fault struct {
	name   string
	weight int
	strike func(*world)
}

var faults = append([]fault{
	{"crash", 4, func(w *world) { w.crash(w.anyHost()) }},
	{"pause", 4, func(w *world) { w.anyHost().pause(w.outage()) }},
	{"ambush", 6, func(w *world) {
		w.ambush(pick(w, steps...), pick(w, w.crash, func(h *host) { h.pause(w.outage()) }))
	}},
	{"unfinished block", 3, (*world).interruptBlock},
	{"graceful restart", 1, (*world).restartGracefully},
	{"power loss", 1, (*world).losePower},
	{"old or empty disk", 3, func(w *world) {
		s := pick(w, w.stores...)
		w.crash(s.host)
		w.damage(s)
	}},
	{"whole-cluster rollback", 2, func(w *world) { w.loseHistory(false) }},
	{"restore", 2, func(w *world) { w.loseHistory(true) }},
	{"woken twin", 2, (*world).wakeTwin},
	{"voter that stays away", 1, (*world).leaveOut},
	{"stalled disk", 2, func(w *world) { pick(w, w.stores...).stalledUntil = w.now + w.upTo(2*time.Second) }},
	{"full disk", 1, func(w *world) {
		s := pick(w, w.stores...)
		s.full = !s.full
	}},
	{"partition", 4, (*world).partition},
	{"lost connection", 3, func(w *world) {
		if p := w.anyHost().process; p != nil && len(p.ends) > 0 {
			p.do(pick(w, p.ends...).close)
		}
	}},
	{"clock jump", 2, (*world).jumpClock},
	{"clock wrong by hours", 2, (*world).breakClock},
	{"policy that forbids trades", 1, func(w *world) { w.after(w.outage(), w.forbidTrades()) }},
	{"odd configuration", 1, (*world).misconfigure},
	{"mode", 1, func(w *world) {
		id := pick(w, w.lanes...)
		w.configure(wire.Configure{Lane: pick(w, id, order.LaneID{ChainID: id.ChainID}), Mode: pick(w, order.Active, order.Draining, order.Paused)})
	}},
	{"reorg", 6, onChain(func(w *world, c *modelChain) {
		usual := w.rates
		w.rates.oldAttempt, w.rates.slowInclusion = pick(w, 0, 0.8), pick(w, 0, 0.5, 1)
		c.reorg(1+w.rand.Uint64N(finalityBlocks), w.chance(0.5))
		w.rates = usual
	})},
	{"undone prerequisite", 2, onChain(undoPrerequisite)},
	{"reorg of a final block", 1, onChain(func(w *world, c *modelChain) {
		// The ledger cannot follow a reorg below the first block that it saw.
		if first := w.checker.lane(order.LaneID{ChainID: c.ID}).firstFollowed; first != 0 && c.final.Number > first+3 && w.checker.rollbacks == 0 && w.chance(0.3) {
			w.counts["final blocks reorged"]++
			c.fork(c.final.Number-1-w.rand.Uint64N(3), w.chance(0.5))
		}
	})},
	{"hidden node", 1, onChain(func(w *world, c *modelChain) {
		if len(c.nodes) > 1 && len(c.clients) > 0 {
			change(w, &pick(w, c.clients...).hidden, c.anyNode(), nil)
		}
	})},
	{"wrong endpoint", 3, onChain(wrongEndpoint)},
	{"slow endpoints", 2, onChain(slowEndpoints)},
	{"emptied pools", 2, onChain(func(_ *world, c *modelChain) { c.emptyPools() })},
	{"halted chain", 1, onChain(func(w *world, c *modelChain) { change(w, &c.halted, true, false) })},
	{"lagging node", 2, onChain(func(w *world, c *modelChain) { change(w, &c.anyNode().lag, w.upTo(4*c.BlockTime), 0) })},
	{"base fee spike", 3, onChain(func(w *world, c *modelChain) {
		change(w, &c.baseFee, pick[uint64](w, 3, 20, 200, 2000)*usualBaseFee, usualBaseFee)
	})},
	{"rush", 4, onChain(rushIn)},
	{"tip floor", 3, onChain(func(w *world, c *modelChain) {
		c.tipFloor = pick[uint64](w, 0, 2, 10, 100) * usualTip
		c.suggestedTip = pick(w, c.tipFloor, usualTip)
	})},
	{"tip spike", 1, onChain(func(w *world, c *modelChain) { change(w, &c.suggestedTip, pick[uint64](w, 10, 80)*gwei, usualTip) })},
	{"low ceiling", 1, func(w *world) {
		id := pick(w, w.lanes...)
		w.configure(wire.Configure{Lane: id, CallCeiling: new(pick[uint64](w, 1, 2, 10) * usualBaseFee), NoopCeiling: new(pick[uint64](w, 0, gwei))})
	}},
	{"low gas limit", 1, onChain(func(w *world, c *modelChain) {
		change(w, &c.gasLimit, pick[uint64](w, 80_000, min(1_000_000, c.capacity)), c.capacity)
	})},
	{"low balance", 1, onChain(func(w *world, c *modelChain) {
		key := w.rand.IntN(w.keys)
		change(w, &c.funds[key], c.head.spent[key]+pick[uint64](w, 0, 5e15, 2e16), usualFunds)
	})},
	{"shunned calls", 2, onChain(func(w *world, c *modelChain) {
		if from := keyAddress(w.rand.IntN(w.keys)); !c.sequencer {
			change(w, &c.shunned, func(tx *transaction) bool { return tx.from == from && !tx.noop() }, nil)
		}
	})},
	{"outside transaction", 1, onChain(func(w *world, c *modelChain) { c.meddle(w.rand.IntN(w.keys), w.call(trade, 0, anyPrice)) })},
	{"delegation", 1, onChain(func(w *world, c *modelChain) { c.delegating[w.rand.IntN(w.keys)], c.meddled = true, true })},
	{"sped-up transaction", 1, onChain((*world).speedUp)},
}, verdictFaults...)

func onChain(strike func(*world, *modelChain)) func(*world) {
	return func(w *world) { strike(w, pick(w, w.chains...)) }
}

// change sets a value for the length of an outage.
func change[T any](w *world, value *T, to, back T) {
	*value = to
	w.after(w.outage(), func() {
		if !w.healed {
			*value = back
		}
	})
}

func (w *world) outage() time.Duration {
	return w.upTo(w.paced(100*time.Millisecond, 600*time.Millisecond, 600*time.Millisecond, 2*time.Second, 6*time.Second))
}

func (w *world) anyHost() *host {
	if leader := w.leader(); leader != nil && w.chance(0.25) {
		return leader.host
	}
	return pick(w, w.hosts...)
}

func (w *world) crash(h *host) {
	pick(w, h.kill, h.powerOff)()
	w.after(w.outage(), h.start)
}

// interruptBlock crashes the leader or an executor between the parts of the next block that has any.
// A reorg may then take the block away.
func (w *world) interruptBlock() {
	w.ambush(betweenParts, func(leader *host) {
		w.crash(pick(w, leader, pick(w, w.executors...).host))
		if w.chance(0.5) {
			pick(w, w.chains...).reorg(1+w.rand.Uint64N(finalityBlocks), w.chance(0.5))
		}
	})
}

func (w *world) restartGracefully() {
	s, e := pick(w, w.stores...), pick(w, w.executors...)
	h := e.host
	if w.chance(0.5) {
		e.running.leaving = true
	} else if h = s.host; h.awake() {
		s.running.with((*consensus.Core).Retire)
	}
	if p := h.process; p != nil {
		w.after(300*time.Millisecond, func() {
			if !p.dead {
				h.kill()
				w.after(w.outage(), h.start)
			}
		})
	}
}

func (w *world) losePower() {
	for _, h := range w.hosts {
		h.powerOff()
		w.after(w.upTo(time.Second), h.start)
	}
	if w.chance(0.5) {
		w.damage(pick(w, w.stores...))
	}
}

// damage gives a stopped store an old or an empty disk, unless as many are damaged as the design tolerates.
func (w *world) damage(s *storeHost) {
	damaged := slices.DeleteFunc(slices.Clone(w.stores), func(other *storeHost) bool { return other == s || other.damagedUntil == 0 })
	if len(damaged) >= w.toleratedDamage() {
		return
	}
	w.logf("%s loses data", s.Name)
	w.counts["disks damaged"]++
	s.storage, s.damagedUntil = storage{}, uint64(len(w.checker.log))
	if len(s.backups) > 0 && w.chance(0.7) {
		s.storage = pick(w, s.backups[max(len(s.backups)-3, 0):]...)
	}
}

// partition cuts one host, or half of them, from some or all of the others and the chains, perhaps one way.
func (w *world) partition() {
	everyone := slices.Clone(w.hosts)
	for _, c := range w.chains {
		everyone = append(everyone, c.host)
	}
	side := []*host{w.anyHost()}
	if w.chance(0.3) {
		side = slices.DeleteFunc(slices.Clone(everyone), func(*host) bool { return w.chance(0.5) })
	}
	share, direction := pick(w, 0.4, 1), w.rand.IntN(4)
	for _, a := range side {
		for _, b := range everyone {
			if !slices.Contains(side, b) && w.chance(share) {
				a.cutFrom[b], b.cutFrom[a] = direction != 0, direction != 1
			}
		}
	}
	w.after(w.outage(), w.mendNetwork)
}

// drawWorld lets the seed choose the cluster, its chains and the rates of everyday trouble.
func (w *world) drawWorld() {
	const ms = time.Millisecond
	w.shape = shape{
		storeCount: pick(w, 3, 3, 3, 3, 5), signerCount: pick(w, 1, 2), executorCount: pick(w, 1, 2, 2, 3), keys: max(w.keys, pick(w, 1, 1, 2, 2, 3, maxKeys)),
		inFlight: pick(w, 2, 16, 5000), savePeriod: pick(w, 100*ms, 500*ms, 3000*ms), gossip: w.chance(0.5),
	}
	w.tuning.MaxQueued = pick(w, 10, 1000, 1000)
	for range pick(w, 1, 1, 2) {
		blockTime, reshape := pick(w, 100*ms, 250*ms, 250*ms, 500*ms), func(*modelChain) {}
		if w.chance(*fullShare) {
			blockTime, reshape = w.drawBlockTime(*slowShare), w.drawCrowd
		}
		nodes := []int{1, 2, 3}
		if *ofEndpoints {
			nodes = []int{2, 2, 2, 3}
		}
		w.addChain(w.drawFlavour(blockTime), blockTime, pick(w, nodes...), w.chance(0.5), reshape)
		w.chains[len(w.chains)-1].MinEndpoints = pick(w, 0, 0, 0, 1)
		if blockTime == slowBlockTime {
			w.pace = 6
		}
	}
	rate := func(most float64) float64 { return pick(w, 0, 0, most/10, most) }
	w.rates = rates{
		latency: pick(w, ms, ms, 5*ms, 20*ms), diskLatency: pick(w, ms, 5*ms, 20*ms), signLatency: pick(w, ms, 30*ms, 300*ms),
		slowPacket: rate(0.005), keyFailure: rate(0.2), hungRead: rate(0.05), failedRead: rate(0.1), failedBlocks: rate(0.2),
		hungSend: rate(0.2), droppedSend: rate(0.2), rerouting: rate(1), slowInclusion: rate(0.4), oldAttempt: rate(0.5),
		earlyNonce: rate(0.5), shorterFork: rate(0.5), ghost: rate(0.5), missedSlot: rate(0.1),
	}
}

// drawFlavour gives slow blocks only to a chain that makes them with or without transactions, as every real one does.
func (w *world) drawFlavour(blockTime time.Duration) flavour {
	if blockTime == slowBlockTime {
		return pick(w, publicPool, publicPool, privatePool, sequencer)
	}
	return pick(w, flavours...)
}

func (w *world) drawBlockTime(slowShare float64) time.Duration {
	if w.chance(slowShare) {
		return slowBlockTime
	}
	return pick(w, 250*time.Millisecond, 250*time.Millisecond, 250*time.Millisecond, 500*time.Millisecond, 500*time.Millisecond, 2*time.Second)
}

// drawCrowd makes a chain one that fills.
func (w *world) drawCrowd(c *modelChain) {
	c.crowded(pick[uint64](w, 16, 30, 50), pick(w, 0, 0.5, 0.9), pick(w, 0.2, 0.5, 1.5))
	c.perSender = pick[order.Nonce](w, 0, 16)
	if c.BlockTime < time.Second && w.chance(0.3) {
		c.finality, c.Confirmations = 32, 32
	}
}

// drawFaults leaves out about half the kinds of fault, so that the others come more thickly.
func (w *world) drawFaults() (deck []fault) {
	share, always := 0.5, map[string]int{}
	if *ofEndpoints {
		share, always = 0.15, map[string]int{"wrong endpoint": 8, "lagging node": 4, "slow endpoints": 2, "hidden node": 1, "reorg": 2, "partition": 1}
	}
	kinds := faults
	if w.policy.Guard == guard {
		kinds = slices.Concat(faults, guardFaults)
	}
	if len(w.shards) > 1 {
		kinds = slices.Concat(kinds, shardFaults)
	}
	for _, f := range kinds {
		if always[f.name] > 0 || w.chance(share) {
			deck = append(deck, slices.Repeat([]fault{f}, cmp.Or(always[f.name], f.weight))...)
		}
	}
	return deck
}

// storm is one seed's run: trading under faults, and then recovery.
func (w *world) storm() {
	w.drawWorld()
	w.found()
	w.weather()
}

// weather is a storm in a world that has been founded.
func (w *world) weather() {
	spans := []time.Duration{4 * time.Second, 8 * time.Second, 8 * time.Second, 16 * time.Second}
	if *ofEndpoints {
		spans = []time.Duration{8 * time.Second, 16 * time.Second, 35 * time.Second}
	}
	deck, end := w.drawFaults(), w.paced(spans...)
	if w.chance(0.02) {
		end, w.pace = 80*time.Second, pick(w, 1, 12) // Long enough to give up on a slot, and to forget old blocks.
	}
	for _, shard := range w.shards {
		shard.planWeather(deck, end)
	}
	w.run(end)
	w.settle()
}

// planWeather plans one shard's trading and faults.
func (w *world) planWeather(deck []fault, end time.Duration) {
	repeat := func(meanGap time.Duration, act func()) {
		var again func()
		again = func() {
			if w.now < end {
				act()
				w.after(w.upTo(2*meanGap), again)
			}
		}
		w.after(w.upTo(2*meanGap), again)
	}
	repeat(end/pick[time.Duration](w, 20, 50, 100), w.act)
	if w.chance(0.03) {
		w.after(w.upTo(end), w.cascade)
	}
	repeat(w.paced(200*time.Millisecond, time.Second), func() {
		c := pick(w, w.chains...)
		c.price = min(max(c.price+w.rand.Int64N(5)-2, -20), 20)
	})
	repeat(w.paced(150*time.Millisecond, 400*time.Millisecond, time.Second), func() {
		if len(deck) > 0 {
			w.strike(pick(w, deck...))
		}
	})
}

func (w *world) strike(f fault) {
	w.logf("fault: %s", f.name)
	w.counts["fault: "+f.name]++
	f.strike(w)
}
