package follow

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Triggers of the direct kind are read through the lens too, since a reading only decides which orders get checked. But the lens
// is another sender, and forbids writes. So such a trigger is read directly while the lens shows a sign of that, and a rotation
// reads each both ways now and then, to find those that differ with no sign.

const (
	// restingGas is the allowance with which the lens reads a trigger of the direct kind.
	restingGas = 1_000_000
	// The rotation compares up to turnSize triggers in each turnPeriod, and none more often than in comparePeriod.
	turnSize      = 32
	turnPeriod    = 4 * time.Second
	comparePeriod = time.Minute
)

// function is a contract and a selector.
type function struct {
	to       common.Address
	selector string
}

func functionOf(p *order.Probe) function {
	const selectorSize = 4
	return function{p.To, string(p.Data[:min(len(p.Data), selectorSize)])}
}

// doubtful reports whether the lens's answer for a trigger of the direct kind may be due to the lens.
func doubtful(a *chain.Answer) bool {
	return a.Status == chain.Reverted || a.Limit == chain.OutOfGas || a.GasUsed >= restingGas/2
}

// rotation holds the triggers of the direct kind. One of each function is compared at once, and the others take turns.
type rotation struct {
	// differs has each function, and whether the lens has been seen to give one of its triggers another value.
	differs map[function]bool
	// firsts and fresh have not been compared. compared are the rest, oldest first.
	firsts, fresh, compared []*probe
	// turn is being compared, and answers has two for each. The next is due at nextAt.
	turn    []*probe
	answers <-chan []chain.Answer
	nextAt  time.Duration
}

// replace takes all triggers of the direct kind, and those of them that are new.
func (r *rotation) replace(all, added []*probe, gone func(*probe) bool) {
	for _, list := range []*[]*probe{&r.firsts, &r.fresh, &r.compared} {
		*list = slices.DeleteFunc(*list, gone)
	}
	former := r.differs
	r.differs = map[function]bool{}
	for _, one := range all {
		if differs, known := former[functionOf(&one.Probe)]; known {
			r.differs[functionOf(&one.Probe)] = differs
		}
	}
	for _, one := range added {
		differs, known := r.differs[functionOf(&one.Probe)]
		one.direct, r.differs[functionOf(&one.Probe)] = differs, differs
		if known {
			r.fresh = append(r.fresh, one)
		} else {
			r.firsts = append(r.firsts, one)
		}
	}
}

// begin starts a turn, if one is due and none is running.
func (r *rotation) begin(source Source, at order.BlockRef, now time.Duration) {
	if r.turn != nil {
		return
	}
	take := func(list *[]*probe, due func(*probe) bool) {
		for len(*list) > 0 && len(r.turn) < turnSize && due((*list)[0]) {
			one := (*list)[0]
			if *list = (*list)[1:]; one.direct && one.trouble != "" { // It is slow, and would leave the others unanswered.
				one.comparedAt, r.compared = now, append(r.compared, one)
			} else {
				r.turn = append(r.turn, one)
			}
		}
	}
	always := func(*probe) bool { return true }
	take(&r.firsts, always)
	if now >= r.nextAt {
		take(&r.fresh, always)
		take(&r.compared, func(one *probe) bool { return now-one.comparedAt >= comparePeriod })
	}
	if r.turn == nil {
		return
	}
	var both []chain.Query
	for _, one := range r.turn {
		both = append(both, check.ProbeQuery(&one.Probe, restingGas), check.ProbeQuery(&one.Probe, 0))
	}
	r.answers, r.nextAt = source.Try(at, both), now+turnPeriod
}

// end takes the answers of a turn that is over.
func (r *rotation) end(p *probes, now time.Duration) {
	var answers []chain.Answer
	select {
	case answers = <-r.answers:
	default:
		return
	}
	var missed []*probe
	for i, one := range r.turn {
		byLens, directly := &answers[2*i], &answers[2*i+1]
		switch {
		case p.gone(one):
			continue
		case doubtful(byLens):
			p.readDirectly(one)
		case byLens.Status == chain.Unknown || directly.Status == chain.Unknown:
			missed = append(missed, one)
			continue
		case sameValue(&one.Probe, byLens, directly):
			one.direct = false
		default:
			r.noteDifference(p, one)
		}
		one.comparedAt, r.compared = now, append(r.compared, one)
	}
	r.turn, r.answers = nil, nil
	r.retry(missed, now)
}

// retry gives triggers that a turn left unanswered one more, and after that lets them wait for their next.
func (r *rotation) retry(missed []*probe, now time.Duration) {
	var again []*probe
	for _, one := range missed {
		one.missedTurn = !one.missedTurn
		if one.missedTurn {
			again = append(again, one)
		} else {
			one.comparedAt, r.compared = now, append(r.compared, one)
		}
	}
	if again != nil {
		r.fresh = append(again, r.fresh...)
	}
}

// noteDifference has a trigger read directly. The first of its function takes the others with it, until each has had its own turn.
func (r *rotation) noteDifference(p *probes, one *probe) {
	p.readDirectly(one)
	of := functionOf(&one.Probe)
	if r.differs[of] {
		return
	}
	r.differs[of] = true
	for _, other := range p.byDigest {
		if other.viewGas == 0 && functionOf(&other.Probe) == of {
			p.readDirectly(other)
		}
	}
}

func sameValue(probe *order.Probe, a, b *chain.Answer) bool {
	x, lacksX := check.Word(probe, a)
	y, lacksY := check.Word(probe, b)
	return a.Status == b.Status && x == y && (lacksX == "") == (lacksY == "")
}
