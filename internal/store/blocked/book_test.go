package blocked

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	step, blockTime = 25 * time.Millisecond, time.Second
	// A sift is answered after siftTime.
	siftTime = 200 * time.Millisecond
)

// rig plays a Book's leader and its follower. A probe's Word is the place of its value, and a call reverts while the
// first value is below its own.
type rig struct {
	*Book
	pace   Pace
	values map[uint32]int64
	// halted makes every call revert. misreads makes them do so in sifts alone, and misleads in checks alone.
	halted, misreads, misleads bool
	// echoes makes them revert in sifts alone, just as they do below their price.
	echoes bool
	// refuses, unless nil, says which addresses may not call.
	refuses                     func(place int) bool
	looksAtKeyLast, namesSender bool
	// Each order takes stopTime of a sift.
	stopTime time.Duration
	orders   []*order.Order
	pending  []*Sift
	// sifts, checks, the calls of both and writes are what it has cost.
	sifts, calls, checks, writes int
	wokenAt                      map[order.ID]time.Duration
}

func newRig() *rig {
	pace := Pace{Now: time.Second, LastSigner: func(*order.Spec) int { return AnySender }, Bytes: 1 << 20}
	pace.Sender = func(_ *order.Spec, place int) (from, guard common.Address) { return addressAt(place), guard }
	return &rig{Book: New(), pace: pace, values: map[uint32]int64{}, wokenAt: map[order.ID]time.Duration{}}
}

func addressAt(place int) common.Address { return common.Address{0xab, byte(place)} }

func word(n int64) uint256.Int {
	high := uint64(n >> 63)
	return uint256.Int{uint64(n), high, high, high}
}

func condition(place uint32, op order.Op, bound int64) order.Condition {
	return order.Condition{Probe: order.Probe{Word: place, Data: fmt.Append(nil, place)}, Op: op, Signed: op >= order.Lt, Value: word(bound)}
}

var fired = condition(0, order.Lte, 1000)

func (r *rig) wall() order.Time { return order.Time(0).Add(r.pace.Now) }

// block adds a stop whose call needs a price.
func (r *rig) block(tag string, price uint64, preconditions ...order.Condition) *order.Order {
	spec := &order.Spec{Key: "{" + tag + "}", Trigger: &fired, Preconditions: preconditions, Call: order.Call{Value: uint256.Int{price}}}
	o := &order.Order{ID: order.ID(len(r.orders) + 1), Spec: spec, State: order.Waiting}
	o.LastCheck = &order.LastCheck{BlockedSince: r.wall(), Failure: r.find(spec, false).Failure}
	r.orders = append(r.orders, o)
	r.Changed(nil, o)
	return o
}

func (r *rig) glimpse(probe *order.Probe) wire.Glimpse {
	return wire.Glimpse{Valued: true, Value: word(r.values[probe.Word])}
}

func (r *rig) find(spec *order.Spec, wrongly bool) wire.Sifting {
	place := 0
	for c := range spec.Conditions() {
		if seen := r.glimpse(&c.Probe); !c.Holds(&seen.Value) {
			return wire.Sifting{Outcome: wire.SiftUntrue, Condition: place, Glimpse: seen, Failure: order.Failure{Reason: order.PreconditionFailed}}
		}
		place++
	}
	found := wire.Sifting{Outcome: wire.SiftPasses, Glimpse: r.glimpse(&cmp.Or(spec.Trigger, &fired).Probe)}
	if price := spec.Call.Value.Uint64(); !spec.SkipSimulate && (r.halted || wrongly || price > 0 && r.values[0] < int64(price)) {
		found.Outcome, found.Failure = wire.SiftReverts, order.Failure{Reason: order.SimulationReverted}
		if r.halted {
			found.Failure.RevertData = "halt"
		} else if wrongly && r.misreads {
			found.Failure.RevertData = "code"
		}
	}
	return found
}

func (r *rig) answer(f *Sift) *wire.Sifted {
	answer := &wire.Sifted{Block: r.pace.Block}
	for i := range f.Probes {
		answer.Probes = append(answer.Probes, r.glimpse(&f.Probes[i].Probe))
	}
	for i, spec := range f.Orders {
		found := r.find(spec, r.misreads || r.echoes)
		from := f.From[i]
		if from == AnySender && r.pace.Senders > 0 {
			from = f.Turn % r.pace.Senders
		}
		if r.refuses != nil && r.refuses(from) && (!r.looksAtKeyLast || found.Outcome == wire.SiftPasses) {
			found.Outcome, found.Failure = wire.SiftReverts, order.Failure{Reason: order.SimulationReverted, RevertData: "role"}
			if r.namesSender {
				found.Failure.RevertData = fmt.Sprintf("\x08\xc3\x79\xa0account %#x is missing role", addressAt(from))
			}
		}
		answer.Orders = append(answer.Orders, found)
	}
	if r.timeOf(f) >= wire.SiftTimeout {
		return &wire.Sifted{}
	}
	return answer
}

func (r *rig) timeOf(f *Sift) time.Duration {
	return min(siftTime+time.Duration(len(f.Orders))*r.stopTime, wire.SiftTimeout)
}

