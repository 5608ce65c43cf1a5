package dispatch

import (
	"slices"
	"sort"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A top-up is an urgent order with one try, which the leader submits in the treasury's name. The ledger knows nothing special
// of it. Their keys are numbered in turn, which is how the next leader finds them. See journal/treasury.md.

const (
	// topUpPatience is how long a top-up may stay unsigned before it is withdrawn, and planned afresh if it is still due.
	topUpPatience = time.Minute
	// longestMiss is how many top-ups in a row a lost history may have begun in vain, and still have the next found at once.
	longestMiss = 256
	// relaysProvenFor is how long a mined call shows that the relays work.
	relaysProvenFor = 10 * time.Second
)

var oneWei = uint256.Int{1}

// topUps are those of one chain.
type topUps struct {
	// payer is the treasury's lane and rules are its own, or both are nil.
	payer *laneState
	rules *policy.Treasury
	// next is the first number that may be free. It is zero until the ledger has been searched.
	next int
	// open have not ended, or have paid what no balance shows yet.
	open []*topUp
	// soughtIn is the generation whose lost top-ups have been found.
	soughtIn uint64
	// counted is a slot of the payer's before which the book has every payment, or nil.
	counted *order.Slot
	// lastMined is the newest whose nonce has been mined, or nil.
	lastMined *order.Order
	proposing bool
}

type topUp struct {
	*order.Order
	// credited is the block in which it stood when its payee's balance was last read.
	credited order.BlockRef
}

// uncredited reports whether it has paid, and its payee's balance has not been read since.
func (t *topUp) uncredited() bool {
	return t.Inclusion != nil && t.Inclusion.Outcome == order.CallSucceeded && t.Inclusion.Block != t.credited
}

// rests reports whether it has lately failed its check, as the next to that key would.
func (t *topUp) rests(now order.Time) bool {
	return t.State == order.Failed && t.Failure.Reason == order.SimulationReverted && now < t.EndedAt.Add(topUpPatience)
}

// findTreasury takes a chain's treasury from this store's file.
func (l *Leader) findTreasury(c *chainState) {
	c.topUps.payer, c.topUps.rules = nil, nil
	rules := l.ownRules(c)
	for _, ln := range c.lanes {
		ln.queue.Treasury = rules != nil && rules.Treasury.Has(ln.id.Signer)
		if ln.queue.Treasury && l.ledger.Version() >= 6 {
			c.topUps.payer, c.topUps.rules = ln, &rules.Treasury
		}
	}
}

// topUpKey returns the first key from a number on that belongs to this shard, and the number after it.
func (l *Leader) topUpKey(c *chainState, from int) (key string, next int) {
	for next = from; key == "" || order.ShardOf(key, l.cfg.Shards) != l.cfg.Shard; next++ {
		key = order.TopUpKey(c.state.ID, next)
	}
	return key, next
}

// firstRecentTopUp returns the number of the first that was begun within two days of the newest. An older one was signed or withdrawn
// over a day ago. This store's own clock plays no part, since it may be days ahead. So may the newest's, so the latest count in any case.
func (l *Leader) firstRecentTopUp(c *chainState) int {
	const most, latest = 1 << 30, 256
	from := func(number int) *order.Order {
		key, _ := l.topUpKey(c, number)
		return l.ledger.Order(key)
	}
	newest := sort.Search(most, func(i int) bool { return from(i+1) == nil })
	return 1 + sort.Search(max(newest-latest, 0), func(i int) bool {
		o := from(i + 1)
		return o == nil || o.AcceptedAt.Add(2*treasury.Day) > from(newest).AcceptedAt
	})
}

// readTopUps brings a chain's open top-ups up to date, and enters those that are signed in the book.
func (l *Leader) readTopUps(c *chainState) {
	t := &c.topUps
	if t.next == 0 {
		t.next = l.firstRecentTopUp(c)
	}
	for key, next := l.topUpKey(c, t.next); l.ledger.Order(key) != nil; key, next = l.topUpKey(c, next) {
		t.open, t.next = append(t.open, &topUp{Order: l.ledger.Order(key)}), next
	}
	var signed []wire.Payment
	for _, o := range t.open {
		o.Order = l.ledger.Order(o.Spec.Key)
		if o.HasSlot() {
			signed = append(signed, wire.Payment{Slot: o.Slot(), Value: o.Spec.Call.Value, At: o.Attempts[0].At})
		}
		if o.Inclusion != nil && (t.lastMined == nil || o.ID >= t.lastMined.ID) {
			t.lastMined = o.Order
		}
		if lost := o.Adoption; lost != nil && lost.Start != nil {
			signed = append(signed, wire.Payment{Slot: lost.Slot, Value: lost.Start.Value, At: o.EndedAt})
		}
	}
	l.notePayments(signed...)
	t.open = slices.DeleteFunc(t.open, func(o *topUp) bool { return o.Ended() && !o.uncredited() && !o.rests(l.now.Wall) })
}

// awaitsBalances reports whether the follower must read every account, though their fingerprint may match.
func (t *topUps) awaitsBalances() bool { return slices.ContainsFunc(t.open, (*topUp).uncredited) }

// creditTopUps takes an observation that the ledger has applied.
func (l *Leader) creditTopUps(c *chainState, seen *wire.Observation) {
	for _, o := range c.topUps.open {
		o.Order = l.ledger.Order(o.Spec.Key)
		if o.Inclusion != nil && (l.givesBalance(c, seen, o.Spec.Call.To, o.Inclusion.Block.Number) || !l.payee(c, o).isConfigured()) {
			o.credited = o.Inclusion.Block
		}
	}
}

// payee returns the lane that a top-up pays. It is nil for one of a lost history, whose call is unknown.
func (l *Leader) payee(c *chainState, o *topUp) *laneState {
	return l.lanes[order.LaneID{ChainID: c.state.ID, Signer: o.Spec.Call.To}]
}

func (ln *laneState) isConfigured() bool { return ln != nil && ln.configured }

// inService reports whether a lane, which may be nil, is meant to send. One that is halted may have lost its key to a thief.
func (ln *laneState) inService() bool {
	return ln.isConfigured() && ln.state.Started && ln.state.Key == order.Usable && ln.state.ModeOn(ln.chain.state) == order.Active
}

// isStopped reports whether a lane, which may be nil, is out of service for a cause that is not its whole chain's.
func (ln *laneState) isStopped() bool {
	return ln == nil || ln.state.Key != order.Usable || ln.state.ModeOn(&order.Chain{Mode: order.Active}) != order.Active
}

// staleTopUps returns the keys of those that should no longer go as they are. Nobody would replay one that a recovery holds.
func (l *Leader) staleTopUps(c *chainState) (keys []string) {
	for _, o := range c.topUps.open {
		late := o.AcceptedAt.Add(topUpPatience) < l.now.Wall
		stale := unsigned(o.Order) && (late || o.Hold != 0 || !l.payee(c, o).inService()) || o.State == order.Sent && l.payee(c, o).isStopped()
		if stale && o.Failure == nil {
			keys = append(keys, o.Spec.Key)
		}
	}
	return keys
}

// lostTopUps returns the free keys up to the last that a lost history has run. A cancellation looks each up, and so confirms it or bars it.
func (l *Leader) lostTopUps(c *chainState) []string {
	t := &c.topUps
	if t.soughtIn == l.ledger.Generation() {
		return nil
	}
	var keys, lost []string
	for key, next := l.topUpKey(c, t.next); len(keys) < len(lost)+longestMiss; key, next = l.topUpKey(c, next) {
		keys = append(keys, key)
		if l.ledger.HasLostCalls(key) {
			lost = keys
		}
	}
	if lost == nil {
		t.soughtIn = l.ledger.Generation()
	}
	return lost
}

// planTopUps returns the transfers that a chain's treasury should begin now, or that fall due within some time at its keys' pace.
func (l *Leader) planTopUps(c *chainState, within time.Duration) ([]order.Call, treasury.Shortage) {
	t := &c.topUps
	purse := treasury.Purse{Balance: t.payer.state.Balance, CapLeft: l.payments.Left(t.payer.nextSlot(), t.rules)}
	awaited := map[*laneState]bool{}
	for _, o := range t.open {
		purse.Promise(o.Order)
		if o.State < order.Included || o.uncredited() || o.rests(l.now.Wall) {
			awaited[l.payee(c, o)] = true
		}
	}
	var paces []*treasury.Pace
	shared := 0
	for _, ln := range c.lanes {
		paces = append(paces, &ln.pace)
		if ln.inService() && !ln.queue.NamedOnly {
			shared++
		}
	}
	lately := treasury.Lately(paces)
	var keys []treasury.Key
	for _, ln := range c.lanes {
		if ln == t.payer || awaited[ln] || !ln.inService() || !l.ledger.NextNonceFree(ln.id) {
			continue
		}
		pace := ln.pace.PerSecond()
		due := lately.Expect(l.backlog(ln, shared), max(shared, 1)) + pace*within.Seconds()
		keys = append(keys, treasury.Key{Address: ln.id.Signer, Balance: ln.state.Balance, PerSecond: pace, Due: due})
	}
	transfers, short := treasury.Plan(t.rules, purse, keys)
	// What was signed in vain comes back nonce by nonce, so it stands in the way only if the next transfer does not fit.
	if room, _ := l.payments.Room(t.payer.nextSlot(), t.rules); len(transfers) > 0 && transfers[0].Value.Gt(&room) {
		purse.CapLeft = room
		return treasury.Plan(t.rules, purse, keys)
	}
	return transfers, short
}

func (ln *laneState) nextSlot() order.Slot { return order.Slot{Lane: ln.id, Nonce: ln.state.Next} }

// pays reports whether the chain has top-ups.
func (t *topUps) pays() bool { return t.payer != nil && !t.rules.DailyCap.IsZero() }

// reviewTopUps withdraws or begins a chain's top-ups. It returns why one that is due cannot be paid, or "".
func (l *Leader) reviewTopUps(c *chainState) string {
	t := &c.topUps
	l.findTreasury(c)
	if t.payer == nil && t.next == 0 || l.ledger.Recovering() || !l.trusted() {
		return ""
	}
	l.readTopUps(c)
	if stale := append(l.staleTopUps(c), l.lostTopUps(c)...); stale != nil {
		l.proposeTopUps(t, ledger.Op{Cancel: stale})
	} else if t.payer != nil {
		l.noteCounted(t)
	}
	if !t.pays() {
		return ""
	}
	transfers, short := l.planTopUps(c, 0)
	ready, health := t.payer.inService() && l.payments.heard && !l.catchesUp(c), t.payer.queue.Health
	able := ready && health == wire.Healthy
	// Only a top-up that is signed in time can end this lane's slow_checks.
	if now := l.signableNow(t, l.sounding(c, transfers)); (able || ready && health == wire.SlowChecks) && len(now) > 0 {
		l.proposeTopUps(t, l.submitTopUps(c, now))
	}
	return l.whyUnpaid(c, short, len(transfers) > 0 && !able)
}

// sounding puts one wei in place of the transfers that are due, if those may well not be mined. Each counts against the cap even if a
// no-op replaces it. The payees take turns, since miners may shun just one. See journal/bug-984-an-incident-uses-up-the-cap.md.
func (l *Leader) sounding(c *chainState, transfers []order.Call) []order.Call {
	t, next := &c.topUps, len(transfers)-1 // Its payee waits a little longer, so that is not the poorest.
	switch {
	case len(transfers) == 0 || !t.lastWasTooSlow() && !l.doubtsRelays(c):
		return transfers
	case slices.ContainsFunc(t.open, func(o *topUp) bool { return o.State < order.Included }):
		return nil
	case t.lastWasTooSlow():
		next = slices.IndexFunc(transfers, func(call order.Call) bool { return call.To == t.lastMined.Spec.Call.To }) + 1
	}
	return []order.Call{{To: transfers[next%len(transfers)].To, Value: oneWei}}
}

func (t *topUps) lastWasTooSlow() bool {
	last := t.lastMined
	return last != nil && last.Inclusion.Outcome != order.CallSucceeded && last.Failure != nil && last.Failure.Reason.IsForTime()
}

// doubtsRelays reports whether a private chain has lately mined no call of the shard's. A wei counts for longer, or a slow
// leader would send nothing else.
func (l *Leader) doubtsRelays(c *chainState) bool {
	last, mined := c.topUps.lastMined, c.progress.blocks.MinedCall
	sounded := last != nil && last.Spec.Call.Value == oneWei && l.now.Wall < last.AcceptedAt.Add(2*topUpPatience)
	return c.state.Private && !sounded && (mined == 0 || c.state.Cursor.Number > mined+max(uint64(relaysProvenFor/c.profile.BlockTime), 1))
}

// signableNow lets top-ups go one at a time while signatures fail, and over the nonces that were signed in vain. Each of those has a room of its own.
func (l *Leader) signableNow(t *topUps, transfers []order.Call) []order.Call {
	switch _, alone := l.payments.Room(t.payer.nextSlot(), t.rules); {
	case !alone && t.payer.queue.Health != wire.SlowChecks:
		return transfers
	case slices.ContainsFunc(t.open, func(o *topUp) bool { return unsigned(o.Order) }):
		return nil
	}
	return transfers[:min(len(transfers), 1)]
}

func (l *Leader) submitTopUps(c *chainState, transfers []order.Call) (op ledger.Op) {
	number := c.topUps.next
	for _, call := range transfers {
		spec := &order.Spec{ChainID: c.state.ID, Call: call, Signer: new(c.topUps.payer.id.Signer), Priority: order.Urgent, Once: true}
		spec.Key, number = l.topUpKey(c, number)
		op.Submit = append(op.Submit, ledger.Submission{Spec: spec})
	}
	return op
}

// byTreasury stands for the token in a top-up's record. No token's name has a space.
const byTreasury = "the treasury"

// isTreasurys reports whether a key is a top-up's, or is kept for one. Before version 6 a client could take such a key.
func (l *Leader) isTreasurys(key string) bool {
	if !order.IsTopUpKey(key) {
		return false
	}
	o := l.ledger.Order(key)
	return o == nil || o.SubmittedBy == byTreasury
}

// proposeTopUps drops an operation that was planned before the last one had been applied.
func (l *Leader) proposeTopUps(t *topUps, op ledger.Op) {
	if !t.proposing {
		t.proposing, op.By = true, byTreasury
		l.propose(op, func(ledger.Outcome) { t.proposing = false })
	}
}
