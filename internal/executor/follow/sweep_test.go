package follow_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	passTime   = 200 * time.Millisecond
	firstPrice = 1_000_000
	endpoints  = 3
)

// position is a trigger call whose value is the price less its loss.
type position struct {
	level, loss uint64
	// stays means that its order rests on when it holds, as one does whose checks fail.
	fired, stays bool
	// readAt is the block at which it was last read.
	readAt uint64
}

// bookRig is a leader and three endpoints. A read in the background ends by the next pass.
type bookRig struct {
	*rig
	random    *rand.Rand
	price     uint64
	positions []*position
	byDigest  map[common.Hash]*position
	untold    wire.BookChanges
	// passesPerBlock is how slow the chain is. reread counts the reads of a resting position at one block beyond the first.
	passesPerBlock, passed, reread int
	// spoil may change an answer of an endpoint, or of all if that is -1. hangs tells a query that leaves its read unanswered.
	spoil func(endpoint int, q *chain.Query, a *chain.Answer)
	hangs func(chain.Query) bool
	// mayRead, unless nil, says whether a read has the budget.
	mayRead func() bool
	// quota is how many direct calls a pass may make, of which spent are.
	quota, spent int
	seen         *wire.Observation
}

func newBookRig(t testing.TB, seed uint64, positions int) *bookRig {
	r := &bookRig{
		rig: newRig(t), random: rand.New(rand.NewPCG(seed, 0)), price: firstPrice, byDigest: map[common.Hash]*position{}, passesPerBlock: 1, quota: 1 << 20,
		spoil: func(int, *chain.Query, *chain.Answer) {}, hangs: func(chain.Query) bool { return false },
	}
	r.Follower = follow.New(chain.Profile{ViewGas: 100_000}, r, follow.PartSize)
	for i := range positions {
		if i%80 == 0 {
			r.rest(860_000+r.random.Uint64N(130_000), 1)
		} else {
			r.rest(300_000+r.random.Uint64N(540_000), 1)
		}
	}
	return r
}

func (r *bookRig) rest(level uint64, orders int) *position {
	p, probe := &position{level: level}, order.Probe{To: prompt, Data: binary.BigEndian.AppendUint64(nil, uint64(len(r.positions)))}
	r.positions, r.byDigest[probe.Digest()] = append(r.positions, p), p
	r.untold.Watches = append(r.untold.Watches, wire.Watch{Probe: probe, Orders: orders, Bounds: []wire.Bound{{Op: order.Lte, Value: *uint256.NewInt(level)}}})
	return p
}

func numberOf(q *chain.Query) uint64 { return binary.BigEndian.Uint64(q.Call.Data) }

func (r *bookRig) Together(reads ...func(follow.Source)) {
	for _, read := range reads {
		read(r)
	}
}

func (r *bookRig) Read(_ context.Context, _ order.BlockRef, queries []chain.Query) []chain.Answer {
	answers := make([]chain.Answer, len(queries))
	if len(queries) == 0 || queries[0].Kind != chain.Call || slices.ContainsFunc(queries, r.hangs) {
		return answers
	}
	if r.mayRead != nil && !r.mayRead() {
		return slices.Repeat([]chain.Answer{{Rationed: true}}, len(queries))
	}
	for i := range queries {
		q, endpoint := &queries[i], -1
		if q.Turn != 0 {
			endpoint = q.Turn % endpoints
		}
		if q.ViewGas == 0 {
			if r.spent++; r.spent > r.quota {
				continue
			}
		}
		p := r.positions[numberOf(q)]
		if p.readAt == r.head && !r.crossed(p) {
			r.reread++
		}
		p.readAt = r.head
		answers[i] = chain.Answer{Status: chain.Answered, Agreed: q.Turn == 0, Third: q.Turn != 0, Data: uint256.NewInt(r.price - p.loss).PaddedBytes(32)}
		r.spoil(endpoint, q, &answers[i])
	}
	return answers
}

func (r *bookRig) Try(at order.BlockRef, queries []chain.Query) <-chan []chain.Answer {
	answers := make(chan []chain.Answer, 1)
	answers <- r.Read(context.Background(), at, queries)
	return answers
}

func (r *bookRig) crossed(p *position) bool { return r.price-p.loss <= p.level }

