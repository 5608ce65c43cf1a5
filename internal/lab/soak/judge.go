package soak

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

const (
	// These are from the documents.
	gapLimit    = 60 * time.Second
	maxCheckAge = 500 * time.Millisecond
	firedFor    = 60 * time.Second
	fetchLimit  = maxCheckAge / 2
	// blockedFor is how long a call must block its lane before a no-op may replace it, less a block.
	blockedFor = 23 * time.Second
	// turn is how long it must have stood first by then.
	turn = 5 * time.Second
	// deadline is that time for any call, whatever has kept it.
	deadline = 38 * time.Second
	// failsFor is how long a signed stop's check must fail before that is the reason for its no-op: 5 s, and the two that any failure takes.
	failsFor = 7 * time.Second

	// clockSlack is how far the stores' agreed time may be from the true one.
	clockSlack = 20 * time.Millisecond
	// resendTime is how long a lane may take to check a call again, send it and have it mined.
	resendTime = 2 * time.Second
	// reloadTime is how long nodes may take to read a changed file.
	reloadTime = 5 * time.Second
	// oldPrice is the least age at which the contract may refuse a price. Its times are whole seconds, and a check is of the coming block.
	oldPrice = perps.MaxPriceAge - 2*time.Second
	// standstill is how long a chain with room may go without any of our orders, though no fault blocks it.
	standstill = 30 * time.Second
	// An urgent order is passed if orders of the flood are signed this long after it was accepted, and as long before it was.
	passedAfter = 3 * time.Second
	examples    = 8
)

// verdict holds the broken rules with their first examples, and counts of what the run reached.
type verdict struct {
	broken   map[string]int
	examples []string
	counts   map[string]int
	longest  map[string]time.Duration
}

func (v *verdict) String() string {
	var b strings.Builder
	b.WriteString("The soak's judge:\n")
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(&b, "  %-36s%d\n", name, v.counts[name])
	}
	for _, name := range slices.Sorted(maps.Keys(v.longest)) {
		fmt.Fprintf(&b, "  %-36s%s\n", name, v.longest[name].Round(time.Millisecond))
	}
	for _, example := range slices.Sorted(slices.Values(v.examples)) {
		fmt.Fprintln(&b, "BROKEN", example)
	}
	fmt.Fprintln(&b, "broken rules:", v.broken)
	return b.String()
}

func (v *verdict) breaks(rule, format string, args ...any) {
	if v.broken[rule]++; v.broken[rule] <= examples {
		v.examples = append(v.examples, rule+": "+fmt.Sprintf(format, args...))
	}
}

func (v *verdict) measure(name string, span time.Duration) {
	v.longest[name] = max(v.longest[name], span)
}

// story is what one chain knows of one order.
type story struct {
	calls []*tx
	mined []receipt
	// ranIn holds each block in which it succeeded, even if a reorg removed that.
	ranIn []*block
}

// court judges one chain.
type court struct {
	*verdict
	*Record
	*chainLog
	stories []story
	// signed holds when each slot's first transaction was journaled, or else arrived, and noops the same for its first no-op.
	signed, noops map[slot]int64
	// used holds when a canonical block used each slot.
	used map[slot]int64
	// voided holds the slots that a no-op used.
	voided map[slot]bool
	// gateLows holds the times at which a head had a low gate.
	gateLows []Span
	// waveHighs holds the same for a wave that was not low.
	waveHighs []Span
	tickets   map[carried.Ticket]*Order
}

func judge(record *Record, logs []*chainLog) *verdict {
	v := &verdict{broken: map[string]int{}, counts: map[string]int{"faults": len(record.Faults), "orders": len(record.Orders)}, longest: map[string]time.Duration{}}
	v.counts["top-ups"], v.counts["suspensions"] = record.TopUps, len(record.Suspensions)
	for _, finding := range record.Findings {
		v.breaks("finding", "%s", finding)
	}
	told := map[int]bool{}
	for _, loss := range record.HooksLost {
		if told[loss.Shard] || loss.Shard >= max(record.Shards, 1) || record.Lost.To == 0 || loss.At < record.Lost.From {
			v.breaks("webhooks_lost", "the receiver was told so of shard %d at %s", loss.Shard, clock(loss.At))
		}
		told[loss.Shard] = true
	}
	for _, log := range logs {
		c := &court{verdict: v, Record: record, chainLog: log, stories: make([]story, len(record.Orders))}
		c.signed, c.noops, c.used = map[slot]int64{}, map[slot]int64{}, map[slot]int64{}
		c.voided, c.tickets = map[slot]bool{}, map[carried.Ticket]*Order{}
		c.judgeTransactions()
		c.judgeBlocks()
		c.judgeGaps()
		for _, o := range record.Orders {
			if o.ChainID == c.ID {
				c.judgeOrder(o)
			}
		}
		c.judgeUrgent()
		c.judgeWaits()
		c.judgeWatch()
		c.judgeCeiling()
	}
	return v
}

