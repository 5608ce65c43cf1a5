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
	// spent is in wei for each span, and calls counts the last span's transactions. Both fade.
	spent   [len(spans)]float64
	calls   float64
	watched time.Duration
}

// Spend notes a mined transaction's fee and value.
func (p *Pace) Spend(wei float64) {
	for i := range p.spent {
		p.spent[i] += wei
	}
	p.calls++
}

// Pass lets time go by.
func (p *Pace) Pass(d time.Duration) {
	for i, span := range spans {
		p.spent[i] *= fading(d, span)
	}
	p.calls *= fading(d, spans[len(spans)-1])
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

// PerCall returns the wei that a transaction of these keys has cost lately, or zero.
func PerCall(paces []*Pace) float64 {
	var spent, calls float64
	for _, p := range paces {
		spent, calls = spent+p.spent[len(spans)-1], calls+p.calls
	}
	if calls == 0 {
		return 0
	}
	return spent / calls
}

// Lasts returns how long a balance lasts, which is at least a second. It is zero if nothing is being spent.
func Lasts(balance uint256.Int, weiPerSecond float64) time.Duration {
	if weiPerSecond < 1 {
		return 0
	}
	return time.Duration(max(min(balance.Float64()/weiPerSecond, longest.Seconds()), 1)) * time.Second
}