func (r *bookRig) run(span time.Duration) {
	r.t.Helper()
	for range span / passTime {
		if r.passed++; r.passed%r.passesPerBlock == 0 {
			r.head++
		}
		r.now, r.spent = r.now+passTime, 0
		state := r.state
		state.Book, r.untold = new(r.untold), wire.BookChanges{Number: r.untold.Number + 1}
		r.Tell(&state)
		r.seen = must.Get(r.Observe(context.Background(), chain.Head{BlockRef: ref(r.head)}, r.now))
		r.state.Chain.Cursor, r.state.Next = ref(r.head), r.head+1
		if size := len(r.seen.Readings) + len(r.seen.Unreadable); size > 6000 {
			r.t.Fatalf("an observation names %d calls", size)
		}
		for _, reading := range r.seen.Readings {
			if p := r.byDigest[reading.Probe]; reading.Value.Uint64() <= p.level && !p.stays {
				if p.fired, r.untold.Gone = true, append(r.untold.Gone, wire.WatchName(reading.Probe, reading.Updated)); !r.crossed(p) {
					r.t.Fatal("a sound position has fired")
				}
			}
		}
	}
}

func (r *bookRig) allFireWithin(span time.Duration) {
	r.t.Helper()
	r.run(span)
	if late := slices.DeleteFunc(slices.Clone(r.positions), func(p *position) bool { return p.fired || !r.crossed(p) }); len(late) > 0 {
		r.t.Fatalf("%d have not fired after %v", len(late), span)
	}
}

// drift has some positions cross, while no price moves.
func (r *bookRig) drift(count int) {
	for range count {
		if p := r.positions[r.random.IntN(len(r.positions))]; !r.crossed(p) {
			p.loss = r.price - p.level
		}
	}
}

func TestALargeBookFiresInTimeAndIsReadOnceABlockAtMost(t *testing.T) {
	for seed, passesPerBlock := range []int{1, 1, 10, 60} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newBookRig(t, uint64(seed), 40_000)
			r.passesPerBlock = passesPerBlock
			untilBlock := func() { r.run(time.Duration(passesPerBlock-1-r.passed%passesPerBlock) * passTime) }
			r.run(8*time.Second + time.Duration(r.random.IntN(30))*passTime)
			if oldest := r.seen.Book.Oldest; oldest == 0 || oldest > 8*time.Second {
				t.Errorf("the oldest reading is %v old", oldest)
			}
			untilBlock()
			r.drift(5)
			r.allFireWithin(8 * time.Second)
			untilBlock()
			r.price = 835_000
			if r.allFireWithin(1400 * time.Millisecond); r.reread > 0 {
				t.Errorf("%d were read twice at one block", r.reread)
			}
		})
	}
}

func TestASweepAtRestMakesOnlyFullCalls(t *testing.T) {
	const positions, span = 40_000, 24 * time.Second
	r := newBookRig(t, 1, positions)
	wander := func(span time.Duration) { // The near ones change, which puts others out of step.
		for range span / passTime {
			for range 20 {
				r.positions[80*r.random.IntN(positions/80)].loss = r.random.Uint64N(9000)
			}
			r.run(passTime)
		}
	}
	wander(12 * time.Second)
	calls := 0
	r.mayRead = func() bool { calls++; return true }
	wander(span)
	// A pass reads the near ones in one call, and a round has 80 full ones.
	if swept := calls - int(span/passTime); swept > 4*80*11/10 || r.seen.Book.Oldest > 7*time.Second {
		t.Errorf("four rounds took %d calls, and the oldest reading is %v old", swept, r.seen.Book.Oldest)
	}
}

func TestASharedPriceFiresAtOnceHoweverFarAndHurriesThePositions(t *testing.T) {
	r := newBookRig(t, 1, 10_000)
	shared := r.rest(firstPrice*7/10, 5000)
	r.run(4 * time.Second)
	r.price = shared.level
	if r.run(passTime); !shared.fired {
		t.Error("it has not fired in its block")
	}
	r.allFireWithin(1400 * time.Millisecond)
}