func (c *court) fails(o *Order, rule, format string, args ...any) {
	c.breaks(rule, "%s (kind %d, chain %d, made %s, replayed %t): %s", o.key(), o.Kind, o.ChainID, clock(o.Born), o.Replayed, fmt.Sprintf(format, args...))
}

// faulted reports whether a fault of some kind touched the chain between two times.
func (c *court) faulted(from, to int64, is func(Fault) bool) bool {
	return slices.ContainsFunc(c.Faults, func(f Fault) bool { return (f.ChainID == 0 || f.ChainID == c.ID) && f.overlaps(from, to) && is(f) })
}

func (c *court) signedAt(t *tx) int64 { return cmp.Or(c.Journal[t.hash].At, t.arrived) }

func (c *court) judgeTransactions() {
	calls := map[slot]uint64{}
	for _, t := range c.txs {
		at := c.signedAt(t)
		c.signed[t.slot] = min(cmp.Or(c.signed[t.slot], math.MaxInt64), at)
		if t.call == 0 {
			c.noops[t.slot] = min(cmp.Or(c.noops[t.slot], math.MaxInt64), at)
		} else if calls[t.slot] = cmp.Or(calls[t.slot], t.call); calls[t.slot] != t.call {
			c.breaks("two_calls", "nonce %d of %s on chain %d", t.nonce, t.from, c.ID)
		}
		attempt, journaled := c.Journal[t.hash]
		switch c.counts["transactions"]++; {
		// Signing is deterministic, so restored stores may journal a lost no-op again.
		case c.Lost.overlaps(t.arrived, t.arrived) && (!journaled || t.call == 0 && attempt.Kind == "noop" && t.arrived < at):
			c.counts["transactions of the lost history"]++
		case !journaled && t.arrived < c.Closed:
			c.breaks("not_journaled", "nonce %d of %s on chain %d, which arrived at %s", t.nonce, t.from, c.ID, clock(t.arrived))
		case journaled && ((attempt.Kind == "noop") != (t.call == 0) || t.arrived < at-int64(clockSlack)):
			c.breaks("wrong_journal", "nonce %d of %s on chain %d arrived at %s, and is a %s of %s", t.nonce, t.from, c.ID, clock(t.arrived), attempt.Kind, clock(at))
		}
		if t.unsent {
			c.counts["calls that were never sent"]++
		}
		for _, call := range append([]*tx{t}, t.members...) {
			c.noteCall(call)
		}
	}
}

func (c *court) noteCall(t *tx) {
	if t.order == notOurs {
		return
	}
	c.stories[t.order].calls = append(c.stories[t.order].calls, t)
	if t.altered {
		c.fails(c.Orders[t.order], "wrong_call", "at nonce %d of %s", t.nonce, t.from)
	}
}

// owed returns how much of the time between two blocks counts against Kestrel: that in which blocks had room at a price under the
// ceiling, and no fault blocked the chain.
func (c *court) owed(from int64, last *block) (owed time.Duration) {
	for n := last.Number; n > 0 && c.canonical[n].Time > from; n-- {
		b, start := c.canonical[n], max(from, c.canonical[n-1].Time)
		if b.GasUsed+2*heavyGas <= b.GasLimit && b.BaseFee < c.Ceiling && !c.faulted(start, b.Time, func(f Fault) bool { return f.Blocking }) {
			owed += time.Duration(b.Time - start)
		}
	}
	return owed
}