func (r *rig) run(span time.Duration) {
	for end := r.pace.Now + span; r.pace.Now < end; r.pace.Now += step {
		r.pace.Block = uint64(r.pace.Now / blockTime)
		r.pending = slices.DeleteFunc(r.pending, func(f *Sift) bool {
			over := r.pace.Now >= f.askedAt+r.timeOf(f)
			if over {
				r.Take(f, r.answer(f), r.pace.Now, r.wall())
			}
			return over
		})
		for f := r.Next(r.pace); f != nil; f = r.Next(r.pace) {
			r.pending, r.sifts, r.calls = append(r.pending, f), r.sifts+1, r.calls+f.calls()
		}
		checked := r.ToCheck(r.pace)
		r.calls += callsFor(len(checked))
		for _, o := range checked {
			r.checks++
			r.Checked(&wire.Verdict{Order: o.ID, Block: r.pace.Block, Failure: r.find(o.Spec, r.misleads).Failure})
		}
		woken, _ := r.Waking(len(r.orders))
		for _, o := range woken {
			r.wakeUp(o)
		}
	}
}

// wakeUp queues a stop, and blocks it again if its check fails.
func (r *rig) wakeUp(o *order.Order) {
	queued := *o
	queued.State = order.Queued
	r.Changed(o, &queued)
	r.writes++
	found := r.find(o.Spec, r.misleads)
	if found.Outcome == wire.SiftPasses {
		r.wokenAt[o.ID] = r.pace.Now
		return
	}
	again := *o
	again.LastCheck = &order.LastCheck{BlockedSince: o.BlockedSince(), Failure: found.Failure}
	r.Changed(&queued, &again)
}

// wander moves the price at each block, below every stop's limit.
func (r *rig) wander(span time.Duration) {
	for range span / blockTime {
		r.values[0] = (r.values[0] + 1) % 50
		r.run(blockTime)
	}
}

func TestTheCostOfBlockedStopsDoesNotGrowWithTime(t *testing.T) {
	for _, size := range []int{100_000, 1_000_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			r := newRig()
			for i := range size {
				switch tag := fmt.Sprint(i % 40_000); i % 4 {
				case 0:
					r.block(tag, 100)
				case 1:
					r.block(tag, 100, condition(0, order.Gte, int64(100+i%500)))
				default:
					r.block(tag, 0, condition(uint32(1+i%80_000), order.Ne, 0))
				}
			}
			r.wander(time.Minute)
			for minute := range 2 {
				r.sifts, r.checks = 0, 0
				r.wander(time.Minute)
				if most := int(time.Minute/owedGap + time.Minute/siftTime + time.Minute/blockTime); r.sifts > most || r.checks > 60*mostChecks || r.writes > 0 {
					t.Errorf("minute %d took %d sifts, %d checks and %d writes", minute, r.sifts, r.checks, r.writes)
				}
			}
			r.values[0] = 99
			back := r.block("late", 0, condition(0, order.Gte, 99), condition(1, order.Eq, 1))
			r.run(2 * time.Second)
			r.values[1] = 1
			if r.run(2 * longestRound); r.wokenAt[back.ID] == 0 {
				t.Error("a stop that can run is still blocked")
			}
		})
	}
}

func TestAReadingOpensExactlyTheGatesThatHold(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		r := newRig()
		for range 50 {
			c := condition(1, order.Op(1+random.IntN(6)), random.Int64N(9)-4)
			if c.Signed = c.Signed && random.IntN(2) == 0; !c.Holds(new(word(0))) {
				r.block("t", 0, c)
			}
		}
		r.run(time.Second)
		r.values[1] = random.Int64N(11) - 5
		r.run(2 * time.Second)
		for _, o := range r.orders {
			if c := &o.Spec.Preconditions[0]; c.Holds(new(word(r.values[1]))) != (r.wokenAt[o.ID] != 0) {
				t.Fatalf("at %d, the gate %+v is wrong", r.values[1], c)
			}
		}
	}
}

func TestASmallTagDoesNotWaitForAFlood(t *testing.T) {
	r := newRig()
	for range 100_000 {
		r.block("flood", 500)
	}
	small := r.block("small", 100)
	r.wander(time.Minute)
	r.values[0] = 100
	if r.run(2 * time.Second); r.wokenAt[small.ID] == 0 {
		t.Error("it waits")
	}
}

func TestALargeMarketIsNotStarvedBySmallOnesThatKeepMoving(t *testing.T) {
	r := newRig()
	for i := range 30_000 {
		o := r.block(fmt.Sprint(i), 100)
		if i%3 == 0 { // The rig reads the same price for it, under another name.
			o.Spec.Trigger = new(fired)
			o.Spec.Trigger.Probe.ViewGas = uint32(1 + i%200)
		}
	}
	r.wander(time.Minute)
	r.values[0] = 100
	if r.run(5 * time.Second); r.Len() > 0 {
		t.Errorf("%d are still blocked", r.Len())
	}
}

