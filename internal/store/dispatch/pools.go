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
	// fencePatience is how long a store that has outlived the restart, a late endpoint or a poor lane has to show itself.
	fencePatience = 2 * time.Second
	// endpointPatience takes its place before a fence that is not cheap.
	endpointPatience = 10 * time.Second
	// stragglerPatience outlasts the clearing of a stuck line.
	stragglerPatience = 90 * time.Second
	// A lane that works has a no-op mined within stillPatience and stillBlocks.
	stillPatience, stillBlocks = 10 * time.Second, 2
)

// restartFence is what a leader knows of the nonces that a chain's lost calls may have.
type restartFence struct {
	// unheard are the endpoints that the last reading of the pools lacked.
	unheard []int
	// contested means that in that reading one endpoint alone showed a nonce that the journal lacks.
	contested bool
	// neededAt is when a reading first left the need for a fence, or zero.
	neededAt time.Duration
	// passedAt is when a lane was first past it, or zero.
	passedAt time.Duration
	// mined is the highest sum of the lanes' mined nonces, which it reached at movedAt.
	mined   order.Nonce
	movedAt time.Duration
	// awaited is the first lane that is not past it, or nil.
	awaited *laneState
	// isUnderWay means that only blocks or an operator can end the wait, so no pool need be read. Reading them all can take most of a small quota.
	isUnderWay bool
}

// restartUnproved reports whether every store has restarted, and neither the witnesses nor a chain have yet shown that nothing was lost.
func (l *Leader) restartUnproved(c *chainState) bool {
	return l.ledger.Restarted(c.state.ID) && !l.ledger.RestartVouched(c.state.ID) && !l.vouchedFor(c)
}

// weighPools lets a reading raise a doubt about a restart, but end one only if no lost call can be hidden from it.
func (l *Leader) weighPools(c *chainState, seen *wire.Observation) {
	if !seen.Pools {
		if c.fence.isUnderWay {
			l.mayHideLostCalls(c)
		}
		return
	}
	id := c.state.ID
	c.fence.unheard, seen.Unheard = seen.Unheard, nil
	seen.Accounts, c.fence.contested = c.seconded(seen.Accounts)
	if !l.mayHideLostCalls(c) {
		seen.Compared = seen.Compared || l.ledger.Restarted(id) && len(seen.Accounts) == len(c.lanes)-len(c.omitted)
		return
	}
	seen.Compared = false
	for i := range seen.Accounts {
		if account := &seen.Accounts[i]; len(c.fence.unheard) > 0 {
			account.Pending = max(account.Pending, l.ledger.Pending(id, account.Signer))
		}
	}
}

// seconded returns accounts without the nonces past the journal that only one endpoint shows, and whether there were any.
// Those may be a lost call's or false, and nothing that can be read tells which. So they halt nothing, and a fence settles them.
func (c *chainState) seconded(shown []wire.Account) (accounts []wire.Account, contested bool) {
	accounts = slices.Clone(shown)
	for i := range accounts {
		a := &accounts[i]
		highest := max(a.Pending, a.Nonce)
		a.Pending, a.Unseconded = a.Pending-a.Unseconded, 0
		j := slices.IndexFunc(c.lanes, func(ln *laneState) bool { return ln.id.Signer == a.Signer })
		if j < 0 || !c.lanes[j].state.Started {
			continue
		}
		explained := max(a.Pending, c.lanes[j].state.Next, c.lanes[j].state.Mined)
		a.Nonce, contested = min(a.Nonce, explained), contested || highest > explained
	}
	return accounts, contested
}

// hasUnsurePool reports whether the last reading leaves open what some endpoint's pool holds.
func (f *restartFence) hasUnsurePool() bool { return len(f.unheard) > 0 || f.contested }

// mayHideLostCalls also starts the fences that will end that.
func (l *Leader) mayHideLostCalls(c *chainState) bool {
	unheard := len(c.fence.unheard) > 0
	c.fence.awaited, c.fence.isUnderWay = nil, false
	switch {
	case l.ledger.Recovering(): // Its own fence, which each restart begins anew, outlasts whatever pools hold.
		return false
	case l.cfg.Cold && !l.restartNoted:
		return true
	case unheard && l.ledger.DoubtsRestart(c.state.ID):
		return true
	case !l.restartUnproved(c):
		return false
	case slices.ContainsFunc(c.lanes, l.awaitsStart):
		c.fence.awaited = c.lanes[slices.IndexFunc(c.lanes, l.awaitsStart)]
		if id, waits := l.ledger.AwaitedLane(c.fence.awaited.id); waits {
			c.fence.awaited, c.fence.isUnderWay = l.lanes[id], true
		}
	case l.fenceLength(c) > 0:
		l.reviewFence(c, l.fenceLength(c))
	case slices.ContainsFunc(c.lanes, func(ln *laneState) bool { return ln.state.Fence != 0 }):
		l.shortenFence(c)
		l.reviewFence(c, l.windowToFence(c))
	}
	return c.fence.awaited != nil
}

// fenceLength is the window, since no pool shows a call behind a missing nonce. But a development chain's can be thousands, which would spend a key's
// funds. That relies on the pools that can be read. One that is hidden, but is mined from, shows its next call once those before it are gone.
func (l *Leader) fenceLength(c *chainState) uint64 {
	switch window := l.windowToFence(c); {
	case l.fencesWhole(c, window) || c.fence.hasUnsurePool():
		return window
	case c.hidesPool():
		return wire.CheapFence
	}
	return 0
}

