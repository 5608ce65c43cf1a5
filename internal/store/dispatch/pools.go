package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A restart for which no witness vouches may be a rollback of every disk, whose lost calls wait where nobody sees them. So a chain
// gives no order a nonce until no-ops have used all that those calls can have. Each has then been mined, which halts the shard,
// or can never be. See journal/restart-fence.md.

const (
	// cheapFence is the widest window that is always fenced. The preset of every public chain is within it.
	cheapFence = 256
	// fencePatience is how long a store that has outlived the restart, a late endpoint or a poor lane has to show itself.
	fencePatience = 2 * time.Second
	// endpointPatience takes its place before a fence that is not cheap.
	endpointPatience = 10 * time.Second
	// stragglerPatience outlasts the clearing of a stuck line.
	stragglerPatience = 90 * time.Second
	// relayBlocks is for how many blocks a relay is taken to try a transaction, as Flashbots Protect does.
	relayBlocks = 25
)

// restartFence is what a leader knows of the nonces that a chain's lost calls may have.
type restartFence struct {
	// unheard are the endpoints that the last reading of the pools lacked.
	unheard []int
	// neededAt is when a reading first left the need for a fence, or zero.
	neededAt time.Duration
	// patientUntil is when the lanes that are not past it are given up, or zero until one is.
	patientUntil time.Duration
	// awaited is the first lane that is not past it, or nil.
	awaited *laneState
	// relays takes its place in a version that has none.
	relays relayWait
}

// relayWait outlasts what relays hold, since none shows its pool. A lost call has been mined or dropped by its end.
type relayWait struct {
	lasts bool
	// It ends once both a time and a block have come. Both are zero until it begins.
	until time.Duration
	block uint64
}

func (w *relayWait) review(c *chainState, head uint64, now time.Duration) {
	if w.until == 0 {
		w.until, w.block = now+relayBlocks*c.profile.BlockTime, head+relayBlocks
	}
	w.lasts = c.state.Private && (now < w.until || c.profile.EmptyBlocks && head < w.block)
}

// restartUnproved reports whether every store has restarted, and neither the witnesses nor a chain have yet shown that nothing was lost.
func (l *Leader) restartUnproved(c *chainState) bool {
	return l.ledger.Restarted(c.state.ID) && !l.ledger.RestartVouched(c.state.ID) && !l.vouchedFor(c)
}

// weighPools lets a reading raise a doubt about a restart, but end one only if no lost call can be hidden from it.
// A recovery needs no pool, since its own fence, which each restart begins anew, outlasts whatever they hold.
func (l *Leader) weighPools(c *chainState, seen *wire.Observation) {
	if !seen.Pools {
		return
	}
	id := c.state.ID
	c.fence.unheard, c.fence.awaited, c.fence.relays.lasts, seen.Unheard = seen.Unheard, nil, false, nil
	if l.ledger.Recovering() || !l.mayHideLostCalls(c, seen.At.Number) {
		seen.Compared = seen.Compared || l.ledger.Restarted(id) && len(seen.Accounts) == len(c.lanes)-len(c.omitted)
		return
	}
	seen.Compared, seen.Accounts = false, slices.Clone(seen.Accounts)
	for i := range seen.Accounts {
		if account := &seen.Accounts[i]; len(c.fence.unheard) > 0 {
			account.Pending = max(account.Pending, l.ledger.Pending(id, account.Signer))
		}
	}
}

// mayHideLostCalls also starts the fences that will end that.
func (l *Leader) mayHideLostCalls(c *chainState, head uint64) bool {
	unheard := len(c.fence.unheard) > 0
	switch {
	case l.cfg.Cold && !l.restartNoted:
		return slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.state.Started })
	case unheard && l.ledger.DoubtsRestart(c.state.ID):
		return true
	case !l.restartUnproved(c):
		return false
	case l.ledger.Version() < ledger.RestartFenceFrom:
		c.fence.relays.review(c, head, l.now.Monotonic)
		return unheard || c.fence.relays.lasts
	case l.fenceLength(c) > 0:
		l.reviewFence(c, l.fenceLength(c))
	}
	return c.fence.awaited != nil
}

