package endpoint

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// largeCheck is how many queries make a third endpoint's answers dearer than the wait for a slow one now and then.
const largeCheck = 16

// largeCarrier is the bytes of about as many members. Fewer count as large too if their runs take heavyGas, as those of seven trials do.
const largeCarrier, heavyGas = 400 * largeCheck, 5_000_000

// thriftyBatch is the size past which a larger batch saves few calls.
const thriftyBatch = 64

// urgentBacklog is how many checks in a row must have had no room for more urgent orders, to show a backlog of those.
const urgentBacklog = 3

// intake is a signer's last check of new orders.
type intake struct {
	// full means that it took most of the room that there was, so more orders are likely to wait.
	full bool
	// fullUrgent counts the last checks in a row that did so with urgent orders.
	fullUrgent int
	// held means that it has had no room since. Its next check waits for polls until freshAt.
	held    bool
	freshAt time.Time
}

// worthwhile returns how many orders a signer checks at once in a backlog, in debt if need be. A check takes some calls whatever
// it holds, and one executor's share of many would pay for only a few orders.
func (s *Set) worthwhile() int {
	most, orderCalls := []float64{}, s.orderCalls()
	for _, e := range s.all.those((*Endpoint).counts) {
		most = append(most, min(e.Budget.BurstOrders(orderCalls), thriftyBatch))
	}
	if len(most) == 0 {
		return thriftyBatch
	}
	slices.Sort(most)
	return int(most[max(len(most)-max(s.quorum(), 2), 0)]) // A check is left to two, so a third's brown-out need not shrink it.
}

// orderCalls returns what an order has lately added to a check.
func (s *Set) orderCalls() (calls float64) {
	for _, e := range s.all.those((*Endpoint).counts) {
		calls = max(calls, e.Budget.OrderCalls())
	}
	return calls
}

// room returns how many orders a quorum has the credit to check. It is math.MaxInt unless rate limits stand in the way.
func (s *Set) room(kind quota.Kind, now time.Time) int {
	if !slices.ContainsFunc(s.all, func(e *Endpoint) bool { return e.Budget.Limited() }) {
		return math.MaxInt
	}
	counting := s.all.those((*Endpoint).counts)
	if len(counting) == 0 {
		return math.MaxInt // The lane has a better word for that.
	}
	// Checks do not wait for one that lags or is slow while a quorum keeps up, so its credit is of no use.
	keepsUp := func(e *Endpoint) bool {
		return e.lags.least() <= s.checkLimit && !e.tooSlow(slowestRationed(s.checkLimit))
	}
	if prompt := counting.those(keepsUp); len(prompt) >= s.quorum() {
		counting = prompt
	}
	orderCalls := s.orderCalls()
	roomOf := func(e *Endpoint) int { return e.Budget.Room(kind, orderCalls, now) }
	slices.SortStableFunc(counting, func(a, b *Endpoint) int { return cmp.Compare(roomOf(b), roomOf(a)) })
	room := roomOf(counting[min(s.quorum(), len(counting))-1])
	for _, e := range counting {
		if room == 0 {
			e.Budget.Hold(kind, now)
		}
	}
	return room
}

// CheckRoom returns how many new orders a signer may check now.
func (s *Set) CheckRoom(signer common.Address, now time.Time) int {
	in := s.intakes[signer]
	room := s.room(quota.Check, now)
	if (in.full || in.fullUrgent >= urgentBacklog) && room > 0 {
		room = max(room, s.worthwhile())
	}
	if in.held && room > 0 {
		in.freshAt = s.freshen(now)
	}
	in.held = room == 0
	s.intakes[signer] = in
	if now.Before(in.freshAt) {
		return 0
	}
	return room
}

// freshen polls the endpoints whose heads are old for want of budget, and returns when they should have answered. A check
// on such a head would have to be repeated, and costs many polls.
func (s *Set) freshen(now time.Time) (freshAt time.Time) {
	for _, e := range s.all.those((*Endpoint).counts) {
		if !e.subscribed && e.Budget.Short(quota.Heads, now) && now.Sub(e.lastPoll) > s.profile.BlockTime/2 {
			e.forCheck, freshAt = true, later(freshAt, now.Add(e.roundTrip()+near))
			s.wake(e)
		}
	}
	return freshAt
}

// OrderTime is as in wire.Ready.
func (s *Set) OrderTime(now time.Time) time.Duration {
	var accounts []*quota.Account
	for _, e := range s.all {
		if e.counts() {
			accounts = append(accounts, &e.Budget.Account)
		}
	}
	if len(accounts) == 0 {
		return 0
	}
	return time.Duration(float64(time.Second) / quota.OrdersPerSecond(accounts, now))
}

// RepairRoom returns how many signed calls may be checked and sent again now.
func (s *Set) RepairRoom(now time.Time) int { return s.room(quota.Send, now) }

// AwaitQuota notes that a signed transaction waits for quota. Every leader hears of it, and meanwhile hands out only urgent orders.
func (s *Set) AwaitQuota(now time.Time) {
	for _, e := range s.all {
		e.Budget.HoldSigned(now)
	}
}

// IsQuotaAwaited reports whether any executor has just noted that.
func (s *Set) IsQuotaAwaited(now time.Time) bool {
	return slices.ContainsFunc(s.all, func(e *Endpoint) bool { return e.Budget.SignedWait(now) })
}

