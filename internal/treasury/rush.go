package treasury

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// A short span shows a rush if it holds fewOrders, and leastRush times the usual pace.
	fewOrders, leastRush = 10, 1.5
	// A surge is more open orders than manyOrders, and than ten seconds have carried.
	manyOrders = 100
)

// Rush says how much faster a chain's keys spend than their paces show, as they do in a cascade's first minute. It only corrects
// the figure that operators see. It cannot tell a cascade from a short burst, so no warning and no top-up rests on it.
type Rush struct {
	// surged is how long the chain has had a surge.
	surged time.Duration
	// Times is at least 1, or zero while a surge is too young to be measured.
	Times float64
}

// Review takes the paces as of each key's last transaction, the count of due and unmined orders, and the time since the last review.
func (r *Rush) Review(paces []Pace, open int, now order.Time, passed, blockTime time.Duration) {
	// Spending comes with blocks, so the wait for the next one is no lull.
	until := now.Add(-blockTime)
	for i := range paces {
		until = max(until, min(paces[i].Until, now))
	}
	var spent [spanCount]Spending
	var usual float64
	for _, p := range paces {
		p.PassTo(until)
		usual += p.PerSecond()
		for i := range spent {
			spent[i].add(p.Spent[i], 1)
		}
	}
	young := r.surged > 0 && r.surged < spans[moment]+blockTime
	if r.surged += passed; open <= manyOrders || !young && float64(open) <= spent[seconds].Orders {
		r.surged = 0
	}
	if r.Times = 0; r.surged > 0 && r.surged < spans[moment]+blockTime {
		return
	}
	r.Times, blockTime = 1, max(blockTime, time.Millisecond)
	for i, s := range spent[:minute] {
		if s.Orders < fewOrders {
			continue
		}
		// One call's value must not pass for a rush, so each order counts with the minute's mean.
		wei := s.Fees + s.Orders*spent[minute].Value/spent[minute].Orders
		if perSecond := wei * (1 - fading(blockTime, spans[i])) / blockTime.Seconds(); perSecond > leastRush*usual {
			r.Times = max(r.Times, perSecond/usual)
		}
	}
}
