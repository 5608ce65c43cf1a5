package dst

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Each shard of a cluster is a world with its own nodes, clients and checker, so every rule holds for each. They share the time,
// the chains and the guard's tickets. A real executor or signer serves every shard. Here it has a host in each, which can also fail alone.

// divide gives a world that has its chains, and has not been founded, a second shard with every second key.
func (w *world) divide() {
	second := *w
	second.shard, second.ambushes, second.snapshots = 1, map[step]func(*host){}, map[string]disk{}
	second.signerPolicy.Allow = slices.Clone(w.signerPolicy.Allow)
	second.checker = newChecker(&second)
	second.checker.ticketOwners = w.checker.ticketOwners
	w.shards = append(w.shards, &second)
	for _, shard := range w.shards {
		shard.lanes = slices.DeleteFunc(slices.Clone(shard.lanes), func(id order.LaneID) bool { return w.ownerOf(id.Signer) != shard })
	}
}

func (u *universe) ownerOf(signer common.Address) *world {
	return u.shards[keyOf(signer)%len(u.shards)]
}

// ownTag lengthens a tag until it is of this shard.
func (w *world) ownTag(tag string) string {
	for order.ShardOf(tag, len(w.shards)) != w.shard {
		tag += "x"
	}
	return tag
}

// othersKeys returns the shard of each address that is not of this one.
func (w *world) othersKeys() map[common.Address]int {
	shards := map[common.Address]int{}
	for key := range w.keys {
		if owner := w.ownerOf(keyAddress(key)); owner != w {
			shards[keyAddress(key)] = owner.shard
		}
	}
	return shards
}

// ceded returns the keys that a signer has heard the other shard leave to this one.
func (p *process) ceded() (keys []common.Address) {
	for _, shard := range p.w.shards {
		for _, h := range shard.signers {
			if shard == p.w || h.Name != p.Name || h.process == nil || h.process.standing == nil {
				continue
			}
			for _, key := range h.process.standing.Placement.Keys {
				if key.Shard == p.w.shard {
					keys = append(keys, key.Address)
				}
			}
		}
	}
	return keys
}

// inOtherShards has the same executor do something in each other shard where it runs.
func (e *executor) inOtherShards(do func(*executor)) {
	for _, shard := range e.w.shards {
		for _, h := range shard.executors {
			if other := h.running; shard != e.w && h.Name == e.Name && other != nil {
				other.do(func() { do(other) })
			}
		}
	}
}

// carryNews stands in for package storeclient's relay.
func (e *executor) carryNews(m *wire.Message) {
	pass := func(other *executor) { other.store.send(m) }
	switch {
	case m.OutsideNews != nil && m.OutsideNews.Follows(e.news):
		e.news = m.OutsideNews
		e.inOtherShards(pass)
	case m.Vouch != nil:
		e.inOtherShards(pass)
	case m.Leader != nil:
		e.inOtherShards(func(other *executor) {
			if other.news != nil {
				e.store.send(&wire.Message{OutsideNews: other.news})
			}
		})
	}
}

var shardFaults = []fault{
	{"shard that is down", 3, func(w *world) {
		span := w.outage()
		for _, s := range w.stores {
			s.kill()
			w.after(span, s.start)
		}
	}},
	{"executor that fails in every shard", 3, func(w *world) {
		i, span, pauses := w.rand.IntN(w.executorCount), w.outage(), w.chance(0.5)
		for _, shard := range w.shards {
			if pauses {
				shard.executors[i].pause(span)
			} else {
				shard.crash(shard.executors[i].host)
			}
		}
	}},
	{"power loss in every shard", 1, inEveryShard((*world).losePower)},
	{"restore of every shard", 1, inEveryShard(func(w *world) { w.loseHistory(true) })},
}

func inEveryShard(do func(*world)) func(*world) {
	return func(w *world) {
		for _, shard := range w.shards {
			do(shard)
		}
	}
}

// shardedStorm is a storm on two shards.
func (w *world) shardedStorm() {
	w.keys = pick(w, 2, 2, 5, 8, keyRoom)
	w.drawWorld()
	w.divide()
	inEveryShard((*world).found)(w)
	w.weather()
}

func TestShardedSeeds(t *testing.T) { sweep(t, *seedCount/8, (*world).shardedStorm).logCounts(t) }

func TestGuardedShardedSeeds(t *testing.T) {
	sweep(t, *seedCount/8, withGuard((*world).shardedStorm)).logCounts(t)
}

func TestSeedsWithManyKeys(t *testing.T) {
	sweep(t, *seedCount/20, func(w *world) {
		w.keys = pick(w, 7, keyRoom)
		pick(w, (*world).storm, withGuard((*world).storm))(w)
	})
}

// shardedScenario is a scenario on two shards with two lanes each, once plain and once guarded.
func shardedScenario(t *testing.T, script func(first, second *world, c *modelChain)) {
	t.Helper()
	t.Parallel()
	for name, reshape := range map[string]func(*world){"plain": func(*world) {}, "guarded": guarded} {
		w := tracedWorld(*firstSeed)
		failure := w.play(func() {
			w.keys = 4
			reshape(w)
			w.addChain(publicPool, blockTime, 2, true)
			w.divide()
			inEveryShard((*world).found)(w)
			for _, shard := range w.shards {
				shard.confirms(shard.submitPlain(w.chains[0], 5)...)
			}
			script(w.shards[0], w.shards[1], w.chains[0])
			w.settle()
		})
		if failure != "" {
			t.Errorf("%s: %s", name, failure)
		}
	}
}

func TestAShardTradesWhileTheOtherIsDown(t *testing.T) {
	shardedScenario(t, func(first, second *world, c *modelChain) {
		second.send(c)
		for _, s := range second.stores {
			s.kill()
		}
		first.confirms(first.flow(c, 5, 10*time.Second)...)
	})
}

func TestACallSentByHandHoldsItsOrderInTheOtherShard(t *testing.T) {
	shardedScenario(t, func(first, second *world, c *modelChain) {
		stop := first.newOrder(c, 0)
		stop.Trigger = priceIs(order.Lt, -5)
		first.submit(stop)
		first.awaitState(order.Waiting, stop)
		tx := c.meddle(keyOf(second.lanes[0].Signer), stop.Call)
		first.run(3 * time.Second)
		c.price = -10
		first.run(10 * time.Second)
		require(!first.order(stop).HasSlot(), "the stop is signed, though its call has run")
		first.ask(wire.Request{Recover: &wire.Recover{Adopt: []wire.Adopt{{Key: stop.Key, Hash: tx.hash}}}}, func(*wire.Reply) bool { return true })
		first.confirms(stop)
	})
}

func TestTheCheckerNoticesAGapInTheSecondShard(t *testing.T) {
	t.Parallel()
	w := tracedWorld(*firstSeed)
	failure := w.play(func() {
		w.keys = 2
		w.addChain(publicPool, blockTime, 1, true)
		w.divide()
		inEveryShard((*world).found)(w)
		w.chains[0].shunned = everything
		w.shards[1].send(w.chains[0])
		w.run(2 * gapLimit)
	})
	if !strings.Contains(failure, "leaves a gap") {
		t.Errorf("the checker says %q", failure)
	}
}