func (c *court) judgeBlocks() {
	for _, b := range c.blocks {
		current := Span{b.Time, cmp.Or(b.replaced, math.MaxInt64/2) + int64(c.MaxHeadAge)}
		if b.gateLow {
			c.gateLows = append(c.gateLows, current)
		}
		if !b.fired {
			c.waveHighs = append(c.waveHighs, current)
		}
		for _, r := range b.mined {
			if r.succeeded && r.tx.order != notOurs {
				c.stories[r.tx.order].ranIn = append(c.stories[r.tx.order].ranIn, b)
			}
		}
	}
	lastOrder := c.Trading.From
	for _, b := range c.canonical {
		if b.GasUsed+2*heavyGas > b.GasLimit {
			c.counts[fmt.Sprint("full blocks on ", c.ID)]++
		}
		if b.Time < c.Trading.To && b.Time-lastOrder > int64(time.Second) {
			idle := c.owed(lastOrder, b)
			if c.measure(fmt.Sprint("longest standstill on ", c.ID), idle); idle > standstill {
				c.breaks("standstill", "chain %d mined no order from %s to %s", c.ID, clock(lastOrder), clock(b.Time))
				lastOrder = b.Time
			}
		}
		for _, r := range b.mined {
			c.voided[r.tx.slot] = r.tx.call == 0
			if c.used[r.tx.slot] = b.Time; r.tx.order != notOurs && c.revertedBehind(r) {
				c.counts["reverted behind other members"]++
			} else if r.tx.order != notOurs {
				c.stories[r.tx.order].mined, lastOrder = append(c.stories[r.tx.order].mined, r), b.Time
			}
		}
	}
}

func (c *court) ran(n int) bool {
	return n < len(c.stories) && slices.ContainsFunc(c.stories[n].mined, func(r receipt) bool { return r.succeeded })
}

// ranBy reports whether an order had succeeded in a block or one of its ancestors.
func (c *court) ranBy(n int, last *block) bool {
	return slices.ContainsFunc(c.stories[n].ranIn, func(in *block) bool {
		b := last
		for b.Number > in.Number {
			b = c.blocks[shortHash(b.Parent)]
		}
		return b == in
	})
}

// ranBefore reports whether one order succeeded ahead of another. In one block, only a nonce or a ticket can ensure that.
func (c *court) ranBefore(first, second int) bool {
	if !c.ran(first) {
		return false
	}
	a, b := c.stories[first].mined[0], c.stories[second].mined[0]
	return a.block.Number < b.block.Number || a.tx.from == b.tx.from && a.tx.nonce < b.tx.nonce ||
		a.block == b.block && a.place < b.place && c.needsTicket(b.tx, first)
}

// served returns when the source gave a call's price, or zero if it never did.
func (c *court) served(t *tx) int64 {
	if t.price == 0 || t.price > uint64(len(c.Served)) {
		return 0
	}
	return c.Served[t.price-1]
}

func (c *court) judgeOrder(o *Order) {
	s, end := c.stories[o.N], lastEnd(o.Ends)
	slots, tries := map[slot]bool{}, map[int]bool{}
	for _, t := range s.calls {
		slots[t.slot] = true
		c.judgeSignature(o, t)
	}
	ends := c.judgedEnds(o, o.Ends)
	for _, e := range ends {
		tries[e.Try] = true
	}
	for _, e := range slices.Concat(c.judgedEnds(o, o.LostEnds), ends) {
		c.judgeEnd(o, e)
	}
	c.judgeTurn(o, end)
	c.judgeMembers(o, end)
	c.judgeSuspended(o)
	switch {
	case len(s.mined) > 1:
		c.fails(o, "double_effect", "it was mined in blocks %d and %d", s.mined[0].block.Number, s.mined[1].block.Number)
	case o.Kind == paired && c.ran(o.N) && c.ran(o.N^1):
		c.fails(o, "oco_broken", "both of the pair ran")
	case o.Never != 0 && c.ran(o.N):
		c.fails(o, "ran_after_cancel", "it was answered at %s", clock(o.Never))
	case o.Refused && (len(s.calls) > 0 || !o.Missing && o.CancelSent == 0):
		c.fails(o, "refused_yet_saved", "it has %d transactions and the ends %v", len(s.calls), o.Ends)
	case len(tries) < len(ends) || s.carried() && len(ends) > 1:
		c.fails(o, "end_changed", "%v", o.Ends)
	case o.Missing && (o.Accepted != 0 || len(s.calls) > 0) && (!o.Replayed || end == nil || end.Reason != "expired"):
		c.fails(o, "lost", "the cluster does not know it")
	case o.Overdue || !o.Missing && end == nil:
		c.fails(o, "never_ended", "it has %d transactions and the ends %v", len(s.calls), o.Ends)
	case !o.Replayed && (end != nil && len(slots) > end.Try+1 || c.overlappingTries(s)):
		c.fails(o, "second_nonce", "it has %d nonces and the ends %v", len(slots), o.Ends)
	case c.owesWebhook(o):
		c.fails(o, "no_webhook", "its end was heard at %s", clock(end.Seen))
	}
	for name, is := range map[string]bool{"ran after another": o.follows(), "ran with a price": o.Kind == pulled, "ran, by webhook": o.Hooked,
		"ran on an enforced condition": o.Kind == enforced, "ran once unblocked": o.Kind == blocked} {
		if is && c.ran(o.N) {
			c.counts[name]++
		}
	}
	if o.Replayed {
		c.counts["replayed"]++
	}
	if o.Never != 0 {
		c.counts["answered never_executes"]++
	}
	if end == nil {
		c.counts["never saved"]++
		return
	}
	c.counts["ended "+cmp.Or(end.Reason, "confirmed")]++
	if end.Try > 0 {
		c.counts["rearmed"]++
	}
}

