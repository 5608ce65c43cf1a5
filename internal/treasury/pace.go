package treasury

import (
	"math"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

//go:generate go tool msgp -io=false -tests=false -o pace.gen.go
//msgp:vartuple Pace Spending
//msgp:ignore Backlog

// The spans over which spending is averaged. Only a Rush reads the first two. The minute sees a cascade, and the hour a day's ordinary trade.
const (
	moment = iota
	seconds
	minute
	hour
	spanCount
)

var spans = [spanCount]time.Duration{moment: 2 * time.Second, seconds: 10 * time.Second, minute: time.Minute, hour: time.Hour}

// longest is the most that Lasts says.
const longest = 999 * Day

// Pace follows what one key spends. Its zero value has seen nothing.
type Pace struct {
	// Spent is what each span had seen by Until. It fades.
	Spent   [spanCount]Spending
	Until   order.Time
	Watched time.Duration
}

// Spending is what some transactions have cost, in wei, and how many orders they carried.
type Spending struct {
	Transactions float64
	Orders       float64
	Fees         float64
	Value        float64
}

// Spend notes mined transactions.
func (p *Pace) Spend(s Spending) {
	for i := range p.Spent {
		p.Spent[i].add(s, 1)
	}
}

func (s *Spending) add(more Spending, times float64) {
	s.Transactions += times * more.Transactions
	s.Orders += times * more.Orders
	s.Fees += times * more.Fees
	s.Value += times * more.Value
}

// Pass lets time go by.
func (p *Pace) Pass(d time.Duration) {
	for i, span := range spans {
		p.Spent[i].add(p.Spent[i], fading(d, span)-1)
	}
	p.Until, p.Watched = p.Until.Add(d), p.Watched+d
}

// PassTo lets time go by until now. It forgets what a wrong clock has dated in the future, since that would not fade.
func (p *Pace) PassTo(now order.Time) {
	switch passed := now.Sub(p.Until); {
	case p.Until == 0 || passed < -spans[minute] || passed > longest:
		*p = Pace{Until: now}
	case passed > 0:
		p.Pass(passed)
	}
}

func fading(d, span time.Duration) float64 { return math.Exp(-d.Seconds() / span.Seconds()) }

// PerSecond returns the wei spent in a second, over the minute or the hour, whichever gives more. Only the time that was watched
// counts, but at least a minute, so that a key's first transaction is not taken for a rush.
func (p *Pace) PerSecond() (wei float64) {
	for i := minute; i <= hour; i++ {
		wei = max(wei, (p.Spent[i].Fees+p.Spent[i].Value)/(spans[i].Seconds()*(1-fading(max(p.Watched, spans[minute]), spans[i]))))
	}
	return wei
}

// Lately returns what these keys have spent in about the last hour.
func Lately(paces []*Pace) (all Spending) {
	for _, p := range paces {
		all.add(p.Spent[hour], 1)
	}
	return all
}

// Backlog is the work ahead of a key.
type Backlog struct {
	// Unmined counts its own transactions. Queued counts its part of the chain's due orders.
	Unmined, Queued float64
	// Value is what both are known to send, in wei.
	Value float64
}

// Expect returns what a backlog will cost, to judge by this spending of so many keys. A few dear calls must not price a long queue,
// so it expects no more in fees than it has seen. Nor does it count a value that nothing mined suggests, since that order may never run.
func (s Spending) Expect(b Backlog, keys int) (wei float64) {
	if s.Fees+s.Value < 1 { // What has faded further would overflow the quotients.
		return 0
	}
	times := b.Unmined/s.Transactions + b.Queued/s.Orders
	return min(times, 1/float64(keys))*s.Fees + min(times*s.Value, b.Value)
}

// Lasts returns how long a balance lasts, which is at least a second. It is zero if nothing is being spent.
func Lasts(balance uint256.Int, weiPerSecond float64) time.Duration {
	if weiPerSecond < 1 {
		return 0
	}
	return time.Duration(max(min(balance.Float64()/weiPerSecond, longest.Seconds()), 1)) * time.Second
}
