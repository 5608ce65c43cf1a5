package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	gwei = 1e9
	// An urgent order may be a block later than the ideal's, or urgentGrace, and under faults another block or faultGrace.
	urgentGrace, faultGrace = 500 * time.Millisecond, time.Second
)

// Standing is how Kestrel did on one full chain, beside the ideal sender. Waits run until inclusion.
type Standing struct {
	Run        string       `json:"run"`
	Model      string       `json:"model"`
	Market     market.Shape `json:"market"`
	Elasticity float64      `json:"elasticity"`
	Lift       float64      `json:"max_fee_lift"`

	Orders int `json:"orders"`
	// Lost counts the orders that failed, although the ideal's wait with the case's slack ends before they expire.
	Lost         int     `json:"lost"`
	Noops        int     `json:"noops"`
	Bumps        int     `json:"bumps"`
	NoopFeeShare float64 `json:"noop_fee_share"`

	// Wait is the p99 of the orders that the case times, or the time to the last one's block.
	Wait      float64 `json:"wait_ms"`
	IdealWait float64 `json:"ideal_wait_ms"`
	// TimeRatio is Wait, less the blocks that the case allows, over IdealWait.
	TimeRatio float64 `json:"time_ratio"`
	// RateShare is the ideal's time to land every order, over Kestrel's.
	RateShare float64 `json:"rate_share"`
	// Fill is the share of the gas limit that our orders used, in the fillBlocks from the first that has any.
	Fill float64 `json:"fill,omitzero"`

	// Price is all fees, over the gas that the ideal needs for the orders that landed.
	Price      float64 `json:"price_gwei"`
	IdealPrice float64 `json:"ideal_price_gwei"`
	CostRatio  float64 `json:"cost_ratio"`

	UrgentOrders    int     `json:"urgent_orders,omitzero"`
	UrgentWait      float64 `json:"urgent_p99_ms,omitzero"`
	IdealUrgentWait float64 `json:"ideal_urgent_p99_ms,omitzero"`
	// UrgentLate is by how much the urgent p99 misses its bound, and SlowestUrgentLate the slowest urgent order
	// the wider bound that holds under faults. They are negative within them.
	UrgentLate        *float64 `json:"urgent_late_ms,omitzero"`
	SlowestUrgentLate *float64 `json:"slowest_urgent_late_ms,omitzero"`

	// RPCCallsPerOrder leaves out IdleRPCCallsPerS, where that is measured. The latter is the busiest endpoint's.
	RPCCallsPerOrder float64  `json:"rpc_calls_per_order"`
	IdleRPCCallsPerS *float64 `json:"idle_rpc_calls_per_s,omitzero"`

	*RealFigures `json:",embed"`

	// OverR2 is by how much Wait passes besideR2, which takes R2's wait on the same chain.
	OverR2   *float64 `json:"over_r2_ms,omitzero"`
	besideR2 func(float64) float64

	Time *Breakdown `json:"time,omitzero"`

	goals []Goal
}

// entrant is one order of a race.
type entrant struct {
	*audit.Order
	due    time.Time
	urgent bool
	// gas is what the ideal sender uses for it, or zero if that is not known.
	gas uint64
}

// outcome is when a sender landed each entrant, or the zero time, and what it paid for each gas on average.
type outcome struct {
	landed []time.Time
	price  float64
}

func (result *Result) addStandings(r *run) {
	for _, c := range r.races {
		s := c.standing(c.entrants(r.orders()))
		goals := r.contest.goals
		if r.contest.goalsOn != nil {
			goals = slices.Concat(goals, r.contest.goalsOn(c))
		}
		s.goals = judge(s.Run+" "+s.Model, s, goals)
		result.Standings, result.Goals = append(result.Standings, s), append(result.Goals, s.goals...)
	}
}