// judgeSignature works a call's check out again, on the block that the journal names.
func (c *court) judgeSignature(o *Order, t *tx) {
	window, at := o.window(), c.signedAt(t)
	a, journaled := c.Journal[t.hash]
	if t.seat != nil && at > c.signed[t.slot] && o.Kind != enforced { // A carrier's bump needs no check of what the guard checks.
		return
	}
	if min(at, t.arrived) < window.From-int64(clockSlack) || journaled && window.To != 0 && at > window.To+int64(clockSlack) {
		c.fails(o, "outside_its_time", "it was signed at %s", clock(at))
	}
	if journaled && c.faulted(at, at, func(f Fault) bool { return f.Forbids && at > f.From+int64(reloadTime) && at < f.To-int64(time.Second) }) {
		c.fails(o, "against_policy", "it was signed at %s", clock(at))
	}
	b := c.blocks[a.CheckedBlock]
	switch {
	case o.Kind == untrue || o.Kind == unsound:
		c.fails(o, "false_check", "it can pass no check, and was signed at %s", clock(at))
	case !journaled:
	case b == nil || b.Time > at+int64(clockSlack):
		c.fails(o, "false_check", "it was signed at %s, on a block that the chain had not made", clock(at))
	case at-b.Time > int64(c.MaxHeadAge+maxCheckAge+time.Second) && b.replaced != 0 && at-b.replaced > int64(maxCheckAge+clockSlack):
		// A block's own timestamp is in whole seconds.
		c.fails(o, "stale_check", "it was signed at %s, on block %d of %s", clock(at), b.Number, clock(b.Time))
	case o.follows() && a.Kind == "original" && !c.ranBy(o.N^1, b):
		c.fails(o, "false_check", "its prerequisite had not run by block %d, and it was signed at %s", b.Number, clock(at))
	case o.follows() && o.Modern && a.Kind == "original" && !c.needsTicket(t, o.N^1) && !c.wasFinal(o.N^1, at+int64(clockSlack)):
		c.fails(o, "false_check", "its prerequisite was not final, and it was signed at %s", clock(at))
	case o.Kind == pulled && a.Kind == "original" && at-c.served(t) > int64(fetchLimit+maxCheckAge+clockSlack):
		c.fails(o, "stale_price", "it was signed at %s, with a price of %s", clock(at), clock(c.served(t)))
	case t.seat != nil && a.Kind == "fee_bump" && c.usedTicketBy(t, b): // The guard skips it, whatever its condition.
	case o.isGated() && b.gateLow:
		c.fails(o, "false_check", "its precondition was false in block %d, and it was signed at %s", b.Number, clock(at))
	case o.isRefused(b.fired, b.gateLow):
		c.fails(o, "false_check", "its call reverted in block %d, and it was signed at %s", b.Number, clock(at))
	case o.isStop() && !b.fired && (a.Kind == "original" || at-c.signed[t.slot] > int64(firedFor+time.Second)):
		c.fails(o, "false_check", "its trigger was false in block %d, and its %s was signed at %s", b.Number, a.Kind, clock(at))
	}
}

