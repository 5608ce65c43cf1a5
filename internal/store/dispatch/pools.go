package dispatch

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// If every disk has gone back, a transaction that waits in a pool may be the only sign of it. An address's all go to one endpoint,
// so the others' word that nothing waits proves nothing. See journal/bug-215-rollback-beside-a-down-endpoint.md.

// relayBlocks is for how many blocks a relay is taken to try a transaction, as Flashbots Protect does.
const relayBlocks = 25

// relayWait outlasts what relays hold, since none shows its pool. A lost call has been mined or dropped by its end.
type relayWait struct {
	lasts bool
	// It ends once both a time and a block have come. Both are zero until it begins.
	until time.Duration
	block uint64
}

func (w *relayWait) review(wanted bool, profile chain.Profile, head uint64, now time.Duration) {
	if wanted && w.until == 0 {
		w.until, w.block = now+relayBlocks*profile.BlockTime, head+relayBlocks
	}
	w.lasts = wanted && (now < w.until || profile.EmptyBlocks && head < w.block)
}

// restartUnproved reports whether every store has restarted, and neither the witnesses nor a chain have yet shown that nothing was lost.
func (l *Leader) restartUnproved(c *chainState) bool {
	return l.ledger.Restarted(c.state.ID) && !l.ledger.RestartVouched(c.state.ID) && !l.vouchedFor(c)
}

// weighPools lets a reading that lacks an endpoint's or a relay's pool raise a doubt about a restart, but not end one.
// A recovery needs no pool, since its fence outlasts whatever they hold.
func (l *Leader) weighPools(c *chainState, seen *wire.Observation) {
	if !seen.Pools {
		return
	}
	id := c.state.ID
	c.unheard, seen.Unheard = seen.Unheard, nil
	unproved := l.restartUnproved(c) || l.cfg.Cold && !l.restartNoted
	c.relayWait.review(c.state.Private && unproved, l.cfg.Chains[id], seen.At.Number, l.now.Monotonic)
	if len(c.unheard) == 0 && !c.relayWait.lasts || l.ledger.Recovering() || !unproved && !l.ledger.DoubtsRestart(id) {
		seen.Compared = seen.Compared || l.ledger.Restarted(id) && len(seen.Accounts) == len(c.lanes)-len(c.omitted)
		return
	}
	seen.Compared, seen.Accounts = false, slices.Clone(seen.Accounts)
	for i := range seen.Accounts {
		account := &seen.Accounts[i]
		account.Pending = max(account.Pending, l.ledger.Pending(id, account.Signer))
	}
}

// notCompared says what a chain that holds up the others waits for.
func (c *chainState) notCompared() wire.Warning {
	detail := fmt.Sprintf("Every store has restarted, and no chain signs until chain %d has been compared with the journal.", c.state.ID)
	if len(c.unheard) > 0 {
		detail += fmt.Sprintf(" RPC endpoint %d has not said what waits in its pool.", c.unheard[0])
	}
	if c.relayWait.lasts {
		detail += fmt.Sprintf(" Its relays may hold calls that the journal lacks until block %d.", c.relayWait.block)
	}
	return wire.Warning{Kind: wire.ChainNotCompared, ChainID: c.state.ID, Detail: detail}
}