// entrants returns the chain's orders, but for those that no price move is meant to land, and the part of a flood that was withdrawn.
func (c *race) entrants(all orders) (entrants []entrant) {
	for i := range all {
		o, kind := &all[i], load.KindOf(all[i].Key)
		due := time.Unix(0, max(o.Meant, o.NotBefore))
		meantToLand := true
		switch kind {
		case load.Far, load.Sound, load.Drifting, load.Taken, load.Hostile, load.Closed, load.Gapped:
			meantToLand = false
		case load.Near, load.Exposed, load.Revised:
			due = c.sealed(c.firedIn)
		case load.Contested, load.Withdrawn: // They count if they won their race.
			due, meantToLand = c.sealed(c.firedIn), o.Verdict == audit.Confirmed
		case load.Bounded, load.Limited:
			due = c.stale.cameBack[kind]
		}
		withdrawn := c.run.contest.flood && kind == load.Near && (o.Reason == "cancelled" || o.Included > c.withdrawn.UnixNano())
		if o.ChainID == c.config.ChainID && meantToLand && !withdrawn {
			entrants = append(entrants, entrant{o, due, kind == load.Urgent, c.idealGas(o)})
		}
	}
	return entrants
}

func (c *race) idealGas(o *audit.Order) uint64 {
	if c.run.Layout.Guard {
		return cmp.Or(c.yardstick.alone, c.rules.OrderGas)
	}
	return cmp.Or(c.yardstick.alone, o.Gas)
}

func (c *race) standing(entrants []entrant) *Standing {
	contest, blockTime := c.run.contest, c.rules.BlockTime
	s := &Standing{
		Run: c.run.name, Model: c.name, Market: c.spec.Shape, Elasticity: rounded(market.New(c.rules, c.spec).Elasticity), Lift: c.lift, Orders: len(entrants),
		Time: c.breakdown,
	}
	ours := s.tally(entrants)
	a, b := c.play(ideal.Without, entrants), c.play(ideal.Before, entrants)
	slower := func(measure func(outcome) float64) float64 { return max(measure(a), measure(b)) }

	spare := time.Duration(contest.spareBlocks) * blockTime
	for i, e := range entrants {
		wait := max(a.landed[i].Sub(e.due), b.landed[i].Sub(e.due))
		possible := !a.landed[i].IsZero() && !b.landed[i].IsZero()
		inTime := e.ExpiresAt == 0 || e.due.Add(time.Duration(contest.slack*float64(wait))+spare).UnixNano() < e.ExpiresAt
		if e.Verdict != audit.Confirmed && possible && inTime {
			s.Lost++
		}
	}

	wait := func(o outcome) float64 { return percentile(c.waits(entrants, o, c.timed), 99) }
	drained := func(o outcome) float64 { return o.drained(entrants) }
	if contest.overFloor {
		wait = drained
	}
	s.Wait, s.IdealWait = wait(ours), slower(wait)
	s.TimeRatio, s.RateShare = timesOver(max(0, s.Wait-millis(spare)), s.IdealWait), timesOver(slower(drained), drained(ours))

	idealPrice := slower(func(o outcome) float64 { return o.price })
	s.Price, s.IdealPrice, s.CostRatio = ours.price/gwei, idealPrice/gwei, timesOver(ours.price, idealPrice)
	if contest.overFloor {
		s.CostRatio = timesOver(ours.price, float64(c.rules.Floor))
	}

	urgent := func(o outcome) []float64 { return c.waits(entrants, o, func(e *entrant) bool { return e.urgent }) }
	if waits := urgent(ours); len(waits) > 0 {
		s.UrgentOrders, s.UrgentWait = len(waits), percentile(waits, 99)
		s.IdealUrgentWait = slower(func(o outcome) float64 { return percentile(urgent(o), 99) })
		bound := s.IdealUrgentWait + millis(max(blockTime, urgentGrace))
		s.UrgentLate = new(lateBy(s.UrgentWait, bound))
		s.SlowestUrgentLate = new(lateBy(percentile(waits, 100), bound+millis(max(blockTime, faultGrace))))
	}
	if s.addCalls(c, ours); contest.fills {
		s.Fill = c.fill(entrants)
	}
	if contest.real != nil {
		s.addReal(c, entrants, ours)
	}
	if contest.besideR2 != nil {
		s.besideR2 = func(r2 float64) float64 { return contest.besideR2(c, r2) }
	}
	return s
}