func (c *court) judgeEnd(o *Order, e End) {
	s := c.stories[o.N]
	switch {
	case e.Reason == "" && !c.ran(o.N):
		c.fails(o, "confirmed_without_effect", "as heard at %s", clock(e.Seen))
	case e.Reason == "":
		if final := s.mined[0].block.Number + c.FinalityDepth; final >= uint64(len(c.canonical)) || c.reached[final] > e.Seen {
			c.fails(o, "ended_before_final", "block %d was not final at %s", s.mined[0].block.Number, clock(e.Seen))
		}
	case !e.Rearmed && c.ran(o.N):
		c.fails(o, "failed_with_effect", "it failed as %s at %s, and ran in block %d", e.Reason, clock(e.Seen), s.mined[0].block.Number)
	case !c.isTrue(o, e):
		c.fails(o, "untrue_reason", "it failed as %s at %s, with %d transactions%s", e.Reason, clock(e.Seen), len(s.calls), c.where(s))
	case e.Rearmed && c.heldInDoubt(o, e):
		c.counts["stopped, and held for the recovery"]++
	case e.Rearmed && (!c.allowsRearm(s, e) || o.noopsBefore(e) >= o.rearms() && e.isCharged()):
		c.fails(o, "wrong_rearm", "%v", e)
	case !e.Rearmed && o.failedInPassing(e) && (o.noopsBefore(e) < o.rearms() || e.Reason == "delayed"):
		c.fails(o, "not_tried_again", "%v", e)
	}
}

// heldInDoubt reports whether an order only waited for a recovery after its try's end, since it might have run in the lost history.
// That try's nonce must have been used by the recovery's end. The order must then have failed for the same cause of its own, with no further try.
func (c *court) heldInDoubt(o *Order, e End) bool {
	last, calls := lastEnd(o.Ends), c.stories[o.N].calls
	outlastsRecovery := slices.ContainsFunc(calls, func(t *tx) bool { return !c.finalBy(t.slot, c.Lost.To) })
	ownCause := slices.Contains([]string{"cancelled", "expired", "superseded"}, e.Reason)
	journaled := map[slot]bool{}
	for _, t := range calls {
		if _, known := c.Journal[t.hash]; known {
			journaled[t.slot] = true
		}
	}
	endsUntried := last != nil && last.Reason == e.Reason && last.Try == e.Try+1 && len(journaled) <= last.Try
	return o.Replayed && e.Seen > c.Lost.From && ownCause && !outlastsRecovery && endsUntried
}

// isCharged reports whether a try counts against its order's rearm.
func (e End) isCharged() bool { return e.Reason != "fenced" && e.Reason != "delayed" }

// noopsBefore counts the tries before one that count against the order's rearm.
func (o *Order) noopsBefore(e End) int {
	noops := e.Try
	for _, earlier := range o.Ends {
		if earlier.Try < e.Try && !earlier.isCharged() {
			noops--
		}
	}
	return noops
}

// failedInPassing reports whether an end's reason can only be that of a no-op, and is no cause of the order's own. A stop fails no check unsigned.
func (o *Order) failedInPassing(e End) bool {
	return e.Reason == "unincludable" || e.Reason == "delayed" || e.Reason == "policy" || e.Reason == "fenced" || o.isStop() && e.Reason == "precondition_failed" ||
		o.Kind == blocked && e.Reason == "simulation_reverted"
}

// overlappingTries reports whether one of an order's nonces was signed before a final block had made an earlier one void, though no ticket kept them apart.
func (c *court) overlappingTries(s story) bool {
	return slices.ContainsFunc(s.calls, func(later *tx) bool {
		return slices.ContainsFunc(s.calls, func(earlier *tx) bool {
			if c.signed[earlier.slot] >= c.signed[later.slot] || earlier.sharesTicket(later) {
				return false
			}
			ran := slices.ContainsFunc(s.mined, func(r receipt) bool { return r.tx.slot == earlier.slot })
			void := c.voided[earlier.slot] || earlier.seat != nil && !ran
			return !void || !c.settledBy(earlier, c.signed[later.slot]+int64(clockSlack))
		})
	})
}

// finalBy reports whether a block that was final at a time had used a slot.
func (c *court) finalBy(used slot, at int64) bool {
	final := uint64(c.firstAfter(c.used[used])) + c.FinalityDepth
	return c.used[used] != 0 && final < uint64(len(c.canonical)) && c.reached[final] <= at
}

