package treasury

import (
	"math"
	"time"

	"github.com/holiman/uint256"
)

// spans are those over which spending is averaged. The first sees a cascade, and the second a day's ordinary trade.
var spans = [...]time.Duration{time.Minute, time.Hour}

// longest is the most that Lasts says.
const longest = 999 * Day

// Pace follows what one key spends. Its zero value has seen nothing.
type Pace struct {
	// spent is in wei for each span, and lately is what the last span has seen. Both fade.
	spent   [len(spans)]float64
	lately  Spending
	watched time.Duration
}

// Spending is what some transactions have cost, in wei, and how many orders they carried.
type Spending struct{ Transactions, Orders, Fees, Value float64 }

// Spend notes mined transactions.
func (p *Pace) Spend(s Spending) {
	for i := range p.spent {
		p.spent[i] += s.Fees + s.Value
	}
	p.lately.add(s, 1)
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
		p.spent[i] *= fading(d, span)
	}
	p.lately.add(p.lately, fading(d, spans[len(spans)-1])-1)
	p.watched += d
}

func fading(d, span time.Duration) float64 { return math.Exp(-d.Seconds() / span.Seconds()) }

// PerSecond returns the wei spent in a second, over whichever span gives more. Only the time that was watched counts, but at
// least a minute, so that one transaction just after an election is not taken for a rush.
func (p *Pace) PerSecond() (wei float64) {
	for i, span := range spans {
		wei = max(wei, p.spent[i]/(span.Seconds()*(1-fading(max(p.watched, spans[0]), span))))
	}
	return wei
}

// Lately returns what these keys have spent in about the last hour.
func Lately(paces []*Pace) (all Spending) {
	for _, p := range paces {
		all.add(p.lately, 1)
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
	if s.Transactions == 0 {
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