func (l *Leader) fencesWhole(c *chainState, window uint64) bool {
	return window <= wire.CheapFence || !slices.Contains(l.cfg.Development, c.state.ID)
}

// shortenFence ends a wide fence where it stands, once every pool has been read. It cannot be dropped, since a lost call in one
// of them looks like the no-op that has its nonce.
func (l *Leader) shortenFence(c *chainState) {
	var ends []wire.LaneWindow
	for _, ln := range c.lanes {
		if ln.state.Fence > ln.state.Next {
			ends = append(ends, wire.LaneWindow{Lane: ln.id})
		}
	}
	if len(ends) > 0 && l.ledger.Version() >= ledger.ShortensFenceFrom {
		l.propose(ledger.Op{FenceRestart: ends}, func(ledger.Outcome) { l.streamChain(c) })
	}
}

// reviewFence fences the lanes that can have signed, once the chain has shown nothing against the journal, and finds one to wait for.
// A pause or a halt exempts none, since a lost history may have ended it.
func (l *Leader) reviewFence(c *chainState, length uint64) {
	f, now := &c.fence, l.now.Monotonic
	f.neededAt = cmp.Or(f.neededAt, now)
	var unfenced []wire.LaneWindow
	var passed bool
	var mined order.Nonce
	for _, ln := range c.lanes {
		if !ln.configured || !ln.state.Started {
			continue
		}
		if ln.state.Fence == 0 {
			unfenced = append(unfenced, wire.LaneWindow{Lane: ln.id, Window: length})
		}
		switch mined += ln.state.Mined; {
		case l.ledger.PastFence(ln.id):
			passed = true
		case l.cannotPayFence(ln):
			passed = passed || ln.state.Mined+order.Nonce(length) > ln.state.Fence // Blocks have taken all that it could pay for.
		default:
			f.awaited = cmp.Or(f.awaited, ln)
		}
	}
	if mined > f.mined {
		f.mined, f.movedAt = mined, now
	}
	if at := l.ledger.FencePassedAt(c.state.ID); at != 0 {
		f.passedAt = cmp.Or(f.passedAt, now-min(max(l.now.Wall.Sub(at), 0), stragglerPatience))
	} else if passed {
		l.propose(ledger.Op{FencePassed: c.state.ID}, func(ledger.Outcome) {})
	}
	if f.passedAt != 0 && l.hasFenceStalled(c) {
		f.awaited = nil
	}
	f.isUnderWay = f.awaited != nil && len(unfenced) == 0 && l.fencesWhole(c, length)
	due := now-f.neededAt >= endpointPatience || l.fencesWhole(c, length) && now-f.neededAt >= fencePatience
	if len(unfenced) > 0 && c.matched && due && c.state.Halt == "" && c.state.Mode != order.Paused {
		l.propose(ledger.Op{FenceRestart: unfenced}, func(ledger.Outcome) { l.streamChain(c) })
	}
}

// hasFenceStalled reports whether to give up the lanes that are not past their fence, once another is. Their keys are dead, or
// their addresses refused. Reading every pool does not shorten the wait, since none shows a lost call behind a missing nonce.
func (l *Leader) hasFenceStalled(c *chainState) bool {
	f, now := &c.fence, l.now.Monotonic
	if now-max(f.movedAt, f.neededAt) < stillPatience+stillBlocks*c.profile.BlockTime {
		return false
	}
	since := f.passedAt
	if f.movedAt > f.neededAt { // A new leader's first reading is no move.
		since = max(since, f.movedAt)
	}
	return now-since >= stragglerPatience
}

func (c *chainState) hidesPool() bool { return c.state.Private || !c.profile.PendingNonce }

// cannotPayFence reports whether a lane has spent what it can on its no-ops. It could not have paid for more lost calls either.
// One that only cannot raise a no-op's tip shows no such thing.
func (l *Leader) cannotPayFence(ln *laneState) bool {
	now, first := l.now.Monotonic, l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined})
	if ln.state.Fence == 0 || ln.queue.Health != wire.Unfunded || first != nil && first.FillsFence() {
		ln.unfundedAt = 0
		return false
	}
	ln.unfundedAt = cmp.Or(ln.unfundedAt, now)
	return now-ln.unfundedAt >= fencePatience
}

// notCompared says what a chain waits for after a restart.
func (c *chainState) notCompared() wire.Warning {
	until := "it has been compared with the journal"
	switch ln := c.fence.awaited; {
	case ln != nil && ln.state.Fence != 0:
		until = fmt.Sprintf("no-ops have used each lane's next nonces. Lane %s is at nonce %d of %d", ln.id, ln.state.Mined, ln.state.Fence)
		if ln.queue.Health == wire.Unfunded {
			until += ", and needs more funds"
		}
	case ln != nil && !ln.state.Started:
		until = fmt.Sprintf("lane %s has started or is paused. `kestrel lanes` says what it waits for", ln.id)
	case len(c.fence.unheard) > 0:
		until += fmt.Sprintf(". RPC endpoint %d has not said what waits in its pool", c.fence.unheard[0])
	}
	return wire.Warning{Kind: wire.ChainNotCompared, ChainID: c.state.ID, Detail: fmt.Sprintf("Every store has restarted, and chain %d signs no new order until %s.", c.state.ID, until)}
}
