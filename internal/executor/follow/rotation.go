package follow

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Triggers of the direct kind are read through the lens too, since a reading only decides which orders get checked. But the lens
// is another sender, and forbids writes. So such a trigger is read directly while the lens shows a sign of that, and a rotation
// reads each both ways now and then, to find the functions that differ with no sign. Those are read directly from then on.

const (
	// restingGas is the allowance with which the lens reads a trigger of the direct kind.
	restingGas = 1_000_000
	// doubtfulGas is the use from which the lens's value is not believed.
	doubtfulGas = restingGas / 2
	// The rotation compares up to turnSize triggers in each turnPeriod, and none more often than in comparePeriod.
	turnSize      = 32
	turnPeriod    = 4 * time.Second
	comparePeriod = time.Minute
	// maxRemembered bounds the functions that are known to differ, though no trigger names them.
	maxRemembered = 1024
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
	return a.Status == chain.Reverted || a.Limit == chain.OutOfGas || a.GasUsed >= doubtfulGas
}

// plainRevert reports whether a call reverted with gas to spare.
func plainRevert(a *chain.Answer) bool { return a.Status == chain.Reverted && a.Limit == 0 }

// rotation holds the triggers of the direct kind. One of each function is compared at once, and the others take turns.
type rotation struct {
	// differs has each function, and whether the lens has been seen to give one of its triggers another value.
	differs map[function]bool
	// firsts and fresh are due at once, and compared are the rest. Each list is in the order of dueAt.
	firsts, fresh, compared []*probe
	// turn is being compared, with two answers for each trigger. The next is due at nextAt.
	turn   []part
	nextAt time.Duration
	// reverted have reverted in the lens, and retrial has what that now gives them. A stale oracle sends thousands there at once.
	reverted []*probe
	retrial  part
	retryAt  time.Duration
	// now is when the triggers were last read.
	now time.Duration
}

// replace takes all triggers of the direct kind, and those of them that are new.
func (r *rotation) replace(all, added []*probe, gone func(*probe) bool) {
	for _, list := range []*[]*probe{&r.firsts, &r.fresh, &r.compared, &r.reverted} {
		*list = slices.DeleteFunc(*list, gone)
	}
	former := r.differs
	// A stop's trigger goes while it is checked. If the lens has fired it wrongly, that must be known when it comes back.
	r.differs = maps.Clone(former)
	maps.DeleteFunc(r.differs, func(_ function, differs bool) bool { return !differs })
	if r.differs == nil || len(r.differs) > maxRemembered {
		r.differs = map[function]bool{}
	}
	for _, one := range all {
		if differs, known := former[functionOf(&one.Probe)]; known {
			r.differs[functionOf(&one.Probe)] = differs
		}
	}
	for _, one := range added {
		differs, known := r.differs[functionOf(&one.Probe)]
		one.direct, one.dueAt, r.differs[functionOf(&one.Probe)] = differs, r.now, differs
		if known {
			r.fresh = append(r.fresh, one)
		} else {
			r.firsts = append(r.firsts, one)
		}
	}
}

// next returns the list whose first trigger is to be compared now, or nil. The one that fell due first goes first.
func (r *rotation) next(now time.Duration) *[]*probe {
	oldIsDue := len(r.compared) > 0 && r.compared[0].dueAt <= now
	switch {
	case len(r.firsts) > 0:
		return &r.firsts
	case now < r.nextAt:
		return nil
	case len(r.fresh) > 0 && (!oldIsDue || r.fresh[0].dueAt < r.compared[0].dueAt):
		return &r.fresh
	case oldIsDue:
		return &r.compared
	}
	return nil
}

// rest has a trigger wait for its next turn.
func (r *rotation) rest(one *probe, now time.Duration) {
	one.dueAt, r.compared = now+comparePeriod, append(r.compared, one)
}