func TestAQuietPriceIsReadAtEachBlockBesideBusyClosedPositions(t *testing.T) {
	r := newRig()
	for i := range 20_000 {
		r.block(fmt.Sprint(i), 0, condition(uint32(1+i%2000), order.Gte, 100))
	}
	limited := r.block("limited", 0, condition(0, order.Gte, 100))
	for range 5 {
		for place := range uint32(2000) {
			r.values[1+place]++
		}
		r.run(roundRest)
	}
	for r.ofProbes.began == 0 {
		r.run(step)
	}
	r.run(2 * time.Second)
	r.values[0] = 100
	if r.run(blockTime + 3*siftTime); r.wokenAt[limited.ID] == 0 {
		t.Error("it waits for the slow round")
	}
}

func TestOnePassMakesAllDueThatFailedAlike(t *testing.T) {
	r := newRig()
	r.halted = true
	for i := range 50_000 {
		r.block(fmt.Sprint(i), 0)
	}
	for r.run(time.Minute); r.ofPiles.began == 0; {
		r.run(step)
	}
	for r.ofPiles.began != 0 {
		r.run(step)
	}
	r.halted = false
	if rest := r.ofPiles.nextAt - r.pace.Now; rest < 10*time.Second {
		t.Fatalf("the slow round rests for only %s", rest)
	}
	if r.run(8 * time.Second); r.Len() > 0 {
		t.Errorf("%d are still blocked", r.Len())
	}
}

func TestStopsThatOnlyTheirChecksFailAreWokenOnce(t *testing.T) {
	r := newRig()
	r.misleads = true
	for range 1000 {
		r.block("t", 0)
	}
	if r.wander(5 * time.Minute); r.writes != 1000 {
		t.Errorf("they were woken %d times", r.writes)
	}
	r.misleads = false
	if r.run(recheckGap + 2*time.Second); r.Len() > 0 {
		t.Errorf("%d are still blocked", r.Len())
	}
}

func TestAStopThatRevertsBehindAGateThatKeepsOpeningIsWokenOnce(t *testing.T) {
	r := newRig()
	r.block("t", 100, condition(0, order.Gte, 25))
	if r.wander(5 * time.Minute); r.writes != 1 {
		t.Errorf("it was woken %d times", r.writes)
	}
}

// Bug 610.
func TestStopsWhoseSiftsRevertAsNoCheckHasAreSoonChecked(t *testing.T) {
	r := newRig()
	r.misreads = true
	for range 100 {
		r.block("t", 500)
	}
	mended := r.block("t", 100)
	r.wander(20 * time.Second)
	r.values[0] = 100
	if r.run(recheckGap + 2*time.Second); r.wokenAt[mended.ID] == 0 {
		t.Error("it is still blocked")
	}
}

func TestStopsThatComeToRevertInAnotherWayGetFewChecksAgain(t *testing.T) {
	const stops = 500
	r := newRig()
	r.halted = true
	for range stops {
		r.block("t", 500)
	}
	r.wander(10 * time.Second)
	r.halted = false
	r.wander(20 * time.Second)
	r.run(2 * time.Minute)
	r.checks = 0
	if r.run(10 * time.Minute); r.checks > 11*stops || r.writes > 0 {
		t.Errorf("ten minutes took %d checks and %d writes", r.checks, r.writes)
	}
}

func TestSiftsAndChecksTakeAQuarterOfAQuota(t *testing.T) {
	r := newRig()
	r.pace.CallTime, r.pace.OrdersWait = 20*time.Millisecond, true
	for i := range 20_000 {
		r.block(fmt.Sprint(i), 100)
	}
	r.wander(time.Minute)
	if used := time.Duration(r.calls) * r.pace.CallTime; used > time.Minute/4+time.Second || r.sifts == 0 || r.checks == 0 {
		t.Errorf("%d sifts and %d checks took %s of a minute's quota", r.sifts, r.checks, used)
	}
}

func TestOnlyManyRevertsOrARunOfThemRaiseTheAlarm(t *testing.T) {
	for name, c := range map[string]struct {
		closed, reverting int
		othersTrade, want bool
	}{
		"a few stale stops":          {reverting: severalReverts},
		"closed positions":           {closed: 10_000},
		"stale stops beside trading": {reverting: manyReverts - 1, othersTrade: true},
		"a halted venue":             {reverting: severalReverts + 1, want: true},
		"one halted market":          {reverting: manyReverts, othersTrade: true, want: true},
	} {
		r := newRig()
		for range c.closed {
			r.block("t", 0, condition(1, order.Ne, 0))
		}
		for range c.reverting {
			r.block("t", 100)
		}
		if r.run(time.Second); c.othersTrade {
			spec := r.orders[0].Spec
			r.Changed(&order.Order{Spec: spec, State: order.Queued}, &order.Order{Spec: spec, State: order.Sent, Attempts: []order.Attempt{{At: r.wall()}}})
		}
		early := r.Alarm(0, r.wall())
		if r.run(alarmPatience); early != "" || (r.Alarm(0, r.wall()) != "") != c.want {
			t.Errorf("with %s, the alarm is %q at once, and then %q", name, early, r.Alarm(0, r.wall()))
		}
	}
}