func TestAWrongEndpointDelaysATriggerByOneTurnAndFiresNone(t *testing.T) {
	for name, lie := range map[string]func(*chain.Answer){
		"too high": func(a *chain.Answer) { a.Data[0] = 1 },
		"too low":  func(a *chain.Answer) { clear(a.Data) },
		"reverts":  func(a *chain.Answer) { a.Status = chain.Reverted },
		"silent":   func(a *chain.Answer) { *a = chain.Answer{} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newBookRig(t, 1, 5000) // A turn takes 2 s.
			r.spoil = func(endpoint int, _ *chain.Query, a *chain.Answer) {
				if endpoint == 0 {
					lie(a)
				}
			}
			r.run(5 * time.Second)
			r.drift(30)
			r.allFireWithin(5 * time.Second)
			r.run(passTime)
			r.drift(30)
			r.head, r.passesPerBlock = r.head+1, 1000 // No further block comes.
			r.allFireWithin(20 * time.Second)
		})
	}
}

func TestASlowSpellOfTheOthersLeavesNoTriggerToAWrongEndpoint(t *testing.T) {
	r, down := newBookRig(t, 1, 5000), false
	asked := map[[2]int]int{} // By pass and endpoint.
	r.spoil = func(endpoint int, _ *chain.Query, a *chain.Answer) {
		if endpoint == 0 {
			a.Data[0] = 1
		} else if asked[[2]int{r.passed, endpoint}]++; down && endpoint > 0 && asked[[2]int{r.passed, endpoint}] > 20 {
			*a = chain.Answer{}
		}
	}
	for _, down = range []bool{false, true, false} {
		r.run(8 * time.Second)
	}
	r.drift(30)
	r.allFireWithin(7 * time.Second) // It may have two turns of 2 s in a row.
}

func TestOneEndpointThatCannotRunTheLensTakesNoTriggerOutOfIt(t *testing.T) {
	r := newBookRig(t, 1, 5000)
	r.Follower = follow.New(chain.Profile{}, r, follow.PartSize)
	r.spoil = func(endpoint int, _ *chain.Query, a *chain.Answer) {
		if endpoint == 0 {
			*a = chain.Answer{Limit: chain.OutOfGas}
		}
	}
	r.run(10 * time.Second)
	r.drift(50)
	r.allFireWithin(3 * time.Second)
}

func TestViewsThatHangKeepNoOtherFromTheSweep(t *testing.T) {
	r := newBookRig(t, 1, 10_000)
	r.hangs = func(q chain.Query) bool { return numberOf(&q)%1000 == 777 }
	if r.run(20 * time.Second); len(r.seen.Unreadable) != 10 {
		t.Fatalf("%d are unreadable", len(r.seen.Unreadable))
	}
	r.price = 850_000
	r.allFireWithin(time.Second)
	r.positions[5778].loss = r.price
	r.allFireWithin(5 * time.Second)
}

func TestTheSweepShowsAnOutageAndRecovers(t *testing.T) {
	r := newBookRig(t, 1, 10_000)
	r.run(5 * time.Second)
	r.hangs = func(chain.Query) bool { return true }
	if r.run(20 * time.Second); r.seen.Book.Oldest < 20*time.Second || r.seen.Book.Unlisted == 0 {
		t.Errorf("%d are listed as unreadable, with %+v", len(r.seen.Unreadable), r.seen.Book)
	}
	r.hangs = func(chain.Query) bool { return false }
	r.drift(100)
	r.allFireWithin(3 * time.Second)
}

func TestAFallingPriceStarvesNoDistantTrigger(t *testing.T) {
	r := newBookRig(t, 1, 20_000)
	distant := r.rest(1000, 1)
	r.run(4 * time.Second)
	for r.price = 840_000; r.price > 790_000; r.price -= 1000 {
		distant.loss = r.price
		r.run(passTime)
	}
	if !distant.fired {
		t.Error("it has not fired in 10 s")
	}
}

func TestTriggersThatNeedDirectCallsFireAsSoonAsAQuotaAllows(t *testing.T) {
	r := newBookRig(t, 1, 3000)
	r.Follower = follow.New(chain.Profile{}, r, follow.PartSize)
	r.spoil = func(_ int, q *chain.Query, a *chain.Answer) { a.GasUsed = uint64(q.ViewGas) }
	r.quota = 80 // That is 400 a second, of which the near ones take 160.
	r.run(time.Minute)
	r.drift(20)
	r.allFireWithin(20 * time.Second)
	r.price = 835_000
	r.allFireWithin(3 * time.Second)
}