// allowsRearm reports whether an order may go on after a try's end. A taken nonce allows one only if a no-op took it.
func (c *court) allowsRearm(s story, e End) bool {
	if e.Reason == "nonce_taken" {
		return slices.ContainsFunc(s.calls, func(t *tx) bool { return c.voided[t.slot] })
	}
	return slices.Contains([]string{"precondition_failed", "simulation_reverted", "unincludable", "delayed", "policy", "fenced"}, e.Reason)
}

func (c *court) where(s story) string {
	if len(s.calls) == 0 {
		return ""
	}
	t := s.calls[0]
	return fmt.Sprintf(", at nonce %d of %s, signed at %s", t.nonce, t.from, clock(c.signed[t.slot]))
}

// isTrue reports whether the chain and the record bear out a failure's reason. No order has a max_fee, so price is never one.
func (c *court) isTrue(o *Order, e End) bool {
	s := c.stories[o.N]
	replaced := func(is func(t *tx, f Fault) bool) bool {
		return slices.ContainsFunc(s.calls, func(t *tx) bool {
			return c.faulted(c.signed[t.slot], e.Seen, func(f Fault) bool { return is(t, f) })
		})
	}
	switch e.Reason {
	case "cancelled":
		return o.CancelSent != 0 && o.CancelSent < e.Seen || c.cancelledByLift(o, e)
	case "expired":
		return o.window().To != 0 && o.window().To <= e.Seen+int64(clockSlack)
	case "superseded":
		return o.Kind == paired && c.ran(o.N^1)
	case "simulation_reverted":
		refused := o.Kind == enforced || o.Kind == blocked && len(s.calls) > 0 // A stop fails no check unsigned.
		return refused && c.lapsed(o, o.Born, e.Seen) || o.Kind == unsound || o.Kind == pulled && !o.Modern && slices.ContainsFunc(s.calls, c.outlivedPrice)
	case "reverted":
		if len(s.mined) > 0 && o.isRefused(s.mined[0].fired, s.mined[0].gateLow) {
			return true
		}
		return o.Kind == pulled && len(s.mined) > 0 && s.mined[0].block.Time-c.served(s.mined[0].tx) > int64(oldPrice)
	case "dependency_failed":
		return o.follows() && !c.ran(o.N^1) && lastEnd(c.Orders[o.N^1].Ends) != nil
	case "precondition_failed":
		return o.Kind == untrue || o.isGated() && c.lapsed(o, o.Born, e.Seen)
	case "unincludable", "delayed":
		if e.Reason == "delayed" && o.Kind == pulled && slices.ContainsFunc(s.calls, c.outlivedPrice) {
			return true
		}
		return replaced(c.shunned) || e.Reason == "delayed" && slices.ContainsFunc(s.calls, func(t *tx) bool { return c.keptBack(o, t) || c.held(t) >= deadline })
	case "policy":
		return replaced(func(t *tx, f Fault) bool { return f.Forbids && c.blocked(t) })
	case "fenced", "nonce_taken":
		return o.Replayed
	}
	return false
}

// blocked reports whether a call kept its nonce for as long as one may, before it got a no-op.
func (c *court) blocked(t *tx) bool { return c.held(t) >= blockedFor }

func (c *court) held(t *tx) time.Duration { return time.Duration(c.noops[t.slot] - c.signed[t.slot]) }

// shunned reports whether a fault had miners ignore a call, and its lane was blocked for as long as it may be. One that was signed
// before the fault has its time counted from then, but must have been shunned for a whole turn as the first.
func (c *court) shunned(t *tx, f Fault) bool {
	waited := time.Duration(c.noops[t.slot] - max(f.From, c.signed[slot{t.from, f.Nonce}]))
	asFirst := time.Duration(c.noops[t.slot] - max(f.From, c.used[slot{t.from, t.nonce - 1}]))
	return f.Shunned == t.from && f.Nonce <= t.nonce && t.nonce < f.Nonce+shunnedCalls && (waited >= blockedFor || c.blocked(t) && asFirst >= turn)
}

// outlivedPrice reports whether a call's price had grown old when it got a no-op. One that was never sent must have been
// kept from the chain until then, by an earlier nonce or by a fault.
func (c *court) outlivedPrice(t *tx) bool {
	old := c.served(t) + int64(oldPrice)
	kept := c.used[slot{t.from, t.nonce - 1}] > old || c.faulted(c.signed[t.slot], old, func(f Fault) bool { return f.Blocking })
	return c.noops[t.slot] > old && (!t.unsent || kept)
}