// fenceLength is the window, since no pool shows a call behind a missing nonce. But thousands of no-ops can spend a key's funds. So a wider
// window relies on the pools that can be read. One that is hidden, but is mined from, shows its next call once those before it are gone.
func (l *Leader) fenceLength(c *chainState) uint64 {
	switch window := l.windowToFence(c); {
	case window <= cheapFence || len(c.fence.unheard) > 0:
		return window
	case c.state.Private || !c.profile.PendingNonce:
		return cheapFence
	}
	return 0
}

// reviewFence fences the lanes that can have signed, once the chain has shown nothing against the journal, and finds one to wait for.
func (l *Leader) reviewFence(c *chainState, length uint64) {
	f, now := &c.fence, l.now.Monotonic
	f.neededAt = cmp.Or(f.neededAt, now)
	var unfenced []wire.LaneWindow
	var passed bool
	for _, ln := range c.lanes {
		if !ln.configured || !ln.state.Started || ln.state.Mode == order.Paused || ln.state.Halt != "" && c.state.Halt == "" {
			continue
		}
		if ln.state.Fence == 0 {
			unfenced = append(unfenced, wire.LaneWindow{Lane: ln.id, Window: length})
		}
		switch {
		case l.ledger.PastFence(ln.id):
			passed = true
		case ln.cannotPayFence(now):
			passed = passed || ln.state.Mined+order.Nonce(length) > ln.state.Fence // Blocks have taken all that it could pay for.
		default:
			f.awaited = cmp.Or(f.awaited, ln)
		}
	}
	if at := l.ledger.FencePassedAt(c.state.ID); at != 0 {
		f.patientUntil = cmp.Or(f.patientUntil, now+stragglerPatience-min(max(l.now.Wall.Sub(at), 0), stragglerPatience))
	} else if passed {
		l.propose(ledger.Op{FencePassed: c.state.ID}, func(ledger.Outcome) {})
	}
	// Blocks take the others' no-ops, and nothing shows a lost call of this lane. Its key is dead, or its address refused.
	if f.patientUntil != 0 && now >= f.patientUntil {
		f.awaited = nil
	}
	due := now-f.neededAt >= endpointPatience || length <= cheapFence && now-f.neededAt >= fencePatience
	if len(unfenced) > 0 && c.matched && due && c.state.Halt == "" && c.state.Mode != order.Paused {
		l.propose(ledger.Op{FenceRestart: unfenced}, func(ledger.Outcome) { l.streamChain(c) })
	}
}

// cannotPayFence reports whether a lane has spent what it can on its no-ops. It could not have paid for more lost calls either.
func (ln *laneState) cannotPayFence(now time.Duration) bool {
	if ln.state.Fence == 0 || ln.queue.Health != wire.Unfunded {
		ln.unfundedAt = 0
		return false
	}
	ln.unfundedAt = cmp.Or(ln.unfundedAt, now)
	return now-ln.unfundedAt >= fencePatience
}

// notCompared says what a chain waits for after a restart.
func (c *chainState) notCompared() wire.Warning {
	until := "it has been compared with the journal"
	if ln := c.fence.awaited; ln != nil && ln.state.Fence != 0 {
		until = fmt.Sprintf("no-ops have used each lane's next nonces. Lane %s is at nonce %d of %d", ln.id, ln.state.Mined, ln.state.Fence)
	} else if c.fence.relays.lasts {
		until = fmt.Sprintf("block %d, since its relays may hold calls that the journal lacks", c.fence.relays.block)
	} else if len(c.fence.unheard) > 0 {
		until += fmt.Sprintf(". RPC endpoint %d has not said what waits in its pool", c.fence.unheard[0])
	}
	return wire.Warning{Kind: wire.ChainNotCompared, ChainID: c.state.ID, Detail: fmt.Sprintf("Every store has restarted, and chain %d signs no new order until %s.", c.state.ID, until)}
}
