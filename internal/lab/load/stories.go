package load

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

const (
	// Prices swing by this share of their initial value, and triggers lie well within that.
	swingReach   = 0.1
	triggerReach = 0.07
	swingStep    = 700 * time.Millisecond
	swingSteps   = 8

	// longestRace spans an order's life up to inclusion on the slowest default chain.
	longestRace = 3 * time.Second
	// window is how long a delayed order stays valid.
	window = 20 * time.Second
	// sliceNotice is how long before its time a Slice is submitted.
	sliceNotice = 2 * time.Second
)

// story is one arrival being acted out. Its steps ignore their answers: judging those is the audit's job.
type story struct {
	*ticket
	g     *Generator
	meant time.Time
}

var stories = map[Kind]func(*story, context.Context){
	Cancelled: (*story).cancel, Watched: (*story).watch, Duplicated: (*story).duplicate,
	Conflicting: (*story).conflict, Expiring: (*story).expire, Delayed: (*story).delay, Sliced: (*story).slice,
	Rivals: (*story).compete, Trapped: (*story).trap, Marginal: (*story).gamble, Triggered: (*story).rest,
	Bracket: (*story).bracket, Trailing: (*story).trail, Urgent: (*story).liquidate, Stop: (*story).stop, Slice: (*story).schedule,
	Chained: (*story).chain, Rearming: (*story).rearm, Entry: (*story).enter, Lapsing: (*story).lapse,
}

func (g *Generator) play(ctx context.Context, meant time.Time, t *ticket) {
	s := &story{ticket: t, g: g, meant: meant}
	if act := stories[t.kind]; act != nil {
		act(s, ctx)
	} else {
		g.submit(ctx, s.begin(""))
	}
}

// begin returns a new order of the story, and starts its clock.
func (s *story) begin(suffix string) *client.Request {
	key := s.key() + suffix
	s.g.record.Intend(key, s.meant)
	return s.orderNamed(key)
}

// moment draws a delay that is as likely to fall in an order's first milliseconds as in its first seconds.
func (s *story) moment() time.Duration {
	return time.Duration(float64(time.Millisecond) * math.Pow(float64(longestRace/time.Millisecond), s.Float64()))
}

func (s *story) pause(ctx context.Context) bool { return Sleep(ctx, s.moment()) == nil }

func (s *story) submitAtOnce(ctx context.Context, orders ...*client.Request) {
	var submits sync.WaitGroup
	for _, order := range orders {
		submits.Go(func() { s.g.submit(ctx, order) })
	}
	submits.Wait()
}

func (s *story) cancel(ctx context.Context) {
	order := s.begin("")
	// One cancel in five gets a head start.
	submitAfter, cancelAfter := time.Duration(0), s.moment()
	if s.IntN(5) == 0 {
		submitAfter, cancelAfter = cancelAfter/100, 0
	}
	var race sync.WaitGroup
	race.Go(func() {
		if Sleep(ctx, cancelAfter) == nil {
			_, _ = s.g.client.Cancel(ctx, order.Key)
		}
	})
	if Sleep(ctx, submitAfter) == nil {
		s.g.submit(ctx, order)
	}
	race.Wait()
}

func (s *story) watch(ctx context.Context) {
	order := s.begin("")
	s.g.submit(ctx, order)
	_, _ = s.g.client.Order(ctx, order.Key)
	brief, stop := context.WithTimeout(ctx, longestRace)
	defer stop()
	_, _ = s.g.client.Wait(brief, order.Key, client.Included)
	if s.pause(ctx) {
		_, _ = s.g.client.Order(ctx, order.Key)
	}
}

func (s *story) duplicate(ctx context.Context) {
	order := s.begin("")
	if s.submitAtOnce(ctx, order, order); s.pause(ctx) {
		s.g.submit(ctx, order)
	}
}

func (s *story) conflict(ctx context.Context) {
	first := s.begin("")
	second := *first
	second.Data = s.trade(first.Key, maxSize+1, 0)
	if s.submitAtOnce(ctx, first, &second); s.pause(ctx) {
		s.submitAtOnce(ctx, first, &second)
	}
}

// after returns a time at the store's precision, so that the record and the store hold the same one.
func (s *story) after(d time.Duration) time.Time {
	return s.meant.Add(d).Truncate(time.Microsecond).UTC()
}

func (s *story) expire(ctx context.Context) {
	order := s.begin("")
	order.ExpiresAt = s.after(s.moment())
	s.g.submit(ctx, order)
}

func (s *story) delayed(suffix string, d time.Duration) *client.Request {
	order := s.begin(suffix)
	order.NotBefore, order.ExpiresAt = s.after(d), s.after(d+window)
	return order
}

func (s *story) delay(ctx context.Context) { s.g.submit(ctx, s.delayed("", s.moment())) }

func (s *story) slice(ctx context.Context) {
	const slices = 4
	orders := make([]*client.Request, slices)
	for i := range orders {
		orders[i] = s.delayed(fmt.Sprintf(".%d", i), longestRace/slices*time.Duration(i))
	}
	if s.submitAtOnce(ctx, orders...); s.pause(ctx) {
		_, _ = s.g.client.CancelPrefix(ctx, s.key()+".")
	}
}

