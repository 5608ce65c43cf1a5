package quota

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// aloneAfter is how long an account keeps to a leader's last answer.
	aloneAfter = 2 * time.Second
	// heldLasts is how long work that was held back counts as wanting more.
	heldLasts = 400 * time.Millisecond
	// longestWait ends a wait early, since the next share may be larger.
	longestWait = 100 * time.Millisecond
	// promiseLasts covers the time from taking orders to making their calls.
	promiseLasts = 100 * time.Millisecond
	// firstOrderCalls is what an order's check is taken to cost, until checks have shown it.
	firstOrderCalls = 5
	// leastOrderCalls is its simulation on two endpoints.
	leastOrderCalls = 2
	// costMemory is how much of the earlier checks' weight is left after one more.
	costMemory = 0.9
)

// Account is one executor's part of an endpoint's budget. The zero Account has no limit until the endpoint refuses calls.
//
// A request is charged as it leaves, and may put its kind in debt. A check that waited halfway would come too late and be
// wasted. So checks and repairs begin only when there is Room for them, and then wait for nothing.
type Account struct {
	Plan Plan

	share wire.Share
	// sharedAt is when a leader last gave the share. alone stands in for one that does not.
	sharedAt time.Time
	alone    *Pool

	// credit is each kind's saved units, as of creditAt. Urgent checks use those of Check.
	credit   [Kinds]float64
	creditAt time.Time
	heldAt   [Kinds]time.Time
	// signedHeldAt is when a signed transaction last had to wait.
	signedHeldAt time.Time
	// urgent means that the last check was.
	urgent bool
	// promised is the units of checks that began at promisedAt, and are yet to be charged.
	promised   float64
	promisedAt time.Time
	// prepaid is the units that checks have paid for sends that are yet to go.
	prepaid float64
	// The latest checks took checkCalls for so many orders. They are counted in calls of eth_call, since a plan can change the units.
	checkCalls, orders float64

	// The last block had so many receipts of ours, and picks means that the next one's are to be picked.
	ours  int
	picks bool
	// pickingSaves is the units that it would lately have saved on a block.
	pickingSaves float64

	// streak counts the last requests in a row that met a rate limit.
	streak int

	// These are since the start.
	through [Kinds]float64
	refused float64
	charged float64
}

// Limited reports whether the endpoint has a limit now.
func (a *Account) Limited() bool { return a.share.Limit > 0 }

// Use returns the report for a pool, but for whose it is.
func (a *Account) Use(now time.Time) wire.Use {
	a.save(now)
	use := wire.Use{Configured: a.Plan.PerSecond, CallWeight: a.Plan.callWeight(), Through: a.through, Refused: a.refused, Charged: a.charged}
	if a.share.Learnt {
		use.Learnt = cmp.Or(a.share.Resume, a.share.Limit)
	}
	for kind := range Kinds {
		use.Held[kind] = a.Short(kind, now) && (kind != Urgent || a.urgent)
	}
	use.SignedWait = now.Sub(a.signedHeldAt) < heldLasts
	return use
}

// Shared takes a leader's answer.
func (a *Account) Shared(share wire.Share, now time.Time) {
	a.sharedAt, a.alone = now, nil
	a.take(share, now)
}

// Review must be called at least once a second.
func (a *Account) Review(now time.Time) {
	if now.Sub(a.sharedAt) < aloneAfter {
		return
	}
	if a.alone == nil {
		a.alone = new(Pool)
	}
	share := a.alone.Hear("", new(a.Use(now)), now)
	if share.Learnt { // Other executors may have caused the refusals, and would only take what following gave up.
		share.Rates[Follow] = math.MaxInt32
	}
	a.take(share, now)
}

func (a *Account) take(share wire.Share, now time.Time) {
	a.save(now)
	if !a.Limited() {
		a.credit = [Kinds]float64{}
	}
	if share.CheckRate > 0 {
		a.credit[Check] = share.Allowed - a.charged
	} else if a.share.CheckRate > 0 {
		a.credit[Check] = 0
	}
	if a.share = share; !share.SignedWait {
		a.prepaid = 0
	}
}

// purse returns the kind whose credit another uses.
func purse(kind Kind) Kind {
	if kind == Urgent {
		return Check
	}
	return kind
}

func (a *Account) rate(kind Kind) float64 {
	if purse(kind) == Check {
		return a.share.Rates[Check] + a.share.Rates[Urgent]
	}
	return a.share.Rates[kind]
}