// MaySweep reports whether a quorum has credit for what can wait.
func (s *Set) MaySweep(now time.Time) bool { return s.room(quota.Sweep, now) > 0 }

// MostBlocks returns how many blocks to read at once, from one that is so far behind the head. A read that a quorum's budgets
// cannot pay for in good time is given up, or its follower is replaced, and what it has spent is lost.
func (s *Set) MostBlocks(behind uint64) int {
	if behind < chain.MaxBlocks { // Accounts, and finality by depth, are known only from a read that reaches the head.
		return math.MaxInt
	}
	var most []int
	for _, e := range s.all.those((*Endpoint).counts) {
		most = append(most, e.Budget.MostBlocks())
	}
	slices.Sort(most)
	if len(most) == 0 {
		return math.MaxInt
	}
	return most[max(len(most)-s.quorum(), 0)]
}

// Reserve keeps some of the CheckRoom for a check that begins, and for its sends.
func (s *Set) Reserve(signer common.Address, count int, urgent bool, now time.Time) {
	// A few orders that are tied to a lane, or wait for a source, go by themselves in any backlog.
	in := intake{full: count > s.room(quota.Check, now)/4*3 || !urgent && s.intakes[signer].full && s.isShort(now)}
	if in.full && urgent {
		in.full, in.fullUrgent = false, s.intakes[signer].fullUrgent+1
	}
	s.intakes[signer] = in
	for _, e := range s.all {
		e.Budget.Promise(count, urgent, now)
	}
	counting := s.all.those((*Endpoint).counts)
	for _, e := range counting {
		e.Budget.Prepay(float64(count)/float64(len(counting)), now)
	}
}

// spare leaves a check to the two endpoints with the most credit, if it is large or one of many, or credit is short.
// A small one is otherwise asked of all, so that no slow reply delays it.
func (p *Part) spare(now time.Time) {
	if !p.isLarge() && !p.set.checks.busy(now) && !p.set.isShort(now) {
		return
	}
	slowest := p.limit / 2
	if p.set.isShort(now) {
		slowest = slowestRationed(p.limit)
	}
	// An endpoint that is wrong for a while leaves its work to the other two, which can then least afford repeats.
	if p.heavy = p.hasLargeCarrier() && len(p.set.all.those((*Endpoint).Reachable)) > 2; p.heavy {
		slowest = p.limit
	}
	ready := p.set.all.those(func(e *Endpoint) bool {
		hasBlock := p.has(e) || p.set.mayHaveUnshown(e, p.block, now)
		return e.counts() && e.State(Queries, now) == Sound && hasBlock && !e.tooSlow(slowest) && e.Budget.Rest(now) == 0
	})
	if len(ready) >= 2 {
		slices.SortStableFunc(ready, func(a, b *Endpoint) int {
			return cmp.Or(falseFirst(p.set.erratic(a), p.set.erratic(b)), richerFirst(a, b, now))
		})
		chosen := p.choose(ready, now)
		p.leaveTo(chosen, min(2*max(chosen[0].usual(Queries), chosen[1].usual(Queries))+near, p.limit*2/3))
	}
	if p.heavy {
		p.sparedFor = repeatGap
	}
}

// slowestRationed returns how long an endpoint may take of a check's limit, and still get its part while quotas are short.
func slowestRationed(limit time.Duration) time.Duration { return limit * 3 / 4 }

// leaveTo has the other endpoints asked only once the chosen have failed, disagreed or taken so long.
func (p *Part) leaveTo(chosen panel, patience time.Duration) {
	p.spared, p.sparedFor = p.set.all.those(func(e *Endpoint) bool { return !slices.Contains(chosen, e) }), patience
	isAwaited := func(e *Endpoint) bool {
		last, _ := p.asked(e, false)
		return last == nil || last.running
	}
	p.onEnd = func(t *Try) {
		if !slices.ContainsFunc(chosen, isAwaited) { // What they have left unsettled needs another's say at once.
			p.spared = nil
		}
		p.hastenThird(t)
	}
}

func (p *Part) isLarge() bool { return p.units >= largeCheck || p.hasLargeCarrier() }

func (p *Part) hasLargeCarrier() bool { return p.largeCarrier() != nil }

// largeCarrier returns the run of a carrier with which the reading becomes large, or nil. A few urgent orders are not dealt, and are
// worth a third endpoint's gas.
func (p *Part) largeCarrier() *chain.Query {
	var gas uint64
	for i := range p.reading.queries {
		q := &p.reading.queries[i]
		if gas += q.Likely; q.Carrier && (len(q.Call.Data) >= largeCarrier || gas >= heavyGas && q.Deal != 0) {
			return q
		}
	}
	return nil
}

// isShort reports whether some endpoint's quota holds checks back.
func (s *Set) isShort(now time.Time) bool {
	return slices.ContainsFunc(s.all, func(e *Endpoint) bool { return e.Budget.Short(quota.Check, now) })
}

// richerFirst orders endpoints by their credit for checks, which get what other work leaves, and then by their speed.
func richerFirst(a, b *Endpoint, now time.Time) int {
	return cmp.Or(cmp.Compare(b.Budget.Credit(quota.Check, now), a.Budget.Credit(quota.Check, now)), cmp.Compare(a.pace(Queries), b.pace(Queries)))
}