func (s *story) schedule(ctx context.Context) {
	order := s.begin("")
	order.NotBefore, order.ExpiresAt = s.after(sliceNotice), s.after(sliceNotice+s.g.config.Life)
	s.g.submit(ctx, order)
}

func (s *story) stop(ctx context.Context) {
	order := s.begin("")
	read := s.price
	if s.config.Venue { // No other order reads this.
		read = s.health
	}
	order.Trigger = new(read(client.Lte, s.between(1.1, 1.2)))
	s.g.submit(ctx, order)
}

func (s *story) liquidate(ctx context.Context) {
	order := s.begin("")
	order.Priority = client.Urgent
	s.g.submit(ctx, order)
}

func (s *story) compete(ctx context.Context) {
	s.trader = s.Uint64() // A position that nothing else touches.
	orders := []*client.Request{s.begin(".a"), s.begin(".b"), s.begin(".c")}
	for _, order := range orders {
		order.Exclusive = true
		order.Preconditions[1] = client.Condition{To: perps.Address, Data: perps.Fills(s.address(), s.market), Op: client.Eq, Value: "0"}
	}
	s.submitAtOnce(ctx, orders...)
}

func (s *story) trap(ctx context.Context) {
	order := s.begin("")
	order.Data, order.GasLimit, order.Simulate = perps.Trap(perps.KeyHash(order.Key), s.IntN(2) == 0), perps.OrderGas, new(false)
	s.g.submit(ctx, order)
}

// swinging moves the story to a market whose price swings.
func (s *story) swinging() { s.market = Markets + s.Uint64N(swingMarkets) }

func (s *story) level() uint64 { return s.between(1-triggerReach, 1+triggerReach) }

func (s *story) gamble(ctx context.Context) {
	s.swinging()
	order := s.begin("")
	if s.IntN(2) == 0 {
		order.Preconditions[0] = s.price(client.Lte, s.level())
	} else {
		order.Data = s.trade(order.Key, s.size(), s.level())
	}
	s.g.submit(ctx, order)
}

func (s *story) triggered(suffix string, op client.Op) *client.Request {
	order := s.begin(suffix)
	order.Trigger = new(s.price(op, s.level()))
	return order
}

func (s *story) rest(ctx context.Context) {
	s.swinging()
	s.g.submit(ctx, s.triggered("", []client.Op{client.Lte, client.Gte}[s.IntN(2)]))
}

// bracket's levels may overlap, so that both sides fire on one block.
func (s *story) bracket(ctx context.Context) {
	s.swinging()
	stop, profit := s.exits()
	s.submitAtOnce(ctx, stop, profit)
}

func (s *story) exits() (stop, profit *client.Request) {
	stop, profit = s.triggered(".stop", client.Lte), s.triggered(".profit", client.Gte)
	stop.OCO = fmt.Sprintf("bracket-%x-%d", s.seed, s.number)
	profit.OCO = stop.OCO
	return stop, profit
}

// chain's entry has a limit that the price may pass, before or after it is signed. One in five is cancelled too.
func (s *story) chain(ctx context.Context) {
	s.swinging()
	entry, next := s.begin(".entry"), s.begin(".next")
	stop, profit := s.exits()
	entry.Data, entry.Rearm = s.trade(entry.Key, s.size(), s.level()), client.Rearm(s.IntN(2))
	next.After, stop.After, profit.After = entry.Key, next.Key, next.Key
	if s.submitAtOnce(ctx, entry, next, stop, profit); s.IntN(5) == 0 && s.pause(ctx) {
		_, _ = s.g.client.Cancel(ctx, entry.Key)
	}
}

func (s *story) rearm(ctx context.Context) {
	s.swinging()
	order := s.triggered("", client.Lte)
	order.Preconditions[0], order.Rearm = s.price(client.Lte, s.level()), 2
	s.g.submit(ctx, order)
}

// trail ends with a revision that is out of date.
func (s *story) trail(ctx context.Context) {
	s.swinging()
	first := s.triggered("", client.Lte)
	s.g.submit(ctx, first)
	for revision := uint64(1); revision <= 2 && s.pause(ctx); revision++ {
		next := *first
		next.Revision, next.Trigger = revision, new(s.price(client.Lte, s.level()))
		next.Data = s.trade(first.Key, maxSize+int64(revision), 0)
		s.g.submit(ctx, &next)
	}
	s.g.submit(ctx, first)
}

// swing moves one chain's swinging prices along a sine wave until ctx ends.
func (g *Generator) swing(ctx context.Context, chainID uint64) {
	for step := 1; Sleep(ctx, swingStep) == nil; step++ {
		factor := 1 + swingReach*math.Sin(2*math.Pi*float64(step)/swingSteps)
		_ = g.config.Mine(ctx, chainID, setPrices(Markets, swingMarkets, factor)) // A chain that is down misses a step.
	}
}