// income returns the units a second by which a kind's credit grows.
func (a *Account) income(kind Kind) float64 {
	if purse(kind) == Check && a.share.CheckRate > 0 {
		return a.share.CheckRate
	}
	return a.rate(kind)
}

// overdraft lets what one check has passed be sent at once. If it waited, it would need another check.
func (a *Account) overdraft() float64 { return a.rate(Send)/2 + a.share.Limit/10 }

// save adds the credit that has come due. A kind saves a second's worth at most, as providers do.
func (a *Account) save(now time.Time) {
	elapsed := max(now.Sub(a.creditAt).Seconds(), 0)
	for kind := range Kinds {
		most := a.rate(kind)
		if kind == Check && a.share.CheckRate > 0 {
			most = mostCredit(a.share.Limit)
		}
		a.credit[kind] = min(a.credit[kind]+elapsed*a.income(kind), most)
	}
	a.creditAt = now
}

// Credit returns the units that a kind has to spend, which is negative in debt, and infinite without a limit.
func (a *Account) Credit(kind Kind, now time.Time) float64 {
	if !a.Limited() {
		return math.Inf(1)
	}
	a.save(now)
	switch {
	case kind == Send:
		return a.credit[Send] + a.overdraft()
	case purse(kind) == Check && now.Sub(a.promisedAt) < promiseLasts:
		return a.credit[Check] - a.promised
	}
	return a.credit[purse(kind)]
}

// Short reports whether a kind is in debt, or has just been held back.
func (a *Account) Short(kind Kind, now time.Time) bool {
	return a.Limited() && (a.Credit(kind, now) < 0 || now.Sub(a.heldAt[purse(kind)]) < heldLasts)
}

// Hold notes that work of a kind is held back.
func (a *Account) Hold(kind Kind, now time.Time) { a.heldAt[purse(kind)] = now }

// HoldSigned notes that a signed transaction is held back, here and at every other endpoint.
func (a *Account) HoldSigned(now time.Time) { a.signedHeldAt = now }

// SignedWait reports whether one has just been, by this executor or another.
func (a *Account) SignedWait(now time.Time) bool {
	return a.share.SignedWait || now.Sub(a.signedHeldAt) < heldLasts
}

// ClearAt returns when a kind will be out of debt, or the zero time if it has none.
func (a *Account) ClearAt(kind Kind) time.Time {
	debt := -a.credit[purse(kind)]
	if !a.Limited() || debt <= 0 {
		return time.Time{}
	}
	return a.creditAt.Add(time.Duration(min(debt/a.income(kind), memory.Seconds())*float64(time.Second)) + time.Millisecond)
}

// Spend charges a request, unless it returns how long the request must wait before it asks again.
func (a *Account) Spend(kind Kind, units float64, now time.Time) (wait time.Duration) {
	if inDebt := a.Credit(kind, now) < 0; inDebt && (kind == Follow || kind == Sweep) {
		a.Hold(kind, now)
		return min(a.ClearAt(kind).Sub(now), longestWait)
	}
	if purse(kind) == Check {
		a.promised, a.charged = max(a.promised-units, 0), a.charged+units
		a.checkCalls += units / a.Plan.callWeight()
	}
	if a.Limited() {
		most := mostDebt(a.income(kind), a.share.Limit)
		if kind == Follow || kind == Sweep { // These wait out their debts, and one request can be many seconds of a small quota.
			most = max(most, units)
		}
		a.credit[purse(kind)] = max(a.credit[purse(kind)]-units, -most)
	}
	return 0
}

// Answered notes how many of a request's units got through, and how many the endpoint refused for their rate. repeat
// means that it has refused them before.
//
// A provider that has no credit left refuses the next request too, and one that errs now and then does not. So refusals
// count only from the second in a row, and each call's only once.
func (a *Account) Answered(kind Kind, through, refused float64, repeat bool) {
	a.streak++
	if refused == 0 {
		a.streak = 0
	}
	if a.streak == 2 || a.streak > 2 && !repeat {
		a.refused += refused
	}
	if kind == Send {
		paid := min(a.prepaid, through)
		a.prepaid, a.through[Urgent], through = a.prepaid-paid, a.through[Urgent]+paid, through-paid
	}
	a.through[kind] += through
}

// MostCalls returns how many calls fit one request of a kind. A larger one would take the provider's credit from the other kinds.
func (a *Account) MostCalls(kind Kind) int {
	const fewest = 8
	if !a.Limited() || kind != Follow && kind != Sweep {
		return math.MaxInt
	}
	return max(count(min(a.rate(kind), a.share.Limit)/2/a.Plan.callWeight()), fewest)
}

