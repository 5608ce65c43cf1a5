package dst

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// An order's story names the reading that fired it, accounts for all its time, and blames nothing that did not happen.

// storySlack is how far a cause's edges may be off, for each time that it began.
const storySlack = 150 * time.Millisecond

// hindrance is how long something has stood, by the log's clock.
type hindrance struct {
	// spans are the times between two entries, before or after which it stood.
	spans  [][2]order.Time
	stands bool
	// endedIn is the entry that ended the last.
	endedIn uint64
}

func (h *hindrance) note(stands bool, index uint64, from, to order.Time) {
	if n := len(h.spans); h.stands {
		h.spans[n-1][1], h.endedIn = to, index
	} else if stands {
		h.spans = append(h.spans, [2]order.Time{from, to})
	}
	h.stands = stands
}

// leaderApplied takes an entry that a leader has applied. Its orders are held until then, which on a slow disk is long after the entry's time.
func (h *hindrances) leaderApplied(index uint64, now order.Time) {
	for _, one := range h.byScope {
		if one.endedIn == index {
			one.spans[len(one.spans)-1][1] = max(one.spans[len(one.spans)-1][1], now)
		}
	}
}

// within returns the most of a time that it can account for.
func (h *hindrance) within(from, to order.Time) (most time.Duration) {
	for _, span := range h.spans {
		if overlap := min(span[1], to).Sub(max(span[0], from)); overlap > -time.Second {
			most += max(overlap, 0) + storySlack
		}
	}
	return most
}

// scope is the orders that a pause or a suspension holds.
type scope struct {
	cause            order.Cause
	chainID          uint64
	contract         common.Address
	selector, prefix string
}

func scopeOf(s *order.Suspension) scope {
	return scope{order.BySuspension, s.ChainID, s.Contract, string(s.Selector), s.Prefix}
}

func (s scope) covers(o *order.Order) bool {
	return o.Spec.ChainID == s.chainID && (s.contract == common.Address{} || s.contract == o.Spec.Call.To) &&
		strings.HasPrefix(string(o.Spec.Call.Data), s.selector) && strings.HasPrefix(o.Spec.Key, s.prefix)
}

// hindrances are what the log has shown of the causes that operators bring about.
type hindrances struct {
	byScope   map[scope]*hindrance
	lulls     map[uint64]*lulls
	lastEntry order.Time
	// clockJumped means that an entry's time has been far from the true one.
	clockJumped bool
}

// noteHindrances takes each entry, before its changes are audited.
func (k *checker) noteHindrances(state *ledger.Ledger, command *ledger.Command) {
	h := &k.hindrances
	var standing []scope
	for _, c := range k.w.chains { // One may be paused before it has a lane.
		if chain := state.Chain(c.ID); chain != nil && (chain.Mode != order.Active || chain.Halt != "") {
			standing = append(standing, scope{cause: order.ByPause, chainID: c.ID})
		}
	}
	for _, ln := range state.Lanes() {
		if ln.ModeOn(state.Chain(ln.ID.ChainID)) != order.Active || ln.Halt != "" {
			standing = append(standing, scope{cause: order.ByPause, chainID: ln.ID.ChainID})
		}
	}
	for _, s := range k.suspensions {
		standing = append(standing, scopeOf(s))
	}
	if h.byScope == nil {
		h.byScope = map[scope]*hindrance{}
	}
	for _, s := range standing {
		h.byScope[s] = cmp.Or(h.byScope[s], new(hindrance))
	}
	for s, one := range h.byScope {
		one.note(slices.Contains(standing, s), state.Applied(), h.lastEntry, command.Time)
	}
	h.clockJumped = h.clockJumped || k.w.timeError > 0 || command.Time < h.lastEntry || command.Time > k.w.wall().Add(storySlack)
	h.lastEntry = command.Time
}