func TestAFollowerThatMissesChangesAsksForAllAndDropsWhatHasGone(t *testing.T) {
	r := newBookRig(t, 1, 3)
	whole := r.untold
	r.run(passTime)
	r.untold.Number++
	if r.run(passTime); !r.seen.Book.Lost {
		t.Fatal("it has not noticed")
	}
	r.untold = wire.BookChanges{Watches: whole.Watches[:1], More: true}
	if r.run(passTime); r.seen.Book.Lost || len(r.seen.Readings) != 3 {
		t.Fatalf("halfway through the new list it reads %d, with %+v", len(r.seen.Readings), r.seen.Book)
	}
	r.untold.Watches = whole.Watches[1:2]
	r.run(passTime)
	r.expect(r.seen, 2, 0)
}

// A read of the lens costs the same whatever its size, so a sweep that divided its reads would only get less for its budget.
func TestAShortBudgetDividesNoReadOfTheLens(t *testing.T) {
	r := newBookRig(t, 1, 10_000)
	r.run(5 * time.Second)
	r.mayRead = func() bool { return false }
	r.run(3 * time.Second)
	reads := map[int]int{}
	r.mayRead = func() bool { // The near ones have a read at each pass, and the sweep at every other.
		reads[r.passed]++
		return reads[r.passed] <= 1+r.passed%2
	}
	r.run(30 * time.Second)
	r.drift(20)
	r.allFireWithin(20 * time.Second)
}

func TestTriggersThatHoldAndFireNothingLeaveTheNearestTheirPlaces(t *testing.T) {
	r := newBookRig(t, 1, 20_000)
	near := r.rest(firstPrice-1, 1)
	for range 300 {
		r.rest(2*firstPrice, 1).stays = true
	}
	r.run(10 * time.Second)
	near.loss = 1
	if r.run(passTime); !near.fired {
		t.Error("it has not fired in its block")
	}
}

func TestANewFollowerSaysWhileItHasNotReadTheWholeBook(t *testing.T) {
	r := newBookRig(t, 1, 1000)
	r.untold.More, r.hangs = true, func(q chain.Query) bool { return numberOf(&q) == 1000 }
	r.run(passTime)
	r.rest(1, 1)
	if r.run(5 * time.Second); !r.seen.Book.Inherited {
		t.Errorf("with one call unread it reports %+v", r.seen.Book)
	}
	r.hangs = func(chain.Query) bool { return false }
	if r.run(time.Second); r.seen.Book.Inherited {
		t.Errorf("with all read it reports %+v", r.seen.Book)
	}
}

// An endpoint whose word is needed runs 2,000 views a second, and goes on with reads that have been given up. The near ones alone take 1,250.
// Bug 170.
func TestTheSweepLeavesASlowEndpointTimeForTheNearTriggers(t *testing.T) {
	const viewTime = 500 * time.Microsecond
	r := newBookRig(t, 1, 20_000)
	near := r.rest(firstPrice-1, 1)
	r.run(8 * time.Second)
	var busyUntil time.Duration
	r.spoil = func(endpoint int, _ *chain.Query, a *chain.Answer) {
		if endpoint > 0 {
			return
		}
		if busyUntil = max(busyUntil, r.now) + viewTime; busyUntil > r.now+follow.ProbesTimeout {
			*a = chain.Answer{}
		}
	}
	r.run(20 * time.Second)
	near.loss = 1
	r.allFireWithin(5 * time.Second)
	for range 18 { // Its rations grow until they are too large again.
		near = r.rest(firstPrice-1, 1)
		r.run(3 * time.Second)
		near.loss = 1
		r.allFireWithin(5 * time.Second)
	}
}

// BenchmarkBook gives a pass's time and the memory held, both with the rig's own.
func BenchmarkBook(b *testing.B) {
	for _, size := range []int{10_000, 100_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r := newBookRig(b, 1, size)
			for r.run(12 * time.Second); b.Loop(); r.price ^= 1 {
				r.run(passTime)
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc>>20), "MiB")
			b.ReportMetric(r.seen.Book.Oldest.Seconds(), "s-oldest")
		})
	}
}
