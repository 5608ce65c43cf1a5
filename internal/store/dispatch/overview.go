package dispatch

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Overview describes the shard as it is now.
func (l *Leader) Overview() *wire.Overview {
	counts := l.ledger.Counts()
	view := &wire.Overview{
		Shard: l.cfg.Shard, Leader: l.cfg.Name, Term: l.term, Applied: l.ledger.Applied(), Now: l.now.Wall,
		Stores: l.stores(healthyLag), Counts: counts[:], History: slices.Clone(l.history.seconds), Warnings: l.Warnings(),
		Versions: l.versions(), Recovering: l.ledger.Recovering(), BackedUp: l.witnessedBackup(), Watches: l.watchViews(), WatchesAt: l.ledger.WatchesAt(),
		Suspensions: l.suspensionViews(),
	}
	for _, s := range l.sessions {
		if l.alive(s) {
			view.Executors = append(view.Executors, s.Name)
		} else if s.Role == pki.Signer {
			view.Signers = append(view.Signers, s.Name)
		}
	}
	slices.Sort(view.Executors)
	slices.Sort(view.Signers)
	for _, c := range l.chains {
		view.Chains = append(view.Chains, wire.ChainView{
			Chain: *c.state, Health: l.chainHealth(c), Queued: c.queue.Queued(), Queue: c.queue.View(), Retired: c.retired(),
			Quotas: l.quotaViews(c.state.ID), TriggerAge: l.triggerAge(c), Blocked: c.blocked().View(l.now.Wall),
		})
		for _, ln := range c.lanes {
			view.Lanes = append(view.Lanes, l.laneView(ln))
		}
	}
	return view
}

func (c *chainState) retired() bool {
	return c.state.Halt == "" && !slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return !ln.retired() })
}

func modeHealth(halt string, mode order.Mode) wire.Health {
	switch {
	case halt != "":
		return wire.Halted
	case mode == order.Paused:
		return wire.Paused
	case mode == order.Draining:
		return wire.Draining
	}
	return ""
}

// leaseHealth returns why nobody serves a lease, or "" if its holder can.
func (l *Leader) leaseHealth(ls *lease) wire.Health {
	health := wire.NoHolder
	for _, s := range l.sessions {
		switch {
		case s == ls.holder && l.fit(s, ls):
			return ""
		case !l.alive(s) || s.beat.Leaving || s.beat.Deaf || l.fit(s, ls):
		case !slices.Contains(s.beat.Chains, ls.id.ChainID):
			health = wire.ChainUnreachable
		default:
			health = wire.NoSigner
		}
	}
	return health
}

func (l *Leader) chainHealth(c *chainState) wire.Health {
	var health wire.Health
	if awaited := c.fence.awaited; awaited != nil && l.awaitsOperator(awaited) {
		health = wire.UsedKey
	} else if !c.compared {
		health = wire.Reconciling
	}
	return cmp.Or(modeHealth(c.state.Halt, c.state.Mode), l.leaseHealth(&c.lease), l.followerHealth(c), health, l.lanesHealth(c))
}

// lanesHealth is Healthy if any of a chain's lanes takes orders, and otherwise their commonest cause.
// A lane that is kept for the orders which name it counts only if all are, and a treasury's never does.
func (l *Leader) lanesHealth(c *chainState) wire.Health {
	counts, commonest := map[wire.Health]int{}, wire.Healthy
	anyShared := slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return !ln.queue.NamedOnly && !ln.retired() })
	for _, ln := range c.lanes {
		view := l.laneView(ln)
		if view.Retired && !c.retired() || ln.queue.NamedOnly && anyShared || ln.queue.Treasury {
			continue
		}
		if !view.NeedsMending() && !view.Retired {
			return wire.Healthy
		}
		if counts[view.Health]++; counts[view.Health] > counts[commonest] {
			commonest = view.Health
		}
	}
	return commonest
}

func (l *Leader) laneView(ln *laneState) wire.LaneView {
	state, chain := ln.state, ln.chain.state
	view := wire.LaneView{Lane: *state, Detail: cmp.Or(state.Halt, chain.Halt), Lasts: ln.lasts(), Treasury: l.treasuryView(ln), UsedNonce: l.ledger.UsedNonce(ln.id)}
	view.Health = cmp.Or(modeHealth(view.Detail, state.ModeOn(chain)), l.leaseHealth(&ln.lease))
	switch view.Retired = ln.retired() && view.Detail == ""; {
	case view.Retired:
		view.Health, view.Detail = wire.Draining, "the key or the chain has left the configuration"
	case view.Health != "":
	case !ln.configured && state.Unmined() > 0:
		view.Health, view.Detail = wire.NoSigner, "the key or the chain has left the configuration with slots open, which cannot be bumped until it is back"
	case !ln.configured:
		view.Health, view.Detail = wire.Draining, "the key or the chain is not in the leader's configuration"
	case !state.Started:
		view.Health, view.Detail = l.whyUnstarted(ln)
	case state.Key != order.Usable:
		view.Health, view.Detail = wire.Starting, whyUnrecorded
	case !l.ledger.NextNonceFree(ln.id):
		view.Health, view.Detail = wire.Reconciling, "waiting for an outside transaction to become final"
	case !ln.chain.compared:
		view.Health = wire.Reconciling
	case ln.overtaking.order != 0:
		view.Health, view.Detail = wire.Reconciling, "its next call waits until a reorg's undone order has been mined again: "+ln.overtaking.key
	case l.waitsForCover(ln.chain) != "":
		view.Health, view.Detail = wire.Reconciling, l.waitsForCover(ln.chain)
	case ln.queue.Health == wire.Healthy && l.catchesUp(ln.chain):
		view.Health, view.Detail = wire.Reconciling, "orders wait until the chain has been followed to its head"
	case ln.queue.Health == wire.Healthy && ln.queue.GuardTrouble != "":
		view.Health, view.Detail = wire.GuardUnverified, ln.queue.GuardTrouble
	default:
		view.Health, view.Detail = ln.queue.Health, ln.queue.Detail
	}
	if o := l.ledger.At(order.Slot{Lane: ln.id, Nonce: state.Mined}); o != nil {
		view.Blocking = o.Spec.Key
		view.BlockedFor = l.now.Monotonic - cmp.Or(ln.blockedAt, l.began.Monotonic)
	}
	return view
}