// timed reports whether an entrant counts in the case's wait.
func (c *race) timed(e *entrant) bool {
	if c.stale != nil {
		return ofKind(load.Near)(e)
	}
	return !e.urgent && (!c.run.contest.flood || load.KindOf(e.Key) != load.Near)
}

func ofKind(kind load.Kind) func(*entrant) bool {
	return func(e *entrant) bool { return load.KindOf(e.Key) == kind }
}

func (c *race) fill(entrants []entrant) float64 {
	gasIn := map[int]uint64{}
	for _, e := range entrants {
		if e.Verdict == audit.Confirmed {
			gasIn[c.slotAt(time.Unix(0, e.Included))] += e.Gas
		}
	}
	var gas uint64
	for w, blocks := market.New(c.rules, c.spec), 0; blocks < c.fillBlocks() && w.Slot < math.MaxInt16; {
		if slot := w.Slot; w.Open() { // A missed slot has no block.
			if w.Seal(0); gas > 0 || gasIn[slot] > 0 {
				gas, blocks = gas+gasIn[slot], blocks+1
			}
		}
	}
	return ratio(gas, uint64(c.fillBlocks())*c.rules.Limit)
}

func timesOver(a, b float64) float64 {
	if a >= Forever {
		return Forever
	}
	return ratio(a, b)
}

func lateBy(wait, bound float64) float64 {
	if wait >= Forever {
		return Forever
	}
	return math.Round(wait - bound)
}

// tally counts what Kestrel did.
func (s *Standing) tally(entrants []entrant) outcome {
	ours := outcome{landed: make([]time.Time, len(entrants))}
	var fees, noopFees, gas float64
	for i, e := range entrants {
		s.Noops, s.Bumps, fees = s.Noops+e.Noops, s.Bumps+e.Bumps, fees+float64(e.Fee)
		if e.Included == 0 {
			noopFees += float64(e.Fee)
		}
		if e.Verdict == audit.Confirmed {
			ours.landed[i], gas = time.Unix(0, e.Included), gas+float64(e.gas)
		}
	}
	s.NoopFeeShare, ours.price = noopFees/max(1, fees), fees/max(1, gas)
	return ours
}

func (c *race) ideal() ideal.Sender {
	sender := ideal.Sender{Rules: c.rules, Spec: c.spec, Lift: c.lift, Barred: func(slot int) bool { return c.wick(slot - 1) }}
	if c.churn != nil {
		sender.Barred = c.swings().barred
	}
	if quota, endpoints := c.run.contest.quota, float64(len(c.config.Endpoints)); quota > 0 {
		// An order takes one send, and one check on every endpoint.
		weight := simchain.Provider(quota).Weight
		sender.PerSecond = endpoints * quota / (float64(weight("eth_sendRawTransaction")) + endpoints*float64(weight("eth_call")))
	}
	return sender
}

func (c *race) play(from ideal.Reference, entrants []entrant) (result outcome) {
	result, c.landings[from] = c.playAs(c.ideal(), from, entrants)
	return result
}

// playAs gives the entrants to an ideal sender. One that Kestrel never landed uses the mean gas of the others.
func (c *race) playAs(sender ideal.Sender, from ideal.Reference, entrants []entrant) (outcome, []ideal.Landing) {
	var allGas, mined uint64
	for _, e := range entrants {
		allGas, mined = allGas+e.gas, mined+min(e.gas, 1)
	}
	usualGas := cmp.Or(allGas/max(1, mined), c.rules.OrderGas)
	orders := make([]ideal.Order, len(entrants))
	for i, e := range entrants {
		tag, _, _ := strings.Cut(e.Key, "}")
		orders[i] = ideal.Order{Due: e.due.Sub(c.zero), Gas: cmp.Or(e.gas, usualGas), Tag: tag, Urgent: e.urgent}
	}
	result := outcome{landed: make([]time.Time, len(entrants))}
	var fees, gas float64
	landings := sender.Send(from, slices.Concat(orders, c.rivalsOrders()))[:len(orders)]
	for i, landing := range landings {
		if landing.Price != 0 {
			result.landed[i] = c.sealed(landing.Slot)
			fees, gas = fees+float64(landing.Price)*float64(orders[i].Gas), gas+float64(orders[i].Gas)
		}
	}
	result.price = fees / max(1, gas)
	return result, landings
}