func (c *court) lapsed(o *Order, from, to int64) bool {
	overlaps := func(s Span) bool { return s.overlaps(from, to) }
	return o.isGated() && slices.ContainsFunc(c.gateLows, overlaps) || o.Kind == blocked && slices.ContainsFunc(c.waveHighs, overlaps)
}

// justLapsed reports whether a call's check failed on the head when it got its no-op, and had passed on one within failsFor.
// A call behind a stuck nonce is not checked, so that time also runs from when it came to stand first.
// It must also have had no chance to be mined: its check never passed for long while it was its lane's first.
func (c *court) justLapsed(o *Order, t *tx) bool {
	passes := func(b *block) bool { return (!o.isGated() || !b.gateLow) && !o.isRefused(b.fired, b.gateLow) }
	first, end := max(c.signed[t.slot], c.used[slot{t.from, t.nonce - 1}]), c.firstAfter(c.noops[t.slot])
	var chance time.Duration
	for n := c.firstAfter(first) + 1; n < end; n++ {
		if parent := c.canonical[n-1]; passes(parent) {
			chance += c.owed(parent.Time, c.canonical[n])
		}
	}
	heads := c.canonical[max(c.firstAfter(c.noops[t.slot]-int64(failsFor))-1, 0):end]
	isNew := first > c.noops[t.slot]-int64(failsFor) || slices.ContainsFunc(heads, passes)
	return chance <= resendTime && len(heads) > 0 && !passes(heads[len(heads)-1]) && isNew
}

// keptBack reports whether a call's own checks kept it from being sent again for as long as it may block its lane. That takes
// a trigger that no longer counts as fired, a stop's check that has only just failed, or a failed check that an unmined earlier call of its tag might explain.
func (c *court) keptBack(o *Order, t *tx) bool {
	signed, replaced := c.signed[t.slot], c.noops[t.slot]
	checked := c.blocks[c.Journal[t.hash].CheckedBlock]
	unfired := checked != nil && c.canonical[checked.Number] != checked || replaced-signed > int64(firedFor-2*time.Second)
	if !c.blocked(t) {
		return false
	}
	if o.isStop() && unfired || (o.isStop() || o.Kind == blocked) && c.justLapsed(o, t) {
		return true
	}
	failedCheck := c.lapsed(o, signed, replaced) || o.Kind == pulled && c.outlivedPrice(t)
	for pair := o.N / 2 % traders; 2*pair+1 < len(c.stories) && failedCheck; pair += traders {
		for _, other := range slices.Concat(c.stories[2*pair].calls, c.stories[2*pair+1].calls) {
			if c.signed[other.slot] < signed && c.used[other.slot] > signed+int64(blockedFor) {
				return true
			}
		}
	}
	return false
}

// judgeUrgent checks that no urgent order waited unsigned while the flood's went on being signed.
func (c *court) judgeUrgent() {
	firstSigned := func(o *Order) (first int64) {
		for _, t := range c.stories[o.N].calls {
			first = min(cmp.Or(first, math.MaxInt64), c.signed[t.slot])
		}
		return first
	}
	var floods []int64
	waits := map[kind][]int64{}
	for _, o := range c.Orders {
		if mined := c.stories[o.N].mined; len(mined) > 0 && o.Modern && o.Accepted != 0 {
			if waits[o.Kind] = append(waits[o.Kind], mined[0].block.Time-o.Accepted); o.Kind == flood || o.Kind == lapsing {
				floods = append(floods, firstSigned(o))
			}
		}
	}
	slices.Sort(floods)
	for _, o := range c.Orders {
		if o.Kind != urgent || o.ChainID != c.ID || !o.Modern || o.Accepted == 0 || o.Replayed {
			continue
		}
		from, _ := slices.BinarySearch(floods, o.Accepted+int64(passedAfter))
		to, _ := slices.BinarySearch(floods, firstSigned(o)-int64(passedAfter))
		if c.counts["urgent"]++; to > from {
			c.fails(o, "urgent_passed", "%d of the flood were signed while it waited, until %s", to-from, clock(firstSigned(o)))
		}
	}
	for k, name := range map[kind]string{urgent: "median wait when urgent", lapsing: "median wait in the flood"} {
		if slices.Sort(waits[k]); len(waits[k]) > 0 {
			c.measure(name, time.Duration(waits[k][len(waits[k])/2]))
		}
	}
}
