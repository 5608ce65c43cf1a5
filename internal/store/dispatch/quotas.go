package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// quotaPatience is how long a quota may hold back following or sends without a warning.
const quotaPatience = 10 * time.Second

// seekPatience is how long the search for a reorg's start may hold back new orders.
const seekPatience = 2 * time.Second

// quotas holds the budget of each RPC endpoint, by its chain and its place in that chain's list.
type quotas map[uint64]quota.Pools

func (l *Leader) quotaClock() time.Time { return time.Unix(0, 0).Add(l.now.Monotonic) }

// shareQuotas answers an executor's report of what it asks of the endpoints.
func (l *Leader) shareQuotas(s *session, uses []wire.Use) {
	if len(uses) == 0 {
		return
	}
	if l.quotas == nil {
		l.quotas = quotas{}
	}
	shares := make([]wire.Share, len(uses))
	for i := range uses {
		shares[i] = l.quotas.pool(&uses[i]).Hear(s.Name, &uses[i], l.quotaClock())
	}
	s.Send(&wire.Message{Shares: &wire.Shares{Each: shares}})
}

func (q quotas) pool(use *wire.Use) *quota.Pool {
	if q[use.ChainID] == nil {
		q[use.ChainID] = quota.Pools{}
	}
	return q[use.ChainID].Of(use.Place)
}

// signedWait reports whether a signed transaction of a chain waits for quota, in any shard. It takes those that
// a reorg is about to reopen to do so, since new calls would stand behind them and take their quota.
func (l *Leader) signedWait(chainID uint64) bool {
	if c := l.chain(chainID); c.seekingSince != 0 && l.now.Monotonic-c.seekingSince < seekPatience && c.queue.OrderTime() != 0 {
		return true
	}
	for _, pool := range l.quotas[chainID] {
		if pool.SignedWait(l.quotaClock()) {
			return true
		}
	}
	return false
}

func (c *chainState) minedSlots() (count int) {
	for _, ln := range c.lanes {
		count += int(ln.state.Mined)
	}
	return count
}

// noteReorg takes the ledger's answer to an observation. Slots that it has reopened need quota before their lanes can say so.
func (c *chainState) noteReorg(answer *ledger.Followed, minedBefore int, now time.Duration) {
	if reopened := minedBefore - c.minedSlots(); reopened > 0 {
		c.queue.Owe(reopened, now)
	}
	if answer.Stopped && answer.Next <= c.state.Cursor.Number {
		c.seekingSince = cmp.Or(c.seekingSince, now)
	} else {
		c.seekingSince = 0
	}
}

// quotaViews describes the endpoints of a chain that executors report on.
func (l *Leader) quotaViews(chainID uint64) (views []wire.QuotaView) {
	pools := l.quotas[chainID]
	for _, place := range slices.Sorted(maps.Keys(pools)) {
		if view, live := pools[place].View(l.quotaClock()); live {
			views = append(views, view)
		}
	}
	return views
}

// holding names the endpoints whose quotas hold back any of some kinds of work, or is empty.
func (l *Leader) holding(c *chainState, kinds ...quota.Kind) string {
	var names []string
	for _, view := range l.quotaViews(c.state.ID) {
		if slices.ContainsFunc(kinds, func(kind quota.Kind) bool { return view.Held[kind] }) {
			names = append(names, fmt.Sprintf("RPC endpoint %d takes about %.0f units a second", view.Place, view.Limit))
		}
	}
	return strings.Join(names, ", ")
}

func (l *Leader) backedUpOrders(c *chainState) string {
	backedUp, orders, perSecond := c.queue.BackedUp()
	if !backedUp {
		return ""
	}
	cause := cmp.Or(l.holding(c, quota.Check, quota.Send), "no quota is known to hold them, so look at the executors, signers and endpoints")
	return fmt.Sprintf("%d orders are due, and %.0f are signed in a second, on a chain with room: %s", orders, perSecond, cause)
}

// shortQuota is about the work that comes first, which a cascade cannot hold back.
func (l *Leader) shortQuota(c *chainState) string {
	s, now, holding := &c.symptoms, l.now.Monotonic, l.holding(c, quota.Follow, quota.Send)
	if s.quotaAt == 0 || holding == "" {
		s.quotaAt = now
	}
	if now-s.quotaAt < quotaPatience {
		return ""
	}
	return "blocks, triggers or sends wait for their turn: " + holding
}