// OrderCalls returns what an order has lately added to a check, in calls of eth_call. It is too low where checks were spared.
func (a *Account) OrderCalls() float64 {
	return max((a.checkCalls+firstOrderCalls)/(a.orders+1), 1)
}

// OrdersPerSecond returns how many orders some endpoints' quotas can check and send just now. It is infinite if one has no limit.
func OrdersPerSecond(accounts []*Account, now time.Time) (orders float64) {
	var calls float64
	for _, a := range accounts {
		if a.orders == 0 { // A burst's first checks go to every endpoint.
			calls += firstOrderCalls
		} else {
			calls += a.checkCalls / (a.orders + 1)
		}
	}
	for _, a := range accounts {
		if !a.Limited() {
			return math.Inf(1)
		}
		cost := max(calls, leastOrderCalls) * a.Plan.callWeight()
		if a.share.CheckRate == 0 {
			orders += a.share.Limit / (cost + a.sendWeight())
		} else {
			orders += a.share.CheckRate * haste(a.Credit(Check, now), a.share.Limit) / cost
		}
	}
	return orders
}

// BurstOrders returns how many orders one check may hold, and leave the provider's credit to the others. So must their sends, which all go to
// one endpoint. It is infinite without a limit.
func (a *Account) BurstOrders(orderCalls float64) float64 {
	if !a.Limited() {
		return math.Inf(1)
	}
	return min(batchPart*a.share.Limit/(orderCalls*a.Plan.callWeight()), batchPart*a.SendsPerSecond())
}

// Room returns how many orders a kind has the credit to check. It is none in debt.
func (a *Account) Room(kind Kind, orderCalls float64, now time.Time) int {
	if !a.Limited() {
		return math.MaxInt
	}
	credit, cost := a.Credit(kind, now), orderCalls*a.Plan.callWeight()
	switch {
	case credit < 0:
		return 0
	case kind == Send:
		cost += a.sendWeight()
	default: // Every executor sees the checks' credit, and all may get orders at once.
		credit = min(credit, a.rate(kind), batchPart*a.share.Limit)
	}
	return max(count(credit/cost), 1)
}

// Promise keeps the credit for a check that begins. If the common credit is well short of full, a leader holds orders back until that one is paid for.
func (a *Account) Promise(orders int, urgent bool, now time.Time) {
	if now.Sub(a.promisedAt) >= promiseLasts {
		a.promised = 0
	}
	a.promised, a.promisedAt, a.urgent = a.promised+float64(orders)*a.OrderCalls()*a.Plan.callWeight(), now, urgent
	a.checkCalls, a.orders = costMemory*a.checkCalls, costMemory*a.orders+float64(orders)
	if a.share.CheckRate > 0 && a.Credit(Check, now) < plentyOf(a.share.Limit) {
		a.Hold(Check, now.Add(time.Duration(min(a.promised/a.share.CheckRate, 1)*float64(time.Second))))
	}
}

// Prepay has a check that begins while signed transactions wait pay for its own sends. Those would otherwise keep the credit
// of sends below what the check of a repair needs.
func (a *Account) Prepay(sends float64, now time.Time) {
	if a.Limited() && a.share.SignedWait {
		a.save(now)
		units := sends * a.sendWeight()
		a.credit[Check], a.credit[Send], a.prepaid = a.credit[Check]-units, a.credit[Send]+units, a.prepaid+units
		a.charged += units
	}
}

func (a *Account) sendWeight() float64 { return a.Plan.Weight("eth_sendRawTransaction") }

// SendsPerSecond returns how many transactions the endpoint's whole quota takes, or zero without a limit.
func (a *Account) SendsPerSecond() float64 { return a.share.Limit / a.sendWeight() }

// Sends returns how many of some transactions may be sent now. They may go into debt, since the checks of repairs
// use the same credit, and would be wasted if these waited.
func (a *Account) Sends(wanted int, now time.Time) int {
	granted := min(wanted, count(math.Ceil((a.Credit(Send, now)+a.overdraft())/a.sendWeight())))
	if a.Limited() { // A provider never has the credit for much more at once.
		granted = min(granted, max(count(a.share.Limit/2/a.sendWeight()), 1))
	}
	if granted < wanted {
		a.Hold(Send, now)
	}
	return granted
}

// count rounds down to what an int holds, and gives none for a negative number.
func count(x float64) int {
	if x >= math.MaxInt32 {
		return math.MaxInt
	}
	return int(max(x, 0))
}