func (k *checker) auditStory(old, o *order.Order, now order.Time) {
	s := o.Story
	if k.version < order.StoriesFrom || k.w.foundedAt != 0 && k.w.foundedAt < order.StoriesFrom {
		return
	}
	if s == nil {
		require(!o.HasSlot() || o.FillsFence(), "%s is signed, and has no story", o.Spec.Key)
		return
	}
	c := k.w.chain(o.Spec.ChainID)
	if s.Fired != nil && (old.Story == nil || old.Story.Fired == nil) {
		require(s.DueAt == now && o.State == order.Queued, "%s says that it fired at another time", o.Spec.Key)
		c.auditFiring(o)
	} else if s.Fired != nil {
		require(*s.Fired == *old.Story.Fired && s.DueAt == old.Story.DueAt, "%s changes its first firing", o.Spec.Key)
	}
	require((s.Fired != nil) == (o.Spec.Trigger != nil) || o.HasSlot() || len(o.Tries) > 0, "%s has a firing and no trigger, or the reverse", o.Spec.Key)
	if k.hindrances.clockJumped || old.Story == s {
		return
	}
	if s.Fired != nil && (old.Story == nil || old.Story.Fired == nil) {
		k.auditUnread(o)
	}
	k.auditWaits(o)
	switch until := s.Until(); {
	case s.Included && o.Inclusion.Ours() && !old.Ended() && old.Inclusion == nil:
		made := k.w.wall().Add(c.blocks[o.Inclusion.Block.Hash].minedAt - k.w.now)
		inTime := until >= min(made, now).Add(-time.Second) && until <= now && (until <= made.Add(time.Second) || c.liar != nil)
		require(inTime, "the waits of %s end %s after its block was made", o.Spec.Key, until.Sub(made))
	case o.State == order.Failed && o.Inclusion == nil && o.Adoption == nil:
		require(o.EndedAt.Sub(until).Abs() < time.Millisecond, "the waits of %s end %s before it does", o.Spec.Key, o.EndedAt.Sub(until))
	}
}

// auditFiring holds a reading against the chain, where it is of the price and no endpoint has lied.
func (c *modelChain) auditFiring(o *order.Order) {
	fired, trigger := o.Story.Fired, o.Spec.Trigger
	require(trigger.Holds(&fired.Value), "%s says that it fired on a value which would not fire it", o.Spec.Key)
	if c.liar != nil || c.liedAt != 0 || trigger.Probe.Data[0] != readPrice || trigger.Probe.Append != nil {
		return
	}
	c.w.counts["firings held against the chain"]++
	require(slices.ContainsFunc(c.atHeight[fired.Block], func(b *block) bool { return fired.Value == signedWord(b.conditions.price) }),
		"%s says that it fired on %s in block %d, which had another price", o.Spec.Key, order.Decimal(&fired.Value, true), fired.Block)
}

func signedWord(n int64) (word uint256.Int) {
	if word.SetUint64(uint64(max(n, -n))); n < 0 {
		word.Neg(&word)
	}
	return word
}

func (k *checker) auditWaits(o *order.Order) {
	s, c, h := o.Story, k.w.chain(o.Spec.ChainID), &k.hindrances
	everHad := func(has func(*order.Order) bool) bool { return slices.ContainsFunc(k.record(o.Spec.Key).versions, has) }
	for cause, wait := range s.Waits.All {
		possible := true
		switch cause {
		case order.ByPause, order.BySuspension:
			var most time.Duration
			for held, one := range h.byScope {
				if held.cause == cause && everHad(held.covers) {
					most += one.within(s.DueAt, s.Until())
				}
			}
			possible = wait <= most
		case order.ByQuota:
			possible = slices.ContainsFunc(c.nodes, func(n *node) bool { return n.quota != nil })
		case order.BySource:
			possible = order.IsRunKey(o.Spec.Key) || everHad(func(o *order.Order) bool { return o.Spec.Fetches() })
		case order.ByUnread:
			possible = s.Fired != nil && wait <= k.mostUnread(c.ID, s.DueAt, s.Until())
		case order.ByTrigger:
			possible = everHad(func(o *order.Order) bool { return o.Spec.Trigger != nil || o.Spec.NotBefore != 0 })
		case order.ByEarlierTry:
			possible = everHad(func(o *order.Order) bool { return len(o.Tries) > 0 || o.Inclusion != nil })
		case order.ByReorg:
			possible = everHad(func(o *order.Order) bool { return o.Inclusion != nil })
		default:
		}
		require(possible, "%s says that it waited %s for %s", o.Spec.Key, wait, cause)
	}
}