// waits returns the sorted waits of some entrants. An urgent one's leaves out the slots that had no block.
func (c *race) waits(entrants []entrant, o outcome, counts func(*entrant) bool) (waits []float64) {
	var missed []time.Time
	for w, end := market.New(c.rules, c.spec), c.slotAt(slices.MaxFunc(append(o.landed, c.zero), time.Time.Compare)); w.Slot < end; {
		if w.Open() {
			w.Seal(0)
		} else {
			missed = append(missed, c.sealed(w.Slot-1))
		}
	}
	for i := range entrants {
		e, landed := &entrants[i], o.landed[i]
		wait := landed.Sub(e.due)
		for _, at := range missed {
			if e.urgent && at.After(e.due) && at.Before(landed) {
				wait -= c.rules.BlockTime
			}
		}
		if counts(e) && landed.IsZero() {
			waits = append(waits, Forever)
		} else if counts(e) {
			waits = append(waits, millis(max(0, wait)))
		}
	}
	slices.Sort(waits)
	return waits
}

// drained returns the milliseconds from the first order's time to the last one's block.
func (o outcome) drained(entrants []entrant) float64 {
	if len(entrants) == 0 || slices.ContainsFunc(o.landed, time.Time.IsZero) {
		return Forever
	}
	first := slices.MinFunc(entrants, func(a, b entrant) int { return a.due.Compare(b.due) })
	return millis(slices.MaxFunc(o.landed, time.Time.Compare).Sub(first.due))
}

// callsAt returns the first count from a time on, or else the last.
func (c *race) callsAt(t time.Time) callCount {
	if len(c.calls) == 0 {
		return callCount{}
	}
	i, _ := slices.BinarySearchFunc(c.calls, t, func(count callCount, t time.Time) int { return count.at.Compare(t) })
	return c.calls[min(i, len(c.calls)-1)]
}

// addCalls counts from the start until a second after the last order landed.
func (s *Standing) addCalls(c *race, ours outcome) {
	if len(c.calls) == 0 || len(ours.landed) == 0 {
		return
	}
	first, last := c.calls[0], c.callsAt(slices.MaxFunc(ours.landed, time.Time.Compare).Add(time.Second))
	var calls, busiestIdle float64
	for i := range first.served {
		calls += float64(last.served[i] - first.served[i])
		if c.run.contest.trickle > 0 {
			woke := c.callsAt(first.at.Add(c.idleSpell() - samplePeriod))
			idle := ratio(woke.served[i]-first.served[i], woke.at.Sub(first.at).Seconds())
			calls, busiestIdle = calls-idle*last.at.Sub(first.at).Seconds(), max(busiestIdle, idle)
			s.IdleRPCCallsPerS = &busiestIdle
		}
	}
	s.RPCCallsPerOrder = ratio(calls, s.Orders)
}

// sumUpStandings puts the worst of each figure at the top.
func (result *Result) sumUpStandings() {
	for _, s := range result.Standings {
		worst := Figures{"lost": float64(s.Lost), "noop_fee_share": s.NoopFeeShare, "time_ratio": s.TimeRatio, "cost_ratio": s.CostRatio}
		for name, value := range worst {
			result.Figures[name] = max(result.Figures[name], value)
		}
	}
}

func (s *Standing) String() string {
	text := fmt.Sprintf("%s market, elasticity %.2g, lift %g: %d orders, %d bumps, %d no-ops; %s at %.4g gwei, and the ideal %s at %.4g; %.2f calls an order",
		s.Market, s.Elasticity, s.Lift, s.Orders, s.Bumps, s.Noops, ms(s.Wait), s.Price, ms(s.IdealWait), s.IdealPrice, s.RPCCallsPerOrder)
	if s.RealFigures != nil {
		text += "; " + s.RealFigures.String()
	}
	if s.UrgentOrders > 0 {
		text += fmt.Sprintf("; %d urgent in %s, and the ideal %s", s.UrgentOrders, ms(s.UrgentWait), ms(s.IdealUrgentWait))
	}
	return text
}