// doubt has a trigger read directly for a sign that the lens has given.
func (r *rotation) doubt(p *probes, one *probe, byLens *chain.Answer) {
	if !one.direct && plainRevert(byLens) {
		r.reverted = append(r.reverted, one)
	}
	p.readDirectly(one)
}

// trust returns a trigger to the lens, unless its function differs there.
func (r *rotation) trust(one *probe) { one.direct = r.differs[functionOf(&one.Probe)] }

// retryLens asks the lens again about all that have reverted there, once in each turnPeriod. That takes one call for a thousand.
func (r *rotation) retryLens(p *probes, source Source, at order.BlockRef, now time.Duration) {
	select {
	case answers := <-r.retrial.answers:
		for i, one := range r.retrial.probes {
			switch a := &answers[i]; {
			case p.gone(one) || !one.direct:
			case a.Status == chain.Unknown || plainRevert(a):
				r.reverted = append(r.reverted, one)
			case !doubtful(a):
				r.trust(one)
			}
		}
		r.retrial = part{}
	default:
	}
	if r.retrial.probes != nil || len(r.reverted) == 0 || now < r.retryAt {
		return
	}
	views := make([]chain.Query, len(r.reverted))
	for i, one := range r.reverted {
		views[i] = check.ProbeQuery(&one.Probe, restingGas)
	}
	r.retrial, r.reverted, r.retryAt = part{r.reverted, source.Try(at, views)}, nil, now+turnPeriod
}

// begin starts a turn, if one is due and none is running. Its triggers share a read, but for those that one has left unanswered.
func (r *rotation) begin(source Source, at order.BlockRef, now time.Duration) {
	if r.now = now; len(r.turn) > 0 {
		return
	}
	var together []*probe
	for len(r.turn)+len(together) < turnSize {
		list := r.next(now)
		if list == nil {
			break
		}
		one := (*list)[0]
		switch *list = (*list)[1:]; {
		case one.direct && one.trouble != "": // It is slow, and would go unanswered.
			r.rest(one, now)
		case one.missedTurn:
			r.turn = append(r.turn, compare(source, at, one))
		default:
			together = append(together, one)
		}
	}
	if together != nil {
		r.turn = append(r.turn, compare(source, at, together...))
	}
	if len(r.turn) > 0 {
		r.nextAt = now + turnPeriod
	}
}

// compare starts to read some triggers both ways.
func compare(source Source, at order.BlockRef, probes ...*probe) part {
	var both []chain.Query
	for _, one := range probes {
		both = append(both, check.ProbeQuery(&one.Probe, restingGas), check.ProbeQuery(&one.Probe, 0))
	}
	return part{probes, source.Try(at, both)}
}

// end takes the answers of a turn, as far as they have come.
func (r *rotation) end(p *probes, now time.Duration) {
	r.turn = slices.DeleteFunc(r.turn, func(read part) bool {
		select {
		case answers := <-read.answers:
			for i, one := range read.probes {
				r.judge(p, one, &answers[2*i], &answers[2*i+1], now)
			}
			return true
		default:
			return false
		}
	})
}

// judge ends a trigger's turn. One that went unanswered gets a second at once, and after that waits for its next.
func (r *rotation) judge(p *probes, one *probe, byLens, directly *chain.Answer, now time.Duration) {
	answered := byLens.Status != chain.Unknown && directly.Status != chain.Unknown && byLens.Behind == directly.Behind
	if answered && !doubtful(byLens) && !sameValue(&one.Probe, byLens, directly) {
		r.noteDifference(p, one)
	}
	switch {
	case p.gone(one):
		return
	case doubtful(byLens):
		r.doubt(p, one, byLens)
	case answered:
		r.trust(one)
	case !one.missedTurn:
		one.missedTurn, r.fresh = true, slices.Insert(r.fresh, 0, one)
		return
	}
	one.missedTurn = false
	r.rest(one, now)
}

// noteDifference has a trigger's function read directly. Its other triggers may look
// the same both ways until they should fire, as a flag does.
func (r *rotation) noteDifference(p *probes, one *probe) {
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
